// The keeper's side of a shard: it registers tenants, stores saves, and is an acceptor in resets.
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>
#include <deque>
#include <map>
#include <set>

#include "keeping/bars.h"
#include "keeping/directory.h"
#include "keeping/shelf.h"
#include "keeping/subscribers.h"
#include "link/repeat.h"
#include "packing/packer.h"

namespace fdsm {

struct Registration {
  std::uint64_t number = 0;
  std::uint64_t session = 0;
  std::uint32_t attempt = 0;
  bool writer = false;
  enum class State : std::uint8_t { live, released, run_out } state = State::live;

  /// And it was not refused before it had a lease.
  [[nodiscard]] bool ran_out() const { return state == State::run_out && session != 0; }
};

struct KeptShard {
  explicit KeptShard(Disk& disk) : shelf(disk) {}

  void release(const Tenant& tenant);
  [[nodiscard]] bool recalling() const { return promised > served.generation && steward != Peer{}; }

  Shelf shelf;
  std::optional<Era> found_era;  ///< Of the record that this start found, until another takes its place.
  Generation admitted{};         ///< The last reset that this incarnation caught up in.
  Generation joined{};  ///< The last that it took part in. That one admits it once the copies are made,
  Time reminded_at{};   ///< and says so meanwhile.
  std::vector<Incarnation> lapsed;  ///< The writers that it found gone.
  Generation promised{};
  Generation sealed{};
  Starts starts;       ///< Stored with the seal,
  Moves moves;         ///< like these.
  Peer steward;        ///< The one that it promised.
  View recalled_from;  ///< What that one builds on.
  /// The last reset in which it has vouched for its successor, and that one's seats. It may have opened.
  Generation vouched_in{};
  Seats vouched_for{};
  Generation seated_by{};  ///< As in msg::Recalled.
  Seats seats_before{};
  std::uint64_t offer_ticket = 0;    ///< Of the seal that prepared it for that seat.
  std::uint64_t seats_ticket = 0;    ///< Of its first record with the present seats.
  std::uint64_t opening_ticket = 0;  ///< Of the seal which says that it has opened since the last move.
  Time promised_at{};
  Time recall_heard_at{};
  Time next_vacate{};
  Reminders vacates;
  bool gathering = false;  ///< The steward has yet to pass on the last releases.
  Time saved_at{};
  Time postponed_at{};   ///< A tenant last said that the shard waits for its turn.
  Time awaited_until{};  ///< By a request from outside the job.
  bool drained = false;

  View served;  ///< The generation that `tenants` belong to.
  Time served_since{};
  boost::container::flat_map<Peer, Registration> tenants;
  boost::container::flat_set<NodeId> waiting;                  ///< To be told when a generation opens,
  boost::container::flat_map<Peer, msg::Register> applicants;  ///< or to be registered in it.

  Bars bars;
  /// It may have had a save, or a writer beside its steward, in this generation or the job's last attempt.
  bool written = true;
  bool reset_demanded = false;
  bool lost_bytes = false;  ///< Since its last report.
  Time repair_due = never;  ///< If a copy is still damaged by then, it has lost them.
  bool steward_unreachable = false;
  Rewind wanted;
  /// Until then the steward's ticks pass over it, unless some link is in trouble. Any use of the shard ends
  /// that.
  Time calm_until{};
};

class Keeper {
 public:
  Keeper(Context& context, Links& links, Directory& directory, const Recovered& recovered);

  void on(Peer from, const msg::Register& request);
  void on(Peer from, const msg::Subscribe& request);
  void on(Peer from, const msg::Release& release);
  void on(Peer from, const msg::Evict& evict);
  void on(Peer from, const msg::Unreachable& report);
  /// True if it was stored.
  bool on(Peer from, const msg::Save& save);
  void on(Peer from, const msg::Unsettled& unsettled);
  void on(Peer from, const msg::SavedElsewhere& saved);
  void on(Peer from, const msg::Fetch& fetch);
  void on(Peer from, const msg::Recall& recall);
  void on(Peer from, const msg::Postponed& postponed);
  void on(Peer from, const msg::Expedite& expedite);
  void on(Peer from, const msg::Released& released);
  void on(Peer from, const msg::Seal& seal);
  void on(Peer from, const msg::Mend& mend);
  void on(Peer from, const msg::Accept& accept);
  void on(Peer from, const msg::Open& open);

