// A reset voids every right, but changes few pages. A tenant sets their bytes aside, and under its next
// tenancy names their versions to the steward. That is one read of them all, which needs no bytes.
#pragma once

#include <map>

#include "coherence/router.h"

namespace fdsm {

class Reclaimer {
 public:
  Reclaimer(Context& context, Links& links, const Keeper& keeper, PageTable& table, Frames& frames,
            Router& router)
      : context_(context), links_(links), keeper_(keeper), table_(table), frames_(frames), router_(router) {}

  /// Starts to copy the pages of a shard that is being recalled out of the programs' memory.
  void pack(ShardId shard);
  [[nodiscard]] bool packing(ShardId shard) const { return unpacked_.contains(shard); }
  /// Call it once a turn.
  void go_on_packing();
  /// The tenancy ends. Of the pages that are left, it takes only those that need no copying.
  void finish_packing(ShardId shard);
  /// Call it before asking for any page under that tenancy.
  void ask(ShardId shard, const Tenancy& tenancy);
  void on(Peer from, const msg::Reclaim& reclaim, const Tenancy& tenancy);
  void on(Peer from, const msg::Reclaimed& answer);
  /// Lets go of what is old, or no longer fits in memory.
  void tick();

 private:
  struct Remnant {
    Version version;
    SharedBytes bytes;
    bool mapped = false;
  };
  struct Remnants {
    std::map<PageId, Remnant> pages;
    Time since{};
    std::uint64_t asked_under = 0;  ///< A tenancy's number.
    std::uint64_t serial = 0;       ///< Of the read that was made then.
  };
  using Shards = std::map<ShardId, Remnants>;

  /// The version that it would send to a reader now.
  [[nodiscard]] static bool offers(const Page& page, Version version);
  /// The page, if it still waits for that read.
  [[nodiscard]] Page* awaiting(PageId id, std::uint64_t serial);
  [[nodiscard]] bool over_limit() const {
    return pages_ + context_.counters.resident_pages > context_.settings.resident_limit;
  }
  void set_aside(Page& page);
  void drop(Shards::iterator shard);

  Context& context_;
  Links& links_;
  const Keeper& keeper_;
  PageTable& table_;
  Frames& frames_;
  Router& router_;
  Shards shards_;
  std::size_t pages_ = 0;
  std::map<ShardId, std::vector<PageId>> unpacked_;  ///< The most valuable last.
  Time packing_until_{};
};

}  // namespace fdsm
