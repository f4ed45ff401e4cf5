#include "coherence/borrowed.h"

#include <algorithm>

#include "core/planted.h"

namespace fdsm {
namespace {

/// More would only stand in their owners' queues of saves, each with a page's entry here.
constexpr std::size_t most_confirmations = 1024;

}  // namespace

void Borrowed::note(const Page& page) {
  if (page.unsaved()) note(page.id, page.version.interval);
}

void Borrowed::note(PageId page, std::uint32_t interval) {
  if (!context_.lending()) return;
  Shard& shard = shards_[context_.layout.shard_of(page)];
  shard.pages.resize(context_.layout.shard_pages());
  shard.pages[raw(page) % context_.layout.shard_pages()] = true;
  shard.interval = std::max(shard.interval, interval);
}

// They are forgotten now and not at the answer, which says nothing about a version that comes meanwhile.
void Borrowed::call_in(std::uint64_t mark) {
  for (const auto& [id, shard] : std::exchange(shards_, {})) {
    for (std::size_t index = 0; index < shard.pages.size(); ++index) {
      if (!shard.pages[index]) continue;
      unasked_.emplace_back(PageId{raw(id) * context_.layout.shard_pages() + index}, mark);
      ++awaited_[mark];
    }
  }
  ask_for_more();
}

void Borrowed::ask_for_more() {
  for (; !unasked_.empty() && asked_ < most_confirmations; unasked_.pop_front(), ++asked_) {
    Page& page = table_[unasked_.front().first];
    page.demand().confirmations.push_back(unasked_.front().second);
    table_.wake(page);
  }
}

void Borrowed::confirm(std::uint64_t mark) {
  if (planted("borrowed-forgotten-at-answer")) shards_.clear();
  const auto entry = awaited_.find(mark);
  if (entry == awaited_.end()) return;
  if (--entry->second == 0) awaited_.erase(entry);
  --asked_;
  ask_for_more();
}

void Borrowed::follow_era() {
  std::erase_if(shards_, [&](const auto& entry) {
    return planted("borrowed-forgotten-at-any-commit") || entry.second.interval < context_.era.checkpoint;
  });
  if (context_.lending()) return;
  shards_.clear();
  awaited_.clear();
  unasked_.clear();
  asked_ = 0;
}

}  // namespace fdsm
