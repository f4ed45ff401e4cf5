// Which way a batch goes. Each peer has up to four: directly, through either corner of the square that the
// nodes form, or through a relay. Of those that work, a batch takes the cheapest. While none is known to
// work, empty batches race along several, and the first echo wins. Gateways stand in for a way that works,
// for as long as they do too, and have no part in a search.
#pragma once

#include <boost/container/small_vector.hpp>
#include <functional>

#include "core/per_node.h"
#include "routes/allowance.h"
#include "routes/gateways.h"
#include "routes/probe_budget.h"
#include "routes/rounds.h"
#include "routes/route.h"

namespace fdsm {

struct Cargo {
  std::size_t bytes = 0;  ///< Roughly. Nothing past `Routes::heavy` makes a difference.
  bool prompt = false;
  std::optional<Way> ahead;  ///< The way of the last messages, if they are still unacknowledged.
};

struct RoutePlan {
  Path path;
  /// Each gets an empty batch.
  boost::container::small_vector<Path, 4> trials;
  bool race = false;       ///< All of them ask for an answer at once,
  bool searching = false;  ///< because no way has been echoed in time.
};

class Routes {
 public:
  /// A second hop for so many bytes costs as much as the dearest dial.
  static constexpr std::size_t heavy = 64 << 10;

  Routes(Context& context, Rounds& rounds, ProbeBudget& probes)
      : context_(context), rounds_(rounds), probes_(probes) {}

  /// For the batches that leave for that peer now.
  [[nodiscard]] RoutePlan plan(NodeId peer, const Cargo& cargo);
  /// Call it once the batches of a race have left.
  void begin_race(NodeId peer, const RoutePlan& plan);
  /// For bulk, which takes a second hop only if it must.
  [[nodiscard]] Path heavy_path(NodeId peer);
  /// The corner for a round's heartbeat. Nothing for a neighbour, or if both are silent.
  [[nodiscard]] std::optional<Path> corner(NodeId peer);
  /// Where other nodes' batches for that peer go next. Their senders cannot see that this hop is broken.
  [[nodiscard]] NodeId onward(NodeId peer);
  [[nodiscard]] Gateways& gateways() { return gateways_; }
  /// True if that gateway is known to be there. It is watched from now on.
  [[nodiscard]] bool take_as_gateway(NodeId node);
  /// As a batch leaves. A trial shares its number with the next batch that is not one.
  void stamp(Batch& batch, Path path);

  /// Any batch from the peer.
  void take_arrival(const Batch& batch);
  /// One that was meant for this start of this node.
  void take_echoes(const Batch& batch);
  void take_answer(const DeputyAnswer& answer);
  /// The peer has started again.
  void restart(NodeId peer);
  void set_grace(NodeId peer, Duration grace) { route(peer).grace = grace; }
  /// This node stood still for so long.
  void forgive(Duration gap);
  /// Returns those of the `wanted` peers that need a batch now, to go on with a search.
  [[nodiscard]] std::vector<NodeId> tick(const std::function<bool(NodeId)>& wanted);
  /// Ticks then pass over them.
  void put_idle_to_sleep();

  /// Another way is in better shape, so what went by this one should go again.
  [[nodiscard]] bool abandoned(NodeId peer, Way way);
  /// The direct way needs no dial.
  [[nodiscard]] bool connected(NodeId peer) const;
  /// An echo on the direct way is overdue.
  [[nodiscard]] bool late(NodeId peer) const;
  /// An echo has come so lately that the next batch is very likely to arrive.
  [[nodiscard]] bool fresh(NodeId peer, Way way) {
    return context_.now - route(peer)[way].echoed_at < context_.timing.ordinary_delay;
  }
  /// The nodes that batches have gone through since the last call, or would if they answered. They need
  /// heartbeats.
  [[nodiscard]] std::vector<NodeId> hops();
  /// How much later the peer's answers may be, because others carry its batches.
  [[nodiscard]] Duration slack(NodeId peer) const;
  /// What the peer last reported of its own network.
  [[nodiscard]] Duration reported_round_trip(NodeId peer) { return route(peer).round_trip; }
  /// The least time between two packets to that node, if they carry only others' batches.
  [[nodiscard]] Duration gap(NodeId node) { return rounds_.gap(round_trip(route(node))); }
  /// How many times less often the peer may be troubled, because so many others may do the same.
  [[nodiscard]] int thrift(NodeId peer) const;

