#include "prefetch/scripts.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace fdsm {
namespace {

constexpr std::size_t longest_script = 16384;
/// In all scripts. They take about 5 MB.
constexpr std::size_t most_lines = 65536;
constexpr std::size_t most_scripts = 1024;
/// Between two locks or waits, less than this is not worth a script.
constexpr std::size_t shortest_aside = 16;
constexpr std::uint8_t highest_trust = 3;
constexpr std::uint8_t longest_idle = 4;
constexpr std::uint8_t rest_after_fight = 4;
constexpr int highest_confidence = 2;
constexpr int highest_recurrence = 16;
constexpr std::size_t faults_to_borrow_by = 8;
constexpr int most_switches = 4;
/// A few pages at a boundary go to and fro with or without a script. And ranks that are only settling who
/// goes first waste many pages, but get each back in time.
constexpr std::size_t tolerated_misses = 12;
constexpr std::uint16_t shortest_rest = 16;
constexpr std::uint8_t most_offences = 6;

}  // namespace

std::span<Scripts::Line> Scripts::lines() {
  return current_ == 0 ? std::span<Line>{} : scripts_.at(current_).lines;
}

std::optional<std::size_t> Scripts::position(PageId page, Access access) const {
  for (const Access kind : {access, Access::write}) {
    if (const auto found = positions_.find(key(page, kind)); found != positions_.end()) return found->second;
  }
  return std::nullopt;
}

void Scripts::load(std::uint64_t number) {
  positions_.clear();
  expected_ = false;
  current_ = scripts_.contains(number) ? number : 0;
  std::uint32_t position = 0;
  for (Line& line : lines()) {
    line.fetched = line.absent = line.used = line.loaded = line.upgraded = line.wanted = false;
    line.faults = 0;
    line.place = 2 * position + 1;
    positions_.emplace(key(line.page, line.access), position++);
  }
}

void Scripts::begin(std::uint32_t site) {
  if (sites_.size() > most_scripts) sites_.clear();
  site_ = std::uint64_t{site} + 1;
  Site& here = sites_[site_];
  if (here.rest > 0) return;
  ++here.gap;
  const auto found = scripts_.find(here.previous);
  if (found == scripts_.end()) return;
  const Script& previous = found->second;
  // With nothing to go by, the same again is likeliest.
  if (previous.gap == 0 && here.gap == 1) return load(here.previous);
  if (previous.gap != here.gap) return;
  load(previous.next);
  expected_ = previous.confidence > 0;
}

void Scripts::salvage(std::size_t most_untested) {
  for (Line line : lines()) {
    if (!line.needed()) {
      // A page that was fetched ahead may have been read. The next replay will tell.
      if (line.upgraded || (!line.loaded && (!line.fetched || most_untested == 0))) continue;
      most_untested -= line.loaded ? 0 : 1;
      line = {.page = line.page, .place = line.place};
    }
    salvaged_.push_back(line);
  }
}

// A loop's first round follows another meeting than its later ones.
bool Scripts::borrow(Key wanted) {
  const Script* best = nullptr;
  sites_.try_emplace(0);
  for (const auto& [site, unused] : sites_) {
    const auto found = latest_.find({site, wanted});
    if (found == latest_.end()) continue;
    const Script& script = scripts_.at(found->second);
    if (best == nullptr || script.used_at > best->used_at) best = &script;
  }
  if (best == nullptr) return false;
  const std::uint64_t number = ++clock_;
  store(number, best->lines);
  load(number);
  return true;
}

bool Scripts::recognise(PageId page, Access access) {
  if (sites_[site_].rest > 0) return false;
  const bool first_visit = site_ != 0 && current_ == 0 && sites_[site_].previous == 0;
  if (first_visit && novel_.size() < faults_to_borrow_by && borrow(key(page, access))) return true;
  const auto found = latest_.find({site_, key(page, access)});
  if (switches_ == most_switches || found == latest_.end() || found->second == current_) return false;
  // Scripts can have pages in common, so one that has been right so far may still be the wrong one.
  const std::size_t votes = ++votes_[found->second];
  if (!std::has_single_bit(votes)) return false;
  const auto needed = static_cast<std::size_t>(std::ranges::count_if(lines(), &Line::needed));
  if (needed > 0 && votes < std::max<std::size_t>(needed, 4)) return false;
  votes_.clear();
  ++switches_;
  salvage(scripts_.at(found->second).lines.size());
  load(found->second);
  for (Line& line : novel_) line.place = 0;
  return true;
}

void Scripts::add(PageId page, Access access, std::size_t reached) {
  if (novel_.size() >= longest_script || sites_[site_].rest > 0) return;
  // One in eight is tested at the first replay, and all of them if such pages are seldom needed again.
  const auto until_test = static_cast<std::uint16_t>(recurrence_ >= 0 ? random_() % 8 : 0);
  novel_.push_back({.page = page,
                    .access = access,
                    .until_test = until_test,
                    .place = static_cast<std::uint32_t>(2 * reached)});
}

void Scripts::upgrade(PageId page) {
  if (!novel_.empty() && novel_.back().page == page && novel_.back().access == Access::read)
    novel_.pop_back();
  const auto at = position(page, Access::read);
  if (at && lines()[*at].access == Access::read) lines()[*at].upgraded = true;
}

