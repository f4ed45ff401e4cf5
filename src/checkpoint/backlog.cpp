#include "checkpoint/backlog.h"

namespace fdsm {
namespace {

std::vector<CallId> calls_in(const Demand& demand) {
  std::vector<CallId> calls = demand.reads;
  std::ranges::copy(demand.firm_reads, std::back_inserter(calls));
  std::ranges::transform(demand.operations, std::back_inserter(calls), &PendingOperation::call);
  if (demand.bundle)
    std::ranges::transform(demand.bundle->operations, std::back_inserter(calls), &PendingOperation::call);
  return calls;
}

}  // namespace

Backlog::Backlog(const Context& context, PageTable& table)
    : context_(context), table_(table), since_(context.now) {
  for (std::uint32_t index = 0; index < context.layout.shards(); ++index) {
    const PageTable::Shard* shard = table.find(ShardId{index});
    if (shard == nullptr) continue;
    for (const auto& [id, page] : shard->pages) {
      if (page->activity) waiting_.emplace_back(id, calls_in(page->demand()));
    }
  }
}

bool Backlog::has_fault(const Demand& demand) const {
  return (demand.read || demand.write || demand.saved) && demand.faulted_at != Time{} &&
         demand.faulted_at <= since_;
}

bool Backlog::is_served() {
  std::erase_if(waiting_, [&](const auto& entry) {
    const auto& [id, calls] = entry;
    const auto& pages = table_.shard(context_.layout.shard_of(id)).pages;
    const auto page = pages.find(id);
    if (page == pages.end() || !page->second->activity) return true;
    const std::vector<CallId> left = calls_in(page->second->demand());
    return !has_fault(page->second->demand()) && std::ranges::find_first_of(left, calls) == left.end();
  });
  return waiting_.empty() || context_.now >= since_ + context_.lease_over(2);
}

}  // namespace fdsm
