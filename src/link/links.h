// This node's dealings with each other node: batches, and what their answers say about that node. Leases rest
// on it, because every batch is a heartbeat.
#pragma once

#include <optional>

#include "core/context.h"
#include "core/messages.h"
#include "link/allowance.h"
#include "link/bulk_window.h"
#include "link/congestion.h"
#include "link/detour.h"
#include "link/numbered_channel.h"
#include "link/patience.h"
#include "link/rounds.h"
#include "link/session.h"

namespace fdsm {

struct Delivery {
  Peer from;
  Message message;
};

/// How far a node has got with the things that others must remember for it.
struct Settled {
  std::uint64_t saves = 0;
  std::uint64_t bundles = 0;
};

enum class Haste : std::uint8_t {
  now,
  with_next,  ///< It can wait for a batch that is going there anyway, until Links::hasten.
};

class Links {
 public:
  explicit Links(Context& context);

  /// Arrives once and in order, unless either incarnation ends first.
  void send(Peer to, Message message, Haste haste = Haste::now);
  /// Sends in this turn what has waited for company: all of it, or only what has waited too long.
  void hasten(bool all);
  /// May be lost, repeated or overtaken.
  void post(NodeId to, Message message);
  /// The same for what nobody waits for. It leaves last in the turn, and uses up room_for_bulk.
  void post_bulk(NodeId to, Message message);
  /// About how many bytes of bulk may be posted now without holding up other messages. If none, a turn comes
  /// when there is room again.
  [[nodiscard]] std::size_t room_for_bulk() { return bulk_window_.room(); }
  /// Keeps heartbeats going with that node for the next while.
  void keep_in_touch(NodeId node);
  /// Asks for a sign of life now.
  void ping(NodeId node);

  void begin_turn();
  void receive(Batch batch);
  void connection_lost(NodeId node);
  void deputy_answered(DeputyAnswer answer);
  /// Tells peers that they need not wait out the leases of that earlier start of this node.
  void outlive(Incarnation predecessor);
  /// What has arrived, and what this node has sent to itself.
  [[nodiscard]] std::vector<Delivery> take_deliveries();
  void tick();
  void flush(Settled settled, bool keeping);
  /// Recent numbered messages for nodes that have not answered by any route for a lease.
  [[nodiscard]] std::vector<std::pair<Peer, const Message*>> stranded() const;

  /// The node answered lately, by some route.
  [[nodiscard]] bool responsive(NodeId node) const;
  /// The incarnation is over, or has left heartbeats unanswered.
  [[nodiscard]] bool silent(Peer peer) const;
  [[nodiscard]] bool answered_since(NodeId node, Time time) const;
  [[nodiscard]] bool heard_lately(Peer peer) const;
  /// Responsive, and with a working disk.
  [[nodiscard]] bool can_keep(NodeId node) const;
  [[nodiscard]] bool slow_disk(NodeId node) const;
  /// How long the node has been unable to keep.
  [[nodiscard]] Duration away_for(NodeId node) const;
  /// How much more patience is due, because that node or this one is overloaded.
  [[nodiscard]] Duration grace(NodeId node) const;
  [[nodiscard]] Peer peer(NodeId node) const;
  [[nodiscard]] bool superseded(Peer peer) const;
  /// It has ended for certain, with all its programs.
  [[nodiscard]] bool outlived(Peer peer) const;
  [[nodiscard]] bool superseded_before(Peer peer, Time time) const;
  [[nodiscard]] Settled settled(Peer peer) const;
  [[nodiscard]] std::optional<Incarnation> successor() const { return successor_; }

  /// As a tenant.
  [[nodiscard]] Promise promise(NodeId keeper) const;

  /// As a keeper: the session that a registration made now belongs to, and when one's leases run out.
  [[nodiscard]] std::uint64_t session(Peer tenant);
  [[nodiscard]] Time session_end(Peer tenant, std::uint64_t session) const;
  /// Most of a lease has passed without a word from it, so it is probably gone.
  [[nodiscard]] bool fading(Peer tenant) const;
  /// Nothing renews that session from now on, so its end is final.
  void close_session(Peer tenant, std::uint64_t session);

