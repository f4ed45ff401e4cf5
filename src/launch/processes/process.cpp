#include "launch/processes/process.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <boost/algorithm/string/split.hpp>
#include <charconv>
#include <csignal>
#include <cstring>
#include <sstream>

#include "launch/processes/guardian.h"
#include "system/clock.h"
#include "system/files.h"
#include "system/process_state.h"

namespace fdsm::launch {
namespace {

constexpr Duration time_to_terminate = std::chrono::seconds{5};

const rlimit& first_file_limit() {
  static const rlimit limit = [] {
    rlimit found{};
    ::getrlimit(RLIMIT_NOFILE, &found);
    return found;
  }();
  return limit;
}

std::vector<char*> pointers_to(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  return pointers;
}

std::vector<char*> environment_with(const std::vector<std::string>& additions,
                                    std::span<const std::string_view> withheld) {
  std::vector<char*> all = pointers_to(additions);
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view name{*entry, std::strcspn(*entry, "=") + 1};
    if (std::ranges::none_of(additions, [&](auto& added) { return added.starts_with(name); }) &&
        std::ranges::none_of(withheld, [&](auto start) { return name.starts_with(start); })) {
      all.push_back(*entry);
    }
  }
  return all;
}

struct Birth {
  const Command& command;
  std::vector<char*> arguments;
  std::vector<char*> environment;
  rlimit files;
  int parent;
  std::span<char> pid_digits;  ///< In the environment, for the child to fill in.
  int failure = 0;
};

// Runs in the child, in its parent's memory, so it makes nothing but system calls.
int become(void* data) {
  Birth& birth = *static_cast<Birth*>(data);
  if (birth.command.detached) {
    ::setsid();
  } else {
    ::setpgid(0, 0);
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (::getppid() != birth.parent) return 1;
    for (const int wire : birth.command.wires) ::fcntl(wire, F_SETOWN, -::getpid());
  }
  ::dup2(birth.command.input, STDIN_FILENO);
  ::dup2(birth.command.output, STDOUT_FILENO);
  ::dup2(birth.command.errors, STDERR_FILENO);
  // A pipe that a daemon inherited would keep its reader waiting for ever.
  if (birth.command.detached) ::close_range(STDERR_FILENO + 1, ~0U, 0);
  ::setrlimit(RLIMIT_NOFILE, &birth.files);
  // An object in the block may point to code, as one with a virtual function does. A container may refuse
  // this.
  constexpr unsigned long only_ask = 0xffff'ffff;
  if (birth.command.rank) ::personality(static_cast<unsigned>(::personality(only_ask)) | ADDR_NO_RANDOMIZE);
  if (birth.command.cores.any()) keep_on(birth.command.cores);
  if (const sched_param none{}; birth.command.patient && ::sched_getscheduler(0) == SCHED_OTHER)
    ::sched_setscheduler(0, SCHED_BATCH, &none);
  for (const int number : {SIGPIPE, SIGINT, SIGQUIT}) std::signal(number, SIG_DFL);
  for (const int number : {SIGUSR1, SIGUSR2})
    std::signal(number, birth.command.rank && number != birth.command.ignored_signal ? SIG_DFL : SIG_IGN);
  sigset_t none;
  sigemptyset(&none);
  ::sigprocmask(SIG_SETMASK, &none, nullptr);
  const Guardian* guardian = birth.command.guardian;
  if (guardian != nullptr) guardian->watch(::getpid());
  std::to_chars(birth.pid_digits.data(), birth.pid_digits.data() + birth.pid_digits.size(), ::getpid());
  ::execve(birth.command.program.c_str(), birth.arguments.data(), birth.environment.data());
  birth.failure = errno;
  if (guardian != nullptr) guardian->forget(::getpid());
  return 1;
}

}  // namespace

// posix_spawn cannot tie a child's life to ours, and fork copies page tables a thousand times over.
Result<Process> Process::start(const Command& command) {
  constexpr std::size_t digits = 10;
  std::vector<std::string> additions = command.environment;
  if (command.rank) additions.push_back("FDSM_RANK_PID=" + std::string(digits, '\0'));
  Birth birth{command,
              pointers_to(command.arguments),
              environment_with(additions, command.withheld),
              first_file_limit(),
              ::getpid(),
              command.rank ? std::span{additions.back()}.last(digits) : std::span<char>{}};
  birth.arguments.push_back(nullptr);
  birth.environment.push_back(nullptr);
  std::vector<std::max_align_t> stack(2048);
  int handle = -1;
  const int pid = ::clone(become, stack.data() + stack.size(), CLONE_VM | CLONE_VFORK | CLONE_PIDFD | SIGCHLD,
                          &birth, &handle);
  if (pid < 0) return fail_errno("cannot start " + command.arguments.front());
  Process child{pid, Fd{handle}};
  if (birth.failure == 0) return child;
  child.reap();
  return fail_errno("cannot run " + command.arguments.front(), birth.failure);
}

