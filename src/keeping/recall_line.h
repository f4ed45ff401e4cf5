// A node with gigabytes of a job's pages needs many seconds to give them all up. So it gives up a few shards
// at a time, and one that an outsider waits for finds only those in its way. To the keepers, a recall that
// waits here is one whose message is slow, so only time depends on it.
#pragma once

#include <boost/container/flat_map.hpp>
#include <deque>
#include <optional>

#include "core/context.h"

namespace fdsm {

class RecallLine {
 public:
  explicit RecallLine(Context& context) : context_(context) {}

  /// True if a shard with so many of the node's pages may go now. Otherwise it is in the line.
  [[nodiscard]] bool lets_through(ShardId shard, std::size_t pages) {
    if (std::ranges::count(waiting_, shard) != 0) return false;
    if (pages <= context_.settings.pages_in_recalls / trifle || (waiting_.empty() && has_room())) return true;
    waiting_.push_back(shard);
    ++context_.counters.recalls_postponed;
    return false;
  }
  /// A shard whose turn has come. Call begin() for it.
  [[nodiscard]] std::optional<ShardId> next() {
    if (waiting_.empty() || !has_room()) return std::nullopt;
    return waiting_.front();
  }
  /// The shard is being given up, in its turn or not.
  void begin(ShardId shard, std::size_t pages) {
    std::erase(waiting_, shard);
    if (pages > context_.settings.pages_in_recalls / trifle) going_[shard] = {pages, context_.now};
  }
  /// It has been given up, or waits for something other than this node.
  void end(ShardId shard) {
    std::erase(waiting_, shard);
    if (const auto going = going_.find(shard); going != going_.end()) going->second.over = true;
  }

 private:
  static constexpr std::size_t trifle = 512;
  /// By then its keepers have lost patience, so it holds up no other.
  static constexpr int most_leases = 20;

  struct Going {
    std::size_t pages = 0;
    Time since{};
    bool over = false;
  };

  // Those that took no time still count in their turn, which must stay short.
  [[nodiscard]] bool has_room() {
    std::size_t pages = 0;
    for (auto entry = going_.begin(); entry != going_.end();) {
      const Going& going = entry->second;
      const Duration age = context_.now - going.since;
      const bool counts = going.over ? age == Duration{} : age < most_leases * context_.settings.lease;
      if (counts && going.over) context_.wake_at(context_.now + Duration{1});
      pages += counts ? going.pages : 0;
      entry = counts ? std::next(entry) : going_.erase(entry);
    }
    return pages < context_.settings.pages_in_recalls;
  }

  Context& context_;
  std::deque<ShardId> waiting_;
  boost::container::flat_map<ShardId, Going> going_;
};

}  // namespace fdsm
