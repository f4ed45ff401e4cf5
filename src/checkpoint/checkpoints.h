// A job's checkpoints and restores. Its nodes carry them out together, whatever becomes of the calls that
// asked for them.
#pragma once

#include "checkpoint/lone_calls.h"
#include "checkpoint/pacer.h"
#include "checkpoint/progress.h"
#include "checkpoint/reopener.h"

namespace fdsm {

struct InMemory;
struct Piece;

class Checkpoints {
 public:
  /// The parts are only remembered here, so they may be built later.
  Checkpoints(Context& context, Coherence& coherence, Meetings& meetings, CheckpointUsers& users,
              InMemory& in_memory);
  ~Checkpoints();
  Checkpoints(const Checkpoints&) = delete;
  Checkpoints& operator=(const Checkpoints&) = delete;

  [[nodiscard]] static bool concerns(const Purpose& purpose) {
    return purpose.kind == Purpose::Kind::checkpoint || purpose.kind == Purpose::Kind::checkpoint_start ||
           (purpose.kind == Purpose::Kind::restore && purpose.part == 0);
  }

  /// For an attempt that is new to this node.
  void begin(const Membership& membership);
  /// The checkpoint to which a rank is coming is to be refused for all.
  enum class Veto : std::uint8_t { none, unprepared, lock };
  /// This node's ranks are told the `cause`, if there is one.
  void veto(Veto why, const std::optional<std::string>& cause);
  using Copies = call::Checkpoint::Copies;
  void note_call(const call::Checkpoint& made) {
    const bool is_flawed = next_copies_ == Copies::flawed || made.copies == Copies::flawed;
    next_copies_ = is_flawed ? Copies::flawed : std::max(next_copies_, made.copies);
    const bool is_step = made.occasion == call::Checkpoint::Occasion::step;
    if (!made.may_be_in_memory) next_need_ = std::max(next_need_, is_step ? Need::instead : Need::synced);
  }
  /// A rank protects another variable, or keeps another file.
  void note_private_state() { has_late_state_ = true; }
  /// A process that has called the checkpoint may begin a section all the same.
  void note_own_section() { must_prepare_again_ = true; }
  /// All this node's ranks have come, with the same purpose.
  void start(const Purpose& purpose);
  /// What to tell them, from when they may go on until the next start. Whether other nodes' ranks differed
  /// shows in the last meeting.
  [[nodiscard]] const Answer* answer() const {
    return !call_.busy() ? &call_.answer : question_ ? &*question_ : nullptr;
  }
  /// Of the checkpoint that has asked the ranks about their copies, until all have called again.
  [[nodiscard]] std::optional<Purpose> awaits_ranks() const {
    return call_.busy() && question_ ? std::optional{purpose_} : std::nullopt;
  }
  /// True if no checkpoint that the ranks have gone on from is still to be committed. Otherwise hastens it.
  [[nodiscard]] bool await_commit();

  /// The ranks' checkpoint or restore, from when all on this node have called it until they may store again.
  [[nodiscard]] bool under_way() const { return call_.phase() != Phase::over; }
  /// It waits for their sections to end, or for their private state, so none may begin.
  [[nodiscard]] bool awaits_sections() const { return call_.phase() == Phase::draining || put_back_by_; }
  /// It does, or has stopped their stores since.
  [[nodiscard]] bool holds_ranks_back() const { return call_.phase() >= Phase::draining || put_back_by_; }

  /// Their restore stores a memory checkpoint's pages, so their own stores must wait, though the node is not
  /// frozen.
  [[nodiscard]] bool overlays() const { return overlays_; }

  [[nodiscard]] Pacer& pacer() { return pacer_; }
  [[nodiscard]] LoneCalls& lone() { return lone_; }

  void advance();
  [[nodiscard]] std::string describe() const;

 private:
  using Phase = Procedure::Phase;
  using Saving = Procedure::Saving;