  /// Stores it if this keeper's own copy is damaged.
  void take(const msg::Fetched& fetched);

  /// Told when a writer comes to a shard that has skipped a restore, or that holds nothing and could seat it.
  void on_first_writer(std::function<void(ShardId)> follower) { first_writer_ = std::move(follower); }

  void committed(std::uint64_t ticket);
  void loaded(std::uint64_t token, std::optional<Body> body);
  void disk_failed();
  void disk_resumed();
  void disk_spoilt(const Spoilt& spoilt);
  void advance();
  /// Starts to make this turn's writes durable.
  void commit();
  void tick();

  [[nodiscard]] bool keeping() const { return keeping_; }
  /// It has run without a break since a reset caught it up, so its word counts towards a quorum.
  [[nodiscard]] bool counts(ShardId shard) const;
  /// It will count once the steward of the open generation has made the copies that are missing.
  [[nodiscard]] bool refilling(ShardId shard) const;
  /// It counts, and the newest generation is open.
  [[nodiscard]] bool serving(ShardId shard) const;
  /// Its disk is not known to have lost anything of the shard.
  [[nodiscard]] bool intact(const KeptShard& kept) const;
  /// Its folder could not be read, so it does not know what it has kept.
  [[nodiscard]] bool ignorant() const { return !keeping_ && !intact_ && !found_shards_; }
  /// The retired hosts that have left, for good, each shard that it `remembers`.
  [[nodiscard]] const std::vector<NodeId>& handovers() const { return handovers_; }
  [[nodiscard]] bool remembers(ShardId shard) const;
  [[nodiscard]] Moves moves(ShardId shard) const;
  /// Its tenants take long to recall.
  [[nodiscard]] bool crowded(const KeptShard& kept) const {
    return std::max(kept.tenants.size(), subscribers_.count()) > context_.settings.crowd;
  }
  /// Some writer's lease has run out, or in a crowded shard is about to.
  [[nodiscard]] bool misses_a_writer(const KeptShard& kept) const;
  /// It is suspect, and three other keepers are at hand, so it should have no say in resets.
  [[nodiscard]] bool does_without(ShardId shard, NodeId node) const;
  /// As in msg::Complain.
  [[nodiscard]] std::vector<Peer> missed_spares(const KeptShard& kept) const;
  /// Some writer is known to have ended.
  [[nodiscard]] bool outlived_a_writer(const KeptShard& kept) const;
  /// Earlier incarnations' leases are over.
  [[nodiscard]] bool outlived_predecessors() const;
  [[nodiscard]] std::map<ShardId, KeptShard>& shards() { return shards_; }
  [[nodiscard]] KeptShard* find(ShardId shard);
  /// The version that this generation began with, for a page that nobody has used in it.
  [[nodiscard]] std::optional<Version> first_version(PageId page, Generation generation) const;
  /// That writer's lease had run out before this generation opened, so it is using none of its old locks.
  [[nodiscard]] bool lapsed_before(ShardId shard, Generation generation, Peer writer) const;
  /// Sends the answer once the era is on the disk. A node that has not heard of it may outlive all who have,
  /// and would pass its own off as the newest.
  void witness_era(ShardId id, NodeId to, Message answer);
  /// Tells the sender if it is behind. True if so.
  bool correct(NodeId node, ShardId shard, const View& view);

