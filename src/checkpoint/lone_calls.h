// The checkpoints and restores of processes outside any job. Their own node does all the parts, and may go on
// when the call has timed out, so that a repeat gets further.
#pragma once

#include <map>

#include "checkpoint/procedure.h"

namespace fdsm {

class LoneCalls {
 public:
  explicit LoneCalls(CheckpointParts& parts) : parts_(parts) {}

  /// A second call takes up one that was cancelled, unless that has become outdated. Otherwise, the refusal.
  [[nodiscard]] std::optional<Answer> start(ProcessId process, const call::Checkpoint& call);
  [[nodiscard]] std::optional<Answer> take_answer(ProcessId process);
  /// Those for which this holds have stored. What has begun for them may not cover that, so it is carried out
  /// once more if the call is repeated.
  void note_store(const std::function<bool(ProcessId)>& concerns);
  /// True if that has called it off, with nothing changed.
  bool cancel(ProcessId process);
  /// The process has gone. A restore that it has begun in the job record is brought to an end all the same.
  void forget(ProcessId process);

  /// From its call until it may store again.
  [[nodiscard]] bool checkpoints_for(ProcessId process) const;
  [[nodiscard]] bool restores_for(ProcessId process) const;
  [[nodiscard]] std::size_t size() const { return calls_.size(); }

  void advance();

 private:
  struct Lone : Procedure {
    enum class Caller : std::uint8_t { waits, may_return, gone };
    enum class Question : std::uint8_t { none, due, put };  ///< Whether the copies are sound.

    Lone(CheckpointParts& parts, ProcessId id) : Procedure(parts), process(id) {}
    [[nodiscard]] bool restores() const { return call.purpose.kind == Purpose::Kind::restore; }

    ProcessId process;
    Caller caller = Caller::waits;
    Question question = Question::none;
    Time left_at{};
    call::Checkpoint call;           ///< Unless it is `only_then`, it `follows` what was first found.
    std::optional<BlockState> load;  ///< The one that its process was carrying out when it called.
    bool binding = false;            ///< It may have changed the record.
    bool stored = false;             ///< Its process has, since it began.
    std::optional<call::Checkpoint> outdated_by;  ///< It may not cover what came before that repeat.
    Milestones reached;                           ///< As it left them.
  };

  void hear_of_check(Lone& lone, const call::Checkpoint& call);
  void launch(Lone& lone, const call::Checkpoint& call);
  Task carry_out(Lone& lone);
  Task take(Lone& lone);
  static Task await_check(Lone& lone);
  Task let_others_in(Lone& lone) const;
  Task restore(Lone& lone);
  Task change(Lone& lone, const job::Event& event, job::Submitted& result);
  [[nodiscard]] std::optional<Answer> refusal_of(const Lone& lone) const;

  CheckpointParts& parts_;
  Context& context_ = parts_.context;
  CheckpointUsers& users_ = parts_.users;
  const job::JobRecord& record_ = parts_.record;
  std::map<ProcessId, Lone> calls_;
  std::optional<ProcessId> last_restorer_;
};

}  // namespace fdsm
