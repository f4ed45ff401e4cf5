// libc starts the threads of SIGEV_THREAD notifications without calling pthread_create by name. So the
// function of each is swapped for one that first gives its thread a timer.
#include <mqueue.h>
#include <netdb.h>

#include <csignal>
#include <ctime>
#include <utility>

#include "client/guard/thread_timers.h"
#include "client/interpose/interposed.h"
#include "client/mapped_range.h"

namespace fdsm {
namespace {

using Callback = void (*)(sigval);

// One relay for each function, and not for each request, so that nobody has to know when a request is over.
constexpr std::size_t most_callbacks = 256;
constinit std::array<std::atomic<Callback>, most_callbacks> callbacks{};

template <std::size_t index>
void relay(sigval value) {
  thread_timers::cover_this_thread();
  callbacks[index].load()(value);
}

constexpr auto relays = []<std::size_t... index>(std::index_sequence<index...>) {
  return std::array<Callback, most_callbacks>{relay<index>...};
}(std::make_index_sequence<most_callbacks>{});

constinit Next<int(clockid_t, sigevent*, timer_t*)> next_timer_create{"timer_create"};
constinit Next<int(mqd_t, const sigevent*)> next_mq_notify{"mq_notify"};
constinit Next<int(int, gaicb**, int, sigevent*)> next_getaddrinfo_a{"getaddrinfo_a"};

[[maybe_unused]] const bool looked_up_early =
    look_up_early(next_timer_create, next_mq_notify, next_getaddrinfo_a);

}  // namespace

bool relay_notification(sigevent& event) {
  const Callback wanted = event.sigev_notify_function;
  if (event.sigev_notify != SIGEV_THREAD || wanted == nullptr) return true;
  for (std::size_t index = 0; index < most_callbacks; ++index) {
    Callback known = nullptr;
    // A request that is made again has its relay already.
    if (wanted == relays[index] || callbacks[index].compare_exchange_strong(known, wanted) ||
        known == wanted) {
      event.sigev_notify_function = relays[index];
      return true;
    }
  }
  return refuse(EAGAIN, "a SIGEV_THREAD notification",
                ": the program has used 256 different functions for them");
}

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

int timer_create(clockid_t clock, sigevent* event, timer_t* timer) noexcept {
  const int result =
      with_relay(event, -1, [&](sigevent* relayed) { return next_timer_create(clock, relayed, timer); });
  if (result == 0) thread_timers::note_programs_timer(*timer);
  return result;
}

int mq_notify(mqd_t queue, const sigevent* event) noexcept {
  return with_relay(event, -1, [&](sigevent* relayed) { return next_mq_notify(queue, relayed); });
}

int getaddrinfo_a(int mode, gaicb** list, int count, sigevent* event) {
  return with_relay(event, EAI_AGAIN,
                    [&](sigevent* relayed) { return next_getaddrinfo_a(mode, list, count, relayed); });
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace fdsm
