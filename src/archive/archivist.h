// Decides when a run makes a copy, and on which host: now and then on the one that leads, and once more when
// the run has ended, on whichever gets the archive's lock in the cluster. No failure here concerns the job.
#pragma once

#include <condition_variable>

#include "archive/copier.h"
#include "archive/scribe.h"

namespace fdsm::archive {

class Archivist {
 public:
  /// The record's job has begun. The `claim` may be null.
  Archivist(Post post, Terms terms, const job::JobRecord& record, std::shared_ptr<Claim> claim);
  ~Archivist();
  Archivist(const Archivist&) = delete;
  Archivist& operator=(const Archivist&) = delete;

  void set_leads(bool leads) { leads_ = leads; }
  /// The job is to stop. In case it reaches no step before it is killed, a copy is due soon.
  void expect_stop();
  /// Every host calls it with the record of the run's end. Returns once its last checkpoint is in the
  /// archive, or that has been given up, or `interrupted` says so. True if the archive has all that the job
  /// has left.
  [[nodiscard]] bool finish(const job::JobRecord& record, const std::function<bool()>& interrupted);

 private:
  enum class Phase : std::uint8_t { running, ended, dismissed };

  /// False if the phase is another by then.
  bool rest(Phase phase, Duration length);
  void enter(Phase phase);
  /// A job that has not restored has not asked for the checkpoint that it found.
  [[nodiscard]] bool has_own_checkpoint(const job::JobRecord& record) const;
  [[nodiscard]] bool take_lock(Connection& connection) const;
  void remove_old_copies(Phase phase, Duration spare_time);
  /// The last leader's claim falls silent, and would let another job in. False if it must be tried again.
  bool claim_as_leader();
  void copy_now_and_then();
  void see_to_last_copy();
  /// The run's last task, or nothing if another try is worth while.
  std::optional<Task::Kind> try_last_copy(Connection& connection, int tries_left);
  /// Says so if the job has finished with stores that are in no checkpoint.
  [[nodiscard]] bool checkpoint_is_result(Connection& connection) const;

  const Post post_;
  const Terms terms_;
  const std::uint32_t first_checkpoint_;
  std::atomic<bool> leads_ = false;
  std::atomic<bool> all_copied_ = false;
  std::atomic<Time> stop_overdue_ = never;
  job::JobRecord end_;  ///< Once the phase says so.
  std::mutex mutex_;
  std::condition_variable changed_;
  std::atomic<Phase> phase_ = Phase::running;
  Line line_{post_};
  Copier copier_;
  Scribe scribe_{post_};
  std::future<void> thread_;
};

}  // namespace fdsm::archive
