// When a node has many peers, their heartbeats travel together. The nodes form a square. In a round each
// sends one packet to every node of its row, with the heartbeats for that node's column. Those send one
// packet on to each node of the column. That is 2 * sqrt(N) packets a node where there would be N.
#pragma once

#include <boost/container/flat_set.hpp>
#include <optional>

#include "core/context.h"

namespace fdsm {

class Rounds {
 public:
  explicit Rounds(Context& context) : context_(context) { follow_hosts(); }

  /// Call it when the host list has changed.
  void follow_hosts();

  /// Call it at every tick, with the number of peers that need heartbeats and are not adjacent. Rounds make
  /// peers of all that are, and would never end if those counted.
  void count_peers(std::size_t distant) { active_ = too_many(distant); }
  /// So many need a heartbeat at once. True if a round begins for them in this turn.
  [[nodiscard]] bool begin_now(std::size_t distant) {
    if (!too_many(distant)) return false;
    next_round_ = context_.now;
    return active_ = true;
  }
  [[nodiscard]] bool active() const { return active_; }
  /// This machine could afford a connection from each of its nodes to every other node.
  [[nodiscard]] bool roomy() const { return roomy_; }
  /// So many hosts could flood the one that bridges a split, unless their batches share packets.
  [[nodiscard]] bool paces_relays() const { return context_.hosts.size() > context_.settings.direct_peers; }

  /// The least time between two packets to one neighbour, if they carry only what was enclosed. It follows
  /// the round trip, so a network that fills up gets fewer and fuller packets.
  [[nodiscard]] Duration gap(Duration round_trip) const;

  /// The node in the row of one and the column of the other, unless it is lost. It may be either of the two.
  [[nodiscard]] std::optional<NodeId> corner(NodeId row, NodeId column) const;
  /// They share a row or a column.
  [[nodiscard]] bool in_line(NodeId one, NodeId other) const;
  /// No courier stands between this node and that one.
  [[nodiscard]] bool adjacent(NodeId node) const {
    return raw(node) >= distant_.size() || distant_[raw(node)] == 0;
  }

  /// True once for each round.
  [[nodiscard]] bool begins();
  /// Another node's round has come by. A row keeps in step, so that its heartbeats meet.
  void notice_round();

  /// Something is waiting here for that node.
  void forward_soon(NodeId node);
  /// The nodes for which it has waited long enough.
  [[nodiscard]] boost::container::flat_set<NodeId> take_due();
  /// Something for that node must not wait for a round.
  void hurry(NodeId node);
  [[nodiscard]] std::vector<NodeId>& hurried() { return hurried_; }

 private:
  [[nodiscard]] bool too_many(std::size_t distant) const {
    return distant * (distant_.size() - 1) > context_.settings.direct_peers * all_distant_;
  }

  Context& context_;
  std::uint32_t width_ = 1;
  std::vector<std::uint8_t> distant_;  ///< By node. Ticks ask it of every peer, many times.
  std::size_t all_distant_ = 0;
  bool active_ = false;
  bool roomy_ = false;
  Time next_round_{};
  Time forward_at_ = never;
  boost::container::flat_set<NodeId> waiting_;
  std::vector<NodeId> hurried_;
};

}  // namespace fdsm
