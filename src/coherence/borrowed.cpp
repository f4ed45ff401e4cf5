#include "coherence/borrowed.h"

#include <algorithm>

namespace fdsm {

void Borrowed::note(const Page& page) {
  if (!page.unsaved || !context_.lending()) return;
  Shard& shard = shards_[context_.layout.shard_of(page.id)];
  shard.pages.resize(context_.layout.shard_pages());
  shard.pages[raw(page.id) % context_.layout.shard_pages()] = true;
  shard.interval = std::max(shard.interval, page.version.interval);
}

// They are forgotten now and not at the answer, which says nothing about a version that comes meanwhile.
void Borrowed::call_in(std::uint64_t mark) {
  for (const auto& [id, shard] : std::exchange(shards_, {})) {
    for (std::size_t index = 0; index < shard.pages.size(); ++index) {
      if (!shard.pages[index]) continue;
      Page& page = table_[PageId{raw(id) * context_.layout.shard_pages() + index}];
      page.demand().confirmations.push_back(mark);
      table_.wake(page);
      ++awaited_[mark];
    }
  }
}

void Borrowed::confirm(std::uint64_t mark) {
  const auto entry = awaited_.find(mark);
  if (entry != awaited_.end() && --entry->second == 0) awaited_.erase(entry);
}

void Borrowed::follow_era() {
  std::erase_if(shards_, [&](const auto& entry) { return entry.second.interval < context_.era.checkpoint; });
  if (context_.lending()) return;
  shards_.clear();
  awaited_.clear();
}

}  // namespace fdsm
