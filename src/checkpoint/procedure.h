// The stages of every checkpoint, a job's or a lone process's: quiesce, cut, replicate, commit.
#pragma once

#include <memory>

#include "checkpoint/users.h"

namespace fdsm {

namespace job {
struct Commit;
}

/// A wait that keeps running out is doubled at most this often.
inline constexpr std::uint8_t most_doublings_of_a_wait = 8;

/// What one node's procedures share. The parts are only remembered here, so they may be built later.
struct CheckpointParts {
  Context& context;
  Coherence& coherence;
  CheckpointUsers& users;
  job::JobRecord& record;  ///< As this node last saw it.
  std::size_t freezes = 0;
};

class Procedure : public Agent {
 public:
  /// What its callers' processes may do.
  enum class Phase : std::uint8_t {
    over,
    called,    ///< Those that have called get no lock.
    draining,  ///< Nor do the others begin a section.
    frozen,    ///< Nobody on this node stores.
  };
  enum class Saving : std::uint8_t {
    unlent,
    lent,
    overlapped,  ///< Lent, and saved while the ranks go on.
  };
  /// Submits an event if the caller still has the right to, and otherwise may refuse the call.
  using Change = std::function<Task(const job::Event&, job::Submitted&)>;
  /// Runs once nobody else can write either, and may refuse the call.
  using Check = std::function<Task()>;

  explicit Procedure(CheckpointParts& parts)
      : Agent(parts.context, parts.users, parts.record), parts_(parts) {}

  [[nodiscard]] Phase phase() const { return phase_; }
  void enter(Phase next);
  /// Ends it wherever it is.
  void abort();
  [[nodiscard]] bool going() const { return answer.outcome == Outcome::ok; }

  /// Refuses the call if not.
  [[nodiscard]] bool has_a_number_left();
  /// Freezes the node, and makes a version of each page that has changed. It may be made again after a thaw.
  Task cut(Saving saving);
  /// For when every node that takes part has cut.
  Task replicate(Saving saving);
  /// On one node, once all have replicated.
  Task commit(job::Commit& commit, bool others_write, const Change& change, const Check& check);

  Answer answer;

 private:
  /// For a bounded time. It then reads the record.
  Task await_end_of(BlockState closing);
  /// On one machine saves fill no network, but take the ranks' cores. Spread thinly, each would hold up all
  /// ranks.
  [[nodiscard]] bool yields(Saving saving) const {
    return saving == Saving::overlapped && !parts_.context.one_machine();
  }

  CheckpointParts& parts_;
  Phase phase_ = Phase::over;
};

}  // namespace fdsm
