#include "client/dismissal.h"

#include <unistd.h>

#include <cerrno>

#include "client/farewell.h"
#include "client/guard/thread_list.h"
#include "client/guard/thread_timers.h"
#include "client/interpose/interposed.h"

namespace fdsm {
namespace {

constinit Next<int(pid_t, int)> next_kill{"kill"};
// Before any other initializer can step in front of it.
[[gnu::constructor(101)]] void find_kill() { look_up_early(next_kill); }

/// Nothing unless the signal may end it.
std::optional<Farewell::Victim> as_victim(pid_t victim, int signal) {
  using thread_timers::bit;
  constexpr auto harmless = bit(SIGCHLD) | bit(SIGCONT) | bit(SIGSTOP) | bit(SIGTSTP) | bit(SIGTTIN) |
                            bit(SIGTTOU) | bit(SIGURG) | bit(SIGWINCH);
  constexpr auto requests_to_end = bit(SIGTERM) | bit(SIGINT) | bit(SIGQUIT);
  if (signal <= 0 || signal >= NSIG) return std::nullopt;
  const int before = errno;
  const SignalActions actions = victim > 0 ? signal_actions_of(victim) : SignalActions{};
  errno = before;
  if ((bit(signal) & (harmless | actions.ignored) & ~requests_to_end) != 0) return std::nullopt;
  return Farewell::Victim{.pid = victim == 0 ? -::getpgrp() : victim,
                          .signal = static_cast<std::int16_t>(signal),
                          .is_ignored = (bit(signal) & actions.ignored) != 0,
                          .is_news = (bit(signal) & actions.caught & ~requests_to_end) != 0};
}

void on_ending_signal(int signal, siginfo_t* info, void* /*context*/) {
  // A handler that has taken this one's place may pass the signal on.
  if (struct sigaction now{}; ::sigaction(signal, nullptr, &now) != 0 || now.sa_sigaction != on_ending_signal)
    return;
  Farewell* const farewell = own_farewell();
  const pid_t sender = info->si_code == SI_USER ? info->si_pid : 0;
  if (farewell != nullptr && sender != 0 && sender != ::getpid() &&
      (sender == ::getppid() || ::getpgid(sender) == ::getpgrp()))
    farewell->dismissed = true;
  std::ignore = std::signal(signal, SIG_DFL);
  std::ignore = std::raise(signal);
}

}  // namespace

void listen_for_dismissal() {
  struct sigaction own{};
  own.sa_sigaction = on_ending_signal;
  own.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int signal : {SIGTERM, SIGINT, SIGQUIT, SIGHUP, SIGUSR1, SIGUSR2}) {
    if (struct sigaction now{}; ::sigaction(signal, nullptr, &now) == 0 && now.sa_handler == SIG_DFL)
      ::sigaction(signal, &own, nullptr);
  }
}

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

int kill(pid_t victim, int signal) noexcept {
  if (Farewell* const farewell = own_farewell()) {
    if (const auto meant = as_victim(victim, signal)) farewell->note_victim(*meant);
  }
  return next_kill(victim, signal);
}

int killpg(pid_t group, int signal) noexcept {
  if (group >= 0) return kill(-group, signal);
  errno = EINVAL;
  return -1;
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace fdsm
