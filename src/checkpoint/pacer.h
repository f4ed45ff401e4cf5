// Chooses the steps at which fdsm_step takes a checkpoint, the same in every rank.
//
// A rank passes a step by spending a credit, which its node can take back at any time. The nodes poll each
// other without their ranks, so none of those need be at a step. When a gap is over, each takes all credits
// back, and the next poll chooses the first step that no rank has passed.
#pragma once

#include "collective/meetings.h"

namespace fdsm {

class Pacer {
 public:
  Pacer(Context& context, Meetings& meetings) : context_(context), meetings_(meetings) {}

  /// For an attempt that is new to this node. The one that `leads` says when a gap is over.
  void begin(const Membership& membership, bool leads);
  /// All this node's ranks have come to their first step.
  void start() { state_.started = true; }
  [[nodiscard]] bool started() const { return state_.started; }

  /// The process has no credit for its rank's next step.
  void ask(std::uint32_t rank, ProcessId process);
  /// For the rest of the attempt, all its checkpoints are synced ones.
  void rule_out_memory() { state_.memory.ruled_out = true; }
  /// Empty while it must wait. If the step is ordinary, the process has credits.
  [[nodiscard]] std::optional<call::Step::Is> answer(std::uint32_t rank);
  void forget(ProcessId process);
  /// A digest of the numbers that the rank gave its steps before the last that was due. Alike in all ranks.
  [[nodiscard]] std::uint32_t numbers_of(std::uint32_t rank) const {
    return ranks_.contains(rank) ? ranks_.at(rank).numbers_when_due : 0;
  }

  /// The stages of any checkpoint of the ranks, or of a restore, which has only the first two.
  void note_call();
  /// They have then taken so long to copy their private state.
  void note_copying(Duration time) { state_.preparing += time; }
  void note_cut();
  /// For one that is about to be cut. Only the node that leads knows whether it is time for that.
  [[nodiscard]] bool wants_synced() const;
  /// What has come of the cut: a synced one, which the pacer may not have wanted, or one in memory.
  void note_synced(bool instead_of_memory);
  void note_in_memory();
  /// In place of note_cut(), since some node is still sending its portion of the last in memory.
  void note_skipped();
  /// That one has been in three places until the next checkpoint's meeting.
  void note_served();
  [[nodiscard]] bool wants_every_step() const { return state_.memory.at_every_step; }
  /// This node's portion is no longer on its way to its holders.
  void note_sent();
  /// At the end of a restore. Memory checkpoints `have_served` unless the failure has undone one.
  void note_restored(Duration unsynced, bool have_served);
  /// The work between the last synced checkpoint and the last cut.
  [[nodiscard]] Duration unsynced() const { return state_.cut_at - state_.synced_at; }
  /// As in job::NoteMemoryCheckpoint.
  [[nodiscard]] std::optional<Duration> uptime_by_memory() const;
  /// What the job record is to keep, if the job calls fdsm_step.
  [[nodiscard]] std::optional<Cadence> note_saved();

  /// No gap ends while a checkpoint is `under_way`. True if it has gone to a poll.
  bool advance(bool under_way);

 private:
  struct Rank {
    std::uint64_t reach = 0;  ///< The steps that it has passed, and its credits.
    std::uint64_t credits = 0;
    std::optional<ProcessId> holder;
    std::uint32_t numbers = 0;
    std::uint32_t numbers_when_due = 0;
  };
  /// A poll gives the highest of each.
  struct Vote {
    std::int64_t behind = 0;  ///< The fewest steps that a rank has passed, negated.
    std::int64_t ahead = 0;
    std::int64_t since_last_poll = 0;
    std::int64_t wanted = 0;  ///< Which of the attempt's checkpoints, if the gap is over.
    std::int64_t memory_ruled_out = 0;
  };
  struct MemoryLevel {
    bool ruled_out = false;
    bool at_every_step = false;
    bool trusted = false;        ///< No failure has come, or the last has been made good from memory.
    Duration cost{};             ///< Zero until the attempt has taken one.
    Time ranks_left_at = never;  ///< While the last is being sent.
    Time restored_at{};
    Time skipped_at{};  ///< Zero if none has been since one has served.
    int refusals = 0;   ///< Since one has served.
  };
  struct State {
    bool started = false;
    bool leads = false;
    bool stopping =
        false;  ///< The gap is over for good, so a step is ordinary only if some rank has passed it.
    Cadence cadence;
    Time up_since{};
    Time cut_at{};
    Time synced_at{};  ///< Earlier by the work that a restore has taken from memory.
    bool synced_is_due = false;
    MemoryLevel memory;
    Time told_at = never;  ///< When a rank last heard that a checkpoint is due.
    Duration preparing{};
    std::uint64_t calls = 0;  ///< Checkpoints and restores so far.

    std::uint64_t horizon = 0;  ///< The last step that a rank may pass before the slowest has caught up.
    std::uint64_t slowest = 0;  ///< Of all ranks, at the last poll.
    std::uint64_t own_slowest = 0;
    std::uint64_t wanted = 0;
    std::optional<std::uint64_t> last_ordinary;  ///< Before the `wanted` checkpoint, once that is chosen.
    bool polling = false;
    Time polled_at{};
    Time stepped_at{};  ///< When a poll last showed that the slowest rank had got on.
    Duration step{};    ///< How long each of those steps took.
    Time next_look{};
    Time held_since = never;  ///< A rank has waited for this poll since then.
  };

  /// No other checkpoint has taken the wanted one's place.
  [[nodiscard]] bool wants_one() const { return state_.calls < state_.wanted; }
  [[nodiscard]] bool choosing() const { return state_.wanted != 0 && !state_.last_ordinary; }
  [[nodiscard]] bool memory_serves() const;
  [[nodiscard]] bool time_for_synced() const;
  [[nodiscard]] bool time_for_memory() const;
  [[nodiscard]] std::uint64_t limit() const;
  [[nodiscard]] Duration period() const;
  void take_back(Rank& rank);
  void hand_over(Rank& rank, std::optional<ProcessId> next);
  void grant(Rank& rank);
  bool vote(bool under_way);
  void count(const Tally& whole);

  Context& context_;
  Meetings& meetings_;
  boost::container::flat_map<std::uint32_t, Rank> ranks_;
  State state_;
};

}  // namespace fdsm
