#include "prefetch/scripts.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace fdsm {
namespace {

/// In all scripts. They take about 5 MB.
constexpr std::size_t most_lines = 65536;
constexpr std::size_t most_scripts = 1024;
/// Between two locks or waits, less than this is not worth a script.
constexpr std::size_t shortest_aside = 16;
constexpr int highest_confidence = 2;
constexpr int highest_recurrence = 16;
constexpr std::size_t faults_to_borrow_by = 48;
constexpr int most_switches = 4;
/// A few pages at a boundary go to and fro with or without a script. And ranks that are only settling who
/// goes first waste many pages, but get each back in time.
constexpr std::size_t tolerated_misses = 12;
/// In faults. Ranks hold each other up for about half of that while they settle who goes first.
constexpr std::size_t tolerated_delay = 200;
constexpr std::size_t brief_delay = 2;
constexpr std::size_t brief_script = 32;
constexpr std::uint64_t settling_replays = 4;
constexpr std::size_t tolerated_unused = 128;
constexpr std::uint16_t shortest_rest = 16;

}  // namespace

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
  lines_ = current_ == 0 ? std::span<Line>{} : scripts_.at(current_).lines;
  moving_ = {PageId{block_pages_}, PageId{}};
  std::uint32_t position = 0;
  for (Line& line : lines()) {
    line.now = {.place = 2 * position + 1};
    if (line.moves) moving_ = {std::min(moving_.first, line.page), std::max(moving_.second, line.page)};
    positions_.emplace(key(line.page, line.access), position++);
  }
  borrowed_ = false;
  faults_ = 0;
  misplaced_ = 0;
  audition_ = false;
  if (current_ != 0 && scripts_.at(current_).audition) begin_audition();
}

void Scripts::begin(std::uint32_t site) {
  if (sites_.size() > most_scripts) sites_.clear();
  site_ = std::uint64_t{site} + 1;
  Site& here = sites_[site_];
  odd_visit_ = here.odd_visit = !here.odd_visit;
  if (here.trust.suspended()) return;
  ++here.gap;
  const auto found = scripts_.find(here.previous);
  if (found == scripts_.end()) return;
  const Script& previous = found->second;
  // With nothing to go by, the same again is likeliest.
  if (previous.gap == 0 && here.gap == 1) return load(here.previous);
  if (previous.gap != here.gap) return;
  const bool exits = previous.exit_is_known && previous.repeats == here.repeats;
  load(exits ? previous.exit : previous.next);
  expected_ = exits || previous.confidence > 0;
}

