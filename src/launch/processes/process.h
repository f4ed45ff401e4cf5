// Starting, watching and ending other processes.
#pragma once

#include <sched.h>

#include <csignal>
#include <optional>
#include <span>
#include <vector>

#include "core/types.h"
#include "system/cores.h"
#include "system/exit.h"
#include "system/fd.h"
#include "system/result.h"

namespace fdsm::launch {

class Guardian;

/// What a rank reads, beside the descriptors that it inherits.
struct RankInput {
  int standard = STDIN_FILENO;
  std::vector<int> wires;                ///< See Command.
  std::vector<std::string> environment;  ///< For all of a host's ranks.
  std::vector<std::string> command{};    ///< If they are to run this in place of the job's program.
};

struct Command {
  std::string program;  ///< A path.
  std::vector<std::string> arguments;
  std::vector<std::string> environment;      ///< NAME=value, in addition to ours or in its place.
  std::vector<std::string_view> withheld{};  ///< It gets none of our variables that begin so.
  int input = STDIN_FILENO;
  /// Descriptors of ours whose signals go to the child's process group. The child sees to that itself, since
  /// it may cause one before we could.
  std::vector<int> wires;
  int output = STDOUT_FILENO;
  int errors = STDERR_FILENO;
  /// It gets a session of its own and outlives us. Otherwise it leads a process group, and dies with the
  /// thread that started it.
  bool detached = false;
  /// Told of the process group by the child itself, since we may be killed before we could.
  const Guardian* guardian = nullptr;
  bool rank = false;       ///< It gets FDSM_RANK_PID. Any other child goes on ignoring SIGUSR1 and SIGUSR2.
  int ignored_signal = 0;  ///< One of those two that a rank ignores too.
  Cores cores;             ///< Empty for the same as ours.
  bool patient = false;    ///< Its threads do not interrupt others when they wake.
};

/// A handle that never comes to mean another process. Dropping it leaves the process running.
class Process {
 public:
  [[nodiscard]] static Result<Process> start(const Command& command);
  /// Empty if it is gone.
  [[nodiscard]] static std::optional<Process> find(int pid);

  [[nodiscard]] int pid() const { return pid_; }
  /// Readable once it has ended.
  [[nodiscard]] int fd() const { return handle_.get(); }
  void signal(int number) const;
  /// For a child that has not been reaped.
  void signal_group(int number) const;
  /// By SIGSTOP or a debugger.
  [[nodiscard]] bool stopped() const;
  /// For a child that has ended, and is not reaped: it was a shell, or has run other programs.
  [[nodiscard]] bool was_wrapper() const;
  [[nodiscard]] bool ends_within(Duration patience) const;
  /// Once it has ended. Nothing is known of one that was not our child.
  std::optional<Exit> reap() const;  // NOLINT(*-nodiscard): not every caller cares how.

 private:
  Process(int pid, Fd handle) : pid_(pid), handle_(std::move(handle)) {}

  int pid_;
  Fd handle_;
};

/// Asks them all to end, kills those that do not, and returns when they are gone.
void terminate(std::span<const Process> processes);

/// Looks in $PATH as a shell does. The error's code is ENOENT or EACCES.
[[nodiscard]] Result<std::string> find_program(const std::string& name);
/// A descriptor for /dev/null, open for as long as we run.
[[nodiscard]] int null_device();
/// Until they are passed on to ranks, these must not end us, nor our other children.
void ignore_user_signals();
/// Blocks the signals that are passed on to ranks, and any `more`, for good. The result tells of them, and
/// does not block. Under nohup, SIGHUP is not among them.
[[nodiscard]] Fd take_signals(std::initializer_list<int> more = {});
struct Signal {
  int number = 0;  ///< Zero if none has come.
  int sender = 0;
};
/// From that descriptor.
[[nodiscard]] Signal next_signal_from(const Fd& signals);
[[nodiscard]] inline int next_signal(const Fd& signals) { return next_signal_from(signals).number; }
/// Lets us hold descriptors for thousands of children. They start with the old limit.
void raise_file_limit();

}  // namespace fdsm::launch
