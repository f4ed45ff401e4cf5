// Which processes may have made or seen stores that their node cannot save, because a shard's lease has run
// out. Those stand still until the stores are saved or lost, and the node's other processes go on.
#pragma once

#include <boost/container/flat_set.hpp>
#include <map>

#include "coherence/page_table.h"
#include "keeping/tenancies.h"

namespace fdsm {

class Exposure {
 public:
  Exposure(const Layout& layout, const Tenancies& tenancies, PageTable& table)
      : shard_count_(layout.shards()), tenancies_(tenancies), table_(table) {}

  void add(ShardId shard, std::span<const ProcessId> processes) {
    shards_[shard].insert(processes.begin(), processes.end());
  }
  /// Its tenancy is over.
  void forfeit(ShardId shard) { shards_.erase(shard); }

  [[nodiscard]] bool includes(ProcessId process) const {
    return std::ranges::any_of(shards_, [&](const auto& entry) { return entry.second.contains(process); });
  }

  /// From when a debt may be lost. Every rank may have seen it, and its page may have left long ago.
  /// Those from before that restore are void already.
  [[nodiscard]] Time debts_safe_until(std::uint32_t restore) const {
    Time until = never;
    for (std::uint32_t index = 0; index < shard_count_; ++index) {
      const PageTable::Shard* shard = table_.find(ShardId{index});
      if (shard == nullptr || shard->debts == 0) continue;
      const Tenancy& tenancy = *tenancies_.find(ShardId{index});
      if (tenancy.view.rewind.number >= restore) until = std::min(until, tenancy.expiry());
    }
    return until;
  }

  /// Adds the time from which each one's stores may be lost, and forgets the shards that have saved theirs.
  void add_limits(std::vector<LockLimit>& limits) {
    std::erase_if(shards_, [&](const auto& entry) {
      const PageTable::Shard& pages = table_.shard(entry.first);
      return pages.dirty == 0 && pages.debts == 0;
    });
    std::map<ProcessId, Time> earliest;
    for (const auto& [shard, processes] : shards_) {
      for (const ProcessId process : processes) {
        Time& until = earliest.emplace(process, never).first->second;
        until = std::min(until, tenancies_.find(shard)->expiry());
      }
    }
    for (const auto& [process, until] : earliest) limits.push_back({process, until});
  }

 private:
  std::uint32_t shard_count_;
  const Tenancies& tenancies_;
  PageTable& table_;
  std::map<ShardId, boost::container::flat_set<ProcessId>> shards_;
};

}  // namespace fdsm