void Scripts::salvage(std::size_t most_untested) {
  for (Line line : lines()) {
    if (!line.needed()) {
      // A page that was fetched ahead may have been read. The next replay will tell.
      if (line.now.upgraded || (!line.now.loaded && (!line.now.fetched || most_untested == 0))) continue;
      most_untested -= line.now.loaded ? 0 : 1;
      line = {.page = line.page, .now = {.place = line.now.place}};
    }
    line.moves = false;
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
  std::vector<Line> copy = best->lines;
  for (Line& line : copy) {
    line = {.page = line.page,
            .access = line.access,
            .span = line.span,
            .level = line.level,
            .until_test =
                static_cast<std::uint16_t>(line.access == Access::write ? 1 : random_() % sampled_inside)};
  }
  store(number, std::move(copy));
  scripts_.at(number).audition = false;
  load(number);
  return borrowed_ = true;
}

bool Scripts::recognise(PageId page, Access access, const std::function<void()>& stop) {
  if (sites_[site_].trust.suspended()) return false;
  const bool first_visit = site_ != 0 && current_ == 0 && sites_[site_].previous == 0;
  if (first_visit && novel_.size() < faults_to_borrow_by &&
      (borrow(key(page, access)) || borrow(key(page, Access::write))))
    return true;
  auto found = latest_.find({site_, key(page, access)});
  if (found == latest_.end()) found = latest_.find({site_, key(page, Access::write)});
  if (switches_ == most_switches || found == latest_.end() || found->second == current_) return false;
  // Scripts can have pages in common, so one that has been right so far may still be the wrong one.
  const std::size_t votes = ++votes_[found->second];
  if (!std::has_single_bit(votes)) return false;
  const auto needed = static_cast<std::size_t>(std::ranges::count_if(lines(), &Line::needed));
  if (needed > 0 && votes < std::max<std::size_t>(needed, 4)) return false;
  votes_.clear();
  ++switches_;
  stop();
  salvage(scripts_.at(found->second).lines.size());
  load(found->second);
  for (Line& line : novel_) line.now.place = 0;
  return true;
}

// Stretches that have some pages in common must not end up with one script.
bool Scripts::mistaken() {
  std::size_t needed = 0;
  std::size_t refuted = 0;
  for (const Line& line : lines()) {
    if (line.now.tested && line.trust == 0 && (line.needed() || line.now.absent))
      recurrence_ =
          std::clamp(recurrence_ + (line.needed() ? 1 : -1), -highest_recurrence, highest_recurrence);
    needed += line.needed() ? 1 : 0;
    refuted += (line.refuted() || (line.suspect() && line.changes && !novel_.empty())) &&
                       !line.now.upgraded && line.trust > 0 && !line.moves
                   ? 1
                   : 0;
  }
  const auto absent = static_cast<std::size_t>(std::ranges::count_if(lines(), &Line::refuted));
  return refuted > needed || (audition_ && absent > 6 * needed) ||
         (2 * novel_.size() > lines().size() && novel_.size() > 2 * needed);
}

// The site rests, not the script, which would only be learnt again.
void Scripts::judge_harm() {
  Site& here = sites_[site_];
  const auto foreseen = static_cast<std::size_t>(std::ranges::count_if(lines(), &Line::needed));
  const auto unused = static_cast<std::size_t>(
      std::ranges::count_if(lines(), [](const Line& line) { return line.now.fetched && line.refuted(); }));
  const auto spared = static_cast<std::size_t>(std::ranges::count_if(lines(), [](const Line& line) {
    return line.now.fetched && !line.refuted() &&
           (line.now.tested || (line.now.faults == 0 && !line.now.loaded));
  }));
  // A long script also keeps ranks from fighting, and some of them waste many pages while they find their
  // order.
  if (!lines().empty()) ++here.replays;
  const bool brief = lines().size() <= brief_script && here.replays > settling_replays;
  const std::size_t worth = brief ? spared : std::max(foreseen, lines().size() / 2);
  const auto delayed = static_cast<std::size_t>(delayed_) + (brief ? wasted_ + missed_ : 0);
  if (here.trust.suspended()) {
    if (++here.rested % shortest_rest == 0) here.trust.confirm();
  } else if ((missed_ > tolerated_misses && wasted_ > foreseen) ||
             (delayed > brief_delay + worth && here.replays > settling_replays) ||
             unused > tolerated_unused + 4 * foreseen) {
    here.trust.refute();
  } else if (worth > 2 * (wasted_ + missed_ + delayed)) {
    here.trust.confirm();
  }
  wasted_ = missed_ = 0;
  delayed_ = 0;
}

bool Scripts::ruinous() const {
  return current_ != 0 && delayed_ > static_cast<double>(tolerated_delay + lines_.size());
}

void Scripts::abandon() {
  for (Trust& trust = sites_[site_].trust; !trust.suspended();) trust.refute();
  load(0);
  novel_.clear();
  novel_stores_.clear();
  salvaged_.clear();
}

void Scripts::end(Duration ran) {
  judge_harm();
  if (current_ != 0) end_audition(scripts_.at(current_));
  // Nothing says that a borrowed line belongs here, unless it was needed.
  for (Line& line : borrowed_ ? lines() : std::span<Line>{})
    line.now.absent = line.now.absent || !line.now.fetched || line.access == Access::write;
  const bool was_mistaken = current_ != 0 && !borrowed_ && mistaken();
  if (was_mistaken) {
    salvage(novel_.size() + 1);
    load(0);
  } else if (current_ != 0) {
    refute_neighbours();
    if (!borrowed_) follow_drift();
  }
  last_ = 0;
  last_copies_.clear();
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
    merge_updates(kept);
    for (Line& line : kept) {
      if (line.access == Access::write) line.level = std::max(line.level, wavefront_level_);
    }
    std::ranges::stable_sort(kept, {}, [](const Line& line) { return line.now.place; });
    kept.resize(std::min(kept.size(), longest_script));
    const std::int64_t step = scripts_[number].drift.next_step();
    for (std::uint32_t position = 0; Line & line : kept) {
      // A copy that was here already has outlasted a stretch, whatever becomes of it now.
      if (line.access == Access::read && !line.brief && line.idle == 0)
        last_copies_.emplace_back(line.page, position);
      if (line.moves) move(line, step);
      ++position;
    }
    last_ = number;
    store(number, std::move(kept));
    age_levels(scripts_.at(number));
    scripts_.at(number).form.ran = ran;
    if (site_ != 0) link(number);
  } else if (was_mistaken && site_ != 0) {
    link(0);
  }
  salvaged_.clear();
  load(0);
  novel_.clear();
  novel_stores_.clear();
  spins_ = wavefront_level_ = 0;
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
      // Without a better guess it was replayed, and has proved right.
      previous.confidence = previous.gap == 0 && here.gap == 1 && number == here.previous ? 1 : 0;
      previous.next = number;
      previous.gap = here.gap;
    }
    if (number != here.previous && here.repeats > 0) {
      previous.exit_is_known = previous.repeats == here.repeats || previous.repeats == 0;
      previous.repeats = here.repeats;
      previous.exit = number;
      // What ends a loop is likely to be followed by that loop again.
      if (const auto exit = scripts_.find(number);
          exit != scripts_.end() && exit->second.gap == 0 && here.repeats > 1) {
        exit->second.next = here.previous;
        exit->second.gap = 1;
      }
    } else if (previous.repeats == here.repeats) {
      previous.exit_is_known = false;
    }
  }
  here.repeats = number == here.previous ? here.repeats + 1 : 0;
  if (number == 0) return;
  here.previous = number;
  here.gap = 0;
}

}  // namespace fdsm
