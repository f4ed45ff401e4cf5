// A process's part in checkpoints and restores: as a rank of a job, or alone.
#pragma once

#include <deque>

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

  [[nodiscard]] std::uint32_t rank() const { return ticket_ ? ticket_->rank : 0; }
  [[nodiscard]] std::uint32_t ranks() const { return ticket_ ? record_.ranks : 1; }

  [[nodiscard]] Tried<> checkpoint(std::uint64_t step, Timeout timeout = {});
  /// Overwrites everything since the last checkpoint, and returns that one's step.
  [[nodiscard]] Tried<std::uint64_t> restore(Timeout timeout = {});

 private:
  enum class Task : std::uint8_t { checkpoint, restore };
  /// Each may be repeated after a timeout.
  enum class Stage : std::uint8_t {
    find_no_job,
    freeze,
    thaw,
    barrier,
    commit,
    spread,
    outlast_pin,
    learn_checkpoint,
    announce_restore,
    choose_restore,
    rewind,
    settle,
    reread,
  };

  Tried<> enter_alone();
  [[nodiscard]] Purpose purpose() const;
  void plan_checkpoint();
  [[nodiscard]] bool others_may_write() const { return !ticket_ || record_.exclusive % 2 == 0; }
  Tried<> carry_out(Task task, Timeout timeout);
  Tried<> perform(Stage stage, Timeout timeout);
  Tried<> commit(Timeout timeout);
  Tried<> choose_restore(Timeout timeout);
  /// Changes the record, provided that this process still has the right to.
  Tried<> change(const std::function<bool(JobRecord&)>& edit, Timeout timeout);
  Tried<> learn(const Tried<JobRecord>& record);
  [[nodiscard]] bool entitled(const JobRecord& record) const;

  Connection& connection_;
  std::optional<Ticket> ticket_;
  JobRecord record_;  ///< As last seen. Only rank zero follows every change.

  Task task_ = Task::checkpoint;
  std::deque<Stage> stages_;    ///< What is left of the task.
  std::uint32_t meetings_ = 0;  ///< That the task has been to.
  std::uint64_t step_ = 0;
  std::uint32_t next_checkpoint_ = 0;
};

}  // namespace fdsm::job
