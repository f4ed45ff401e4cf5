#include "calls/urges.h"

#include "core/overloaded.h"
#include "core/planted.h"

namespace fdsm {

// A node that has just started may not have heard of the job.
bool Urges::job_may_wait() const { return context_.era.exclusive % 2 == 1 || !context_.era.informed; }

void Urges::note_fault(ProcessId process, PageId page) {
  if (planted("early-load-cannot-urge") && !job_may_wait()) return;
  young_faults_.emplace_back(context_.now, Fault{page, process});
}

void Urges::note_call(const Call& call, Time since) {
  if (!job_may_wait() || context_.now - since < context_.timing.suspect) return;
  const Layout& layout = context_.layout;
  std::visit(Overloaded{
                 // With a copy of the page, it only waits for the value.
                 [&](const call::Wait& wait) {
                   const Page* page = coherence_.find(wait.page);
                   if (page == nullptr || !page->loaded() || page->lent()) urge(layout.shard_of(wait.page));
                 },
                 // Its holder may be a rank that waits for any other shard.
                 [&](const call::Lock& lock) {
                   urge(layout.shard_of(layout.lock_page(lock.name)));
                   if (planted("lock-urges-only-its-keepers") || lock.name.space != LockSpace::program ||
                       context_.now - std::max(since, all_urged_for_lock_at_) < context_.timing.lease)
                     return;
                   all_urged_for_lock_at_ = context_.now;
                   urge_all();
                 },
                 [](const call::Survey&) {},
                 [&](const auto& made) {
                   if constexpr (requires { made.page; }) {
                     urge(layout.shard_of(made.page));
                   } else if constexpr (requires { made.name; }) {
                     urge(layout.shard_of(layout.lock_page(made.name)));
                   } else if constexpr (requires { made.shard; }) {
                     urge(made.shard);
                   } else {
                     urge_all();
                   }
                 },
             },
             call);
}

void Urges::urge(ShardId shard) {
  shards_.insert(shard);
  for (const Seat& seat : directory_.view(shard).seats) keepers_.insert(seat.node);
}

void Urges::urge_all() {
  for (std::size_t node = 0; node < context_.hosts.size(); ++node) keepers_.insert(static_cast<NodeId>(node));
}

const Demand* Urges::demand_of(const Fault& fault) {
  Page* page = coherence_.find(fault.first);
  const bool waits = page != nullptr && page->activity &&
                     std::ranges::count(page->demand().faulters | std::views::keys, fault.second) != 0;
  return waits ? &page->demand() : nullptr;
}

void Urges::follow_faults() {
  const Time late = context_.now - context_.timing.suspect;
  for (; !young_faults_.empty() && young_faults_.front().first <= late; young_faults_.pop_front()) {
    if (const Fault& fault = young_faults_.front().second; demand_of(fault) != nullptr)
      old_faults_.insert(fault);
  }
  for (auto fault = old_faults_.begin(); fault != old_faults_.end();) {
    const Demand* demand = demand_of(*fault);
    if (demand != nullptr && demand->faulted_at <= late && job_may_wait())
      urge(context_.layout.shard_of(fault->first));
    fault = demand != nullptr ? std::next(fault) : old_faults_.erase(fault);
  }
}

void Urges::tick() {
  follow_faults();
  if (keepers_.empty() || context_.now - urged_at_ < context_.timing.reply + context_.grace / 4) return;
  const auto keepers = std::exchange(keepers_, {});
  urged_at_ = context_.now;
  context_.counters.urges += keepers.size();
  for (const NodeId keeper : keepers)
    links_.post(keeper, msg::Urged{context_.timing.interest + context_.grace});
  for (const ShardId shard : std::exchange(shards_, {})) {
    for (const Seat& seat : directory_.view(shard).seats) links_.post(seat.node, msg::Expedite{shard});
  }
}

}  // namespace fdsm
