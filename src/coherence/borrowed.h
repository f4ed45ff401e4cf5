// The pages that came to this node unsaved. Its ranks may have loaded them, so an acknowledgement must wait
// until each has a saved version that is at least as new.
#pragma once

#include <deque>
#include <map>

#include "coherence/page_table.h"

namespace fdsm {

class Borrowed {
 public:
  Borrowed(Context& context, PageTable& table) : context_(context), table_(table) {}

  /// Call it whenever a copy or a grant has been taken.
  void note(const Page& page);
  void note(PageId page, std::uint32_t interval);
  [[nodiscard]] bool empty() const { return shards_.empty(); }
  /// Has each of them confirmed by a firm read. `mark` is a new place in the order of dirty pages.
  void call_in(std::uint64_t mark);
  /// For one of a page's Demand::confirmations.
  void confirm(std::uint64_t mark);
  [[nodiscard]] bool confirmed(std::uint64_t mark) const {
    return awaited_.empty() || awaited_.begin()->first > mark;
  }
  /// Forgets what a checkpoint has saved, and everything once the attempt is over. Its ranks must have been
  /// fenced by then.
  void follow_era();

 private:
  struct Shard {
    std::vector<bool> pages;
    std::uint32_t interval = 0;  ///< The highest of the versions that came.
  };

  void ask_for_more();

  Context& context_;
  PageTable& table_;
  std::map<ShardId, Shard> shards_;
  std::map<std::uint64_t, std::size_t> awaited_;  ///< How many pages each mark waits for.
  std::deque<std::pair<PageId, std::uint64_t>>
      unasked_;  ///< Those of them that wait for room, with their marks.
  std::size_t asked_ = 0;
};

}  // namespace fdsm
