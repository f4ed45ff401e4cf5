// This node's dealings with each other node. It makes batches and takes them apart: their heartbeats are the
// Lease's business, their numbers the NumberedChannel's, and the way that they go that of Routes.
#pragma once

#include <optional>

#include "core/context.h"
#include "core/messages.h"
#include "link/bulk_window.h"
#include "link/clocks.h"
#include "link/cluster_clock.h"
#include "link/congestion.h"
#include "link/disputes.h"
#include "link/job_patience.h"
#include "link/lease.h"
#include "link/numbered_channel.h"
#include "link/packet_loss.h"
#include "link/patience.h"
#include "link/pulse_tree.h"
#include "link/queue_delay.h"
#include "link/runs.h"
#include "link/split.h"
#include "link/unconfirmed.h"
#include "routes/routes.h"

namespace fdsm {

/// How far a node has got with the things that others must remember for it.
struct Settled {
  std::uint64_t saves = 0;
  std::uint64_t bundles = 0;
  std::uint64_t saves_in_doubt = 0;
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
  /// The same for a few words that are not worth a packet. They go with the next heartbeat.
  void post_with_heartbeat(NodeId to, Message message);
  /// The same for what nobody waits for. It leaves last in the turn, and uses up room_for_bulk.
  void post_bulk(NodeId to, Message message);
  /// About how many bytes of bulk may be posted now without holding up other messages. If none, a turn comes
  /// when there is room again.
  [[nodiscard]] std::size_t room_for_bulk() { return bulk_window_.room(); }
  /// Ranks have met without this node, on the same network.
  void note_ranks_traffic() { bulk_window_.note_urgent_traffic(); }
  /// Keeps heartbeats going with that node for the next while.
  void keep_in_touch(NodeId node);
  /// The same for a node from which only leases are needed, and news of its failure. Pulses may bring both.
  void keep_leased(NodeId node);
  /// Asks for a sign of life now.
  void ping(NodeId node);

  /// The host list has changed.
  void follow_hosts();
  void begin_turn();
  void receive(Batch batch);
  void connection_lost(NodeId node);
  /// Nothing listens at its port.
  void connection_refused(NodeId node) { link(node).job_patience.note_refusal(); }
  void deputy_answered(DeputyAnswer answer);
  /// For the transport's own probes and fresh dials.
  [[nodiscard]] bool take_probe(NodeId node) { return probes_.take(node); }
  void on(Peer /*from*/, const msg::Urged& urge) {
    urged_until_ = std::max(urged_until_, context_.now + std::min(urge.lasts, 8 * context_.timing.lease));
  }
  /// Tells peers that they need not wait out the leases of that earlier start of this node.
  void outlive(Incarnation predecessor);
  /// What has arrived, and what this node has sent to itself.
  [[nodiscard]] std::vector<Delivery> take_deliveries();
  void tick();
  void flush(Settled settled, bool keeping);
  /// Recent numbered messages for nodes that have not answered by any route for a lease.
  [[nodiscard]] std::vector<std::pair<Peer, const Message*>> stranded() const;

