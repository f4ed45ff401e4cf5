// This host's share of a cluster, found or founded as the command line asks.
#pragma once

#include <set>

#include <optional>

#include "cluster/folder_claim.h"
#include "config/config.h"

namespace fdsm::launch {

/// Unset options take their defaults for a new cluster, and an existing cluster's values otherwise.
struct SiteOptions {
  std::string dir;
  std::size_t nodes = 0;        ///< Of a new cluster on this machine.
  std::size_t least_nodes = 0;  ///< What to make if `nodes` is zero. With neither, DIR must hold a cluster.
  std::uint64_t size = 0;
  std::uint64_t usual_size = ClusterConfig{}.size;  ///< Of a new cluster, if `size` is zero.
  std::string durability;
  Duration lease{};
  std::uint64_t memory = 0;
  std::vector<std::string> tuning;  ///< As name=value.
  bool fresh = false;               ///< The block's contents may be given up.
  bool starts_nodes = true;
  /// The job can go on from an archive, so a cluster that cannot run on these hosts may be set aside.
  bool may_start_over = false;
  /// Tells this job's commands from those of another that starts on the same hosts. Zero if there is no job.
  std::uint64_t job = 0;
  std::uint32_t surroundings = 0;  ///< As in Order.

  std::string host_file;
  bool slurm = false;
  unsigned slots = 0;
  std::string suffix;
  std::string host;
  std::uint16_t port = 0;
  std::string interface;
  std::string key;
  Duration patience = std::chrono::minutes{10};

  [[nodiscard]] bool many_hosts() const { return slurm || !host_file.empty(); }
  /// Under Slurm, a cluster has the ports of the job that runs it, unless --port is given.
  [[nodiscard]] bool ports_follow_job() const;
  [[nodiscard]] std::uint16_t base_port() const;
  /// False in all but one of the tasks that Slurm has started on this host.
  [[nodiscard]] bool acts_for_host() const;
};

struct Site {
  ClusterFolder folder;
  ClusterConfig config;
  /// Those that belong on this machine, in order, without the lost ones. Not empty.
  std::vector<NodeId> nodes;
  std::string interface;
  bool just_formatted = false;
  /// As this command last read or wrote them in the folder's description.
  std::vector<HostConfig> described_hosts;
  /// Set if the command starts the nodes of a cluster that exists.
  std::shared_ptr<const FolderClaim> claim;
  std::set<std::string> unlisted{};  ///< See Replacement::dropped_hosts().
  std::filesystem::path notes{};     ///< For its Succession. Empty if it cannot have one.

  /// What this host is called in the job record.
  [[nodiscard]] NodeId host() const;
  [[nodiscard]] const std::string& address() const { return config.hosts[raw(nodes.front())].address; }
  /// How many working hosts come before this one.
  [[nodiscard]] std::uint32_t position() const;
  /// A few hosts do, of which one is left while the cluster serves.
  [[nodiscard]] bool watches_succession() const { return position() < quorum; }
  /// The folder's, without this host's name, as in /scratch/n001/run1.
  [[nodiscard]] std::string path_on_any_host() const;
};

/// Starts no node. With a host list it waits until it is clear whether the cluster is new, and `check_blank`
/// may first refuse a folder that holds none.
[[nodiscard]] Result<Site> open_site(const SiteOptions& options,
                                     const std::function<Result<>(const Site&)>& check_blank = {});
/// The key file that hosts' folders get their copies from.
[[nodiscard]] Result<std::filesystem::path> key_source(const SiteOptions& options);
/// Where hosts with folders of their own leave notes for each other: beside the key file, or else in the
/// working folder if only that is on a network file system. Empty if there is no such place.
[[nodiscard]] std::filesystem::path notes_folder(const SiteOptions& options);
/// Refuses a cluster without disks whose nodes have all stopped, which would never serve again.
[[nodiscard]] Result<> check_block_survives(const Site& site);

/// All nodes with that one's address. The first of them names the host.
[[nodiscard]] std::vector<NodeId> nodes_beside(const ClusterConfig& config, NodeId node);
/// For messages. The host may have been added since `config` was read.
[[nodiscard]] std::string address_of(const ClusterConfig& config, NodeId host);
/// The hosts that can take ranks, each named by its first node.
[[nodiscard]] std::vector<NodeId> working_hosts(const ClusterConfig& config);
[[nodiscard]] bool takes_ranks(const HostConfig& host);

}  // namespace fdsm::launch
