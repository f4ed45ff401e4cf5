#include "client/guard/hearing.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>

#include "client/connection/process.h"
#include "client/guard/thread_timers.h"
#include "system/clock.h"

namespace fdsm {
namespace {

using namespace std::chrono_literals;

// The kernel counts a thread's time outside itself in ticks of up to 10 ms.
constexpr Duration long_run = 20ms;
constexpr Duration long_sleep = 50ms;
constexpr std::uint64_t signal_bit = thread_timers::bit(thread_timers::park_signal);

// The low half of a thread's word counts its live excuses, and the high half its past ones. Threads that
// share a word only put each other's verdict off.
constexpr std::uint32_t past_excuse = 1U << 16;
struct Excuses {
  std::array<std::atomic<std::uint32_t>, 4096> words{};
  std::atomic<int> starting{0};

  std::atomic<std::uint32_t>& of(int thread) { return words[static_cast<unsigned>(thread) % words.size()]; }
};
constinit Excuses excuses;

[[maybe_unused]] const bool resets_in_child = run_in_children([] { new (&excuses) Excuses; });

/// Its time in the program's code and libc's. A fork can take long in the kernel with every signal blocked.
Duration time_used_by(int thread) {
  constexpr unsigned user_time_of_a_thread = 5;
  timespec used{};
  ::clock_gettime(static_cast<clockid_t>(~static_cast<unsigned>(thread) << 3 | user_time_of_a_thread), &used);
  return std::chrono::seconds{used.tv_sec} + Duration{used.tv_nsec};
}

}  // namespace

Excuse::Excuse(bool starts_thread) : thread_(::gettid()), starts_thread_(starts_thread) {
  ++excuses.of(thread_);
  if (starts_thread_) ++excuses.starting;
}

Excuse::~Excuse() {
  excuses.of(thread_) += past_excuse - 1;
  if (starts_thread_) --excuses.starting;
}

void Hearing::consider(ListedThread thread) {
  const std::uint32_t word = excuses.of(thread.id);
  const auto same = [&](const Suspect& suspect) { return suspect.thread.id == thread.id; };
  if (word % past_excuse != 0 || suspects_.size() == suspects_.capacity() ||
      std::ranges::any_of(suspects_, same))
    return;
  const auto status = status_of(thread);
  if (!status || (status->blocked & signal_bit) == 0) return;
  suspects_.push_back(
      {thread, word, boot_time(), time_used_by(thread.id), (status->pending & signal_bit) != 0});
}

bool Hearing::clears_itself(Suspect& suspect) {
  const bool none_was_starting = excuses.starting == 0;
  const Duration used = time_used_by(suspect.thread.id);
  const auto status = status_of(suspect.thread);
  // Taking the signal makes an excuse too.
  if (!status || (status->blocked & signal_bit) == 0 || excuses.of(suspect.thread.id) != suspect.excuses)
    return true;
  const bool has_slept = status->asleep && none_was_starting && excuses.starting == 0 &&
                         boot_time() >= suspect.since + long_sleep;
  if (!has_slept && used < suspect.used + long_run) return false;
  if (suspect.pending) {
    if (suspect.lapsed) end_process("a thread had signal 33 blocked when its node's deadline passed");
    suspect.deaf = true;
  } else {
    // It may have been caught at two such moments. A signal that it leaves waiting settles that.
    thread_timers::nudge(suspect.thread.id);
    suspect.since = boot_time();
    suspect.used = time_used_by(suspect.thread.id);
    suspect.pending = true;
  }
  return false;
}

void Hearing::note_lapse() {
  for (Suspect& suspect : suspects_) suspect.lapsed = true;
}

bool Hearing::in_doubt() const { return std::ranges::any_of(suspects_, &Suspect::lapsed); }

bool Hearing::find_deaf_thread() {
  for (auto suspect = suspects_.begin(); suspect != suspects_.end();)
    suspect = clears_itself(*suspect) ? suspects_.erase(suspect) : suspect + 1;
  return std::ranges::any_of(suspects_, &Suspect::deaf);
}

}  // namespace fdsm