  /// False while no keeper or tenant is missed, and none has lately restarted, been suspected or lost its
  /// leases.
  [[nodiscard]] bool troubled() const;
  /// The node answered lately, by some route.
  [[nodiscard]] bool responsive(NodeId node) const;
  /// The incarnation is over, or has left heartbeats unanswered.
  [[nodiscard]] bool silent(Peer peer) const;
  [[nodiscard]] bool answered_since(NodeId node, Time time) const;
  /// It has not, for want of processor time.
  [[nodiscard]] bool busy_since(NodeId node, Time time) const;
  /// When the first batch left that it has not answered, or else now.
  [[nodiscard]] Time listened_until(NodeId node) const;
  /// The digest of its host list, when it was last heard.
  [[nodiscard]] std::uint32_t host_list(NodeId node) const;
  [[nodiscard]] bool heard_lately(Peer peer) const;
  /// Responsive, and with a working disk.
  [[nodiscard]] bool can_keep(NodeId node) const;
  [[nodiscard]] bool slow_disk(NodeId node) const;
  [[nodiscard]] bool disk_in_doubt(NodeId node) const;
  /// As it last said. It keeps its pages until its seats have moved, and gets no new one.
  [[nodiscard]] bool drained(NodeId node) const;
  [[nodiscard]] bool takes_seats(NodeId node) const { return can_keep(node) && !drained(node); }
  /// Its round trips take far longer than this node's.
  [[nodiscard]] bool congested(NodeId node);
  /// How long the last batch that it echoed stood in queues, on the way there and back.
  [[nodiscard]] Duration queue_delay(NodeId node) const;
  /// The median that it last reported of its own links.
  [[nodiscard]] Duration round_trip_at(NodeId node) { return routes_.reported_round_trip(node); }
  /// How long the node has been unable to keep.
  [[nodiscard]] Duration away_for(NodeId node) const;
  /// How much more patience is due, because that node or this one is overloaded.
  [[nodiscard]] Duration grace(NodeId node) const;
  /// How long after its lease it keeps its pages and locks: for that reason, or because its job waits for it.
  [[nodiscard]] Duration patience(NodeId node, Time awaited_since = never) const;
  /// The attempt of which it has ranks, or zero if it has none or that has ended.
  [[nodiscard]] std::uint32_t attempt_of(Peer peer) const;
  /// As Context::spare.
  [[nodiscard]] bool spare(NodeId node) const;
  /// Some keeper has let its lease run out, or a tenant has found no way to it.
  void note_missed(Peer peer);
  /// That has lately happened to a machine of spares. The job's recalls then wait only for its lease.
  [[nodiscard]] bool suspect(NodeId node) const;
  [[nodiscard]] Peer peer(NodeId node) const;
  [[nodiscard]] bool superseded(Peer peer) const;
  /// It has ended for certain, with all its programs.
  [[nodiscard]] bool outlived(Peer peer) const;
  /// False while that is true of no peer.
  [[nodiscard]] bool any_outlived() const { return any_outlived_; }
  /// Whether a known peer has shown a new incarnation since the last call.
  [[nodiscard]] bool take_restart() { return std::exchange(peer_restarted_, false); }
  [[nodiscard]] bool superseded_before(Peer peer, Time time) const;
  [[nodiscard]] Settled settled(Peer peer) const;
  [[nodiscard]] std::optional<Incarnation> successor() const { return successor_; }

  /// Some peer's host list says that this node is lost.
  [[nodiscard]] bool disowned() const { return disowned_; }

  /// What this node's clock has missed, if it has stood still. Nothing that the node holds can be trusted
  /// then.
  [[nodiscard]] std::optional<Duration> missed_time() const { return missed_time_; }

  /// This node loses too many packets to hold any rights, or to run a reset.
  [[nodiscard]] bool stands_aside() const { return packet_loss_.stands_aside(); }

  /// As a tenant.
  [[nodiscard]] Promise promise(NodeId keeper) const;
  /// Whether that keeper would show any standstill of this node's clock that has yet to be found. If not, its
  /// promise must not count, and one that would is asked. Try again once clock_ran_until() has changed.
  [[nodiscard]] bool obtain_witness(NodeId keeper);
  [[nodiscard]] Time clock_ran_until() const { return clock_ran_until_; }

  /// As a keeper: the session that a registration made now belongs to, and when one's leases run out.
  [[nodiscard]] std::uint64_t session(Peer tenant);
  [[nodiscard]] Time session_end(Peer tenant, std::uint64_t session) const;
  /// Only these still have rights here, so another's silence is no news.
  void keep_tenants(const std::function<bool(NodeId)>& stays);
  /// Most of a lease has passed without a word from it, so it is probably gone.
  [[nodiscard]] bool fading(Peer tenant) const;
  /// Nothing renews that session from now on, so its end is final.
  void close_session(Peer tenant, std::uint64_t session);

 private:
  struct Link {
    Link(const Context& context, NodeId node) : node(node), able_at(context.now), lease(context) {}

    NodeId node;
    Incarnation incarnation{};
    Incarnation outlived{};
    bool keeping = true;
    bool slow_disk = false;
    bool disk_in_doubt = false;
    bool drained = false;
    bool loses_packets = false;
    std::uint32_t host_list = 0;
    Time able_at;  ///< When it was last able to keep.
    Time suspect_until{};
    Settled settled;

