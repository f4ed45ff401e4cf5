#include "coherence/snapshots.h"

#include "core/planted.h"

namespace fdsm {
namespace {

std::size_t in_pages(std::size_t bytes) { return (bytes + page_size - 1) / page_size; }

std::size_t memory_of(std::size_t pages, std::size_t packed) {
  return 2 * sizeof(Extent) + pages * sizeof(ExtentPage) + packed;
}

}  // namespace

bool Snapshots::wanted() const { return context_.settings.tuning.reclaim && context_.era.exclusive % 2 == 1; }

// Debts that are extents share their bytes with these. Gaps in the heap take about a quarter as much again.
bool Snapshots::has_room(std::size_t bytes) const {
  const std::size_t pages = in_pages(bytes_ + bytes);
  return pages + pages / 4 + debts_.lone_memory() <= context_.copies_limit() &&
         (planted("snapshots-beyond-the-limit") ||
          pages + context_.counters.resident_pages <= context_.resident_limit);
}

std::span<const Extent> Snapshots::extents_near(const Pages& pages, PageId page) const {
  const auto stripe = pages.stripes.find(stripe_of(page));
  return stripe != pages.stripes.end() ? stripe->second : std::span<const Extent>{};
}

// The pages of a run have mostly been cut together.
const Extent* Snapshots::extent_of(const Page& page, std::uint32_t interval) const {
  const auto kept = kept_.find({context_.layout.shard_of(page.id), interval});
  if (kept == kept_.end()) return nullptr;
  for (const Extent& extent : extents_near(kept->second, page.id)) {
    const auto first = std::ranges::find(extent.pages, page.id, &ExtentPage::page);
    if (first != extent.pages.end() && first->version == page.version) return &extent;
  }
  return nullptr;
}

std::uint32_t Snapshots::interval_at(const Page& page) const {
  return context_.interval(tenancies_.find(context_.layout.shard_of(page.id))->view);
}

void Snapshots::carry_over(const Page& page) {
  if (!wanted()) return;
  const std::uint32_t interval = interval_at(page);
  const Extent* const extent = extent_of(page, interval);
  if (extent != nullptr && extent_of(page, interval + 1) == nullptr &&
      has_room(memory_of(extent->pages.size(), extent->bytes.size)))
    add(interval + 1, *extent);
}

void Snapshots::keep(const Page& page) {
  if (!wanted() || page.dirty() || !page.receipts.empty() || !context_.layout.in_block(page.id)) return;
  const ShardId shard = context_.layout.shard_of(page.id);
  const std::uint32_t interval = interval_at(page);
  if (page.version.interval >= interval || extent_of(page, interval) != nullptr) return;

  if (const auto run = packer_.pages(); !run.empty() && (stripe_of(run[0].page) != stripe_of(page.id) ||
                                                         context_.layout.shard_of(run[0].page) != shard))
    end_run();
  if (!has_room(memory_of(packer_.pages().size() + page.count, packer_.bytes() + page.count * page_size)))
    return;
  packing_for_ = interval;
  for (const PageId id : page.pages().pages())
    packer_.add({id, page.version}, page.stashed() ? page.bytes.get() : &context_.ports.memory.bytes(id));
}

void Snapshots::end_run() {
  if (!packer_.pages().empty()) add(packing_for_, packer_.take());
}

void Snapshots::keep(const Extent& extent) {
  if (!wanted()) return;
  const std::uint32_t interval = extent.pages.front().version.interval + 1;
  const std::size_t bytes = memory_of(extent.pages.size(), extent.bytes.size);
  for (auto entry = kept_.begin(); entry != kept_.end() && !has_room(bytes);)
    entry = entry->first.second < interval ? drop(entry) : std::next(entry);
  if (has_room(bytes)) add(interval, extent);
}

void Snapshots::add(std::uint32_t interval, Extent extent) {
  const PageId first = extent.pages.front().page;
  const std::size_t bytes = memory_of(extent.pages.size(), extent.bytes.size);
  Pages& pages = kept_[{context_.layout.shard_of(first), interval}];
  pages.count += extent.pages.size();
  pages.bytes += bytes;
  pages.stripes[stripe_of(first)].push_back(std::move(extent));
  context_.counters.snapshots = in_pages(bytes_ += bytes);
  oldest_ = std::min(oldest_, interval);
}

Snapshots::Kept::iterator Snapshots::drop(Kept::iterator entry) {
  context_.counters.snapshots = in_pages(bytes_ -= entry->second.bytes);
  return kept_.erase(entry);
}

std::optional<SharedBytes> Snapshots::find(PageId page, Version version) const {
  std::optional<SharedBytes> found;
  for (const auto& [key, pages] : kept_in(context_.layout.shard_of(page))) {
    for (const Extent& extent : extents_near(pages, page)) {
      extent.for_each([&](const ExtentPage& kept, auto bytes, auto /*receipts*/) {
        if (kept.page == page && (planted("any-snapshot-is-regained") || kept.version == version))
          found = unpack(kept.packing, bytes);
      });
    }
  }
  return found;
}

std::vector<PageVersion> Snapshots::list(ShardId shard) const {
  std::vector<PageVersion> versions;
  for (const auto& [key, pages] : kept_in(shard)) {
    for (const auto& [stripe, extents] : pages.stripes) {
      for (const Extent& extent : extents) {
        for (const ExtentPage& kept : extent.pages) versions.push_back({kept.page, kept.version});
      }
    }
  }
  return versions;
}

std::size_t Snapshots::count(ShardId shard) const {
  std::size_t count = 0;
  for (const auto& [key, pages] : kept_in(shard)) count += pages.count;
  return count;
}

// A checkpoint leaves every page clean, so one that is opened after it has its bytes kept anew.
void Snapshots::prune(bool short_of_memory) {
  if (const std::uint32_t needed = wanted() ? context_.era.checkpoint : UINT32_MAX; oldest_ < needed) {
    oldest_ = needed;
    for (auto entry = kept_.begin(); entry != kept_.end();)
      entry = entry->first.second < needed ? drop(entry) : std::next(entry);
  }
  while (!kept_.empty() && (std::exchange(short_of_memory, false) || !has_room(0))) drop(kept_.begin());
}

}  // namespace fdsm
