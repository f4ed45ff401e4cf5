// How a rank's processes end. A launcher sees only the status of its own child, which may be a wrapper, so
// each process that attaches tells its node, and the launcher asks the node.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>

#include "system/exit.h"

namespace fdsm {

/// In the channel with which a process first joins its job. Both sides keep that until the process has gone.
struct Farewell {
  enum class Role : std::uint8_t {
    principal,  ///< Once it has begun to work, its rank ends well only if it does.
    worker,     ///< The same, but its rank may end it or leave it behind.
    child,  ///< Forked from an attached process. A worker until its first collective call, then a principal.
    /// It has only loaded the library, and counts if no process of its rank ever attaches. It has a channel
    /// for this alone, and hangs up at once.
    starter,
  };

  // Set before it asks to be watched.
  std::atomic<Role> role;
  std::atomic<int> pid;       ///< In its own namespace.
  std::atomic<int> rank_pid;  ///< The launcher's own child.
  std::atomic<std::uint32_t> attempt;
  std::atomic<std::uint32_t> rank;

  std::atomic<std::uint32_t> handles;
  std::atomic<bool> exited;
  std::atomic<int> status;
  std::atomic<bool> left;           ///< On purpose but with no status, as by `exec`.
  std::atomic<bool> dismissed;      ///< It has seen that the signal which ends it came from its own rank.
  std::atomic<int> last_signal;     ///< It has raised that with the default action, perhaps to pass it on.
  std::atomic<bool> was_signalled;  ///< That signal is known to be another process's.
  std::atomic<int> sender;          ///< Of the signal that ends it, if it has seen that.
  struct Victim {
    int pid;  ///< Negated for a group.
    std::int16_t signal;
    bool is_fatal;  ///< It has the default action there, so the victim can leave no word.
    bool is_news;   ///< It is handled, and asks for no end. So it excuses only a death by that very signal.
  };
  /// The last that it has told to end. The node takes them out.
  std::array<std::atomic<Victim>, 256> victims;
  static_assert(std::atomic<Victim>::is_always_lock_free);
  std::atomic<std::uint32_t> victim_count;
  struct Command {
    int pid;
    std::uint32_t fork_count;  ///< As it began.
  };
  /// The last that it has started or become.
  std::array<std::atomic<Command>, 256> commands;
  std::atomic<std::uint32_t> command_count;

  [[nodiscard]] static bool serves_parent(Role role) { return role == Role::worker || role == Role::child; }
  void note_victim(Victim victim) { victims[victim_count++ % victims.size()] = victim; }
  void note_command(Command command) { commands[command_count++ % commands.size()] = command; }
};

/// A process that did not end well.
struct BadEnd {
  int pid = 0;
  std::optional<Exit> exit;  ///< Empty if it went without a word, and the kernel does not tell how.
  bool outlived_rank = false;

  /// Another attempt may go better.
  [[nodiscard]] bool is_loss() const { return !exit || exit->killed(); }
};

/// What a node knows of one rank in one attempt.
struct RankReport {
  bool attached = false;
  /// The nodes have ended the attempt, and not because of this rank.
  bool bystander = false;
  std::optional<BadEnd> bad_end;  ///< The first. A process that still runs has outlived the rank.
  bool died_unfenced = false;     ///< Its program died at work, before its node would have ended it.
};

}  // namespace fdsm
