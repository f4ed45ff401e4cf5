// A reset voids every right, but changes few pages. A tenant sets their bytes aside, and under its next
// tenancy names their versions to the steward. That is one read of them all, which needs no bytes.
#pragma once

#include <map>

#include "coherence/router.h"

namespace fdsm {

class Reclaimer {
 public:
  Reclaimer(Context& context, Links& links, PageTable& table, Frames& frames, Router& router)
      : context_(context), links_(links), table_(table), frames_(frames), router_(router) {}

  /// For a page that is not writable, as its tenancy ends.
  void set_aside(Page& page);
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
  void drop(Shards::iterator shard);

  Context& context_;
  Links& links_;
  PageTable& table_;
  Frames& frames_;
  Router& router_;
  Shards shards_;
  std::size_t pages_ = 0;
};

}  // namespace fdsm
