#include "coherence/snapshots.h"

namespace fdsm {
namespace {

/// A restore after more than this repeats so many meetings that loading a page from its keepers is nothing
/// beside them. Meanwhile each page that is first written would cost a copy and fresh memory.
constexpr std::uint64_t most_beats = 200;

bool job_restores(const Era& era) { return era.exclusive % 2 == 1; }

}  // namespace

SharedBytes* Snapshots::place_for(const Page& page) {
  if (!context_.settings.tuning.reclaim || !job_restores(context_.era)) return nullptr;
  if (context_.beats_since_checkpoint > most_beats) return nullptr;
  if (page.dirty != 0 || !page.receipts.empty() || !context_.layout.in_block(page.id)) return nullptr;
  const ShardId shard = context_.layout.shard_of(page.id);
  const std::uint32_t interval = context_.interval(tenancies_.find(shard)->view);
  if (page.version.interval >= interval) return nullptr;
  if (size() + context_.counters.resident_pages >= context_.settings.resident_limit) return nullptr;

  const auto [entry, fresh] = kept_[{shard, interval}].try_emplace(page.id);
  oldest_ = std::min(oldest_, interval);
  context_.counters.snapshots += fresh ? 1 : 0;
  if (!fresh && entry->second.version == page.version) return nullptr;
  entry->second = {page.version, nullptr, page.fingerprint, true, page.changed_in_epoch};
  return &entry->second.bytes;
}

const Remnant* Snapshots::find(PageId page, Version version) const {
  for (const auto& [key, pages] : kept_in(context_.layout.shard_of(page))) {
    const auto found = pages.find(page);
    if (found != pages.end() && found->second.version == version) return &found->second;
  }
  return nullptr;
}

std::vector<PageVersion> Snapshots::list(ShardId shard) const {
  std::vector<PageVersion> versions;
  for (const auto& [key, pages] : kept_in(shard)) {
    for (const auto& [id, snapshot] : pages) versions.push_back({id, snapshot.version});
  }
  return versions;
}

std::size_t Snapshots::count(ShardId shard) const {
  std::size_t count = 0;
  for (const auto& [key, pages] : kept_in(shard)) count += pages.size();
  return count;
}

// A checkpoint leaves every page clean, so one that is opened after it has its bytes kept anew.
void Snapshots::prune(bool short_of_memory) {
  const std::uint32_t needed =
      short_of_memory || !job_restores(context_.era) ? UINT32_MAX : context_.era.checkpoint;
  if (oldest_ >= needed) return;
  oldest_ = needed;
  std::erase_if(kept_, [&](const auto& entry) {
    if (entry.first.second >= needed) return false;
    context_.counters.snapshots -= entry.second.size();
    return true;
  });
}

}  // namespace fdsm
