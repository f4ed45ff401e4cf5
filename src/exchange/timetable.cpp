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
  retired_.clear();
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

void Timetable::imitate(const Timetable& other, PageId page, std::uint64_t ago) {
  const auto theirs = other.entries_.find(page);
  if (theirs == other.entries_.end() || ago >= count_ || !site_at(count_ - ago)) return;
  Entry& entry = entries_[page] = theirs->second;
  entry.next.reset();
  entry.expected_at = entry.expected_at == other.count_ && ago == 0 ? count_ : 0;
  if (entry.expected_at != 0 && entry.now.on_trial) on_trial_.push_back(page);
  schedule(page, entry, count_ - ago);
}

void Timetable::adopt(PageId page, const Lesson& lesson) {
  Entry& entry = entries_[page] = {.next = Expectation{.presumed = true}};
  for (const auto& [after, site, visits] : std::span{lesson.cues}.first(lesson.cue_count))
    entry.cues.push_back({after, site, visits, {}, true, UINT64_MAX});
  expected_.push_back(page);
}

void Timetable::retire(PageRun run) {
  std::erase_if(retired_, [&](const Retired& earlier) { return earlier.run == run; });
  retired_.push_back({run, entries_[run.first].used_at});
  for (const PageId page : run.pages()) {
    Entry& entry = entries_[page];
    entry.used_at = entry.expected_at = 0;
    entry.next.reset();
  }
}

void Timetable::follow_cues(Retired& retired) const {
  const auto entry = entries_.find(retired.run.first);
  std::uint64_t& used_at = retired.used_at;
  if (entry == entries_.end() || !site_at(used_at)) return void(used_at = 0);
  const auto& cues = entry->second.cues;
  std::vector<std::uint32_t> visited(cues.size());
  for (std::uint64_t beat = used_at; beat < count_; ++beat) {
    bool due = false;
    for (std::size_t number = 0; number < cues.size(); ++number) {
      const Cue& cue = cues[number];
      if (cue.site != log_[beat % logged_beats] || cue.after != log_[used_at % logged_beats]) continue;
      visited[number] += beat != used_at ? 1 : 0;
      due |= visited[number] == cue.visits && !cue.trust.suspended();
    }
    if (!due) continue;
    used_at = beat + 1;
    std::ranges::fill(visited, 0);
  }
}

std::optional<std::uint64_t> Timetable::resume(PageRun run, bool in_doubt) {
  const auto found = std::ranges::find(retired_, run, &Retired::run);
  if (found == retired_.end()) return std::nullopt;
  follow_cues(*found);
  const std::uint64_t used_at = found->used_at;
  retired_.erase(found);
  for (const PageId page : run.pages()) {
    const auto entry = entries_.find(page);
    if (entry == entries_.end()) continue;
    for (Cue& cue : entry->second.cues) cue.next_trial = in_doubt ? 0 : cue.next_trial;
    if (used_at != 0) schedule(page, entry->second, used_at);
  }
  return used_at != 0 ? std::optional{count_ - used_at} : std::nullopt;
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
  // Pages that were used after the last beat's forecast may have joined its list.
  if (const auto last = site_at(count_)) due_.erase({*last, sites_[*last].visits});
  if (sites_.size() >= most_sites) *this = {};
  ++count_;
  log_.resize(std::min(count_ + 1, logged_beats));
  log_[count_ % logged_beats] = site;
  ++sites_[site].visits;
  // Before the log wraps round.
  if (count_ % (logged_beats / 4) == 0)
    std::ranges::for_each(retired_, [&](Retired& one) { follow_cues(one); });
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
    schedule(page, entry, count_);
  }
  expected_.clear();
  return presumed_;
}

std::uint32_t Timetable::visits(std::uint32_t site, std::uint64_t from, std::uint64_t to) {
  if (from >= to) return 0;
  if (const std::tuple asked{site, from, to}; std::exchange(counted_, asked) != asked) {
    counted_visits_ = 0;
    for (std::uint64_t beat = from + 1; beat <= to; ++beat)
      counted_visits_ += log_[beat % logged_beats] == site ? 1 : 0;
  }
  return counted_visits_;
}

void Timetable::schedule(PageId page, Entry& entry, std::uint64_t used_at) {
  entry.used_at = used_at;
  for (std::size_t number = 0; number < entry.cues.size(); ++number) {
    const Cue& cue = entry.cues[number];
    if (cue.after != log_[used_at % logged_beats]) continue;
    const std::uint32_t past = visits(cue.site, used_at, count_);
    if (past > cue.visits || (past == cue.visits && cue.site != log_[count_ % logged_beats])) continue;
    std::vector<Due>& list = due_[{cue.site, sites_[cue.site].visits + cue.visits - past}];
    if (list.size() >= long_due_list && list.size() == list.capacity()) {
      std::erase_if(list, [&](const Due& due) { return find(due) == nullptr; });
      list.reserve(2 * list.size());
    }
    list.push_back({page, used_at, static_cast<std::uint8_t>(number)});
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
  if (!site_at(earlier) || !site_at(later) || site_at(earlier) == site_at(later)) return true;
  // A program comes to its first step from somewhere else.
  return sites_.at(*site_at(earlier)).visits == 1;
}

void Timetable::judge() {
  int novices = 0;
  std::uint32_t site = 0;
  for (const PageId page : on_trial_) {
    Entry* const entry = expected_now(page);
    if (entry == nullptr || !entry->now.on_trial) continue;
    Cue& cue = entry->cues[entry->now.cue];
    const bool right = entry->now.seen;
    entry->now.on_trial = false;
    // The loop has ended, which no cue can foresee. A short loop's would otherwise fail every other trial.
    if (!right && cue.used_after != log_[count_ % logged_beats]) continue;
    cue.used_after = log_[count_ % logged_beats];
    site = cue.site;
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
  if (!expected) learn(entry, certain);
  schedule(page, entry, count_);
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

void Timetable::learn(Entry& entry, bool certain) {
  if (entry.used_at == 0 || count_ - entry.used_at >= logged_beats) return;
  Cue fresh{.after = log_[entry.used_at % logged_beats],
            .site = log_[(count_ - 1) % logged_beats],
            .used_after = log_[count_ % logged_beats]};
  fresh.visits = visits(fresh.site, entry.used_at, count_ - 1);
  // That a stream has run on too far says nothing of the other cues at its site.
  fresh.judged = !certain;
  entry.now.gap = static_cast<std::uint32_t>(count_ - entry.used_at);
  const auto worth = [](const Cue& cue) { return cue.trust.suspended() ? 0 : 1 + cue.trust.level(); };
  Cue* weakest = nullptr;
  std::ptrdiff_t rivals = 0;
  for (Cue& cue : entry.cues) {
    if (cue.after != fresh.after) continue;
    if (cue.site == fresh.site && cue.visits == fresh.visits)
      return cue.trust.suspended() ? cue.trust.confirm() : void();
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
