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
constinit Next<int(int)> next_raise{"raise"};
// Before any other initializer can step in front of it.
[[gnu::constructor(101)]] void find_kill() { look_up_early(next_kill, next_raise); }

using thread_timers::bit;

bool may_end(int signal) {
  constexpr auto harmless = bit(SIGCHLD) | bit(SIGCONT) | bit(SIGSTOP) | bit(SIGTSTP) | bit(SIGTTIN) |
                            bit(SIGTTOU) | bit(SIGURG) | bit(SIGWINCH);
  return signal > 0 && signal < NSIG && (bit(signal) & harmless) == 0;
}

bool is_fatal(const SignalActions& actions, int signal) {
  return (bit(signal) & (actions.ignored | actions.caught)) == 0;
}

void note_victim(Farewell& farewell, pid_t victim, int signal) {
  constexpr auto requests_to_end = bit(SIGTERM) | bit(SIGINT) | bit(SIGQUIT);
  const SignalActions actions = signal_actions_of(victim);
  if ((bit(signal) & actions.ignored & ~requests_to_end) != 0) return;
  farewell.note_victim({.pid = victim,
                        .signal = static_cast<std::int16_t>(signal),
                        .is_fatal = is_fatal(actions, signal),
                        .is_news = (bit(signal) & actions.caught & ~requests_to_end) != 0});
}

void note_group(Farewell& farewell, pid_t group, int signal) {
  farewell.note_victim({.pid = -group, .signal = static_cast<std::int16_t>(signal)});
  if (signal == SIGKILL) return;
  for_each_process([&farewell, group, signal](pid_t one) {
    if (::getpgid(one) == group && is_fatal(signal_actions_of(one), signal))
      note_victim(farewell, one, signal);
  });
}

void note_signal(Farewell& farewell, int victim, int signal) {
  if (!may_end(signal)) return;
  const int before = errno;
  victim > 0 ? note_victim(farewell, victim, signal)
             : note_group(farewell, victim == 0 ? ::getpgrp() : -victim, signal);
  errno = before;
}

/// An older kernel would not tell the node that this process has died of a signal that it has passed on.
void note_own_signal(int signal) {
  Farewell* const farewell = own_farewell();
  if (struct sigaction now{}; farewell != nullptr && may_end(signal) &&
                              ::sigaction(signal, nullptr, &now) == 0 && now.sa_handler == SIG_DFL)
    farewell->last_signal = signal;
}

void on_ending_signal(int signal, siginfo_t* info, void* /*context*/) {
  // A handler that has taken this one's place may pass the signal on.
  if (struct sigaction now{}; ::sigaction(signal, nullptr, &now) != 0 || now.sa_sigaction != on_ending_signal)
    return;
  Farewell* const farewell = own_farewell();
  const bool has_sender = info->si_code == SI_USER || info->si_code == SI_QUEUE || info->si_code == SI_TKILL;
  const pid_t sender = has_sender ? info->si_pid : 0;
  if (farewell != nullptr && info->si_pid != ::getpid()) {
    farewell->dismissed = sender != 0 && (sender == ::getppid() || ::getpgid(sender) == ::getpgrp());
    farewell->was_signalled = true;
    farewell->sender = sender;
  }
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
  if (victim == ::getpid()) {
    note_own_signal(signal);
  } else if (Farewell* const farewell = own_farewell()) {
    note_signal(*farewell, victim, signal);
  }
  return next_kill(victim, signal);
}

int raise(int signal) noexcept {
  note_own_signal(signal);
  return next_raise(signal);
}

int killpg(pid_t group, int signal) noexcept {
  if (group >= 0) return kill(-group, signal);
  errno = EINVAL;
  return -1;
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace fdsm
