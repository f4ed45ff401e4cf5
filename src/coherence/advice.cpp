#include "coherence/advice.h"

#include "coherence/coherence.h"

namespace fdsm {

Advice::Advice(Context& context, Coherence& coherence)
    : context_(context), coherence_(coherence), table_(coherence.table_), frames_(coherence.frames_) {}

PageView Advice::view(PageId id) const {
  if (coherence_.imports_.covers(id)) return {.asked = Access::read};
  const Page* page = table_.peek(id);
  if (page == nullptr) return {};
  PageView view{page->role() == Role::owner, !page->copy_set.empty(), page->role() == Role::reader,
                page->access()};
  const Tenancy* tenancy = coherence_.tenancies_.find(context_.layout.shard_of(id));
  if (tenancy != nullptr && page->loaded() && !view.shared) {
    view.spare = page->version.generation < tenancy->view.generation || page->epoch <= (view.owned ? 1U : 0U);
  }
  view.just_shared = view.shared && context_.beat != 0 && page->hints.shared_in == beat_mark(context_.beat);
  view.came_again = view.copy && page->hints.came_again;
  const bool pulled = page->role() == Role::none && coherence_.puller_.covers(id);
  if (pulled) view.asked = Access::read;
  view.coming = pulled;
  if (!page->activity) return view;
  const Demand& demand = page->activity->demand;
  if (demand.read) view.asked = Access::read;
  if (demand.write) view.asked = Access::write;
  view.hinted = demand.hinted;
  const Traffic& traffic = page->activity->traffic;
  view.coming |= !view.owned && (traffic.reading != 0 || traffic.owning != 0 || page->ready);
  return view;
}

std::optional<std::uint64_t> Advice::digest(PageId id) const {
  const Page* page = table_.peek(id);
  // Access that was given in this round of pages is not in force yet, and the Memory may lack the bytes.
  if (page == nullptr || !page->dirty() || frames_.installing(*page)) return digest_of_version(id);
  return frames_.glance(*page, id).low;
}

std::optional<std::uint64_t> Advice::digest_of_version(PageId id) const {
  const Page* page = table_.peek(id);
  if (page == nullptr || page->role() != Role::owner || !page->loaded()) return std::nullopt;
  return page->fingerprint_of(id).low;
}

bool Advice::resumed(PageId id) const {
  const Awaited awaited = context_.ports.memory.awaited(id);
  return awaited == Awaited::no || awaited == Awaited::running;
}

bool Advice::want(PageId id, Access access, bool hinted) {
  if (!context_.layout.in_block(id)) return false;
  const PageView now = view(id);
  if (std::max(now.access, now.asked) >= access) return false;
  if (coherence_.opener_.opens_run(id)) return false;
  Page& page = table_[id];
  (access == Access::write ? page.demand().write : page.demand().read) = true;
  page.demand().hinted = hinted;
  table_.wake(page);
  ++context_.counters.prefetches;
  return true;
}

void Advice::want_unmapped(PageId id) {
  if (!context_.layout.in_block(id)) return;
  Page& page = table_[id];
  if (page.role() != Role::none) return;
  table_.wake(page);
  if (page.traffic().reading != 0 || page.traffic().owning != 0) return;
  page.demand().subscription = Gate{};
  ++context_.counters.prefetches;
}

void Advice::pull(PageRun run) { coherence_.puller_.pull_soon(run); }

void Advice::import(ProcessId process, PageRun run, Gate when, const Lesson& lesson) {
  if (const Roster* const roster = context_.ports.memory.roster(process))
    coherence_.imports_.ask(process, run, {roster->beat + 1, when}, lesson);
}

void Advice::pull_at_barrier(PageGroup group, PageGroup::Mask mapped) {
  coherence_.puller_.pull(group, {.beat = context_.beat, .standing = false}, mapped);
}

void Advice::give_up(std::vector<PageGroup> groups) { coherence_.puller_.drop(groups); }

void Advice::withdraw(PageId id) {
  Page* page = table_.peek(id);
  if (page == nullptr || !page->activity || Stays::needed(page->demand())) return;
  Demand& demand = page->demand();
  if (!demand.read && !demand.write) return;
  demand.read = demand.write = false;
  table_.wake(*page);
}

void Advice::give_up(PageId id) {
  Page* page = table_.find(id);
  if (page != nullptr && (!page->activity || (!page->demand().uses_page() && page->traffic().owning == 0)))
    coherence_.relinquish(id);
}

void Advice::expect_discard(ProcessId process, std::vector<PageId> pages) {
  std::ranges::sort(pages);
  context_.ports.memory.expect_discard(process, pages);
}

bool Advice::letting_go(ProcessId process) const { return context_.ports.memory.letting_go(process); }

void Advice::reconsider(PageId id) {
  Page* page = table_.peek(id);
  if (page != nullptr && page->activity && !page->traffic().queue.empty()) table_.wake(*page);
}

}  // namespace fdsm
