// The pages that this node must put in a memory checkpoint. Each page that may differ from the last synced
// checkpoint is dirty, or is the charge of some node with ranks, or its charge is on the way with a grant.
// See spec/memory.pml.
#pragma once

#include <boost/container/flat_set.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "core/context.h"

namespace fdsm {

class Changes {
 public:
  explicit Changes(const Context& context) : context_(context) {}

  /// The nodes that have the ranks of an attempt.
  void begin(std::span<const NodeId> nodes) { members_ = {nodes.begin(), nodes.end()}; }
  /// Every shard has been put back.
  void clear() { intervals_.clear(); }

  /// They have been dirty until now.
  void note_stores(PageRun run);
  /// Its owner may have no ranks, so this charge stays here.
  void note_operation(PageId page, std::uint32_t interval);
  /// The ranks have changed what a restore takes from the synced checkpoint, or does not put back at all.
  void note_beyond_block();
  struct Handoff {
    PageId page{};
    Generation generation{};
    std::uint64_t epoch = 0;
    std::uint32_t interval = 0;  ///< Of the version that goes.
  };
  void give(const Handoff& handoff, NodeId to);
  void take(const Handoff& handoff, NodeId from);

  /// These three tell of the time since the last checkpoint. The pages are in no order, and may repeat.
  [[nodiscard]] std::vector<PageId> charges() const;
  [[nodiscard]] bool beyond_block() const;
  /// Those of all nodes add up to zero only if every charge that was given has been taken.
  [[nodiscard]] std::uint64_t balance() const;

 private:
  /// A word for each 64 pages.
  using Pages = boost::unordered_flat_map<std::uint64_t, std::uint64_t>;
  struct Interval {
    Pages stored;
    Pages operated;
    std::uint64_t balance = 0;
    bool beyond_block = false;
  };

  [[nodiscard]] bool concerns(PageId page) const {
    return context_.lending() && context_.layout.in_block(page);
  }
  [[nodiscard]] Interval& interval(std::uint32_t number);
  /// It may be too high, which does no harm.
  [[nodiscard]] Interval& current();
  [[nodiscard]] auto since_checkpoint() const {
    return std::ranges::subrange{intervals_.lower_bound(context_.era.checkpoint), intervals_.end()};
  }

  const Context& context_;
  boost::container::flat_set<NodeId> members_;
  std::map<std::uint32_t, Interval> intervals_;
};

}  // namespace fdsm
