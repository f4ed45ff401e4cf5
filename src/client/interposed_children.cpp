// A child of fork maps its parent's block in a handler of SIGSEGV: see inheritance.h. These calls would leave
// it without one.
#undef _FORTIFY_SOURCE  // It would define ppoll inline.
#include <poll.h>
#include <sys/epoll.h>
#include <sys/select.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <functional>
#include <utility>

#include "client/inheritance.h"
#include "client/interposed.h"
#include "client/mapped_range.h"
#include "client/offspring.h"
#include "client/thread_timers.h"

namespace fdsm {
namespace {

using MaskCall = int(int, const sigset_t*, sigset_t*);
constinit Next<MaskCall> next_sigprocmask{"sigprocmask"}, next_pthread_sigmask{"pthread_sigmask"};
constinit Next<int(int, const struct sigaction*, struct sigaction*)> next_sigaction{"sigaction"};
constinit Next<int(const sigset_t*)> next_sigsuspend{"sigsuspend"};
constinit Next<int(pollfd*, nfds_t, const timespec*, const sigset_t*)> next_ppoll{"ppoll"};
constinit Next<int(pollfd*, nfds_t, const timespec*, const sigset_t*, size_t)> next_ppoll_chk{"__ppoll_chk"};
constinit Next<int(int, fd_set*, fd_set*, fd_set*, const timespec*, const sigset_t*)> next_pselect{"pselect"};
constinit Next<int(int, epoll_event*, int, int, const sigset_t*)> next_epoll_pwait{"epoll_pwait"};
constinit Next<int(int, epoll_event*, int, const timespec*, const sigset_t*)> next_epoll_pwait2{
    "epoll_pwait2"};
constinit Next<pid_t()> next_fork{"_Fork"};

[[maybe_unused]] const bool looked_up_early =
    look_up_early(next_sigprocmask, next_pthread_sigmask, next_sigaction, next_sigsuspend, next_ppoll,
                  next_ppoll_chk, next_pselect, next_epoll_pwait, next_epoll_pwait2, next_fork);

sigset_t sparing_faults(sigset_t mask) {
  ::sigdelset(&mask, SIGSEGV);
  return mask;
}

int change_mask(Next<MaskCall>& next, int how, const sigset_t* mask, sigset_t* before) {
  if (mask == nullptr || how == SIG_UNBLOCK || !inheritance::is_heir()) return next(how, mask, before);
  const sigset_t spared = sparing_faults(*mask);
  return next(how, &spared, before);
}

/// The kernel reads the mask before it refuses the call.
bool readable(const sigset_t* mask) {
  constexpr std::uintptr_t no_such_change = 99;
  if (in_block(mask)) return true;
  const int before = errno;
  unchecked_syscall(SYS_rt_sigprocmask, {no_such_change, word(mask), 0, sizeof(thread_timers::SignalMask)});
  return std::exchange(errno, before) != EFAULT;
}

/// For a call that waits with `mask`, which handlers then run with too.
template <class Wait>
int wait_with(const sigset_t* mask, Wait&& wait) {
  if (mask == nullptr || !inheritance::is_heir() || !readable(mask)) return wait(mask);
  sigset_t spared{};
  std::memcpy(&spared, mask, sizeof(thread_timers::SignalMask));  // The kernel reads no more.
  spared = sparing_faults(spared);
  return wait(&spared);
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

int sigprocmask(int how, const sigset_t* mask, sigset_t* before) noexcept {
  return change_mask(next_sigprocmask, how, mask, before);
}

int pthread_sigmask(int how, const sigset_t* mask, sigset_t* before) noexcept {
  return change_mask(next_pthread_sigmask, how, mask, before);
}

int sigaction(int signal, const struct sigaction* action, struct sigaction* before) noexcept {
  if (action == nullptr || !inheritance::is_heir()) return next_sigaction(signal, action, before);
  struct sigaction spared = *action;
  spared.sa_mask = sparing_faults(action->sa_mask);
  return next_sigaction(signal, &spared, before);
}

int sigsuspend(const sigset_t* mask) { return wait_with(mask, next_sigsuspend); }

int ppoll(pollfd* files, nfds_t count, const timespec* limit, const sigset_t* mask) {
  return wait_with(mask, std::bind_front(std::ref(next_ppoll), files, count, limit));
}

// NOLINTNEXTLINE(*-reserved-identifier,*-identifier-naming,cert-dcl*)
int __ppoll_chk(pollfd* files, nfds_t count, const timespec* limit, const sigset_t* mask, size_t room) {
  return wait_with(mask,
                   [&](const sigset_t* spared) { return next_ppoll_chk(files, count, limit, spared, room); });
}

int pselect(int count, fd_set* reads, fd_set* writes, fd_set* errors, const timespec* limit,
            const sigset_t* mask) {
  return wait_with(mask, std::bind_front(std::ref(next_pselect), count, reads, writes, errors, limit));
}

int epoll_pwait(int poller, epoll_event* events, int room, int limit, const sigset_t* mask) {
  return wait_with(mask, std::bind_front(std::ref(next_epoll_pwait), poller, events, room, limit));
}

int epoll_pwait2(int poller, epoll_event* events, int room, const timespec* limit, const sigset_t* mask) {
  return wait_with(mask, std::bind_front(std::ref(next_epoll_pwait2), poller, events, room, limit));
}

pid_t _Fork() noexcept {  // NOLINT(*-reserved-identifier,*-identifier-naming,cert-dcl*)
  offspring::expect();
  const pid_t child = next_fork();
  if (child == 0) begin_child();
  return child;
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace fdsm
