#pragma once

#include "core/types.h"

namespace fdsm {

/// One entry of the host list. Entries are only ever added or retired, never removed or reordered.
struct Host {
  std::uint32_t domain = 0;   ///< Nodes with the same domain fail together, as those of one rack may.
  std::uint32_t machine = 0;  ///< Nodes of one machine share its processors and its uplink.
  bool retired = false;       ///< Its seats move to other hosts.
  bool lost = false;          ///< The operator says that it and its disk will never be back.
  std::uint32_t name = 0;     ///< A digest of its address and port.
};

/// Rises each time that a host is added, retired or declared lost.
[[nodiscard]] inline std::uint32_t edition_of(const std::vector<Host>& hosts) {
  std::uint32_t edition = 0;
  for (const Host& host : hosts) edition += 1U + host.retired + host.lost;
  return edition;
}

/// Switches whose worth the benchmarks measure. None of them affects a promise.
struct Tuning {
  bool ship_operations = true;
  bool combine_operations = true;
  bool pass_by = true;  ///< Calls with poor locality take no copies and move no pages.
  bool invalidation_tree = true;
  bool relay_reads = true;
  bool reclaim = true;
  bool reload = true;  ///< After a restore, the ranks' pages come back ahead of their faults.
  bool prefetch = true;
  bool replay = true;  ///< Prefetching also repeats what a process needed between the same two meetings.
  bool turns = true;   ///< Processes that fight over pages keep them all for a while, in turn.
  bool direct = true;  ///< The ranks of a job that lends pass steady strips without their nodes.
  bool seat_writers = true;   ///< Keeps one of a checkpoint's three copies on its writer's machine.
  bool shared_memory = true;  ///< Between nodes of one address, in place of TCP.
  bool rank_sockets = true;   ///< Ranks that share no memory connect to each other.
  bool gateways = true;       ///< The nodes of two machines share a connection.
  bool pulse = true;          ///< One exchange along a tree renews all leases, in place of heartbeats.
  bool compress = true;       ///< Batches for other machines.
  /// The least time that a contended page stays after a fault.
  Duration hold = std::chrono::microseconds{20};
  /// The ranks of two machines share their packets where the round trip is at least this.
  Duration shortest_trunk = std::chrono::microseconds{400};
};

struct Settings {
  std::uint64_t block_pages = 0;
  /// The first `founders` hosts decide where shards start out.
  std::size_t founders = 0;
  bool grouped = false;  ///< They were dealt into groups of keepers. See keeping/groups.h.
  bool moved = false;    ///< Nodes that share a machine may not always have done so.
  Duration lease = std::chrono::milliseconds{1250};
  /// How long a keeper may stay away before another host takes its seats.
  Duration replace_after = std::chrono::seconds{10};
  /// The most pages that this node holds in memory as copies or as their owner.
  std::uint64_t resident_limit = std::uint64_t{1} << 20;
  /// That is an even share of its machine's memory, so the nodes with ranks may take most of the others' too.
  bool shares_memory = false;
  /// The most that may have unsaved stores. Any sync on this node may have to wait for them all.
  std::uint64_t dirty_limit = std::uint64_t{1} << 16;
  /// While a job that restores runs, only its ranks can store, and the limit then follows the memory.
  bool ranks_dirty_memory = true;
  /// A node gives up shards with about so many of its pages at a time, unless an outsider waits for one.
  std::uint64_t pages_in_recalls = std::uint64_t{1} << 15;
  /// A rank that has filled so many never-written pages in a row gets the next ones by the extent.
  std::uint64_t least_fill = 8;
  /// A checkpoint's extent lies within so many aligned pages.
  std::uint64_t extent_pages = 64;
  /// Early saves follow any checkpoint, with no trial. They then begin sooner, but each may be wasted, so it
  /// is only for the simulator's short jobs. See journal/early-saves.md.
  bool rash_early_saves = false;
  /// A save's message ends once it has so many. Two then fit a ring between sixteen nodes.
  std::size_t parcel_bytes = 96 << 10;
  /// Operations go through delegates once this many nodes share one save.
  std::size_t crowd = 24;
  /// In a crowd, a writer waits for its next turn at the one that had the page this many turns before it.
  std::size_t line_lead = 4;
  /// Larger copy sets are invalidated through delegates.
  std::size_t direct_invalidations = 32;
  /// An owner that sends more copies than this in a burst has the first readers of its hot pages pass them
  /// on.
  std::size_t copies_per_burst = 128;
  /// So many do. A page with more readers is popular, and crosses to each machine only once.
  std::size_t first_relays = 8;
  /// A message names at most so many pages, and a turn takes about so many of those.
  std::size_t longest_run = 16;
  std::size_t run_pages_a_turn = 96;
  /// Calls pass by once this many more copies were wasted than used.
  int tolerated_waste = 16;
  /// With more peers than this, a node sends its heartbeats in rounds, and small batches by couriers.
  std::size_t direct_peers = 64;
  /// Fewer hosts have no pulse.
  std::size_t least_pulsed_hosts = 10;
  /// A node that reads more shards than this goes by their keepers' lists, and registers only to write.
  std::size_t registered_reads = 32;
  /// Among more than `direct_peers` hosts, it stops renewing a shard that has had no fault for so many
  /// leases.
  double leases_before_rest = 16;
  /// A restore also resets unchanged shards that the last attempt wrote, so that their writers need not wait.
  bool expect_writers_back = true;
  /// On a machine with fewer nodes, gateways save too few packets for the processor time that they take.
  std::size_t least_behind_gateways = 3;
  /// A node starts no reset that can wait while those that it runs have this many versions to go through.
  std::size_t versions_in_resets = 32768;
  /// Smaller shards, in pages, are not worth a reset that seats their writer.
  std::uint64_t least_seated_shard = 256;
  /// Shapes of meetings are timed over so many in a row.
  std::uint64_t meetings_a_lap = 8;
  Tuning tuning;
};

}  // namespace fdsm
