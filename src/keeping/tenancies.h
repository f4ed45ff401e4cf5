// The tenant's side of leases: registering with a shard's keepers or finding it in their lists, knowing until
// when its pages may be used, and giving the shard up for a reset.
#pragma once

#include <boost/container/flat_set.hpp>
#include <map>

#include "keeping/common_lease.h"
#include "keeping/finder.h"
#include "keeping/recall_line.h"
#include "keeping/seating.h"
#include "keeping/subscriptions.h"
#include "link/repeat.h"

namespace fdsm {

struct Tenancy {
  enum class State : std::uint8_t {
    registering,
    active,
    vacating,  ///< Saving what is dirty, and otherwise idle.
    released,  ///< A writer waits here for the next generation.
  };
  /// One keeper's acceptance.
  struct Support {
    Incarnation incarnation{};
    std::uint64_t session = 0;
    bool writer = false;
    std::uint32_t attempt = 0;
  };

  State state = State::registering;
  View view;  ///< Fixed once it is active.
  std::uint64_t number = 0;
  bool listed = false;  ///< It reads by the keepers' lists, and registers only once it wants to write.
  bool wants_to_write = false;
  bool writes = false;  ///< For its own programs, and not only because it is the steward.
  std::uint32_t wanted_attempt = 0;
  bool seeks_seat = false;
  bool writer = false;  ///< Three keepers know it as one, with ranks of `attempt`.
  std::uint32_t attempt = 0;
  std::array<Support, keeper_count> support{};
  Time own_expiry{};
  const Time* common_expiry = nullptr;  ///< While it is under the CommonLease.
  Time began{};
  Time active_since{};
  Time asked_at{};
  Reminders reminders{};
  Time used_at{};
  Time recalled_at = never;
  std::optional<NodeId> gatherer;  ///< The one keeper to tell of its release.
  bool lapsed = false;
  bool resting = false;   ///< It has lapsed for want of use, and nothing renews it until it is needed.
  bool given_up = false;  ///< Keepers may have ended it on its own word, so nothing renews it.
  bool awaited = false;
  bool restoring = false;  ///< It has been recalled for a restore.

  [[nodiscard]] Time expiry() const {
    return common_expiry != nullptr ? std::max(own_expiry, *common_expiry) : own_expiry;
  }
  [[nodiscard]] bool bound() const { return state != State::registering; }
  [[nodiscard]] bool registers() const { return !listed || wants_to_write; }
};

/// Whatever holds state under a tenancy.
class Occupant {
 public:
  struct Holdings {
    bool anything = false;
    bool visible = false;   ///< Programs can use some of it without asking.
    bool unsaved = false;   ///< Or it needs another moment before it can release.
    std::size_t pages = 0;  ///< In memory. To withdraw them takes time in proportion.
  };
  virtual ~Occupant() = default;
  [[nodiscard]] virtual Holdings holdings(ShardId shard) const = 0;
  /// It waits for some other node, and would never hear of a reset if the tenancy rested.
  [[nodiscard]] virtual bool expects_news(ShardId /*shard*/) const { return false; }
  /// What was refused in this shard may now be possible.
  virtual void resume(ShardId shard) = 0;
  /// The tenancy is being recalled, or its lease has run out: save what is unsaved and hide the rest.
  virtual void withdraw(ShardId shard) = 0;
  /// The tenancy is over, and with it every right. Local work starts again under the next one.
  virtual void forfeit(ShardId shard) = 0;
};

class Tenancies {
 public:
  Tenancies(Context& context, Links& links, Directory& directory, Finder& finder);
  void add(Occupant& occupant) { occupants_.push_back(&occupant); }

  /// The tenancy, if it is active with those rights. Otherwise registers, and resumes the occupants later.
  const Tenancy* obtain(ShardId shard, bool writer);
  /// Whether programs may use the shard's pages now. If not, the occupants are resumed once they may.
  [[nodiscard]] bool leased(ShardId shard);
  [[nodiscard]] const Tenancy* find(ShardId shard) const { return tenancies_[raw(shard)].get(); }
  /// For a shard whose pages this node holds, also while it forfeits them.
  [[nodiscard]] Rewind last_restore(ShardId shard) const {
    const Tenancy* tenancy = find(shard);
    return tenancy != nullptr ? tenancy->view.rewind : ending_after_;
  }
  /// The tenancy, if it still holds its rights in that generation.
  [[nodiscard]] const Tenancy* in(ShardId shard, Generation generation) const;
  /// This node opened that generation, and its own registration is still on its way.
  [[nodiscard]] bool about_to_steward(ShardId shard, Generation generation) const;
  /// Gives up the shard. For a writer that brings about a reset.
  void vacate(ShardId shard);
  /// The same for a shard that can never serve again. What is unsaved there is lost.
  void abandon(ShardId shard) {
    if (find(shard) != nullptr) end(shard);
  }