    Lease lease;
    Clocks clocks;
    Patience patience;
    JobPatience job_patience;
    std::uint32_t attempt = 0;  ///< As in Batch.
    bool waited_for = false;    ///< Only that keeps its session open.
    QueueDelay queue_delay;
    bool tenant = false;  ///< It has registered here, and its session may still be running.

    NumberedChannel numbered;
    std::size_t taken = 0;  ///< Numbered messages since a batch last left, with each page of a run.
    std::vector<Message> casual;
    std::vector<Message> unhurried;
    std::vector<Message> bulk;
    Unconfirmed unconfirmed;
    std::vector<Batch> direct;      ///< Made in this turn.
    std::vector<Batch> enclosures;  ///< Batches for others that go through it, or from others for it.

    std::vector<Pulse> pulse;
    Time pulsed_at{};              ///< When a pulse last renewed it.
    Time missed_at{};              ///< When either end last missed one.
    bool pulsed = false;           ///< The last had both ends, and renewed the peer's leases.
    bool quiet = false;            ///< This node's leases from it last until the next is late.
    std::uint64_t saves_sent = 0;  ///< It has had none with this number or a higher one,
    std::uint64_t saves_told = 0;  ///< and knows those below this to be settled.

    Time wanted_until{};
    Time leased_until{};
    Time heartbeat_at{};  ///< When a batch last left by a way that may work.
    Time packet_at{};
    Time complained_at{};  ///< Of a gap or a lost connection.
    bool complaint_put_off = false;
    bool owed = false;
    bool prompt = false;
    bool listed = false;
    bool departing = false;
  };

  struct News {
    std::uint32_t attempt = 0;
    std::uint32_t stake = 0;
    std::uint32_t host_list = 0;
    bool keeping = true;
    bool slow_disk = false;
    bool disk_in_doubt = false;
    bool drained = false;
    bool troubled = false;
    bool operator==(const News&) const = default;
  };

  Link& link(NodeId node) { return links_.obtain(node, context_, node); }
  [[nodiscard]] const Link* find(NodeId node) const { return links_.find(node); }
  [[nodiscard]] Duration grace(const Link& link) const {
    return link.lease.stands_aside() ? Duration{} : link.patience.grace(context_.grace);
  }
  [[nodiscard]] Duration job_patience(const Link& link, Time awaited_since = never) const {
    return link.lease.stands_aside()
               ? Duration{}
               : link.job_patience.beyond_lease(context_, std::min(awaited_since, link.lease.renewed_at()),
                                                urged_until_);
  }
  [[nodiscard]] Leeway leeway(const Link& link) const {
    return {grace(link), std::max(routes_.slack(link.node), 2 * probes_.delay(link.node))};
  }
  [[nodiscard]] bool overdue(const Link& link, Time since) const {
    return link.lease.overdue(since, leeway(link));
  }
  [[nodiscard]] bool is_witness(const Link& link) const {
    return link.clocks.compared_since() <= clock_ran_until_;
  }

  [[nodiscard]] static Time last_sign(const Link& link) {
    return std::max(link.lease.heard_at(), link.pulsed_at);
  }

  /// Until leases from before now have been waited out.
  void note_trouble() {
    troubled_until_ = std::max(troubled_until_, context_.now + 2 * context_.timing.lease);
  }

  // links.cpp
  static void note_save(Link& link, const Message& message);
  /// The batch comes from a peer that was too long quiet to show a standstill here, and there may have been
  /// one.
  [[nodiscard]] bool awaits_witness(const Batch& batch, const Link& link);
  /// False if that incarnation is over.
  bool meet(Peer peer, Link& link);
  void schedule(Link& link);
  void take_heartbeat(const Batch& batch, Link& link);
  void take_answer(const Batch& batch, Link& link);
  void take_numbered(Batch& batch, Link& link);
  /// Something may have been lost, and the answer will show what.
  void complain(Link& link);
  /// Sends again what took a way that has since been given up.
  void recover(Link& link);
  void pass_on(Batch batch);

