// The network between the machines.
#pragma once

#include <algorithm>
#include <boost/mp11/algorithm.hpp>
#include <set>

#include "core/messages.h"
#include "world/uplinks.h"

namespace fdsm::sim {

class Cluster;

template <class Kind>
inline constexpr std::size_t index_of = boost::mp11::mp_find<Message, Kind>::value;

[[nodiscard]] inline bool carries(const Batch& batch, std::size_t kind) {
  const auto matches = [kind](const Message& message) { return message.index() == kind; };
  return std::ranges::any_of(batch.numbered, matches) || std::ranges::any_of(batch.casual, matches);
}

struct Conditions {
  Duration latency = 100us;
  Duration distance{};  ///< What a packet takes on top of that, from one machine to another.
  bool reorders = false;
  std::uint64_t loss_percent = 0;
  std::uint64_t repeat_percent = 0;
  /// Batches that turn up as much as several leases later.
  std::uint64_t straggler_percent = 0;
  /// A cut delivers what it swallowed once it heals, as a TCP connection that survives it does.
  bool cuts_buffer = false;
  bool blocks_deputies = false;
  /// So many per cent of the packets to these hosts are lost. Batches still arrive, late, as TCP backs off.
  std::map<NodeId, std::uint64_t> lossy_hosts;
};

class Fabric {
 public:
  Fabric(World& world, Cluster& cluster) : world_(world), cluster_(cluster) {}

  void send(NodeId from, NodeId to, Batch batch);
  /// In one packet.
  void send(NodeId from, NodeId to, std::vector<Batch> batches);
  void ask_deputy(NodeId from, NodeId to, Time asked_at);

  /// One direction only.
  void cut(NodeId from, NodeId to);
  /// Cuts every link between the group and the other hosts.
  void isolate(const std::set<NodeId>& group);
  void heal();
  void heal_within(const std::set<NodeId>& group);
  /// Loses what is in flight between the two, and tells both.
  void break_connection(NodeId one, NodeId other);
  void report_loss(NodeId to, NodeId about);

  /// From now on machines have that capacity, and packets are neither repeated nor reordered.
  Uplinks& limit(Capacity capacity);

  Conditions conditions;
  /// Sees each batch before it leaves, and may inject a fault there. False loses the batch.
  std::function<bool(NodeId from, NodeId to, const Batch&)> tap;

 private:
  struct Link {
    bool cut = false;
    std::uint64_t connection = 0;
    Time last_arrival{};
    Time stalled_until{};
    std::vector<Batch> buffered;
  };
  using Ends = std::pair<NodeId, NodeId>;

  /// False if the batch goes no further for now.
  bool leaves(Ends ends, Batch& batch);
  [[nodiscard]] bool loses_packet(NodeId to);
  void carry(Ends ends, Batch batch, Duration extra);
  void deliver(Ends ends, Batch batch);
  void consult_deputy(NodeId from, NodeId to, Time asked_at);
  void reopen(Ends ends, Link& link);
  void trace(const char* what, Ends ends, const Batch& batch) const;

  World& world_;
  Cluster& cluster_;
  std::map<Ends, Link> links_;
  std::optional<Uplinks> uplinks_;
};

}  // namespace fdsm::sim
