#include "client/kill_commands.h"

#include <spawn.h>
#include <sys/wait.h>

#include <charconv>

#include "client/dismissal.h"
#include "client/farewell.h"
#include "client/guard/thread_list.h"
#include "client/interpose/interposed.h"

namespace fdsm {
namespace {

/// A victim may be slow to get a processor, but pids come round again.
constexpr Duration lifetime = std::chrono::seconds{30};
/// A line of shell that is not seen to end claims new pids for this long.
constexpr Duration longest_run = std::chrono::seconds{5};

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

/// Takes the text up to the first of `ends`, and that.
std::string_view take(std::string_view& text, std::string_view ends) {
  const std::string_view first = text.substr(0, text.find_first_of(ends));
  text.remove_prefix(std::min(first.size() + 1, text.size()));
  return first;
}

std::optional<int> number_in(std::string_view text) {
  int number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc{} && end == text.end() ? std::optional{number} : std::nullopt;
}

std::optional<int> signal_named(std::string_view name) {
  if (name.starts_with("SIG")) name.remove_prefix(3);
  for (int signal = 1; signal < NSIG; ++signal) {
    if (const char* const known = ::sigabbrev_np(signal); known != nullptr && name == known) return signal;
  }
  return number_in(name);
}

bool is_script(char* const* arguments) {
  if (arguments[0] == nullptr || arguments[1] == nullptr || arguments[2] == nullptr) return false;
  const std::string_view option = arguments[1];
  return std::string_view{arguments[0]}.ends_with("sh") && option.starts_with('-') && option.ends_with('c');
}

/// Reads commands word by word. With a Farewell, it notes there the victims that they name.
class Reader {
 public:
  explicit Reader(Farewell* farewell = nullptr) : farewell_(farewell) {}

  void read(char* const* arguments) {
    if (is_script(arguments)) return read(std::string_view{arguments[2]});
    for (; *arguments != nullptr && only_kills_; ++arguments) read_word(*arguments);
  }

  void read(std::string_view script) {
    for (; !script.empty() && only_kills_; place_ = Place::name) {
      for (std::string_view command = take(script, ";\n|&"); !command.empty();)
        read_word(take(command, " \t"));
    }
  }

  /// Anything else, such as a watchdog's loop, may send its signal much later or never.
  [[nodiscard]] bool only_kills() const { return only_kills_; }
  [[nodiscard]] bool has_unnamed_victims() const { return has_unnamed_victims_; }

 private:
  enum class Place : std::uint8_t { name, option, signal, victims, rest };

  void read_word(std::string_view text) {
    if (text.empty() || place_ == Place::rest) return;
    if (place_ == Place::name) return read_name(text.substr(text.rfind('/') + 1));
    const Place place = std::exchange(place_, Place::victims);
    if (text == "--") return;
    if (place == Place::option && (text == "-s" || text == "--signal")) {
      place_ = Place::signal;
    } else if (place == Place::signal || (place == Place::option && text.starts_with('-'))) {
      signal_ = signal_named(text.substr(place == Place::signal ? 0 : 1)).value_or(0);
    } else if (signal_ == 0 || text.find('>') != std::string_view::npos) {
      place_ = Place::rest;
    } else if (const std::optional<int> victim = number_in(text); !victim) {
      has_unnamed_victims_ = true;
      place_ = Place::rest;
    } else if (farewell_ != nullptr) {
      note_signal(*farewell_, *victim, signal_);
    }
  }

  void read_name(std::string_view name) {
    const bool searches = name == "pkill" || name == "killall";
    has_unnamed_victims_ |= searches;
    // "1" is what 2>&1 leaves.
    only_kills_ &= searches || name == "kill" || name == "true" || name == "1";
    place_ = name == "kill" ? Place::option : Place::rest;
    signal_ = SIGTERM;
  }

  Farewell* farewell_;
  Place place_ = Place::name;
  int signal_ = SIGTERM;
  bool only_kills_ = true;
  bool has_unnamed_victims_ = false;
};

/// True if there may be others than those that it names.
template <class Text>
bool note_victims(Farewell* farewell, Text command) {
  if (farewell == nullptr || command == nullptr) return false;
  Reader trial;
  trial.read(command);
  if (!trial.only_kills()) return false;
  Reader{farewell}.read(command);
  return trial.has_unnamed_victims();
}

Farewell::Command& note(Farewell& farewell, int first_pid, int last_pid) {
  const Time until = boot_time() + (last_pid == INT_MAX ? longest_run : lifetime);
  return farewell.commands[farewell.command_count++ % farewell.commands.size()] = {first_pid, last_pid,
                                                                                   until};
}

void note_end(Farewell::Command& command) {
  const int before = errno;
  const Uncancellable whole;
  const int newest = newest_pid();
  const bool has_run = newest != 0 && newest != command.first_pid - 1;
  command = {command.first_pid, has_run ? newest : command.first_pid, boot_time() + lifetime};
  errno = before;
}

template <class Start>
int spawn(pid_t* child, char* const* arguments, Start start) {
  Farewell* const farewell = own_farewell();
  const int newest = note_victims(farewell, arguments) ? newest_pid() : 0;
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
  if (!note_victims(farewell, arguments)) return;
  // Only a parent that shares this memory can note where a script's pids end.
  note(*farewell, ::getpid(), is_script(arguments) && own_farewell() == nullptr ? INT_MAX : ::getpid());
}

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

int system(const char* script) {
  Farewell* const farewell = own_farewell();
  const int newest = note_victims(farewell, script) ? newest_pid() : 0;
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
      if (command.first_pid == child && command.last_pid == INT_MAX && boot_time() < command.until)
        note_end(command);
    }
  }
  return child;
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace fdsm
