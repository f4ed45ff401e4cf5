// What nodes say to each other. Every type is a plain aggregate, which the wire format follows field by
// field.
#pragma once

#include <variant>

#include "core/layout.h"
#include "core/types.h"
#include "core/version_runs.h"

namespace fdsm {

/// One registration of a node in a shard. A node discards its copies before it takes a new number.
struct Tenant {
  Peer peer;
  std::uint64_t number = 0;
  auto operator<=>(const Tenant&) const = default;
};

/// An entry of a copy set: who has a copy, and which of its requests that answered.
struct Reader {
  Tenant tenant;
  std::uint64_t serial = 0;
};

/// Asks the owner to put off a read for a while, until the bytes are worth having. Only ever a hint.
struct Gate {
  enum class Kind : std::uint8_t {
    open,
    /// Until the owner's programs synchronise, having changed version `value` or reached `beat`. No time
    /// limit.
    change,
    word,  ///< Until the word at `page` and `offset` is at least `value`.
  };
  Kind kind = Kind::open;
  std::uint16_t offset = 0;
  PageId page{};
  std::uint64_t value = 0;
  std::uint64_t beat = 0;
  bool operator==(const Gate&) const = default;
};

/// Every message about a page names the generation that it belongs to, and is dropped in any other.
struct Subject {
  PageId page{};
  Generation generation{};
};

namespace msg {

// Between tenants. These travel on the numbered channel, and so arrive once and in order.

struct Request {
  enum class Kind : std::uint8_t { read, own, operate, locate };
  Subject subject;
  Kind kind = Kind::read;
  Tenant from;
  std::uint64_t serial = 0;  ///< For `operate`, the bundle's number.
  std::uint64_t epoch = 0;   ///< The receiver owns the page in this epoch, has done so, or is about to.
  std::uint8_t hops = 0;
  bool via_steward = false;
  bool urgent = false;  ///< A repeat of a late read: neither gated nor relayed.
  Gate gate;
  std::vector<Operation> operations;
  /// The sender does not expect to come back to the page. Unless it has done just that, and found it
  /// unchanged, a read gets the bytes but no copy, and operations do not bring it the page.
  bool in_passing = false;
  /// In passing, one more than the serial of the version that it last saw. For `own`, the epoch that ended
  /// its last turn. Zero if there is none.
  std::uint64_t last_seen = 0;
  Peer via;      ///< The delegate that a bundle goes through, if any, and its results too.
  Version held;  ///< For `own`: the sender keeps this version's bytes until it is answered.
};

struct Copy {
  Subject subject;
  std::uint64_t serial = 0;
  Peer owner;
  std::uint64_t epoch = 0;
  std::uint8_t hops = 0;
  bool refused = false;  ///< The reader that was to relay the bytes no longer has them.
  SharedBytes bytes;
  Version version;
  std::uint64_t beat = 0;  ///< The owner's. Only for guessing what comes next.
  bool in_passing =
      false;  ///< The receiver is not in the copy set. Good only for calls that came before it asked.
  bool stored = false;  ///< As in the owner's Page. Only for guessing, too.
};

/// The owner has put `reader` in the copy set, and asks another reader to send it the bytes.
struct Relay {
  Subject subject;
  std::uint64_t serial = 0;  ///< Of the copy that the receiver has, or is about to get.
  Reader reader;
  std::uint64_t epoch = 0;
  std::uint8_t hops = 0;
  std::uint64_t beat = 0;
  bool stored = false;
};

/// To the steward: a read of pages whose bytes the sender has from an earlier tenancy. Any one is the
/// subject.
struct Reclaim {
  Subject subject;
  std::uint64_t number = 0;  ///< Of the sender's tenancy.
  std::uint64_t serial = 0;
  std::vector<VersionRun> held;
};

struct Reclaimed {
  Subject subject;
  std::uint64_t serial = 0;
  std::vector<VersionRun> current;  ///< The receiver is in these pages' copy sets.
};

/// A read that waits for a change is needed after all. It is to wait at this gate instead.
struct Hurry {
  Subject subject;
  std::uint64_t serial = 0;
  Gate gate;
};

struct Grant {
  Subject subject;
  std::uint64_t epoch = 0;
  std::uint64_t serial = 0;  ///< Of the request that it answers; zero if it follows shipped operations.
  std::uint8_t hops = 0;
  Version version;
  Body body;
  std::vector<Reader> copy_set;
  std::vector<Request> queue;
  bool held = false;  ///< The request named this version, so the bytes are left out.
};

struct Invalidate {
  Subject subject;
  std::uint64_t round = 0;
  std::uint64_t serial = 0;  ///< From the receiver's entry in the copy set.
  Peer owner;
  std::uint64_t epoch = 0;
  std::vector<Reader> others;  ///< Readers that the receiver invalidates in turn, before it answers.
  std::uint64_t beat = 0;      ///< The owner's.
};

struct Invalidated {
  Subject subject;
  std::uint64_t round = 0;
  bool with_others = false;
};

/// A reader gave up its copy unasked.
struct Dropped {
  Subject subject;
  std::uint64_t serial = 0;
};

struct Results {
  Subject subject;
  std::uint64_t bundle = 0;
  std::uint64_t epoch = 0;
  std::uint8_t hops = 0;
  Words values;
  std::uint64_t version = 0;  ///< The serial of the version that they made.
  Peer writer;
  Peer owner;
  Peer next_via;  ///< The delegate for the writer's next bundle, if any.
};

struct Located {
  Subject subject;
  std::uint64_t epoch = 0;
  std::vector<NodeId> readers;
};

/// Tells the steward of a handoff that no save will.
struct Moved {
  Subject subject;
  Peer owner;
  std::uint64_t epoch = 0;
};

struct LockRequest {
  enum class Kind : std::uint8_t { acquire, reclaim, release, cancel, abandon };
  Generation generation{};
  Kind kind = Kind::acquire;
  LockName name;
  std::uint64_t ticket = 0;
  Duration waited{};           ///< Keeps a waiter's place in line across a reset.
  std::vector<Moved> changed;  ///< With a release: the pages that the section wrote. Only a hint.
};

/// The receiver is about to get the lock, and will probably write these pages. Only a hint.
struct Upcoming {
  std::uint64_t ticket = 0;
  std::vector<Moved> pages;
};

struct LockReply {
  enum class Kind : std::uint8_t { held, held_after_death, lost, released };
  Generation generation{};
  Kind kind = Kind::held;
  LockName name;
  std::uint64_t ticket = 0;
};

// The rest may be lost, repeated or overtaken. Whoever needs an answer asks again.

/// The receiver is next but one in a queue of writers.
struct Next {};

// Between a tenant and a keeper.

struct Register {
  ShardId shard{};
  View view;  ///< The newest that the tenant knows.
  std::uint64_t number = 0;
  bool bound = false;  ///< The tenancy belongs to that view's generation, and can join no other.
  bool writer = false;
  std::uint32_t attempt = 0;  ///< Of the ranks that may store under this tenancy.
};

struct Registered {
  ShardId shard{};
  View view;
  std::uint64_t number = 0;
  bool accepted = false;  ///< Otherwise this number is over for good.
  bool writer = false;
  std::uint32_t attempt = 0;
  std::uint64_t session = 0;
};

/// The sender knows of a newer view than the receiver seems to.
struct Opened {
  ShardId shard{};
  View view;
};

struct Vacate {
  ShardId shard{};
  View view;
  Tenant tenant;
  bool gathers = false;  ///< The sender will tell the other keepers of the release.
};

/// The tenant has saved everything and holds nothing. From a writer, it also calls for a reset.
struct Release {
  ShardId shard{};
  Generation generation{};
  std::uint64_t number = 0;
  bool writer = false;
};

struct Evict {
  ShardId shard{};
  Generation generation{};
  Tenant tenant;
};

struct Evicted {
  ShardId shard{};
  Generation generation{};
  Tenant tenant;
};

/// No route leads from the sender to that tenant. If it still has its lease, only a reset can help.
struct Unreachable {
  ShardId shard{};
  Generation generation{};
  Peer tenant;
};

struct Save {
  PageId page{};
  Version version;
  std::uint64_t epoch = 0;
  std::uint64_t number = 0;
  Body body;
  bool background = false;  ///< Nobody waits for it, so it is not worth a sync of its own.
  std::uint64_t beat =
      0;  ///< The sender's, if that is what set it off. Other nodes' saves then come with it.
};

struct Saved {
  PageId page{};
  Version version;
};

struct Fetch {
  PageId page{};
  Version version;
  bool to_mend = false;
};

struct Fetched {
  enum class Kind : std::uint8_t { found, absent, superseded };
  PageId page{};
  Version version;
  bool to_mend = false;
  Kind kind = Kind::absent;
  Body body;
};

/// How is the shard? It should have applied `rewind`.
struct Inquire {
  ShardId shard{};
  Rewind rewind;
};

/// From a keeper that is serving.
struct Standing {
  ShardId shard{};
  View view;
  bool mended = false;        ///< Only the steward says so.
  std::vector<Peer> present;  ///< The keepers that it believes healthy.
  std::uint32_t edition = 0;  ///< Of its host list.
};

// Between keepers.

struct Complain {
  ShardId shard{};
  View view;
  bool certain = false;  ///< Otherwise it is one keeper's suspicion of a writer, and wants a second.
  Rewind rewind;
  bool steward_unreachable = false;  ///< For some tenant, so another keeper should take its place.
};

struct Recall {
  ShardId shard{};
  Generation generation{};
  View view;             ///< The one that the steward builds on.
  bool gathers = false;  ///< The shard is crowded, so at first only the steward recalls its tenants.
};

/// The releases that a steward has gathered.
struct Released {
  ShardId shard{};
  Generation generation{};
  std::vector<Tenant> tenants;
  bool last = false;  ///< It expects no more.
};

struct Recalled {
  ShardId shard{};
  Generation generation{};
  Generation promised{};  ///< Above `generation`, or equal with `refused`, if another steward is ahead.
  bool refused = false;
  View view;
  Generation admitted{};  ///< The last reset that this incarnation caught up in; zero if none.
  bool intact = false;
  bool drained = false;
  Rewind wanted;
  Generation served{};  ///< The one that it served last, once all leases on earlier ones must be over.
  /// Its tenants that released, and writers whose leases ran out.
  std::vector<Tenant> released;
  struct Loss {
    Tenant tenant;
    std::uint32_t attempt = 0;
  };
  std::vector<Loss> lost;
  /// The reset that this incarnation sealed for as a newcomer, if any, and the open view's seats before it.
  Generation seated_by{};
  Seats seats_before{};
};

struct Seal {
  ShardId shard{};
  Generation generation{};
  Incarnation keeper{};
};

struct Sealed {
  ShardId shard{};
  Generation generation{};
  View recorded;
  /// Versions of its record, and saves: those known to have been on three keepers, and the others.
  std::vector<VersionRun> confirmed;
  std::vector<VersionRun> unconfirmed;
  std::vector<VersionRun> held;  ///< Any versions whose bytes it has.
};

struct Mend {
  Generation generation{};
  PageId page{};
  Version version;
  Body body;
};

struct Mended {
  Generation generation{};
  PageId page{};
  Version version;
};

struct Accept {
  ShardId shard{};
  View view;  ///< These make up the Record.
  Era era;
  std::vector<VersionRun> versions;
};

/// Answers Accept, and Open once the keeper counts.
struct Accepted {
  ShardId shard{};
  Generation generation{};
  bool counts = false;
};

struct Open {
  ShardId shard{};
  View view;
  /// Those that answered the recall before sealing began. The first count from now on, and the second must
  /// wait until every version is on three keepers again.
  std::vector<Incarnation> admitted;
  std::vector<Incarnation> refilling;
  bool mended = false;              ///< Former keepers may now delete what they have.
  std::vector<Incarnation> lapsed;  ///< Writers whose leases on the last generation had run out.
};

// Between any node and a steward. See call::Stocktake.

struct Stocktake {
  ShardId shard{};
  std::uint64_t nonce = 0;
};

struct Stock {
  std::uint64_t nonce = 0;
  SharedBytes pages;
};

// Between the nodes of a job.

struct Arrive {
  std::uint32_t attempt = 0;
  std::uint64_t barrier = 0;
};

struct Depart {
  std::uint32_t attempt = 0;
  std::uint64_t barrier = 0;
};

}  // namespace msg

using Message =
    std::variant<msg::Request, msg::Copy, msg::Relay, msg::Grant, msg::Invalidate, msg::Invalidated,
                 msg::Dropped, msg::Results, msg::Located, msg::Moved, msg::LockRequest, msg::LockReply,
                 msg::Register, msg::Registered, msg::Opened, msg::Vacate, msg::Release, msg::Evict,
                 msg::Evicted, msg::Unreachable, msg::Save, msg::Saved, msg::Fetch, msg::Fetched,
                 msg::Inquire, msg::Standing, msg::Complain, msg::Recall, msg::Recalled, msg::Seal,
                 msg::Sealed, msg::Mend, msg::Mended, msg::Accept, msg::Accepted, msg::Open, msg::Arrive,
                 msg::Depart, msg::Hurry, msg::Next, msg::Upcoming, msg::Stocktake, msg::Stock, msg::Reclaim,
                 msg::Reclaimed, msg::Released>;

/// All that one node has for another in one turn. Every batch is also a heartbeat, and the answer to one.
struct Batch {
  Peer from;
  Peer to;  ///< Its incarnation is zero until the sender has heard from that node.
  bool relayed = false;
  NodeId via{};           ///< The relay, if there is one.
  bool enclosed = false;  ///< The relay is a courier, and may hold it until it has company.
  bool in_round = false;  ///< A bare heartbeat, which may wait for the rest of its round.
  /// The sender has had no answer for long, and will take no renewal from an echo older than this batch.
  bool unanswered = false;
  bool wants_answer = false;
  bool prompt = false;  ///< Answer now, not with the next heartbeat.
  Time sent_at{};
  Time echo{};                ///< The newest `sent_at` that the sender has had from the receiver.
  Duration held{};            ///< Since the sender had that batch.
  Time direct_echo{};         ///< The same, among batches that were not relayed.
  Time enclosed_echo{};       ///< And among those that a courier brought.
  std::uint64_t session = 0;  ///< The echo renews the registrations made in this session.
  Duration grace{};           ///< The sender is overloaded, and asks for this much more patience.
  Duration round_trip{};      ///< What the sender's network has lately taken.
  bool deputy_heard = false;  ///< The receiver's deputy has answered the sender.
  bool deputy_known = false;  ///< The sender's has answered some other machine.
  Incarnation outlived{};     ///< An earlier start of the sender, whose leases nothing can use any more.
  Era era;
  bool keeping = true;  ///< False once the sender's disk has failed.
  bool slow_disk = false;
  std::uint64_t saves_settled = 0;    ///< The sender's saves with lower numbers reached three keepers.
  std::uint64_t bundles_settled = 0;  ///< It will not send bundles with lower numbers again.
  std::uint64_t acknowledged = 0;     ///< The next numbered message that the sender expects.
  std::uint64_t oldest = 0;           ///< The lowest number that the sender can still send.
  std::uint64_t first = 0;            ///< The number of `numbered[0]`.
  std::vector<Message> numbered;
  std::vector<Message> casual;
};

}  // namespace fdsm
