#include "exchange/timetable.h"

#include <bit>

namespace fdsm {
namespace {

/// A page that is needed less often than that is left to fault.
constexpr std::uint64_t logged_beats = 8192;
constexpr std::size_t most_cues = 64;
/// The way round a loop, and the way out of it.
constexpr std::ptrdiff_t cues_after_a_site = 2;
constexpr std::size_t most_sites = 4096;
constexpr std::size_t long_due_list = 256;
constexpr int most_novices = 32;

}  // namespace

void Timetable::rewind() {
  count_ = 0;
  counted_ = {};
  log_.clear();
  due_.clear();
  expected_.clear();
  on_trial_.clear();
  for (auto& [page, entry] : entries_) {
    entry.used_at = entry.expected_at = 0;
    entry.next.reset();
    for (Cue& cue : entry.cues) cue.next_trial &= -cue.next_trial;
  }
}

void Timetable::teach(PageId page, Lesson& lesson) const {
  static_assert(most_cues <= Lesson{}.cues.size());
  const auto found = entries_.find(page);
  if (found == entries_.end()) return;
  for (const Cue& cue : found->second.cues) {
    if (!cue.trust.suspended()) lesson.cues[lesson.cue_count++] = {cue.after, cue.site, cue.visits};
  }
}

std::uint32_t Timetable::period(PageId page) const {
  const auto found = entries_.find(page);
  return found != entries_.end() ? found->second.next.value_or(Expectation{}).gap : 0;
}

void Timetable::adopt(PageId page, const Lesson& lesson) {
  Entry& entry = entries_[page] = {.next = Expectation{.presumed = true}};
  for (const auto& [after, site, visits] : std::span{lesson.cues}.first(lesson.cue_count))
    entry.cues.push_back({after, site, visits, {}, true, UINT64_MAX});
  expected_.push_back(page);
}

void Timetable::retire(PageId page) {
  const auto found = entries_.find(page);
  if (found == entries_.end()) return;
  found->second.used_at = found->second.expected_at = 0;
  found->second.next.reset();
}

void Timetable::doubt(PageId page) {
  const auto found = entries_.find(page);
  if (found == entries_.end()) return;
  for (Cue& cue : found->second.cues) cue.next_trial = 0;
}

Timetable::Entry* Timetable::find(const Due& due) {
  const auto found = entries_.find(due.page);
  const bool stands =
      found != entries_.end() && found->second.used_at == due.used_at && due.cue < found->second.cues.size();
  return stands ? &found->second : nullptr;
}

Timetable::Entry* Timetable::expected_now(PageId page) {
  const auto found = entries_.find(page);
  return found != entries_.end() && count_ != 0 && found->second.expected_at == count_ ? &found->second
                                                                                       : nullptr;
}

std::span<const PageId> Timetable::beat(std::uint32_t site) {
  judge();
  if (sites_.size() >= most_sites) *this = {};
  ++count_;
  log_.resize(std::min(count_ + 1, logged_beats));
  log_[count_ % logged_beats] = site;
  ++sites_[site].visits;
  presumed_.clear();
  for (const PageId page : expected_) {
    const auto found = entries_.find(page);
    if (found == entries_.end() || !found->second.next) continue;
    Entry& entry = found->second;
    entry.now = *std::exchange(entry.next, std::nullopt);
    entry.expected_at = count_;
    if (entry.now.on_trial) on_trial_.push_back(page);
    if (!entry.now.presumed) continue;
    presumed_.push_back(page);
    schedule(page, entry);
  }
  expected_.clear();
  return presumed_;
}

void Timetable::schedule(PageId page, Entry& entry) {
  entry.used_at = count_;
  for (std::size_t number = 0; number < entry.cues.size(); ++number) {
    const Cue& cue = entry.cues[number];
    if (cue.after != log_[count_ % logged_beats]) continue;
    std::vector<Due>& list = due_[{cue.site, sites_[cue.site].visits + cue.visits}];
    if (list.size() >= long_due_list && list.size() == list.capacity()) {
      std::erase_if(list, [&](const Due& due) { return find(due) == nullptr; });
      list.reserve(2 * list.size());
    }
    list.push_back({page, count_, static_cast<std::uint8_t>(number)});
  }
}

void Timetable::forecast(std::vector<Forecast>& pages) {
  if (due_.empty()) return;
  const std::uint32_t here = log_[count_ % logged_beats];
  const Site& site = sites_[here];
  const auto list = due_.find({here, site.visits});
  if (list == due_.end()) return;
  for (const Due& due : list->second) {
    Entry* const entry = find(due);
    if (entry == nullptr || entry->next) continue;
    Cue& cue = entry->cues[due.cue];
    if (!cue.judged && site.novices < 0) cue.trust = Trust::unproved();
    entry->next = {.gap = static_cast<std::uint32_t>(count_ + 1 - entry->used_at),
                   .cue = due.cue,
                   .on_trial = cue.trust.suspended() || count_ >= cue.next_trial,
                   .presumed = !cue.trust.suspended()};
    expected_.push_back(due.page);
    if (entry->next->presumed) pages.push_back({due.page, entry->next->on_trial});
  }
  due_.erase(list);
}

// Every rank waits for one that has a trial, so all have theirs at the same beats.
void Timetable::put_off_trial(Cue& cue, std::uint32_t gap) const {
  const std::uint64_t pause = std::bit_ceil(std::uint64_t{gap}) << 2 * cue.trust.level();
  cue.next_trial = (count_ / pause + 1) * pause;
}

void Timetable::pass_first_trial(PageId page) {
  Entry& entry = entries_[page];
  if (entry.cues.size() != 1 || std::exchange(entry.cues[0].judged, true)) return;
  entry.cues[0].trust.confirm();
  put_off_trial(entry.cues[0], entry.now.gap);
}

std::optional<std::uint32_t> Timetable::site_at(std::uint64_t count) const {
  if (count == 0 || count > count_ || count_ - count >= logged_beats) return std::nullopt;
  return log_[count % logged_beats];
}

bool Timetable::alike(std::uint64_t earlier, std::uint64_t later) const {
  return !site_at(earlier) || !site_at(later) || site_at(earlier) == site_at(later);
}

void Timetable::judge() {
  int novices = 0;
  std::uint32_t site = 0;
  for (const PageId page : on_trial_) {
    Entry* const entry = expected_now(page);
    if (entry == nullptr) continue;
    Cue& cue = entry->cues[entry->now.cue];
    site = cue.site;
    const bool right = entry->now.seen;
    if (!std::exchange(cue.judged, true)) novices += right ? 1 : -1;
    right ? cue.trust.confirm() : cue.trust.refute();
    right&& cue.trust.level() > 0 ? put_off_trial(cue, entry->now.gap) : void(cue.next_trial = 0);
  }
  on_trial_.clear();
  if (novices != 0)
    sites_[site].novices = std::clamp(sites_[site].novices + novices, -most_novices, most_novices);
}

void Timetable::use(PageId page, bool certain) {
  if (count_ == 0) return;
  Entry& entry = entries_[page];
  const bool expected = entry.expected_at == count_;
  if (expected && (certain || !entry.now.presumed)) entry.now.seen = true;
  if (entry.used_at == count_) return;
  if (!expected) learn(entry);
  schedule(page, entry);
}

void Timetable::vouch(PageId page) {
  const auto found = entries_.find(page);
  if (found == entries_.end()) return;
  found->second.now.seen = true;
  if (found->second.next) found->second.next->seen = true;
}

void Timetable::refute(PageId page) {
  Entry* const entry = expected_now(page);
  if (entry == nullptr) return;
  entry->expected_at = 0;
  Cue& cue = entry->cues[entry->now.cue];
  cue.trust.refute();
  cue.next_trial = 0;
  int& novices = sites_[cue.site].novices;
  if (!std::exchange(cue.judged, true)) novices = std::max(novices - 1, -most_novices);
}

void Timetable::learn(Entry& entry) {
  if (entry.used_at == 0 || count_ - entry.used_at >= logged_beats) return;
  Cue fresh{.after = log_[entry.used_at % logged_beats], .site = log_[(count_ - 1) % logged_beats]};
  if (const std::pair between{entry.used_at, count_}; std::exchange(counted_, between) != between) {
    counted_visits_ = 0;
    for (std::uint64_t beat = entry.used_at + 1; beat < count_; ++beat)
      counted_visits_ += log_[beat % logged_beats] == fresh.site ? 1 : 0;
  }
  fresh.visits = counted_visits_;
  entry.now.gap = static_cast<std::uint32_t>(count_ - entry.used_at);
  const auto worth = [](const Cue& cue) { return cue.trust.suspended() ? 0 : 1 + cue.trust.level(); };
  Cue* weakest = nullptr;
  std::ptrdiff_t rivals = 0;
  for (Cue& cue : entry.cues) {
    if (cue.after != fresh.after) continue;
    if (cue.site == fresh.site && cue.visits == fresh.visits) return;
    ++rivals;
    if (weakest == nullptr || worth(cue) <= worth(*weakest)) weakest = &cue;
  }
  if (rivals == cues_after_a_site) {
    // Otherwise a page that is used at random would be fetched in vain once for each use.
    fresh.trust = Trust::unproved();
    *weakest = fresh;
  } else if (entry.cues.size() < most_cues) {
    entry.cues.push_back(fresh);
  }
}

}  // namespace fdsm