  void on(Peer from, const msg::Registered& registered);
  void on(Peer from, const msg::Vacate& vacate);
  void on(Peer from, const msg::Listing& listing);
  void on(Peer from, const msg::Leave& leave);
  /// A keeper that could not register this node may be able to now.
  void ask_again(ShardId shard, NodeId keeper);
  /// True if it did anything.
  bool advance();
  void tick();
  /// Until when no restore can end without this node having heard of it. It registers if that needs it.
  [[nodiscard]] Time hold_off_restores();
  /// Lets programs run for as long as every lease that they depend on lasts.
  void extend_deadline();
  [[nodiscard]] Time deadline() const { return deadline_; }
  [[nodiscard]] std::string describe() const;

 private:
  void begin(ShardId shard, bool writer);
  const Tenancy* apply_for(ShardId shard, bool writer);
  /// This node seems to read all over the block.
  [[nodiscard]] bool roams() const;
  [[nodiscard]] Time rest_due(ShardId shard, const Tenancy& tenancy) const;
  void consider_resting(ShardId shard, Tenancy& tenancy);
  void wake(ShardId shard, Tenancy& tenancy);
  void ask_keeper(ShardId shard, const Tenancy& tenancy, NodeId keeper);
  void await(ShardId shard, Tenancy& tenancy);
  void follow_view(ShardId shard);
  void ask(ShardId shard, Tenancy& tenancy, bool everyone);
  [[nodiscard]] bool supported(const Tenancy& tenancy, std::size_t seat) const;
  /// Since it last asked, a keeper has said that it has closed this node's session.
  [[nodiscard]] bool newly_dropped(const Tenancy& tenancy) const;
  /// That keeper has granted all that the tenancy asks for.
  [[nodiscard]] bool satisfied(const Tenancy& tenancy, std::size_t seat) const;
  /// Something about it has changed, so the next tick looks at it.
  void stir(ShardId shard, Tenancy& tenancy);
  void share_lease(ShardId shard, Tenancy& tenancy);
  void tend_common_lease();
  /// All those that are not calm, and perhaps others.
  [[nodiscard]] const std::vector<ShardId>& restless();
  void review(ShardId shard, Tenancy& tenancy);
  void watch(ShardId shard, Tenancy& tenancy);
  /// A recall is waiting for saves that cannot reach three keepers.
  [[nodiscard]] bool holds_up_recall(const Tenancy& tenancy) const;
  /// True if the recall has to wait for its turn.
  bool postpones(ShardId shard, const Tenancy& tenancy, bool awaited);
  void give_up(ShardId shard, Tenancy& tenancy);
  void tell_released(ShardId shard, Tenancy& tenancy);
  void end(ShardId shard);
  void report_unreachable();
  [[nodiscard]] Occupant::Holdings holdings(ShardId shard) const;

  Context& context_;
  Links& links_;
  Directory& directory_;
  Finder& finder_;
  SeatSeeker seat_seeker_{context_, directory_};
  Subscriptions subscriptions_{context_, links_};
  RecallLine recall_line_{context_};
  CommonLease common_lease_{context_, links_, subscriptions_};
  std::vector<Occupant*> occupants_;
  std::vector<std::unique_ptr<Tenancy>> tenancies_;
  /// By shard. A node may have thousands of tenancies, so ticks pass over those with a long lease until then.
  std::vector<Time> calm_until_;
  std::vector<ShardId> restless_;
  Time restless_until_{};              ///< No other shard's calm ends before then.
  std::vector<std::uint8_t> wakings_;  ///< By shard. Each doubles the time before its next rest.
  Rewind ending_after_;                ///< Of the tenancy that is being forfeited.
  boost::container::flat_set<ShardId> shards_;
  boost::container::flat_set<ShardId> vacating_;
  boost::container::flat_set<ShardId> outdated_;     ///< To be vacated once no occupant is at work.
  boost::container::flat_set<ShardId> unchecked_;    ///< Against the lists that are here already.
  boost::container::flat_set<ShardId> unwitnessed_;  ///< Some keeper's promise did not count yet.
  Time clock_ran_until_{};                           ///< When those were last reviewed.
  std::uint64_t last_number_ = 0;
  std::size_t writers_ = 0;
  std::size_t readers_ = 0;  ///< About how many tenancies only read.
  Time next_count_{};
  Time roams_until_{};
  std::uint64_t hidden_pages_ = 0;  ///< By the rests of this tick.
  std::uint64_t lapsed_pages_ = 0;  ///< And by its lapses.
  std::uint32_t attempt_ = 0;
  Time ranks_since_{};  ///< Every batch from then on has named that attempt.
  Time deadline_{};
  Time next_report_{};
};

}  // namespace fdsm
