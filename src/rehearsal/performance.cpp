#include "rehearsal/performance.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include "launch/processes/process.h"
#include "launch/story.h"
#include "system/files.h"

namespace fdsm::rehearsal {
namespace {

namespace fs = std::filesystem;
using launch::Process;

/// Returns the first signal that asks for an end, or zero once the process has ended. Orphans are reaped
/// meanwhile if `adopts`.
int await(const Process& process, const Fd& signals, bool adopts) {
  std::array<pollfd, 2> events{{{process.fd(), POLLIN}, {signals.get(), POLLIN}}};
  while (events[0].revents == 0) {
    ::poll(events.data(), events.size(), 50);
    const int number = launch::next_signal(signals);
    if (number == SIGINT || number == SIGTERM || number == SIGHUP || number == SIGQUIT) return number;
    for (siginfo_t ended{}; adopts && ::waitid(P_ALL, 0, &ended, WEXITED | WNOHANG | WNOWAIT) == 0 &&
                            ended.si_pid != 0 && ended.si_pid != process.pid();
         ended = {})
      ::waitpid(ended.si_pid, nullptr, 0);
  }
  return 0;
}

/// The children of each become ours in turn.
void end_descendants() {
  const std::string ours = fmt::format("\nPPid:\t{}\n", ::getpid());
  do {
    for (const std::uint64_t pid : steps_in("/proc")) {
      if (read_file(fmt::format("/proc/{}/status", pid)).value_or("").find(ours) != std::string::npos)
        ::kill(static_cast<int>(pid), SIGKILL);
    }
    ::poll(nullptr, 0, 2);
    while (::waitpid(-1, nullptr, WNOHANG) > 0) continue;
  } while (errno != ECHILD || ::waitpid(-1, nullptr, WNOHANG) >= 0);
}

/// Only a file can be given to every run.
Fd open_input() {
  std::error_code ignored;
  const char* const path = fs::is_regular_file("/dev/stdin", ignored) ? "/dev/stdin" : "/dev/null";
  return Fd{::open(path, O_RDONLY | O_CLOEXEC)};
}

Result<int> run_command(const Performance& performance, const Fd& output, const Fd& signals) {
  const job::Rehearsal& run = performance.run;
  if (::chdir(performance.work().c_str()) != 0) return fail_errno("cannot enter the working folder's copy");
  ::unlink(run.tripwire().c_str());  // If the user has lifted the confinement there, it would tell nothing.
  const auto program = launch::find_program(performance.command.front());
  FDSM_TRY(program);
  const auto set = [](const char* name, const std::string& value) { return name + ("=" + value); };
  const std::vector<std::string> environment{
      set(job::Rehearsal::folder_variable, run.folder), set(job::Rehearsal::forwarded_variable, run.folder),
      set(job::Rehearsal::steps_variable, performance.steps ? performance.steps->text() : ""),
      set("TMPDIR", run.folder / "tmp"), set("PWD", performance.work())};
  for (;;) {
    const std::ptrdiff_t kills = run.kill_count();
    const Fd input = open_input();
    const auto process = Process::start({.program = *program,
                                         .arguments = performance.command,
                                         .environment = environment,
                                         .withheld = {"FDSM_SOCKET=", "FDSM_HOSTS="},
                                         .input = input.get(),
                                         .output = output.get()});
    FDSM_TRY(process);
    if (const int number = await(*process, signals, true); number != 0) return 128 + number;
    const int status = process->reap().value_or(Exit{.signal = SIGKILL}).status();
    // Under a bare mpirun, it is the user who gives the command again.
    if (!fs::exists(run.unattended()) || run.kill_count() == kills) return status;
  }
}

/// In a process of its own, all of whose children are the rehearsal's.
int conduct(const Performance& performance, const Confinement& confinement, const Fd& signals) noexcept {
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  constexpr int flags = O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC;
  const Fd output{::open(performance.output().c_str(), flags, 0600)};
  const Fd errors{::open(performance.errors().c_str(), flags, 0600)};
  const Result<int> status =
      !output || !errors || ::dup2(errors.get(), STDERR_FILENO) < 0
          ? fail_errno("cannot write in " + performance.run.folder.string())
          : confinement.enter().and_then([&] { return run_command(performance, output, signals); });
  if (!status) launch::say("{}", status.error().message);
  end_descendants();
  return status.value_or(1);
}

}  // namespace

std::set<std::uint64_t> steps_in(const fs::path& folder) {
  std::set<std::uint64_t> steps;
  std::error_code ignored;
  for (fs::directory_iterator entry{folder, ignored}; entry != end(entry); entry.increment(ignored)) {
    const std::string name = entry->path().filename();
    if (std::uint64_t step = 0;
        std::from_chars(name.data(), name.data() + name.size(), step).ec == std::errc{})
      steps.insert(step);
  }
  return steps;
}

Result<Curtain> perform(const Performance& performance, const Confinement& confinement, const Fd& signals) {
  const int parent = ::getpid();
  const int pid = ::fork();
  if (pid < 0) return fail_errno("cannot start the run");
  if (pid == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGTERM);
    ::_exit(::getppid() == parent ? conduct(performance, confinement, signals) : 1);
  }
  const auto conductor = Process::find(pid);
  if (!conductor) return fail_errno("cannot watch the run");
  Curtain curtain{.stop_signal = await(*conductor, signals, false)};
  if (curtain.stop_signal != 0) conductor->signal(SIGTERM);
  while (!conductor->ends_within(std::chrono::seconds{1})) continue;
  curtain.status = conductor->reap().value_or(Exit{.signal = SIGKILL}).status();
  return curtain;
}

}  // namespace fdsm::rehearsal
