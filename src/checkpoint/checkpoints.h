// Checkpoints and restores. The nodes of a job carry them out together, whatever becomes of the calls that
// asked for them. A process outside any job has its own node do all the parts.
#pragma once

#include <map>
#include <memory>

#include "checkpoint/agent.h"
#include "checkpoint/pacer.h"
#include "coherence/coherence.h"
#include "collective/meetings.h"

namespace fdsm {

class CheckpointUsers : public OwnCalls {
 public:
  /// The ranks' program locks, or that process's, are about to be freed.
  virtual void forget_locks(std::optional<ProcessId> alone) = 0;
  /// Their tables do not show that yet.
  [[nodiscard]] virtual bool forgetting_locks() const = 0;
  /// Whether they hold any, or have a request for one under way. Those that have called a restore do not
  /// count.
  [[nodiscard]] virtual bool use_locks(std::optional<ProcessId> alone) const = 0;
  /// Some may begin no section from now on, or may again.
  virtual void close_sections() = 0;
  virtual void open_sections() = 0;
  /// Some write or atomic of theirs may have been applied, and has not been answered.
  [[nodiscard]] virtual bool ranks_writes_under_way() = 0;
  [[nodiscard]] virtual Fate fate_of_stores(ProcessId process) = 0;
  /// Every shard has run the ranks' restore of that number, which this node need not have seen for itself.
  virtual void ranks_restored(std::uint32_t number) = 0;
  /// Checkpoints::note_store() must hear of the next store of that process or its descendants.
  virtual void watch_stores(ProcessId process) = 0;
  /// That process's own restore has undone its stores, whether or not it still waits for the answer.
  virtual void stores_given_up(ProcessId process) = 0;
  /// The block is being loaded, by that process.
  [[nodiscard]] virtual bool loads(ProcessId process) const = 0;
  /// The node has gone to a meeting on its ranks' behalf, and lets them store again.
  virtual void met_for_checkpoint() = 0;
  virtual void thawed() = 0;
  /// Some lock has been put off.
  [[nodiscard]] virtual bool sections_wait() const = 0;
};

class Checkpoints {
 public:
  /// The parts are only remembered here, so they may be built later.
  Checkpoints(Context& context, Coherence& coherence, Meetings& meetings, CheckpointUsers& users);
  ~Checkpoints();
  Checkpoints(const Checkpoints&) = delete;
  Checkpoints& operator=(const Checkpoints&) = delete;

  [[nodiscard]] static bool concerns(const Purpose& purpose) {
    return purpose.kind == Purpose::Kind::checkpoint || purpose.kind == Purpose::Kind::checkpoint_start ||
           purpose.kind == Purpose::Kind::restore;
  }

  /// For an attempt that is new to this node.
  void begin(const Membership& membership);
  /// All this node's ranks have come, with the same purpose.
  void start(Tally ours);
  /// What to tell them, from when they may go on until the next start. Whether other nodes' ranks differed
  /// shows in the last meeting.
  [[nodiscard]] const Answer* answer() const { return ranks_.agent.busy() ? nullptr : &ranks_.answer; }
  /// True if no checkpoint that the ranks have gone on from is still to be committed. Otherwise hastens it.
  [[nodiscard]] bool await_commit();

  /// The ranks' checkpoint or restore, from when all on this node have called it until they may store again.
  [[nodiscard]] bool under_way() const { return ranks_.under_way; }
  /// The same for the checkpoint of that process outside the job.
  [[nodiscard]] bool takes_one_for(ProcessId process) const {
    const auto entry = alone_.find(process);
    return entry != alone_.end() && entry->second.purpose.kind != Purpose::Kind::restore &&
           entry->second.under_way;
  }
  /// That process outside the job has asked for a restore, which is under way.
  [[nodiscard]] bool restores_for(ProcessId process) const {
    const auto entry = alone_.find(process);
    return entry != alone_.end() && entry->second.purpose.kind == Purpose::Kind::restore &&
           entry->second.agent.busy();
  }
  /// The ranks' checkpoint or restore waits for their sections to end.
  [[nodiscard]] bool awaits_sections() const { return ranks_.draining; }
  /// The ranks' does, or has stopped their stores since.
  [[nodiscard]] bool holds_ranks_back() const { return ranks_.draining || ranks_.frozen; }

  /// For a process outside the job. A second call takes up one that was cancelled, unless that has become
  /// outdated. Otherwise, the refusal.
  [[nodiscard]] std::optional<Answer> start_alone(ProcessId process, const call::Checkpoint& call);
  [[nodiscard]] std::optional<Answer> take_answer(ProcessId process);
  /// Those for which this holds have stored. What has begun for them may not cover that, so it is carried out
  /// once more if the call is repeated.
  void note_store(const std::function<bool(ProcessId)>& concerns);
  /// True if that has called it off, with nothing changed.
  bool cancel(ProcessId process);
  /// The process has gone. A restore that it has begun in the job record is brought to an end all the same.
  void forget(ProcessId process);

