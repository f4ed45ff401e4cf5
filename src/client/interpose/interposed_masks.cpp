// Keeps the guard's signal out of the masks that libc passes on as they are. One that was filled by memset
// has it.
#include <poll.h>
#include <sys/epoll.h>
#include <sys/select.h>
#include <sys/syscall.h>
#include <ucontext.h>

#include "client/guard/thread_timers.h"
#include "client/interpose/interposed.h"

namespace fdsm {
namespace {

constinit Next<int(int, const struct sigaction*, struct sigaction*)> next_sigaction{"sigaction"};
constinit Next<int(const sigset_t*)> next_sigsuspend{"sigsuspend"};
constinit Next<int(pollfd*, nfds_t, const timespec*, const sigset_t*)> next_ppoll{"ppoll"};
constinit Next<int(int, fd_set*, fd_set*, fd_set*, const timespec*, const sigset_t*)> next_pselect{"pselect"};
constinit Next<int(int, epoll_event*, int, int, const sigset_t*)> next_epoll_pwait{"epoll_pwait"};
constinit Next<int(int, epoll_event*, int, const timespec*, const sigset_t*)> next_epoll_pwait2{
    "epoll_pwait2"};
constinit Next<int(pollfd*, nfds_t, const timespec*, const sigset_t*, std::size_t)> next_checked_ppoll{
    "__ppoll_chk"};
constinit Next<int(const ucontext_t*)> next_setcontext{"setcontext"};
constinit Next<int(ucontext_t*, const ucontext_t*)> next_swapcontext{"swapcontext"};
[[maybe_unused]] const bool found_masks_early =
    look_up_early(next_sigaction, next_sigsuspend, next_ppoll, next_pselect, next_epoll_pwait,
                  next_setcontext, next_swapcontext, next_epoll_pwait2, next_checked_ppoll);

/// True if it had to change the mask. sigdelset refuses this signal.
bool admit_parking(sigset_t& mask) {
  constexpr auto parking = thread_timers::bit(thread_timers::park_signal);
  if ((mask.__val[0] & parking) == 0) return false;
  mask.__val[0] &= ~parking;
  return true;
}

template <class Function, class... Argument>
int with_mask(Next<Function>& call, const sigset_t* mask, Argument... earlier) {
  if (mask == nullptr) return call(earlier..., mask);
  sigset_t copy = *mask;
  admit_parking(copy);
  return call(earlier..., &copy);
}

const ucontext_t* admitting(const ucontext_t* context) {
  admit_parking(const_cast<ucontext_t*>(context)->uc_sigmask);
  return context;
}

}  // namespace

std::optional<long> call_with_mask(long number, Arguments arguments) {
  constexpr auto parking = thread_timers::bit(thread_timers::park_signal);
  std::array<std::uintptr_t, 4> copy{};
  // The kernel's mask is one word, and the last of its four for an action.
  const auto call = [&](std::uintptr_t& address, std::size_t words = 1) -> std::optional<long> {
    if (address == 0) return std::nullopt;
    std::copy_n(at<const std::uintptr_t>(address), words, copy.begin());
    copy[words - 1] &= ~parking;
    address = word(copy.data());
    return unchecked_syscall(number, arguments);
  };
  const auto first = static_cast<int>(arguments[0]);
  switch (number) {
    case SYS_rt_sigprocmask:
      // With a bad first argument, the call is a test of an address.
      return (first == SIG_BLOCK || first == SIG_SETMASK) && arguments[3] == sizeof parking
                 ? call(arguments[1])
                 : std::nullopt;
    case SYS_rt_sigaction:
      if (first != thread_timers::park_signal) return call(arguments[1], copy.size());
      return unchecked_syscall(number, {arguments[0], 0, arguments[2], arguments[3]});
    case SYS_rt_sigsuspend:
      return call(arguments[0]);
    case SYS_ppoll:
      return call(arguments[3]);
    case SYS_epoll_pwait:
    case SYS_epoll_pwait2:
      return call(arguments[4]);
    case SYS_pselect6:
    case SYS_io_pgetevents: {
      if (arguments[5] == 0) return std::nullopt;
      auto mask_and_size = *at<const std::array<std::uintptr_t, 2>>(arguments[5]);
      arguments[5] = word(&mask_and_size);
      return call(mask_and_size[0]);
    }
    default:
      return std::nullopt;
  }
}

void admit_parking_in_handlers() {
  for (int signal = 1; signal < NSIG; ++signal) {
    if (struct sigaction action{};
        next_sigaction(signal, nullptr, &action) == 0 && admit_parking(action.sa_mask))
      next_sigaction(signal, &action, nullptr);
  }
}

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

int sigaction(int signal, const struct sigaction* action, struct sigaction* before) noexcept {
  if (action == nullptr) return next_sigaction(signal, action, before);
  struct sigaction copy = *action;
  admit_parking(copy.sa_mask);
  return next_sigaction(signal, &copy, before);
}

int sigsuspend(const sigset_t* mask) { return with_mask(next_sigsuspend, mask); }

int ppoll(pollfd* files, nfds_t count, const timespec* limit, const sigset_t* mask) {
  return with_mask(next_ppoll, mask, files, count, limit);
}

int pselect(int count, fd_set* in, fd_set* out, fd_set* odd, const timespec* limit, const sigset_t* mask) {
  return with_mask(next_pselect, mask, count, in, out, odd, limit);
}

int epoll_pwait(int poller, epoll_event* events, int most, int limit, const sigset_t* mask) {
  return with_mask(next_epoll_pwait, mask, poller, events, most, limit);
}

int epoll_pwait2(int poller, epoll_event* events, int most, const timespec* limit, const sigset_t* mask) {
  return with_mask(next_epoll_pwait2, mask, poller, events, most, limit);
}

// NOLINTNEXTLINE(*-reserved-identifier,*-identifier-naming,cert-dcl*)
int __ppoll_chk(pollfd* files, nfds_t count, const timespec* limit, const sigset_t* mask, std::size_t bytes) {
  return bytes / sizeof *files < count ? next_checked_ppoll(files, count, limit, mask, bytes)
                                       : ppoll(files, count, limit, mask);
}

int setcontext(const ucontext_t* next) noexcept { return next_setcontext(admitting(next)); }

int swapcontext(ucontext_t* present, const ucontext_t* next) noexcept {
  return next_swapcontext(present, admitting(next));
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace fdsm
