// A launcher's dealings with its job's archive, if it has one. None of them waits long for the file system.
#pragma once

#include <set>

#include "archive/archivist.h"
#include "launch/order.h"
#include "launch/processes/supervisor.h"

namespace fdsm::launch {

/// Before the cluster is opened. Waits only a few seconds for an archive that hangs, unless that is `needed`.
[[nodiscard]] ArchiveFindings first_look(const ArchiveOptions& options, bool needed, Duration patience);

class Archiving {
 public:
  /// `patience` is for a last copy that makes no progress.
  Archiving(Supervisor& supervisor, Order& order, Duration patience, bool quiet)
      : supervisor_(supervisor), order_(order), patience_(patience), quiet_(quiet) {}

  /// For the leader, in each round before the job begins. True once it has tried to claim the archive, and
  /// has brought the order's findings up to date.
  [[nodiscard]] bool prepare(const job::JobRecord& record);
  /// What runs in place of the ranks while the record is `filling`.
  [[nodiscard]] std::vector<std::string> loader(const job::JobRecord& record, Duration patience) const;
  /// Call it with each record of the run.
  void follow(const job::JobRecord& record, bool leads);
  /// With the record of its end. Returns when the last copy has been made or given up, or on any signal but a
  /// first SIGTERM.
  void finish(const job::JobRecord& record);
  [[nodiscard]] bool lacks_result() const { return !order_.archive.folder.empty() && !all_copied_; }

 private:
  struct Claimed {
    Result<std::shared_ptr<archive::Claim>> claim;
    ArchiveFindings findings;
  };
  [[nodiscard]] archive::Writer writer() const;

  Supervisor& supervisor_;
  Order& order_;
  const Duration patience_;
  const bool quiet_;
  bool prepared_ = false;
  bool all_copied_ = false;
  std::future<Claimed> claiming_;
  std::shared_ptr<std::atomic<Time>> claim_due_;  ///< It is put off while a copy is verified.
  std::shared_ptr<archive::Claim> claim_;
  std::optional<archive::Archivist> archivist_;
};

}  // namespace fdsm::launch