 private:
  /// What every node does about one that is late is spread over a time that grows with each so many nodes.
  static constexpr std::size_t peers_a_share = 64;

  struct Link {
    NodeId node{};
    Incarnation incarnation{};
    Incarnation outlived{};
    Time met_at{};
    bool keeping = true;
    bool slow_disk = false;
    Settled settled;

    NumberedChannel numbered;
    std::vector<Message> casual;
    std::vector<Message> bulk;
    std::vector<Batch> enclosures;  ///< Other links' batches, which leave with its next.

    Time echo{};  ///< By its clock.
    Time direct_echo{};
    Time enclosed_echo{};
    Time echo_heard_at{};  ///< By ours, as are the rest.
    Time answered{};
    Time answered_directly{};
    Time waiting_since = never;  ///< When the first batch left that has had no answer.
    Time waiting_directly_since = never;
    Time sent_at{};
    Time sent_directly_at{};  ///< Outside a round.
    Time direct_until{};      ///< Until then couriers are not trusted, because they may have lost something.
    Time probed_at{};
    Time reached_at{};  ///< When a batch of its last came directly, and by a detour.
    Time relayed_at{};
    Time left_at{};               ///< When this node last took a relay before the direct route was overdue.
    Time unechoed_since = never;  ///< When the first batch of any kind left that it has not shown to have.
    bool deaf = false;
    Patience patience;
    bool tenant = false;    ///< It has registered here, and its session may still be running.
    Time forgone_before{};  ///< Older echoes renew nothing.
    Time wanted_until{};
    Time able_at{};  ///< When it was last able to keep.
    bool owed = false;
    bool prompt = false;
    bool listed = false;
    Detour detour;

    Time enclosed_at{};  ///< When a batch last went by a courier.
    Time unechoed_enclosed_since = never;
    Time other_corner_until{};
    Time connected_until{};  ///< Until then its own route, which is direct or by a detour, needs no dial.
    Time set_aside_until{};  ///< Its own route has failed, and couriers stand in.
    Duration round_trip{};   ///< As it reports its own network.
    Time mended_at{};        ///< When it first answered after a long silence.
    Time dialled_at{};       ///< For a probe.
    Time busy_until{};       ///< Each batch of messages moves it on.
    NodeId last_courier{};
    std::optional<NodeId>
        probe_route;         ///< The first hop of the next batch, if that is a probe or answers one.
    bool couriered = false;  ///< The numbered messages that are under way went by a courier.

    Promise promise;
    Session session;
  };

  Link& link(NodeId node);
  [[nodiscard]] const Link* find(NodeId node) const;
  /// False if that incarnation is over.
  bool meet(Peer peer, Link& link);
  void schedule(NodeId node, Link& link);
  /// Unless the direct route has worked lately, batches take the relay until it does.
  void doubt_direct_route(Link& link);
  /// It has messages for a direct route that has not worked since this node grew wary.
  [[nodiscard]] bool untried(const Link& link) const;
  [[nodiscard]] bool late_to_wake(const Link& link) const;
  void leave_direct_route(NodeId node, Link& link);
  void take_heartbeat(const Batch& batch, Link& link);
  void take_renewal(const Batch& batch, Link& link);
  void take_answer(const Batch& batch, Link& link);
  void take_messages(Batch& batch, Link& link);
  /// For how long this node has had reason to expect a sign of life.
  [[nodiscard]] Duration missed_for(const Link& link) const;
  void consult_deputies();
  void send_heartbeats();
  [[nodiscard]] bool late(const Link& link) const;
  /// Returns how many have only lately become late.
  std::size_t probe_late_links();
  /// The other nodes whose links are `due`; during rounds at most so many, those with the earliest `last`
  /// first.
  [[nodiscard]] std::vector<NodeId> ration(std::size_t most, auto due, auto last);
  [[nodiscard]] Duration grace(const Link& link) const { return link.patience.grace(context_.grace); }
  [[nodiscard]] bool overdue(const Link& link, Time waiting_since) const;
  [[nodiscard]] bool can_relay(NodeId node) const;
  /// It is heard, and promptly, so a missing answer is the route's fault.
  [[nodiscard]] bool within_earshot(const Link& link) const;
  void try_next_relay(NodeId target, Link& link, std::optional<NodeId> guess);
  [[nodiscard]] Batch header(NodeId node, Link& link, Settled settled, bool keeping) const;
  void note_sent(Link& link, bool wants_answer) const;
  [[nodiscard]] bool wanted(const Link& link) const;
  [[nodiscard]] bool rounds_suffice(const Link& link) const;
  /// The relay that its batches take now, if any.
  [[nodiscard]] std::optional<NodeId> relay_in_use(const Link& link) const;
  /// Sends at most `share` numbered messages.
  void transmit(NodeId node, Link& link, Settled settled, bool keeping, std::size_t share,
                std::optional<NodeId> courier);