 private:
  struct Reply {
    std::uint64_t ticket = 0;
    NodeId to{};
    Message message;
    Time since{};
  };
  struct Unconfirmed {
    std::uint64_t number = 0;
    VersionRun versions;
  };
  struct Load {
    PageVersion subject;
    NodeId asker{};
    bool to_mend = false;
    auto operator<=>(const Load&) const = default;
  };

  KeptShard& shard(ShardId id);
  void follow_view(ShardId id);
  void reply_when_durable(NodeId to, Message message);
  void store_seal(ShardId id, const KeptShard& kept);
  /// For a keeper whose record of that shard is current.
  void adopt_found_eras(KeptShard& kept);
  /// Call it before storing a record, which would make those eras pass for current at the next start.
  void overwrite_found_eras();
  /// Call it before storing a version.
  void store_era(ShardId id, const KeptShard& kept);
  void confirm_saves(Peer saver, std::deque<Unconfirmed>& saves);
  void take_settled(Peer saver, const Unconfirmed& save);
  void confirm(const Unconfirmed& save);
  void note_load(const PageVersion& subject, bool sound);
  /// Asks all the shard's keepers for it, this one too.
  void seek_good_copy(const PageVersion& subject);
  void tend_damage();
  void review_tenants();
  void recover_handovers(const Recovered& recovered);
  void review_handovers();
  /// Ends a registration for good if its lease has run out.
  bool over(Peer tenant, Registration& registration);
  [[nodiscard]] bool misses(const KeptShard& kept, Peer tenant, const Registration& registration) const;
  /// True if that is news, which its next seal stores.
  static bool note_move(KeptShard& kept, Generation move, std::span<const NodeId> movers);
  /// The generation of its record has opened.
  void note_opening(ShardId id, KeptShard& kept);
  void take_seat(ShardId id, KeptShard& kept);
  /// It has sealed as a newcomer, and another such seal would add nothing that a start needs.
  [[nodiscard]] static bool prepared(const KeptShard& kept);
  void answer_waiting(ShardId id, KeptShard& kept);
  void drain(ShardId id, KeptShard& kept);
  void pass_on_releases(ShardId id, KeptShard& kept, bool last);
  void answer_recall(ShardId id, const KeptShard& kept, NodeId to, Generation generation, bool refused);

  Context& context_;
  Links& links_;
  Directory& directory_;
  Subscribers subscribers_{context_, links_, directory_};
  Time reviewed_at_{};
  const bool intact_;
  const bool first_start_;
  const bool found_shards_;
  bool keeping_ = true;
  std::vector<NodeId> handovers_;  ///< In order.
  std::optional<std::vector<NodeId>> stored_handovers_;
  std::map<ShardId, KeptShard> shards_;
  std::map<Peer, std::deque<Unconfirmed>> unconfirmed_;
  std::deque<Reply> replies_;
  Time sync_due_ = never;
  Time sought_at_{};  ///< Good copies for the damaged.
  std::size_t seeking_turn_ = 0;
  std::uint64_t last_suspect_ = 0;   ///< The token of its load.
  std::uint64_t repair_ticket_ = 0;  ///< Of the last good copy.
  std::function<void(ShardId)> first_writer_;
  Packer packer_;  ///< For copies that a reset sends.
  std::uint64_t ticket_ = 1;
  std::uint64_t committed_ = 0;
  /// The era's `started` as it is on the disk, and as it will be once that ticket is committed.
  std::uint32_t stored_attempt_ = 0;
  /// What the seals on the disk had. They may be from another copy of the cluster, so nobody hears of them
  /// until some steward has found one of that disk's records to be current.
  std::vector<Era> found_eras_;
  bool overwritten_ = false;
  Era stored_era_;  ///< Versions are dropped only by this one.
  std::uint32_t storing_attempt_ = 0;
  std::uint64_t attempt_ticket_ = 0;
  std::map<std::uint64_t, Load> loads_;
  std::set<Load> awaited_;  ///< A repeat of one of these shares its read and its answer.
  std::uint64_t next_token_ = 1;
};

}  // namespace fdsm