  // departures.cpp
  [[nodiscard]] Batch header(Link& link, Path path, bool prompt, bool wants_answer, bool trial = false);
  /// Makes the link's batches, with at most `share` numbered messages.
  void compose(Link& link, std::size_t share);
  void load(Link& link, const RoutePlan& plan, std::size_t share);
  /// They ask for no answer, and are not sent again.
  static void add_unhurried(Batch& batch, Link& link);
  void hand_over(Batch batch, Link& link);
  void depart_soon(Link& link);
  void send_through(Link& hop, Way way);
  void depart(Link& link);
  /// Sends them to that node by the way that this node's own batches take.
  /// They may wait for a shared packet, unless their hop is the one whose packet is `due`.
  void carry(NodeId next, std::vector<Batch> batches, std::optional<NodeId> due);
  void release_enclosures();
  void begin_round();

  // quiet.cpp
  [[nodiscard]] PulseTree::Hooks pulse_hooks();
  /// A node that has something to say stays away from the next pulse.
  void follow_news();
  /// No pulse may renew it, here or anywhere.
  [[nodiscard]] bool doubted(const Link& link) const;
  void leave_pulse(const Pulse& pulse, std::optional<Time> from);
  void miss_pulse();
  /// Sends a heartbeat at once on those that carry leases.
  void rouse(std::vector<Link*>& links);
  void keep_witnesses();
  void keep_connections();

  // watch.cpp
  /// It must work,
  [[nodiscard]] bool needed(const Link& link) const;
  /// and takes heartbeats to show that.
  [[nodiscard]] bool wanted(const Link& link) const;
  /// No timer concerns it until it is used again.
  [[nodiscard]] bool idle(const Link& link) const;
  /// For how long this node has had reason to expect a sign of life.
  [[nodiscard]] Duration missed_for(const Link& link) const;
  /// Asks a witness about a leap of the cluster's clock. With none left, it counts as a standstill.
  void examine_leap();
  /// The one that has answered last, if it has within a lease.
  [[nodiscard]] const Link* live_witness();
  void examine_short_stop();
  void look_after_tenant(Link& link);
  void consult_deputies();
  void look_for_loss();
  void send_heartbeats();
  /// The other nodes' links that are `due`; during rounds at most so many, those with the earliest `last`
  /// first.
  [[nodiscard]] std::vector<Link*> ration(std::size_t most, auto due, auto last);

  Context& context_;
  Disputes disputes_{context_};
  ClusterClock cluster_clock_{context_};
  Rounds rounds_{context_};
  ProbeBudget probes_{context_};
  Routes routes_{context_, rounds_, probes_};
  Congestion congestion_{context_};
  PacketLoss packet_loss_{context_, probes_};
  BulkWindow bulk_window_{context_};
  RestartCost restart_cost_;
  PulseTree pulse_tree_{context_, pulse_hooks()};
  std::vector<std::pair<NodeId, Pulse>> pulses_;  ///< That have come in this turn.
  bool in_pulse_ = false;
  News news_;
  Time urged_until_{};
  Time troubled_until_{};
  PerNode<Link> links_;
  Link& self_ = link(context_.self.node);
  std::vector<Link*> scheduled_;
  std::vector<Link*> departing_;
  std::vector<Link*> with_bulk_;
  std::vector<Link*> lingering_;
  Time linger_until_ = never;
  std::vector<Delivery> deliveries_;
  Intake intake_{context_};
  std::vector<Batch> passing_;  ///< On a detour.
  bool deputy_known_ = false;
  bool any_outlived_ = false;
  bool peer_restarted_ = false;
  bool disowned_ = false;
  bool has_had_lease_ = false;
  Time last_turn_;
  Duration gaps_{};
  Time consulted_at_{};
  Time slept_at_{};            ///< When idle links were last put to sleep.
  Duration slowest_deputy_{};  ///< Lately.
  std::optional<Incarnation> successor_;
  std::optional<Duration> missed_time_;
  Split split_;
  ShortStop short_stop_;
  Time clock_ran_until_{};
  Time witness_asked_at_{};
};

}  // namespace fdsm