 private:
  static constexpr std::size_t peers_a_share = 64;

  /// From best to worst. No saving makes up for a worse shape.
  enum class Shape : std::uint8_t { sound, suspect, blocked, closed };
  struct Offer {
    Path path;
    Shape shape = Shape::closed;
    std::uint64_t echoed = 0;
    std::size_t cost = 0;
  };
  using Offers = std::array<Offer, way_count>;

  Route& route(NodeId peer);
  [[nodiscard]] Duration round_trip(const Route& route) const {
    return std::max(route.round_trip, context_.round_trip);
  }
  /// One end has a queue, which lone packets and dials would lengthen.
  [[nodiscard]] bool strained(const Route& route) const { return round_trip(route) > context_.timing.tick; }
  [[nodiscard]] Duration slack(const Route& route) const;
  [[nodiscard]] bool connected(const Route& route) const;
  /// When an echo on that way is due, grace aside.
  [[nodiscard]] Time due(const Route& route, Way way) const;
  [[nodiscard]] bool suspect(const Route& route, Way way) const;
  /// Going round a hop costs next to nothing, so this needs far less than the verdict on a node.
  [[nodiscard]] bool doubtful(NodeId hop) const;
  /// The direct way to it is late, and another is known to work.
  [[nodiscard]] bool detoured(NodeId hop) const;
  [[nodiscard]] bool blocked(const Route& route, Path path) const;
  /// Its hop may have died long ago, and this node would not know.
  [[nodiscard]] bool unwatched(const Route& route, Path path) const;
  [[nodiscard]] std::optional<NodeId> hop(const Route& route, Way way) const;
  [[nodiscard]] Offers offers(const Route& route) const;
  [[nodiscard]] static const Offer& best(std::span<const Offer> offers);
  void use_as_hop(NodeId node) { route(node).is_hop = true; }
  /// True if the plan now takes them.
  [[nodiscard]] bool try_gateways(Route& route, const Cargo& cargo, RoutePlan& plan);
  void add_retest(Route& route, const Offers& offers, RoutePlan& plan);

  // prices.cpp
  void price(Offers& offers, const Route& route, std::size_t bytes) const;
  [[nodiscard]] std::size_t direct_price(const Route& route, std::size_t bytes) const;
  /// Takes a packet or a dial from the allowances.
  void pay_for_direct(Route& route);
  [[nodiscard]] bool take_spare_dial();
  [[nodiscard]] Duration lone_packet_time(const Route& route) const;

  // search.cpp
  /// Since when no way has been known to work, or never.
  [[nodiscard]] Time lost_since(const Route& route) const;
  void add_race(Route& route, const Offers& offers, RoutePlan& plan);
  [[nodiscard]] boost::container::small_vector<NodeId, 8> next_relays(Route& route, Duration waited);
  /// True if a batch may be sent through it now.
  [[nodiscard]] bool take_as_relay(NodeId node, const Route& route, Duration waited);
  /// Asks all deputies in turn which hosts are in reach. That takes no dial.
  void scout();
  void review_neighbours();
  void review_detours();

  Context& context_;
  Rounds& rounds_;
  ProbeBudget& probes_;
  Gateways gateways_{context_};
  PerNode<Route> routes_;
  Allowance dials_;
  Allowance lone_packets_;
  bool neighbours_answer_ = true;
  std::size_t searches_ = 0;          ///< That began lately.
  Time wary_until_{};                 ///< Until then, a way that is not known to work starts out in a race.
  std::optional<NodeId> good_relay_;  ///< The last that was needed and worked, to or from any node.
  Time recommend_until_{};
  Time next_tip_at_{};
  Time heard_afar_at_{};  ///< From another machine.
  Time scouted_at_{};
  Time scouts_rest_until_{};
  std::size_t next_to_scout_ = 0;
  std::vector<NodeId> in_reach_;  ///< Their deputies have answered the scouts.
  std::size_t next_in_reach_ = 0;
  std::size_t tries_in_reach_ = 0;  ///< Left in this tick, for all searches together.
};

}  // namespace fdsm