  Task carry_out();
  Task take();
  Task cut_and_save(Saving saving, bool stops);
  /// Has the ranks take their copies. Refuses the call on every node, with `flaw`, if any cannot.
  Task ask_ranks(std::uint64_t question, const char* flaw);
  /// The node is frozen meanwhile, so it waits only for a time.
  Task check_copies();
  /// Has them checked whenever the leader has closed the block for its commit.
  Task check_when_closed();
  Task await_check();
  /// Thaws the node until every rank has answered.
  Task await_the_late();
  /// Returns once no section is left on any node. Refuses the call on all if one seems to wait for it.
  Task quiesce();
  /// Cuts once no section is left, and none of the callers' own has come after their preparations.
  Task cut_between_sections(Saving saving);
  Task await_sections(Duration patience);
  /// For when all have cut. Returns once the ranks may go on, and so never if the leader `stops` the run.
  Task save(std::uint64_t step, Saving saving, bool stops = false);
  Task commit(std::uint64_t step, Saving saving, Purpose purpose, bool stops);
  Task restore();
  /// For a restore, which has freed the ranks' locks.
  Task save_step_zero(Saving saving);
  /// Takes step zero again if it lacks the ranks' variables. They have yet to tie their files to it.
  Task add_variables_to_step_zero();
  /// Afterwards, objected() tells whether any node had an objection, or one of those.
  Task meet(std::uint8_t objections = 0);
  [[nodiscard]] bool objected(std::uint8_t which = UINT8_MAX) const {
    return (meetings_.passed()->objections & which) != 0;
  }
  Task attend(Tally ours);

  // memory_level.cpp
  /// Waits for this node's portion of the last to be copied, but not for long, and only once.
  Task await_consignment();
  /// With no objection from any node so far. If it has not been `taken`, the node has thawed again.
  Task take_in_memory(bool& taken);
  /// Freezes the node, and returns once the block stands still on all. It is `listed` if no page is missed.
  Task list_changes(bool& listed);
  void follow_consignment();
  Task note_in_record(MemoryCheckpoint taken, bool is_new);
  void tell_of(const char* obstacle);
  void search_memory();
  /// Has a meeting. If all nodes have got their pieces of one, they have `found` that.
  Task retrieve(MemoryCheckpoint& found, std::vector<Piece>& pieces);
  Task overlay(std::vector<Piece>& pieces);

  Task change(Procedure& procedure, const job::Event& event, job::Submitted& result) const;
  [[nodiscard]] Saving way_of_saving() const;
  [[nodiscard]] bool use_locks() const { return users_.use_locks(std::nullopt); }
  /// The job's lowest node makes its changes to the record.
  [[nodiscard]] bool leads() const { return part_ == 0; }

  Context& context_;
  Coherence& coherence_;
  Meetings& meetings_;
  CheckpointUsers& users_;
  InMemory& in_memory_;
  const std::unique_ptr<job::JobRecord> record_;
  CheckpointParts shared_{context_, coherence_, users_, *record_};
  Pacer pacer_{context_, meetings_};
  Progress progress_{context_};
  LoneCalls lone_{shared_};
  Reopener reopener_{shared_};

  std::vector<std::uint32_t> ranks_;  ///< On this node.
  std::size_t all_ranks_ = 0;
  std::uint32_t rank_ = 0;  ///< The lowest on this node.
  std::uint32_t part_ = 0;  ///< This node's place among the job's.
  std::uint32_t parts_ = 1;
  std::uint32_t restore_ = 0;      ///< The number of the ranks' last.
  std::uint32_t restored_in_ = 0;  ///< The attempt that made it.
  Purpose purpose_;
  Veto veto_ = Veto::none;
  Veto next_veto_ = Veto::none;
  std::optional<std::string> cause_of_veto_;
  Copies copies_ = Copies::none;
  Copies next_copies_ = Copies::none;
  /// A synced checkpoint that a step takes `instead` of one in memory makes the pacer try those less often.
  enum class Need : std::uint8_t { any, instead, synced };
  Need need_ = Need::any;
  Need next_need_ = Need::any;
  bool has_copied_ = false;
  bool has_late_state_ = false;               ///< Since the last restore.
  bool must_prepare_again_ = false;           ///< A section may have come since.
  int checks_ = 0;                            ///< That a rank was late for.
  std::optional<std::uint64_t> put_back_by_;  ///< The meeting that the ranks hold once they have theirs back.
  std::optional<Answer> question_;
  /// Where processes outside the job may write, the copies are checked in the middle of the leader's commit.
  enum class LateCheck : std::uint8_t { none, expected, wanted };
  LateCheck late_check_ = LateCheck::none;
  Procedure call_{shared_};        ///< What the ranks wait for.
  Procedure write_back_{shared_};  ///< From the cut to the commit.
  Procedure noting_{shared_};
  MemoryId last_in_memory_;  ///< That the ranks have taken or restored.
  std::uint32_t memory_serial_ = 0;
  Time memory_cut_at_{};
  Time noted_at_{};
  const char* told_obstacle_ = nullptr;
  bool overlays_ = false;
  Time replicated_at_{};
  bool hastened_ = false;
};

}  // namespace fdsm