  [[nodiscard]] bool connected(const Link& link) const;
  void note_connected(Link& link) const;
  [[nodiscard]] bool may_dial(bool needed);
  /// How much later its answers may be, because couriers carry them.
  [[nodiscard]] Duration slack(const Link& link) const;
  [[nodiscard]] Duration round_trip(const Link& link) const {
    return std::max(link.round_trip, context_.round_trip);
  }
  /// One end has a queue, which lone packets and dials would lengthen.
  [[nodiscard]] bool strained(const Link& link) const { return round_trip(link) > context_.lease_over(30); }
  /// How many times less often it may be troubled, because so many others may do the same.
  [[nodiscard]] int thrift(const Link& link) const;
  [[nodiscard]] bool doubtful(NodeId courier) const;
  /// The better of the two corners. Nothing for a neighbour, or if both are silent.
  [[nodiscard]] std::optional<NodeId> courier(const Link& link);
  void review_neighbours();
  /// Its last courier has fallen silent, and the link cannot wait for the next round.
  [[nodiscard]] bool lost_by_courier(const Link& link);
  void change_corner(Link& link) const;
  void shun_couriers(Link& link) const;
  /// For what waits to be sent now. Nothing if it is to take the link's own route.
  [[nodiscard]] std::optional<NodeId> choose_courier(Link& link);
  [[nodiscard]] bool worth_own_route(const Link& link, std::size_t load, bool troubled);
  /// Sets the link's own route aside, unless couriers have failed it too.
  bool fall_back_on_couriers(Link& link);
  /// Picks the route of a late link's next batch. True if that is its own. Its probes are `pause` apart.
  bool aim_probe(Link& link, Duration pause);
  [[nodiscard]] bool probes_own_route(Link& link, Duration pause);
  /// Changes the route if the peer shows that a courier has lost something.
  void check_couriers(const Batch& batch, Link& link);
  void enclose(Batch batch, Link& link, NodeId courier);
  void pass_on(Batch batch);
  void dispatch_enclosures();
  void begin_round(Settled settled, bool keeping);

  Context& context_;
  Rounds rounds_{context_};
  Congestion congestion_{context_};
  BulkWindow bulk_window_{context_};
  Allowance dials_;
  Allowance lone_packets_;
  std::vector<std::unique_ptr<Link>> links_;
  std::vector<NodeId> scheduled_;
  std::vector<NodeId> with_bulk_;
  std::vector<NodeId> lingering_;
  Time linger_until_ = never;
  std::vector<Delivery> deliveries_;
  std::vector<Batch> passing_;
  bool deputy_known_ = false;
  bool neighbours_answer_ = true;
  Time last_turn_;
  Time consulted_at_{};
  Duration slowest_deputy_{};  ///< Lately.
  Time wary_since_{};
  Time wary_until_{};  ///< Until then, a route that is not known to work starts out with a relay.
  std::optional<NodeId> good_relay_;  ///< The last that worked, to or from any node.
  std::optional<Incarnation> successor_;
};

}  // namespace fdsm
