#include "calls/urges.h"

#include "core/overloaded.h"

namespace fdsm {

// A node that has just started may not have heard of the job.
bool Urges::job_may_wait() const { return context_.era.exclusive % 2 == 1 || !context_.era.informed; }

void Urges::note_fault(ProcessId process, PageId page) {
  if (job_may_wait()) faults_.try_emplace({page, process}, context_.now);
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
                 [](const call::Survey&) {},
                 [&](const auto& made) {
                   if constexpr (requires { made.page; }) {
                     urge(layout.shard_of(made.page));
                   } else if constexpr (requires { made.name; }) {
                     urge(layout.shard_of(layout.lock_page(made.name)));
                   } else if constexpr (requires { made.shard; }) {
                     urge(made.shard);
                   } else {
                     for (std::size_t node = 0; node < context_.hosts.size(); ++node)
                       keepers_.insert(static_cast<NodeId>(node));
                   }
                 },
             },
             call);
}

void Urges::urge(ShardId shard) {
  for (const Seat& seat : directory_.view(shard).seats) keepers_.insert(seat.node);
}

void Urges::tick() {
  const Time late = context_.now - context_.timing.suspect;
  std::erase_if(faults_, [&](const auto& fault) {
    if (fault.second > late) return false;
    const auto& [id, process] = fault.first;
    Page* page = coherence_.find(id);
    if (page == nullptr || !page->activity ||
        std::ranges::count(page->demand().faulters | std::views::keys, process) == 0)
      return true;
    if (page->demand().faulted_at <= late) urge(context_.layout.shard_of(id));
    return false;
  });
  const auto keepers = std::exchange(keepers_, {});
  if (keepers.empty() || context_.now - urged_at_ < context_.timing.reply + context_.grace / 4) return;
  urged_at_ = context_.now;
  context_.counters.urges += keepers.size();
  for (const NodeId keeper : keepers)
    links_.post(keeper, msg::Urged{context_.timing.interest + context_.grace});
}

}  // namespace fdsm