std::optional<Process> Process::find(int pid) {
  Fd handle{pid > 0 ? static_cast<int>(::syscall(SYS_pidfd_open, pid, 0)) : -1};
  if (!handle) return std::nullopt;
  return Process{pid, std::move(handle)};
}

void Process::signal(int number) const { ::syscall(SYS_pidfd_send_signal, fd(), number, nullptr, 0); }

void Process::signal_group(int number) const {
  if (::kill(-pid_, number) != 0 || number == SIGKILL) signal(number);  // It may have left its group.
}

bool Process::stopped() const { return is_stopped(pid_); }

bool Process::was_wrapper() const {
  // People give these to try a cluster, and none can start a program and then exit.
  constexpr auto trials = std::to_array<std::string_view>(
      {"true", "hostname", "uname", "date", "echo", "printenv", "env", "pwd", "cat", "sleep"});
  const std::string name = read_file(fmt::format("/proc/{}/comm", pid_)).value_or("");
  return std::ranges::count(trials, name.substr(0, name.find('\n'))) == 0;
}

bool Process::ends_within(Duration patience) const {
  pollfd end{.fd = fd(), .events = POLLIN};
  const timespec limit = to_timespec(std::max(patience, Duration{}));
  return ::ppoll(&end, 1, &limit, nullptr) > 0;
}

std::optional<Exit> Process::reap() const {
  siginfo_t info{};
  constexpr auto by_handle = static_cast<idtype_t>(3);  // P_PIDFD, which glibc names only from 2.36.
  if (::waitid(by_handle, static_cast<id_t>(fd()), &info, WEXITED) != 0) return std::nullopt;
  return info.si_code == CLD_EXITED ? Exit{.code = info.si_status} : Exit{.signal = info.si_status};
}

void terminate(std::span<const Process> processes) {
  for (const Process& process : processes) process.signal(SIGTERM);
  for (const Process& process : processes) process.signal(SIGCONT);
  const Time deadline = boot_time() + time_to_terminate;
  for (const Process& process : processes) {
    if (!process.ends_within(deadline - boot_time())) process.signal(SIGKILL);
  }
  for (const Process& process : processes) {
    while (!process.ends_within(time_to_terminate)) process.signal(SIGKILL);
    process.reap();
  }
}

Result<std::string> find_program(const std::string& name) {
  std::vector<std::string> candidates{name};
  const bool searched = name.find('/') == std::string::npos;
  if (searched) {
    const char* path = std::getenv("PATH");
    boost::split(candidates, std::string{path != nullptr ? path : "/usr/bin:/bin"},
                 [](char letter) { return letter == ':'; });
    for (std::string& folder : candidates)
      folder = std::filesystem::path{folder.empty() ? "." : folder} / name;
  }
  std::error_code ignored;
  for (const std::string& file : candidates) {
    if (::access(file.c_str(), X_OK) == 0 && std::filesystem::is_regular_file(file, ignored)) return file;
  }
  if (!searched)
    return fail_errno("cannot run " + name, std::filesystem::exists(name, ignored) ? EACCES : ENOENT);
  const bool here = std::filesystem::is_regular_file(name, ignored);
  return fail(Error{fmt::format("cannot run {}: it is not in $PATH{}", name, here ? "; write ./" + name : ""),
                    ENOENT});
}

int null_device() {
  static const Fd null{::open("/dev/null", O_RDWR | O_CLOEXEC)};
  return null.get();
}

void ignore_user_signals() {
  for (const int number : {SIGUSR1, SIGUSR2}) std::signal(number, SIG_IGN);
}

Fd take_signals(std::initializer_list<int> more) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGINT, SIGTERM, SIGQUIT, SIGUSR1, SIGUSR2}) sigaddset(&signals, number);
  for (const int number : more) sigaddset(&signals, number);
  struct sigaction hangup{};
  ::sigaction(SIGHUP, nullptr, &hangup);
  if (hangup.sa_handler != SIG_IGN) sigaddset(&signals, SIGHUP);
  std::signal(SIGCHLD, SIG_DFL);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return Fd{::signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK)};
}

Signal next_signal_from(const Fd& signals) {
  signalfd_siginfo info{};
  if (::read(signals.get(), &info, sizeof info) != sizeof info) return {};
  return {static_cast<int>(info.ssi_signo), static_cast<int>(info.ssi_pid)};
}

void raise_file_limit() {
  const rlimit raised{first_file_limit().rlim_max, first_file_limit().rlim_max};
  ::setrlimit(RLIMIT_NOFILE, &raised);
}

}  // namespace fdsm::launch
