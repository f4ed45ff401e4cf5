// A cluster on the hosts' own disks, in a Slurm allocation with some other hosts. New hosts take over the
// missing ones' nodes, and catch up as if those had lost their disks. Hosts agree on that through notes: see
// notes_folder(), and journal/slurm.md.
#pragma once

#include "cluster/site.h"
#include "cluster/succession.h"

namespace fdsm::launch {

class Replacement {
 public:
  Replacement(const ClusterFolder& folder, const SiteOptions& options);

  // For a host whose folder holds a cluster.
  enum class Need : std::uint8_t { none, next_hosts, new_cluster };
  [[nodiscard]] Need need(const ClusterConfig& config, const std::vector<HostConfig>& listed) const;
  /// Those that a host file no longer lists, if their data is on their own disks and the job could go on from
  /// an archive. Only the running cluster knows whether it has lost a shard with them.
  [[nodiscard]] std::set<std::string> dropped_hosts(const ClusterConfig& config,
                                                    const std::vector<HostConfig>& listed) const;
  /// The description after `config`. The first host to ask decides, so it may be for an earlier allocation.
  /// It refuses one that would leave the cluster, with the nodes that are still behind, short of keepers.
  [[nodiscard]] Result<ClusterConfig> next(const ClusterConfig& config,
                                           const std::vector<HostConfig>& listed) const;
  /// What a node has left here would be a disk that has gone back in time, should the node return. So
  /// it is set aside, unless it is Succession::held().
  [[nodiscard]] Result<> set_moved_nodes_aside(const ClusterConfig& config, const ClusterConfig& next,
                                               const std::vector<HostConfig>& listed) const;
  /// Before a new cluster is formed in place of a lost one. They would pass for other hosts', in a shared
  /// folder.
  [[nodiscard]] Result<> set_renumbered_nodes_aside(const ClusterConfig& lost, const Site& blank) const;
  [[nodiscard]] Result<> set_cluster_aside(const ClusterConfig& config) const;
  /// Tells this step's blank hosts, and later allocations, which cluster the job runs on.
  void invite(const ClusterConfig& config) const;

  // For a blank host.
  [[nodiscard]] bool expects_invitation(const std::vector<HostConfig>& listed) const;
  /// From a host of this step.
  [[nodiscard]] std::optional<ClusterConfig> invitation() const;

 private:
  struct Latest {
    std::string step;
    std::uint64_t path = 0;  ///< A digest of the folder's.
    ClusterConfig config;
  };
  [[nodiscard]] std::optional<Latest> latest() const;
  /// Leaves the notes of the next description, unless another host has.
  [[nodiscard]] Result<> decide(const ClusterConfig& config, const std::vector<HostConfig>& listed) const;
  [[nodiscard]] bool may_start_over(const ClusterConfig& config, const std::vector<HostConfig>& listed) const;
  /// The job has since run on another cluster.
  [[nodiscard]] bool is_left_over(const ClusterConfig& config) const;
  [[nodiscard]] bool applies_to(const ClusterConfig& config) const;
  [[nodiscard]] bool is_on_own_disks(const ClusterConfig& config) const;
  [[nodiscard]] std::filesystem::path latest_note() const;
  [[nodiscard]] std::filesystem::path next_note(const ClusterConfig& config) const;
  [[nodiscard]] Result<> set_aside(const std::vector<std::filesystem::path>& paths) const;

  const ClusterFolder& folder_;
  const SiteOptions& options_;
  std::filesystem::path notes_;  ///< Empty outside Slurm.
};

}  // namespace fdsm::launch
