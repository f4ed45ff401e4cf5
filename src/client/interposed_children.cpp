// A child of fork maps its parent's block in a handler of SIGSEGV: see inheritance.h. These calls would leave
// it without one.
#include <unistd.h>

#include <csignal>

#include "client/inheritance.h"
#include "client/interposed.h"

namespace fdsm {
namespace {

using MaskCall = int(int, const sigset_t*, sigset_t*);
constinit Next<MaskCall> next_sigprocmask{"sigprocmask"}, next_pthread_sigmask{"pthread_sigmask"};
constinit Next<int(int, const struct sigaction*, struct sigaction*)> next_sigaction{"sigaction"};
constinit Next<int(const sigset_t*)> next_sigsuspend{"sigsuspend"};
constinit Next<pid_t()> next_fork{"_Fork"};

[[maybe_unused]] const bool looked_up_early =
    look_up_early(next_sigprocmask, next_pthread_sigmask, next_sigaction, next_sigsuspend, next_fork);

sigset_t sparing_faults(sigset_t mask) {
  ::sigdelset(&mask, SIGSEGV);
  return mask;
}

int change_mask(Next<MaskCall>& next, int how, const sigset_t* mask, sigset_t* before) {
  if (mask == nullptr || how == SIG_UNBLOCK || !inheritance::is_heir()) return next(how, mask, before);
  const sigset_t spared = sparing_faults(*mask);
  return next(how, &spared, before);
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

int sigsuspend(const sigset_t* mask) {
  if (!inheritance::is_heir()) return next_sigsuspend(mask);
  const sigset_t spared = sparing_faults(*mask);
  return next_sigsuspend(&spared);
}

pid_t _Fork() noexcept {  // NOLINT(*-reserved-identifier,*-identifier-naming,cert-dcl*)
  const pid_t child = next_fork();
  if (child == 0) begin_child();
  return child;
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace fdsm