  [[nodiscard]] Pacer& pacer() { return pacer_; }

  void advance();
  [[nodiscard]] std::string describe() const;

 private:
  static constexpr std::uint8_t most_doublings = 8;

  /// One checkpoint or restore, as far as this node has a part in it.
  struct Party {
    explicit Party(Checkpoints& all, std::optional<ProcessId> process = {})
        : agent(all.context_, all.users_, *all.record_), alone(process) {}

    Agent agent;
    std::optional<ProcessId> alone;
    std::optional<BlockState> load;  ///< The one that its process was carrying out when it called.
    Milestones follows;              ///< As in its call, or else as it first found them.
    bool only_then = false;
    Purpose purpose;
    std::optional<Tally> tally;  ///< For its first meeting.
    Answer answer;
    std::uint8_t tries = 0;
    bool under_way = false;
    bool draining = false;
    bool frozen = false;
    bool binding = false;                         ///< It may have changed the record.
    bool awaited = true;                          ///< A call is waiting for it.
    bool orphaned = false;                        ///< None ever will.
    Time left_at{};                               ///< When the last call ceased to wait.
    bool stored = false;                          ///< Its process has, since it began.
    std::optional<call::Checkpoint> outdated_by;  ///< It may not cover what came before that repeat.
    Milestones reached;                           ///< As it left them.

    /// It has failed. Unless it was `too_slow`, another of its kind came first.
    void tried(bool too_slow) { tries += too_slow && tries < most_doublings ? 1 : 0; }
    [[nodiscard]] bool going() const { return answer.outcome == Outcome::ok; }
  };

  void launch(Party& party, const Purpose& purpose);
  Task carry_out(Party& party);
  /// Meets the other nodes, and freezes this one once no section is left on any.
  Task come_to_rest(Party& party);
  Task await_sections(Party& party, Duration patience);
  Task await_turn(Party& party);
  Task take(Party& party, std::uint64_t step, bool overlap);
  Task commit(Party& party, std::uint64_t step, bool lent);
  /// Ends the checkpoint of a process outside the job if a restore has undone its stores.
  Task check_stores(Party& party);
  Task restore(Party& party);
  Task restore_alone(Party& party);
  /// Runs the record's restore on every shard, and records that.
  Task finish_restore(Party& party);
  /// Does what a store or write of this node is waiting for. See LocalWork::waits_for_record().
  Task open_block();
  Task meet(Party& party, Lane lane);
  Task attend(Party& party, Tally& ours, Lane lane);
  /// A meeting that tells whether `ready` is true on every node.
  Task poll(Party& party, bool& ready);
  /// Submits the event, if the party has the right to.
  Task change(Party& party, const job::Event& event, job::Submitted& result);
  /// Zero outside the job.
  [[nodiscard]] std::uint32_t attempt_of(const Party& party) const {
    return party.alone ? 0 : context_.attempt;
  }
  /// For a process outside the job.
  [[nodiscard]] std::optional<Answer> refusal_by(const job::JobRecord& record, const Party& party) const;
  [[nodiscard]] std::optional<Answer> refusal_of_checkpoint(const Party& party) const;
  [[nodiscard]] bool leads(const Party& party) const { return party.alone || rank_ == 0; }
  void drain(Party& party, bool draining);
  void freeze(Party& party, bool frozen);
  /// Its processes may store and lock again.
  void let_go(Party& party);
  void stop(Party& party);
  void drop_the_forsaken();

  Context& context_;
  Coherence& coherence_;
  Meetings& meetings_;
  CheckpointUsers& users_;
  const std::unique_ptr<job::JobRecord> record_;  ///< As this node last saw it.
  Pacer pacer_{context_, meetings_};
  std::uint32_t rank_ = 0;  ///< The lowest on this node.
  std::uint32_t part_ = 0;  ///< This node's place among the job's.
  std::uint32_t parts_ = 1;
  std::uint32_t restore_ = 0;      ///< The number of the ranks' last.
  std::uint32_t restored_in_ = 0;  ///< The attempt that made it.
  std::size_t freezes_ = 0;
  BlockState block_;  ///< As last heard, and since when.
  Time block_since_{};
  bool hastened_ = false;
  Party ranks_{*this};
  Party overlapped_{*this};
  Party opening_{*this};
  std::map<ProcessId, Party> alone_;
};

}  // namespace fdsm
