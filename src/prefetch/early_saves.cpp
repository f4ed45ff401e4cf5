#include "prefetch/early_saves.h"

namespace fdsm {
namespace {

/// Saving starts at most this many beats before the checkpoint, in case that comes only every so many steps.
constexpr std::uint64_t longest_window = 128;
/// A page is saved only if it stays the same for this many, which shows up buffers that take turns.
constexpr std::uint64_t quiet_beats = 4;
constexpr std::uint64_t fewest_beats = 2 * quiet_beats;
/// Smaller lumps would not be worth their system calls.
constexpr std::size_t least_lump = 16;
/// Between beats that come closer together than this many saves, bulk delays every rank by more than it
/// spares the checkpoint.
constexpr int saves_in_a_lull = 16;
/// The next lot goes when these are stored, so that little is in the way when the lull ends.
constexpr std::size_t pages_a_lot = 96;

}  // namespace

void EarlySaves::plan() {
  for (const PageId page : coherence_.frames().dirty_pages()) {
    const auto late = late_.find(page);
    const std::uint64_t from_beat = late != late_.end() ? late->second : 0;
    if (from_beat < expected_) planned_.push_back({from_beat, page});
  }
  std::ranges::sort(planned_);
}

void EarlySaves::beat() {
  // On one machine every beat waits for the same disk and cores, so there is no idle time to fill.
  if (++beats_ >= expected_ || expected_ < fewest_beats || context_.one_machine()) return;
  if (beats_ == std::max(expected_ / 16 + 2, expected_ - std::min(expected_, longest_window))) plan();
  const std::uint64_t beats_left = std::max<std::uint64_t>(1, (expected_ - beats_) * 7 / 8);
  const std::size_t lump = std::max<std::size_t>(least_lump, planned_.size() / beats_left + 1);
  for (std::size_t count = 0; count < lump && !planned_.empty() && planned_.front().from_beat <= beats_;
       ++count, planned_.pop_front()) {
    if (const Page* page = candidate(planned_.front().page))
      watched_.push_back({page->id, coherence_.frames().glance(*page), beats_});
  }
}

bool EarlySaves::advance() {
  const auto ripe = [&] { return !watched_.empty() && watched_.front().beat + quiet_beats <= beats_; };
  if (!ripe() || saver_.in_background() > 0) return false;
  const Duration lull = saves_in_a_lull * std::min(saver_.quickest(), context_.lease_over(100));
  const Time due = std::max(context_.beat_at + lull, last_lot_at_ + Duration{1});
  if (context_.now < due) {
    context_.wake_at(due);
    return false;
  }
  last_lot_at_ = context_.now;
  context_.wake_at(context_.now + Duration{1});  // In case none of this lot needs saving.

  const std::size_t before = saved_.size();
  for (std::size_t count = 0; count < pages_a_lot && ripe(); ++count, watched_.pop_front()) {
    const Watched& watched = watched_.front();
    Page* page = candidate(watched.page);
    if (page == nullptr || watched.fingerprint == page->fingerprint ||
        watched.fingerprint != coherence_.frames().glance(*page))
      continue;
    coherence_.frames().save_early(*page, Forecast::checkpoint);
    saved_.push_back({page->id, page->version.serial + 1, beats_});
  }
  return saved_.size() > before;
}

// Pages that other nodes wait for are saved when they ask.
Page* EarlySaves::candidate(PageId id) {
  Page* page = coherence_.find(id);
  return page != nullptr && page->access == Access::write && !page->activity ? page : nullptr;
}

void EarlySaves::checkpointed() {
  if (late_.size() > context_.settings.dirty_limit) late_.clear();
  for (const Saved& saved : std::exchange(saved_, {})) {
    const Page* page = coherence_.find(saved.page);
    if (page == nullptr || page->role != Role::owner) continue;
    if (page->version.serial > saved.serial) {
      late_[saved.page] = (saved.beat + expected_) / 2 + 1;
    } else if (page->rewritten && page->resident() && page->copy_set.empty() && !page->leaving) {
      coherence_.demand(saved.page).write = true;  // As a save at the checkpoint would have done.
    }
  }
  planned_.clear();
  watched_.clear();
  expected_ = std::exchange(beats_, 0);
}

void EarlySaves::forget() {
  beats_ = expected_ = 0;
  planned_.clear();
  watched_.clear();
  saved_.clear();
  late_.clear();
}

}  // namespace fdsm
