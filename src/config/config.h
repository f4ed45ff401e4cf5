// A cluster's folder: its description (cluster.toml), its key, and each node's files.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "config/units.h"
#include "core/settings.h"
#include "storage/store.h"
#include "system/result.h"

namespace fdsm {

inline constexpr std::size_t most_hosts = 65535;

/// Where things are in a cluster's folder. Hosts may share the folder, or each have their own copy.
struct ClusterFolder {
  std::filesystem::path root;

  [[nodiscard]] std::filesystem::path description() const { return root / "cluster.toml"; }
  [[nodiscard]] std::filesystem::path key() const { return root / "key"; }
  [[nodiscard]] std::filesystem::path node(NodeId id) const {
    return root / ("node-" + std::to_string(raw(id)));
  }
  [[nodiscard]] std::filesystem::path pid(NodeId id) const { return node(id) / "pid"; }
  [[nodiscard]] std::filesystem::path incarnation(NodeId id) const { return node(id) / "incarnation"; }
  /// Appears once the node accepts programs.
  [[nodiscard]] std::filesystem::path socket(NodeId id) const { return node(id) / "socket"; }
  [[nodiscard]] std::filesystem::path data(NodeId id) const { return node(id) / "data"; }
  [[nodiscard]] std::filesystem::path log(NodeId id) const { return node(id) / "log"; }
  [[nodiscard]] bool holds_cluster() const;
};

using storage::Durability;
[[nodiscard]] Result<Durability> parse_durability(std::string_view text);
[[nodiscard]] std::string_view name_of(Durability durability);

struct HostConfig {
  std::string address;  ///< A name, or an IPv4 or IPv6 address.
  std::uint16_t port = 0;
  std::string domain;  ///< Hosts that fail together share one. Empty: the address.
  bool retired = false;
  bool lost = false;
  bool operator==(const HostConfig&) const = default;
};

struct ClusterConfig {
  std::uint64_t id = 0;  ///< Random, and not zero.
  /// Drawn at each move to other hosts, so that a copy of the folder that has moved is another cluster.
  std::uint32_t move = 0;
  std::uint64_t size = 1 << 30;  ///< Of the block, in bytes; a whole number of pages.
  Durability durability = Durability::disk;
  Duration lease = Settings{}.lease;
  Duration replace_after = Settings{}.replace_after;
  /// For the pages that one node holds. Zero: half of the machine's memory, shared among its nodes.
  std::uint64_t memory_limit = 0;
  std::size_t founders = 0;  ///< How many hosts there were at formatting.
  bool grouped = false;  ///< As in Settings. Clusters of ten or more are, unless they are older than that.
  std::vector<HostConfig> hosts;
  Tuning tuning;

  /// Makes all its hosts the founders of a new cluster.
  void found();
  /// "node 3 (n017:7400)", for messages.
  [[nodiscard]] std::string name(NodeId id) const;
  /// See edition_of().
  [[nodiscard]] std::uint32_t edition() const;
  [[nodiscard]] std::vector<Host> core_hosts() const;
  /// A digest of which founders share a domain. That decides where shards start out, so it must never change.
  [[nodiscard]] std::uint32_t founders_grouping() const;
  [[nodiscard]] Settings core_settings(NodeId self) const;
};

/// Adds its address to each "node 3" in a line of the log.
[[nodiscard]] std::string with_addresses(std::string_view text, const ClusterConfig& config);

struct Flaw {
  std::string
      place;  ///< As a path in cluster.toml, such as "size" or "host[3]". Empty if no one entry is to blame.
  std::string cause;
};
/// Finds impossible sizes, too few hosts, repeated addresses and the like.
[[nodiscard]] std::optional<Flaw> find_flaw(const ClusterConfig& config);
[[nodiscard]] Result<> validate(const ClusterConfig& config);

/// `origin` names the text in errors, which also give the line.
[[nodiscard]] Result<ClusterConfig> parse_cluster(std::string_view text, const std::string& origin);
[[nodiscard]] std::string to_toml(const ClusterConfig& config);
[[nodiscard]] Result<ClusterConfig> load_cluster(const ClusterFolder& folder);
/// Validates, then replaces the description at one stroke. Running nodes pick up a changed host list.
[[nodiscard]] Result<> save_cluster(const ClusterFolder& folder, const ClusterConfig& config);
/// Applies one line of the [tuning] table, such as "hold" and "50us", or "prefetch" and "false".
[[nodiscard]] Result<> set_tuning(Tuning& tuning, std::string_view name, std::string_view value);

using ClusterKey = std::array<unsigned char, 32>;
enum class KeyUse : std::uint8_t {
  look,  ///< At the cluster whose folder holds it, which root may do for any user.
  adopt,
};
/// Refuses a key file that other users can read, as its owner can.
[[nodiscard]] Result<ClusterKey> load_key(const std::filesystem::path& file, KeyUse use = KeyUse::look);
/// Makes a random key unless the file exists. Safe when several hosts race on a shared folder.
[[nodiscard]] Result<> ensure_key(const std::filesystem::path& file);

/// Hosts for a cluster on this machine: free ports on a loopback address.
[[nodiscard]] Result<std::vector<HostConfig>> loopback_hosts(std::size_t count);
/// Makes the folder, key and description of a new cluster, and formats no node. Fills in `id` and `founders`
/// if they are zero, and rounds the size up to whole pages. Refuses a folder that holds a cluster.
/// `prepare` is called once the folder exists, and before the description does.
[[nodiscard]] Result<ClusterConfig> create_cluster(const ClusterFolder& folder, ClusterConfig config,
                                                   const std::function<Result<>()>& prepare = {});
/// Includes the settings that never change, so that a node refuses its data folder if they were edited.
[[nodiscard]] storage::Identity store_identity(const ClusterConfig& config, NodeId id);
/// Gives a founder its first, empty data folder. Only for a new cluster: a node that finds its folder
/// unformatted counts as having lost its disk, and catches up from the others.
[[nodiscard]] Result<> format_node(const ClusterFolder& folder, const ClusterConfig& config, NodeId id);
/// The pid of the process on this machine that runs that node from this folder, or zero. Never a stale pid,
/// nor another host's: the process holds a lock on the node's pid file.
[[nodiscard]] int running_pid(const ClusterFolder& folder, NodeId id);

}  // namespace fdsm
