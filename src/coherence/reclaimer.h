// A reset voids every right, but changes few pages. A tenant sets their bytes aside, and under its next
// tenancy names their versions to the steward. The answers, with no bytes, give back all that are still the
// pages' own: as copies, or to own if nobody else has come for them.
#pragma once

#include <map>
#include <set>

#include "coherence/owner.h"
#include "coherence/reloader.h"

namespace fdsm {

class Reclaimer {
 public:
  Reclaimer(Context& context, Links& links, const Keeper& keeper, Tenancies& tenancies, PageTable& table,
            Snapshots& snapshots, Frames& frames, Router& router, Owner& owner, Reloader& reloader)
      : context_(context),
        links_(links),
        keeper_(keeper),
        tenancies_(tenancies),
        table_(table),
        snapshots_(snapshots),
        frames_(frames),
        router_(router),
        owner_(owner),
        reloader_(reloader) {}

  /// Starts to copy the pages of a shard that is being recalled out of the programs' memory.
  void pack(ShardId shard);
  [[nodiscard]] bool packing(ShardId shard) const { return unpacked_.contains(shard); }
  /// Call it once a turn.
  void go_on_packing();
  /// Call it after each step of a page that is being recalled. It may have been dirty when its turn came.
  void pack_saved(Page& page);
  /// The tenancy ends. Of the pages that are left, it takes only those that need no copying.
  void finish_packing(ShardId shard);
  /// Call it whenever the shard is resumed, before asking for any of its pages.
  void ask(ShardId shard);
  void on(Peer from, const msg::Reclaim& reclaim, const Tenancy& tenancy);
  void on(Peer from, const msg::Reclaimed& answer);
  void on(Peer from, const msg::Regain& regain, const Tenancy& tenancy);
  void on(const msg::Regained& answer);
  /// While the ranks run, registers for the shards in which they had pages, and does not wait for a fault.
  void advance();
  /// Lets go of what is old, or no longer fits in memory.
  void tick();

 private:
  struct Remnants {
    std::map<PageId, Remnant> pages;
    Time since{};
    bool owned = false;             ///< Some of them, or some snapshot in the shard.
    std::uint64_t asked_under = 0;  ///< A tenancy's number.
    std::uint64_t serial = 0;       ///< Of the read that was made then.
  };
  using Shards = std::map<ShardId, Remnants>;

  /// The version that it would send to a reader now.
  [[nodiscard]] static bool offers(const Page& page, Version version);
  /// At the steward: the reset chose that version.
  [[nodiscard]] bool chosen(PageId id, Version version, const View& view) const;

  /// Every version that this node could own again without fetching it, in order.
  [[nodiscard]] std::vector<PageVersion> ownable(ShardId shard, const Remnants& remnants) const;
  void keep_as_steward(ShardId shard, const Tenancy& tenancy);
  void regain(PageId id, Version version);
  /// Gives an owned page the bytes of its version, if they were set aside.
  void refill(Page& page);
  /// False if the bytes have gone.
  bool revive(Page& page, const Remnant& remnant);
  /// The page, if it still waits for that read.
  [[nodiscard]] Page* awaiting(PageId id, std::uint64_t serial);
  [[nodiscard]] bool over_limit(std::size_t more = 0) const {
    return pages_ + more + context_.counters.resident_pages > context_.resident_limit;
  }
  void set_aside(Page& page, bool in_place);
  void drop(Shards::iterator shard);

  Context& context_;
  Links& links_;
  const Keeper& keeper_;
  Tenancies& tenancies_;
  PageTable& table_;
  Snapshots& snapshots_;
  Frames& frames_;
  Router& router_;
  Owner& owner_;
  Reloader& reloader_;
  Shards shards_;
  std::size_t pages_ = 0;
  std::map<ShardId, std::vector<PageId>> unpacked_;  ///< The most valuable last.
  Time packing_until_{};
  std::set<ShardId> vacated_;  ///< With owned remnants, and no tenancy since.
};

}  // namespace fdsm
