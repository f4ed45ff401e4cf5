// Watches the processes of this node's ranks until they have gone, also after they have detached.
#pragma once

#include <bitset>
#include <deque>
#include <map>

#include "engine/engine.h"
#include "programs/program.h"
#include "system/poller.h"

namespace fdsm {

class Endings {
 public:
  explicit Endings(Poller poller) : poller_(std::move(poller)) {}
  void set_engine(Engine& engine) { engine_ = &engine; }

  /// Readable while poll() has work.
  [[nodiscard]] int fd() const { return poller_.fd(); }
  /// Judges the processes that have gone, in the order of their ends.
  void poll();

  /// For a program whose Farewell is filled in.
  void watch(const Program& program);
  /// Call it before the engine hears that the program has gone. It may take the program's region.
  void note_hang_up(Program& program);
  /// Call it before the node ends the program.
  void note_fence(const Program& program);
  /// It is about to change the block, or makes a collective call. Until then its process only looks on.
  void note_work(Program& program);
  /// Ends the attempt if the rank has had a bad end, since no checkpoint may keep what that left half done.
  void before_meeting(Program& program, const Purpose& purpose);
  void after_turn();

  [[nodiscard]] RankReport report(std::uint32_t attempt, std::uint32_t rank);

 private:
  struct Watched {
    std::uint32_t rank = 0;
    ProcessHandle process;
    Farewell* farewell = nullptr;
    Region region{};  ///< Which has that, once its program has gone.
    Farewell::Role role{};
    bool is_launchers_child = false;  ///< Then the launcher judges its status.
    bool has_worked = false;
    bool had_principal = false;    ///< Its rank did, when it attached.
    int group = 0;                 ///< When it began to work.
    bool dismissed = false;        ///< Another process of its rank has ended it on purpose.
    bool was_reached = false;      ///< By such a signal that it neither ignores nor handles.
    std::bitset<NSIG> was_sent{};  ///< By its rank.
    bool outlasts_work = false;    ///< It ran when one that had worked ended well.
  };
  struct Rank {
    ProcessHandle launchers_child;
    bool attached = false;
    bool has_exited = false;
    bool ended_attempt = false;
    bool fenced = false;
    bool died_unfenced = false;
    std::optional<BadEnd> bad_end{};
    /// Of a process that had yet to work. It may have been the rank's program, unless another does the work.
    std::optional<BadEnd> doubt{};
    /// Of a worker that had outlived the rank's programs. It counts if another attaches.
    std::optional<BadEnd> left_behind{};
    std::deque<Farewell::Command> commands{};  ///< The last of its processes that have gone.
  };

  /// Null for a process that is not watched, or whose pid this node cannot see.
  [[nodiscard]] Watched* find(int pid);
  void forget(ProcessId id);
  /// Also before a process is watched, since it may have the pid of an earlier victim.
  void note_dismissals(std::uint32_t rank);
  [[nodiscard]] bool is_command_of(std::uint32_t rank, int pid) const;
  [[nodiscard]] bool was_dismissed(const Watched& dead) const;
  void on_death(ProcessId id);
  [[nodiscard]] bool has_principal(std::uint32_t rank) const;
  [[nodiscard]] bool answers_for_rank(const Watched& one) const;
  [[nodiscard]] std::optional<BadEnd> judge(const Watched& dead) const;
  [[nodiscard]] bool attempt_stands() const { return engine_->era().ended < attempt_; }
  void end_attempt(Rank& cause);

  Poller poller_;
  Engine* engine_ = nullptr;
  std::uint32_t attempt_ = 0;
  std::map<std::uint32_t, Rank> ranks_;
  std::map<ProcessId, Watched> watched_;
  std::vector<std::uint32_t> hung_up_;  ///< Ranks, in this turn. One that held a lock ends the attempt.
};

}  // namespace fdsm
