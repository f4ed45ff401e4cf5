// A cluster that has lost three keepers of a shard never serves again, and cannot tell its hosts so. If the
// job's archive has a copy, they agree through notes there to set their data aside, and to form a new
// cluster.
#pragma once

#include <future>

#include "cluster/site.h"
#include "launch/order.h"
#include "launch/reports/narrator.h"

namespace fdsm::launch {

/// The code of the error with which a launcher leaves such a cluster.
inline constexpr int cluster_is_lost = ENOTRECOVERABLE;

/// Says that this host is blank, for as long as the result lasts. If most are, they start no node that could.
[[nodiscard]] std::shared_ptr<void> note_blank(const Site& site, const Order& order);
/// Another host has found that cluster lost.
[[nodiscard]] bool is_noted_lost(const ClusterConfig& config, const Order& order);

/// Takes the description of that cluster away, if the folder still has it. Other hosts may share the folder.
[[nodiscard]] Result<> give_cluster_up(const ClusterFolder& folder, const ClusterConfig& config);
/// Until a new one has been formed.
[[nodiscard]] Result<ClusterConfig> given_up_cluster(const ClusterFolder& folder);
/// If that has been done, and no new cluster has been formed since: makes these nodes blank. It deletes
/// nothing.
[[nodiscard]] Result<> set_data_aside(const ClusterFolder& folder, std::span<const NodeId> nodes);
/// The same for all nodes, where one host has them all.
[[nodiscard]] Result<> set_all_data_aside(const ClusterFolder& folder);
void note_new_cluster(const ClusterFolder& folder);

class LossWatch {
 public:
  LossWatch(const Site& site, const Order& order) : site_(site), order_(order) {}

  /// Call it with whatever holds the job up, in each round. Fails once the cluster is to be replaced.
  [[nodiscard]] Result<> check(const Obstacle& obstacle);
  /// The archive is being asked whether it can make up for pages that are lost for good.
  [[nodiscard]] bool has_hope() const;

 private:
  const Site& site_;
  const Order& order_;
  Time held_up_since_ = never;
  Time lost_since_ = never;
  Time asked_at_{};
  bool told_of_refusal_ = false;
  std::future<bool> asking_;
};

}  // namespace fdsm::launch
