// What launchers leave in the folder for `fdsm job`, which may run where or when no node does.
#pragma once

#include <map>

#include "cluster/site.h"
#include "core/profile.h"
#include "launch/reports/errands.h"
#include "record/record.h"

namespace fdsm::launch {

/// Since 1970.
[[nodiscard]] inline Duration time_of_day() { return std::chrono::system_clock::now().time_since_epoch(); }

/// What those of the nodes say that answer in time.
[[nodiscard]] std::map<NodeId, NodeProgress> progress_on(const Site& site, const job::NodeSet& nodes,
                                                         Duration patience);

struct JobNote {
  job::JobRecord record;
  std::map<std::uint32_t, RankProgress> ranks;  ///< Of whichever attempt each was last seen in.
  std::map<std::uint32_t, Duration> commits;    ///< The times of day of the last few checkpoints, by number.
  Duration written_at{};                        ///< The time of day of the latest that was read.

  /// Its job runs, and no launcher has renewed it for far longer than the one that leads would wait.
  [[nodiscard]] bool is_stale(const Site& site) const;

  void learn(const std::map<NodeId, NodeProgress>& nodes);
  void learn(const RankProgress& rank);
  /// It was committed then at the latest.
  void learn_commit(std::uint32_t checkpoint, Duration time);

  /// Adds what the launcher of that node has left, unless that is damaged or of another cluster.
  void read(const Site& site, NodeId writer);
  /// No job depends on it, so it is not synced, and may fail.
  void write(const Site& site, NodeId writer, Errands& errands) const;
};

/// All that the folder has, in one.
[[nodiscard]] JobNote notes_in(const Site& site);

}  // namespace fdsm::launch
