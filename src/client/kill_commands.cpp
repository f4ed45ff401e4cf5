#include "client/kill_commands.h"

#include <spawn.h>
#include <sys/wait.h>

#include "client/farewell.h"
#include "client/guard/thread_list.h"
#include "client/interpose/interposed.h"

namespace fdsm {
namespace {

/// A victim may be slow to get a processor, but pids come round again.
constexpr Duration lifetime = std::chrono::seconds{30};

constinit Next<int(const char*)> next_system{"system"};
constinit Next<pid_t(pid_t, int*, int)> next_waitpid{"waitpid"};
using Spawn = int(pid_t*, const char*, const posix_spawn_file_actions_t*, const posix_spawnattr_t*,
                  char* const*, char* const*);
constinit Next<Spawn> next_spawn{"posix_spawn"};
constinit Next<Spawn> next_spawnp{"posix_spawnp"};
// Before any other initializer can step in front of them.
[[gnu::constructor(101)]] void find_commands() {
  look_up_early(next_system, next_waitpid, next_spawn, next_spawnp);
}

bool names_a_killer(std::string_view text) {
  while (!text.empty()) {
    const std::string_view name = text.substr(0, text.find_first_of(" \t\n/;&|()"));
    if (name == "kill" || name == "pkill" || name == "killall") return true;
    text.remove_prefix(std::min(name.size() + 1, text.size()));
  }
  return false;
}

Farewell::Command& note(Farewell& farewell, int first_pid, int last_pid) {
  return farewell.commands[farewell.command_count++ % farewell.commands.size()] = {first_pid, last_pid,
                                                                                   boot_time() + lifetime};
}

void note_end(Farewell::Command& command) {
  const int before = errno;
  const Uncancellable whole;
  const int newest = newest_pid();
  const bool has_run = newest != 0 && newest != command.first_pid - 1;
  command = {command.first_pid, has_run ? newest : command.first_pid, boot_time() + lifetime};
  errno = before;
}

bool is_script(char* const* arguments) {
  return arguments[1] != nullptr && std::string_view{arguments[1]} == "-c" && arguments[2] != nullptr;
}

bool runs_a_killer(char* const* arguments) {
  return arguments != nullptr && arguments[0] != nullptr &&
         names_a_killer(arguments[is_script(arguments) ? 2 : 0]);
}

template <class Start>
int spawn(pid_t* child, char* const* arguments, Start start) {
  Farewell* const farewell = own_farewell();
  const int newest = farewell != nullptr && runs_a_killer(arguments) ? newest_pid() : 0;
  if (newest == 0) return start(child);
  Farewell::Command& command = note(*farewell, newest + 1, INT_MAX);
  pid_t pid = 0;
  const int error = start(&pid);
  command = {pid, error == 0 && is_script(arguments) ? INT_MAX : pid, command.until};
  if (error == 0 && child != nullptr) *child = pid;
  return error;
}

}  // namespace

void note_command(char* const* arguments) {
  Farewell* const farewell = farewell_in_reach();
  if (farewell == nullptr || !runs_a_killer(arguments)) return;
  // Only a parent that shares this memory can note where a script's pids end.
  note(*farewell, ::getpid(), is_script(arguments) && own_farewell() == nullptr ? INT_MAX : ::getpid());
}

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

int system(const char* script) {
  Farewell* const farewell = own_farewell();
  const int newest = farewell != nullptr && script != nullptr && names_a_killer(script) ? newest_pid() : 0;
  if (newest == 0) return next_system(script);
  Farewell::Command& command = note(*farewell, newest + 1, INT_MAX);
  const AtExit ended{[&] { note_end(command); }};
  return next_system(script);
}

#define FDSM_SPAWN(name, next)                                                                      \
  int name(pid_t* child, const char* program, const posix_spawn_file_actions_t* actions,            \
           const posix_spawnattr_t* attributes, char* const* arguments, char* const* environment) { \
    return spawn(child, arguments, [&](pid_t* pid) {                                                \
      return next(pid, program, actions, attributes, arguments, environment);                       \
    });                                                                                             \
  }
FDSM_SPAWN(posix_spawn, next_spawn)
FDSM_SPAWN(posix_spawnp, next_spawnp)

pid_t waitpid(pid_t which, int* status, int options) {
  const pid_t child = next_waitpid(which, status, options);
  if (Farewell* const farewell = own_farewell();
      child > 0 && farewell != nullptr && farewell->command_count != 0) {
    for (Farewell::Command& command : farewell->commands) {
      if (command.first_pid == child && command.last_pid == INT_MAX) note_end(command);
    }
  }
  return child;
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace fdsm