bool Scripts::revise(Line& line) {
  const bool needed = line.needed();
  const bool refuted = !needed && (line.absent || line.upgraded || (line.fetched && line.changes));
  if (refuted && (!line.loaded || line.upgraded)) return false;
  if (refuted) line = {.page = line.page, .until_test = 1, .loaded = true, .place = line.place};
  line.changes = line.access == Access::write && (line.changes || line.used);
  line.idle = line.fetched || line.wanted || line.faults > 0 || line.loaded ? 0 : line.idle + 1;
  if (line.faults > 1 && line.access == Access::read) {
    line.rest = rest_after_fight;
  } else if (line.rest > 0) {
    --line.rest;
  }
  if (needed) {
    line.trust = std::min<std::uint8_t>(line.trust + 1, highest_trust);
    const unsigned pause = 2U << 2 * line.trust;
    line.until_test = static_cast<std::uint16_t>(pause + random_() % pause);
  } else if (line.fetched && line.until_test > 0) {
    // A store that leaves no trace is rare, so one that has never been seen is tested at once.
    line.until_test = line.access == Access::write && line.trust == 0 ? 0 : line.until_test - 1;
  }
  return line.idle <= longest_idle;
}

// Stretches that have some pages in common must not end up with one script.
bool Scripts::mistaken() {
  std::size_t needed = 0;
  std::size_t refuted = 0;
  for (const Line& line : lines()) {
    if (line.absent && line.trust == 0)
      recurrence_ =
          std::clamp(recurrence_ + (line.needed() ? 1 : -1), -highest_recurrence, highest_recurrence);
    needed += line.needed() ? 1 : 0;
    refuted += !line.needed() && line.trust > 0 && (line.absent || (line.fetched && line.changes)) ? 1 : 0;
  }
  return refuted > needed || (2 * novel_.size() > lines().size() && novel_.size() > 2 * needed);
}

// The site rests, not the script, which would only be learnt again.
void Scripts::judge_harm() {
  Site& here = sites_[site_];
  const auto foreseen = static_cast<std::size_t>(std::ranges::count_if(lines(), &Line::needed));
  if (here.rest > 0) {
    --here.rest;
  } else if (missed_ > tolerated_misses && wasted_ > foreseen) {
    here.rest = static_cast<std::uint16_t>(shortest_rest << here.offences);
    here.offences = std::min<std::uint8_t>(here.offences + 1, most_offences);
  } else if (foreseen > 2 * (wasted_ + missed_) && here.offences > 0) {
    --here.offences;
  }
  wasted_ = missed_ = 0;
}

void Scripts::end() {
  judge_harm();
  const bool was_mistaken = current_ != 0 && mistaken();
  if (was_mistaken) {
    salvage(novel_.size() + 1);
    load(0);
  }
  std::vector<Line> kept;
  positions_.clear();
  for (Line& line : lines()) {
    if (revise(line) && positions_.emplace(key(line.page, line.access), 0).second) kept.push_back(line);
  }
  for (const std::vector<Line>* more : {&novel_, &salvaged_}) {
    for (const Line& line : *more) {
      if (more == &salvaged_ ? position(line.page, line.access).has_value()
                             : positions_.contains(key(line.page, line.access)))
        continue;
      positions_.emplace(key(line.page, line.access), 0);
      kept.push_back(line);
    }
  }
  if (current_ != 0 || kept.size() >= (site_ != 0 ? 1 : shortest_aside)) {
    const std::uint64_t number = current_ != 0 ? current_ : ++clock_;
    std::ranges::stable_sort(kept, {}, &Line::place);
    kept.resize(std::min(kept.size(), longest_script));
    store(number, std::move(kept));
    if (site_ != 0) link(number);
  } else if (was_mistaken && site_ != 0) {
    link(0);
  }
  salvaged_.clear();
  load(0);
  novel_.clear();
  votes_.clear();
  site_ = 0;
  switches_ = 0;
}

void Scripts::store(std::uint64_t number, std::vector<Line> lines) {
  const auto unlist = [&](std::uint64_t from) {
    for (const Line& line : scripts_[from].lines) {
      const auto found = latest_.find({scripts_[from].site, key(line.page, line.access)});
      if (found != latest_.end() && found->second == from) latest_.erase(found);
    }
    size_ -= scripts_[from].lines.size();
  };
  unlist(number);
  for (const Line& line : lines) latest_[{site_, key(line.page, line.access)}] = number;
  size_ += lines.size();
  scripts_[number].lines = std::move(lines);
  scripts_[number].site = site_;
  scripts_[number].used_at = ++clock_;
  while (size_ > most_lines || scripts_.size() > most_scripts) {
    const auto oldest =
        std::ranges::min_element(scripts_, {}, [](const auto& entry) { return entry.second.used_at; });
    unlist(oldest->first);
    scripts_.erase(oldest);
  }
}

// The way out of a loop is taken once, and must not replace the way round it.
void Scripts::link(std::uint64_t number) {
  Site& here = sites_[site_];
  if (const auto found = scripts_.find(here.previous); found != scripts_.end()) {
    Script& previous = found->second;
    if (previous.next == number && previous.gap == here.gap) {
      previous.confidence = std::min(previous.confidence + 1, highest_confidence);
    } else if (previous.confidence-- == 0) {
      previous.next = number;
      previous.gap = here.gap;
      previous.confidence = 0;
    }
  }
  if (number == 0) return;
  here.previous = number;
  here.gap = 0;
}

}  // namespace fdsm
