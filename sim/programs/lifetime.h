// A cluster's life with racy jobs. They finish, fail and are started again, or fail for good. Between them an
// operator restores, checkpoints, writes or gives a job up, and outsiders read and dump all the time.
#pragma once

#include "programs/job_record.h"
#include "programs/racer.h"
#include "programs/workload.h"

namespace fdsm::sim {

class Lifetime final : public Workload {
 public:
  /// Ranks avoid the `spares`. If it has a value, no other host fails, and so no attempt may end unasked.
  Lifetime(Cluster& cluster, Duration beat, std::optional<std::set<NodeId>> spares);

  void wind_down() override { winding_down_ = true; }
  [[nodiscard]] bool finished() const override;
  Task audit(Process& auditor) override;

 private:
  enum class Kind : std::uint8_t { lends, strict, never_restores };
  /// What the ranks do together after a round of racing.
  struct Meeting {
    std::optional<Purpose::Kind> kind;
    std::uint64_t number = 0;  ///< A checkpoint's step, or the ledger's number for a restore.
    bool then_race = true;
    std::size_t arrived = 0;
  };
  struct Attempt {
    Kind kind{};
    Membership membership;
    std::vector<Meeting> meetings;
    std::vector<Process*> ranks;
    std::size_t done = 0;
    bool needs_first_checkpoint = false;
    bool finds_block_held = false;
    bool doomed = false;  ///< It may end although no host fails.
  };

  void supervise();
  Task operate(Process& process);
  /// Empty while a job that restores may be unfinished. Otherwise the same for as long as none can be.
  [[nodiscard]] std::optional<std::uint64_t> freedom() const;
  Task attend_to_job(Process& process, JobRecord& record);
  Task change(Process& process, JobRecord& record, job::Event event);
  Task launch(Process& process, JobRecord& record);
  Task finish_restore(Process& process, JobRecord& record);
  Task restore_alone(Process& process, const JobRecord& record);
  Task checkpoint_alone(Process& process, Racer& racer, const job::JobRecord& record);
  Task require_later_job(Process& process, const job::JobRecord& before, Outcome outcome,
                         std::string_view complaint);
  Task accept_loss(Process& process, JobRecord& record);

  Task run(Attempt& attempt, Process& process, std::uint32_t rank);
  Task meet(Attempt& attempt, Meeting& meeting, Racer& racer, std::optional<std::uint64_t>& started);
  Task race(Racer& racer, Process& process, const std::vector<Racer::Activity>& mix);
  Task watch(Process& process);
  Task dump(Process& process);

  Cluster& cluster_;
  World& world_;
  Random& random_;
  Duration beat_;
  std::optional<std::set<NodeId>> spares_;
  Arena arena_;
  Ledger& ledger_ = arena_.ledger;
  std::vector<Racer::Activity> rank_mix_;
  std::vector<std::optional<Purpose::Kind>> meeting_mix_;
  std::uint64_t sabotage_percent_;
  std::deque<Attempt> attempts_;
  Kind kind_ = Kind::lends;
  std::uint32_t ended_ = 0;  ///< As far as the operator has seen.
  std::uint64_t holds_ = 0;  ///< Restores that jobs have begun.
  bool may_be_held_ = false;
  Process* operator_ = nullptr;
  Process* dumper_ = nullptr;
  std::vector<Process*> outsiders_;
  bool winding_down_ = false;
  bool idle_ = false;
};

}  // namespace fdsm::sim
