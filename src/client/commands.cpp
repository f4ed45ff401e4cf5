#include "client/commands.h"

#include <spawn.h>
#include <sys/wait.h>

#include <mutex>

#include "client/farewell.h"
#include "client/interpose/interposed.h"
#include "client/output/flushing.h"
#include "system/fork_count.h"

namespace fdsm {
namespace {

constinit decltype(&::system) plain_system = nullptr;
constinit decltype(&::posix_spawn) plain_spawn = nullptr;
constinit decltype(&::posix_spawn) plain_spawn_by_name = nullptr;

template <auto& plain>
int spawn(pid_t* child, const char* program, const posix_spawn_file_actions_t* actions,
          const posix_spawnattr_t* attributes, char* const* arguments, char* const* environment) {
  pid_t pid = 0;
  const int error = plain(&pid, program, actions, attributes, arguments, environment);
  if (error != 0) return error;
  if (child != nullptr) *child = pid;
  note_command(pid);
  return 0;
}

/// As POSIX asks of `system`, the process ignores the keyboard's signals while any of these lives.
class Deafness {
 public:
  Deafness() {
    const std::lock_guard lock{shared.mutex};
    struct sigaction ignore{};
    ignore.sa_handler = SIG_IGN;
    ::sigemptyset(&heard_);
    for (auto& [signal, before] : shared.actions) {
      if (shared.count == 0) ::sigaction(signal, &ignore, &before);
      if (before.sa_handler != SIG_IGN) ::sigaddset(&heard_, signal);
    }
    ++shared.count;
  }
  Deafness(const Deafness&) = delete;
  Deafness& operator=(const Deafness&) = delete;
  ~Deafness() {
    const std::lock_guard lock{shared.mutex};
    if (--shared.count != 0) return;
    for (const auto& [signal, before] : shared.actions) ::sigaction(signal, &before, nullptr);
  }

  [[nodiscard]] const sigset_t& heard() const { return heard_; }
  static void begin_child() { new (&shared) Shared; }

 private:
  struct Shared {
    std::mutex mutex;
    int count = 0;
    std::array<std::pair<int, struct sigaction>, 2> actions{{{SIGINT, {}}, {SIGQUIT, {}}}};
  };
  static Shared shared;
  sigset_t heard_{};
};
constinit Deafness::Shared Deafness::shared;

int await(pid_t shell) {
  int status = 0;
  while (::waitpid(shell, &status, 0) != shell) {
    if (errno != EINTR) return -1;
  }
  return status;
}

/// dash forks even for a line's only command, where other shells call exec. A sender must keep the noted pid.
std::string without_fork(const std::string& line) {
  const std::string program = line.substr(0, line.find(' '));
  const auto is = [&](const char* name) { return ("/" + program).ends_with(name); };
  const bool sends = program.ends_with("/kill") || is("/pkill") || is("/killall");
  return sends && line.find_first_of(";&|(=\n") == std::string::npos ? "exec " + line : line;
}

/// libc's keeps the shell's pid to itself.
int run_in_shell(const char* line) {
  if (siginfo_t child{}; line == nullptr || ::waitid(P_ALL, 0, &child, WEXITED | WNOHANG | WNOWAIT) != 0)
    return plain_system(line);  // It has started no worker.
  const Deafness deafness;
  sigset_t mask{};
  ::sigemptyset(&mask);
  ::sigaddset(&mask, SIGCHLD);
  sigset_t before{};
  ::pthread_sigmask(SIG_BLOCK, &mask, &before);
  pid_t shell = 0;
  const AtExit even_if_cancelled{[&] {
    const Uncancellable whole;
    if (shell != 0 && ::kill(shell, SIGKILL) == 0) await(shell);
    ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
  }};
  posix_spawnattr_t attributes{};
  ::posix_spawnattr_init(&attributes);
  ::posix_spawnattr_setsigmask(&attributes, &before);
  ::posix_spawnattr_setsigdefault(&attributes, &deafness.heard());
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
  const std::string text = without_fork(line);
  const std::array<const char*, 4> words{"sh", "-c", text.c_str(), nullptr};
  const int error = spawn<plain_spawn>(&shell, "/bin/sh", nullptr, &attributes,
                                       const_cast<char* const*>(words.data()), environ);
  ::posix_spawnattr_destroy(&attributes);
  if (error != 0) return errno = error, W_EXITCODE(127, 0);
  const int status = await(shell);
  shell = 0;
  return status;
}

}  // namespace

void watch_commands() {
  [[maybe_unused]] static const bool done = [] {
    const auto route = []<class Function>(const char* name, Function*& plain, auto* ours) {
      plain = flushing::libc().find<Function>(name);
      return Route{at<void>(word(plain)), at<void>(word(ours))};
    };
    run_in_children(Deafness::begin_child);
    return divert(std::array{route("system", plain_system, run_in_shell),
                             route("posix_spawn", plain_spawn, spawn<plain_spawn>),
                             route("posix_spawnp", plain_spawn_by_name, spawn<plain_spawn_by_name>)});
  }();
}

void note_command(pid_t command) {
  const int before = errno;
  if (Farewell* const farewell = farewell_in_reach()) {
    const Uncancellable whole;
    if (const auto forks = fork_count()) farewell->note_command({command, *forks});
  }
  errno = before;
}

}  // namespace fdsm
