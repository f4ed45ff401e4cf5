#include "launch/processes/guardian.h"

#include <sys/prctl.h>
#include <sys/socket.h>

#include <csignal>
#include <set>

namespace fdsm::launch {
namespace {

constexpr unsigned seconds_for_last_rites = 30;

[[noreturn]] void stand_guard(int line, const std::function<void()>& last_rites) {
  ::setsid();
  ::prctl(PR_SET_NAME, "fdsm-guardian");
  // A scheduler may send these to every process of a job.
  for (const int number : {SIGTERM, SIGINT, SIGHUP, SIGQUIT}) std::signal(number, SIG_IGN);
  ::dup2(line, STDIN_FILENO);
  ::dup2(null_device(), STDOUT_FILENO);
  ::dup2(null_device(), STDERR_FILENO);
  ::close_range(STDERR_FILENO + 1, ~0U, 0);

  std::set<int> groups;
  for (int message = 0; ::recv(STDIN_FILENO, &message, sizeof message, MSG_WAITALL) == sizeof message;) {
    if (message > 0) groups.insert(message);
    if (message < 0) groups.erase(-message);
  }
  for (const int group : groups) ::kill(-group, SIGKILL);
  ::alarm(seconds_for_last_rites);
  last_rites();
  ::_exit(0);
}

}  // namespace

Result<std::unique_ptr<Guardian>> Guardian::start(const std::function<void()>& last_rites) {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return fail_errno("cannot make a socket");
  }
  Fd ours{ends[0]};
  const Fd theirs{ends[1]};
  const int pid = ::fork();
  if (pid == 0) stand_guard(theirs.get(), last_rites);
  std::optional<Process> process = Process::find(pid);
  if (!process) return fail_errno("cannot start a process");
  return std::make_unique<Guardian>(std::move(*process), std::move(ours));
}

Guardian::~Guardian() {
  process_.signal(SIGKILL);
  process_.reap();
}

void Guardian::tell(int message) const { ::send(line_.get(), &message, sizeof message, MSG_NOSIGNAL); }

}  // namespace fdsm::launch
