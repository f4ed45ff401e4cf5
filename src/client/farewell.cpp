#include "client/farewell.h"

#include <sys/mman.h>
#include <unistd.h>

#include <cstdlib>

#include "client/commands.h"
#include "client/connection/caller.h"
#include "client/dismissal.h"
#include "client/guard/thread_timers.h"
#include "client/guard/vouching.h"
#include "client/interpose/interposed.h"
#include "client/output/rewritten_files.h"

namespace fdsm {
namespace {

constinit std::atomic<Farewell*> own{nullptr};
/// A child has its parent's `own`, but not the memory. One of vfork has both.
constinit std::atomic<int> owner{0};
constinit std::atomic<unsigned> owners_depth{0};

// Under exclusively().
/// Never freed, and always within reach, or LeakSanitizer would make the program fail.
struct Kept {
  std::shared_ptr<Channel> channel;
  const Kept* parents;
};
constinit const Kept* kept = nullptr;
constinit std::uint32_t handles = 0;  ///< A child of fork begins with its parent's count.

constinit std::atomic<int> failed_process{0};

constinit std::atomic<bool (*)()> objection{nullptr};
constinit std::atomic<int> objecting_process{0};  ///< A child of vfork shares the memory, and not the doubt.

int true_status(int status) {
  const auto objects = objection.load();
  if ((status & 0xff) == 0 && failed_process != ::getpid() && objects != nullptr && objects())
    failed_process = ::getpid();
  return (status & 0xff) == 0 && failed_process == ::getpid() ? EXIT_FAILURE : status;
}

void note_exit(int status, bool runs_handlers) {
  if (status == 0) vouching::vouch();
  if (status == 0) rewritten_files::keep_all(runs_handlers);
  Farewell* farewell = own_farewell();
  if (farewell == nullptr) return;
  farewell->status = status & 0xff;
  farewell->exited = true;
}

// Registered as the library is loaded, so that it runs after the program's own exit handlers.
[[maybe_unused]] const int hears_exit = ::on_exit(
    [](int status, void*) {
      note_exit(true_status(status), true);
      // glibc then goes on with the remaining handlers.
      if (true_status(status) != status) std::exit(EXIT_FAILURE);
    },
    nullptr);
[[maybe_unused]] const int hears_quick_exit = std::at_quick_exit([] {
  if (Farewell* farewell = own_farewell()) farewell->left = true;
});

Next<void(int)> next_exit{"_exit"};
[[maybe_unused]] const bool found_early = look_up_early(next_exit);

int number_in(const char* variable) {
  const char* text = std::getenv(variable);
  return text == nullptr ? 0 : static_cast<int>(std::strtol(text, nullptr, 10));
}

void take_up(Farewell& farewell, Farewell::Role role, const job::Ticket& ticket) {
  farewell.pid = ::getpid();
  farewell.rank_pid = number_in("FDSM_RANK_PID");
  farewell.attempt = ticket.attempt;
  farewell.rank = ticket.rank;
  farewell.role = role;
  own = &farewell;
  owners_depth = fork_depth();
  owner = ::getpid();
}

// A program may be killed, or fail, while it reads its input and has yet to attach.
[[maybe_unused]] const bool announced = [] {
  const auto ticket = job::Ticket::from_environment();
  if (!ticket || number_in("FDSM_RANK_PID") == ::getpid() || number_in("FDSM_WORKER") != 0) return false;
  step_in_front_of_exits();
  leave_farewell(ticket->cluster, [&](Farewell& farewell) {
    farewell.handles = 1;
    take_up(farewell, Farewell::Role::starter, *ticket);
  });
  return true;
}();

}  // namespace

Farewell* own_farewell() { return owner == ::getpid() ? own.load() : nullptr; }

Farewell* farewell_in_reach() {
  // A child of a raw fork has the same depth, but not the memory.
  const bool shares_memory = own != nullptr && owner == ::getppid() && owners_depth == fork_depth() &&
                             ::msync(at<void>(word(own.load()) / page_size * page_size), 1, MS_ASYNC) == 0;
  return shares_memory ? own.load() : own_farewell();
}

void forbid_success() {
  step_in_front_of_exits();
  failed_process = ::getpid();
}

void forbid_success_if(bool (*objects)()) {
  if (objection.exchange(objects) == nullptr) step_in_front_of_exits();
  objecting_process = ::getpid();
}

void exit_if_objected_to() {
  if (objecting_process == ::getpid() && objection.load()()) ::_exit(EXIT_FAILURE);
}

RankHandle::RankHandle(NodeLink& link, const job::Ticket& ticket) : link_(link) {
  step_in_front_of_exits();
  watch_commands();
  bool first = false;
  thread_timers::exclusively([&] {
    first = own_farewell() == nullptr || own.load()->role == Farewell::Role::starter;
    if (first) {
      const auto role = std::exchange(handles, 0) != 0 ? Farewell::Role::child : Farewell::Role::principal;
      // The channel stays mapped until the process has gone.
      kept = new Kept{link.keep_channel(), kept};
      take_up(kept->channel->farewell, number_in("FDSM_WORKER") != 0 ? Farewell::Role::worker : role, ticket);
    }
    own.load()->handles = ++handles;
  });
  if (first && Farewell::serves_parent(own.load()->role)) listen_for_dismissal();
  // It fails only if the node is lost or has fenced the process, which ends a rank.
  if (first) Caller{link, {}}.one([](Channel::Payload&) { return Request{.kind = Request::Kind::watch}; });
}

RankHandle::~RankHandle() {
  if (!link_.inherited()) thread_timers::exclusively([] { own.load()->handles = --handles; });
}

// NOLINTBEGIN(*-reserved-identifier,*-identifier-naming,cert-dcl*,readability-inconsistent-declaration-parameter-name)
extern "C" {

void _exit(int status) {
  note_exit(true_status(status), false);
  next_exit(true_status(status));
  __builtin_unreachable();
}

void _Exit(int status) noexcept { _exit(status); }

}  // extern "C"
// NOLINTEND(*-reserved-identifier,*-identifier-naming,cert-dcl*,readability-inconsistent-declaration-parameter-name)

}  // namespace fdsm
