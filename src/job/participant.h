// A process's part in checkpoints and restores: as a rank of a job, or alone.
#pragma once

#include "job/record.h"

namespace fdsm::job {

/// What a launcher tells a rank, in the environment.
struct Ticket {
  std::uint64_t cluster = 0;
  std::uint32_t attempt = 0;
  std::uint32_t rank = 0;

  [[nodiscard]] static std::optional<Ticket> from_environment();
  /// As NAME=value.
  [[nodiscard]] std::vector<std::string> to_environment() const;
};

/// For one thread at a time. A checkpoint or restore that times out stays under way, since other ranks may
/// have gone ahead: the same call must be made again, and until then the process's stores may be held back.
class Participant {
 public:
  /// A process outside any job. Its checkpoints and restores are invalid while a job is running.
  explicit Participant(Connection& connection) : connection_(connection) {}

  /// Makes the process the rank that the ticket names, and ends it if that attempt is over. A process with no
  /// ticket for this cluster stays alone, and waits for the job record only if the node has never seen it.
  [[nodiscard]] Tried<> enter(const std::optional<Ticket>& ticket);
  /// Refuses a process that its environment calls something other than it has entered as.
  [[nodiscard]] Tried<> check_environment() const;

  [[nodiscard]] bool in_job() const { return ticket_.has_value(); }
  [[nodiscard]] std::uint32_t rank() const { return ticket_ ? ticket_->rank : 0; }
  [[nodiscard]] std::uint32_t ranks() const { return ranks_; }
  [[nodiscard]] std::uint64_t lineage() const { return lineage_; }
  /// As it was when the process entered its job.
  [[nodiscard]] const JobRecord& record() const { return record_; }
  /// See JobRecord::filling.
  [[nodiscard]] bool loads_copy() const { return loads_copy_; }

  [[nodiscard]] Tried<> checkpoint(std::uint64_t step, Timeout timeout = {});
  /// In any kind of checkpoint or restore. Returns the answer's value.
  [[nodiscard]] Tried<std::uint64_t> take_part(call::Checkpoint made, Timeout timeout = {});
  /// Overwrites everything since the last checkpoint, and returns that one's step. Outside a job, it can be
  /// made to depend on the record not having gone past some milestones.
  [[nodiscard]] Tried<std::uint64_t> restore(Timeout timeout = {}, std::optional<Milestones> only_at = {});

  /// Outside a job, the next checkpoint or restore then takes up none that was given up.
  void begin_anew() { anew_ = true; }
  /// Until the node has been asked for one.
  [[nodiscard]] bool begins_anew() const { return anew_; }

 private:
  Tried<> enter_alone();

  Connection& connection_;
  bool anew_ = false;
  bool loads_copy_ = false;
  std::optional<Ticket> ticket_;
  JobRecord record_;
  std::uint32_t ranks_ = 1;
  std::uint64_t lineage_ = 0;
};

}  // namespace fdsm::job
