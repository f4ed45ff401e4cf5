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
/// A line for a store costs two digests at each replay, even if its page is here anyway.
constexpr std::uint8_t longest_costly_idle = 3;
constexpr std::uint8_t longest_idle = 200;
constexpr std::size_t few_lines = 64;
/// A page this near to ones that move is in the same array.
constexpr std::int64_t same_array = 64;
constexpr std::uint8_t rest_after_fight = 4;
constexpr int highest_confidence = 2;
constexpr int highest_recurrence = 16;
constexpr std::size_t faults_to_borrow_by = 48;
constexpr int most_switches = 4;
/// A few pages at a boundary go to and fro with or without a script. And ranks that are only settling who
/// goes first waste many pages, but get each back in time.
constexpr std::size_t tolerated_misses = 12;
constexpr std::uint16_t shortest_rest = 16;
constexpr std::uint8_t most_offences = 6;
constexpr std::uint32_t shortest_term = 2;
constexpr std::uint32_t longest_term = 4096;
/// One in so many new lines is tested at each replay.
constexpr unsigned first_tests = 16;
/// A copy with this many others on both sides is in the middle of a sweep, and a sample of those will do.
constexpr std::uint64_t deep_inside = 16;
constexpr std::uint64_t sampled_inside = 8;
constexpr std::uint64_t short_step = 64;
constexpr std::size_t first_spins = 8;
constexpr std::size_t tolerated_disorder = 8;
constexpr std::uint32_t longest_audition_pause = 1024;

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

void Scripts::begin_audition() {
  // The stores of a single sweep were noted in their true order, and leave traces.
  std::size_t stores = 0;
  std::size_t leaps = 0;
  for (std::uint64_t last = 0; const Line& line : lines()) {
    if (line.access != Access::write) continue;
    ++stores;
    const std::uint64_t page = raw(line.page);
    leaps += std::max(page, last) - std::min(page, last) > short_step ? 1 : 0;
    last = page;
  }
  audition_ = stores == 0 || leaps > tolerated_disorder + stores / 8;
  for (Line& line : lines()) {
    const auto has = [&](std::uint64_t page) { return positions_.contains(key(PageId{page}, Access::read)); };
    const std::uint64_t page = raw(line.page);
    const bool inside = has(page - deep_inside) && has(page + deep_inside) && page % sampled_inside != 0;
    if (line.access == Access::write ? audition_ : !inside) line.until_test = 0;
    if (audition_) line.now.place = 0;
  }
}

void Scripts::place(std::size_t position, std::size_t reached) {
  Line& line = lines()[position];
  if (audition_) {
    line.now.place = ++faults_;
  } else if (position + Line::usual_span < reached && line.access == Access::write) {
    misplace(position, reached);
  }
}

void Scripts::misplace(std::size_t position, std::size_t reached) {
  lines()[position].now.place = static_cast<std::uint32_t>(2 * reached);
  misplaced_ += std::max(position, reached) - std::min(position, reached) > 4 * Line::usual_span ? 1 : 0;
}

void Scripts::end_audition(Script& script) {
  std::uint32_t place = 0;
  for (Line& line : audition_ ? lines() : std::span<Line>{}) {
    if (line.now.place == 0) line.now.place = place;
    place = line.now.place;
  }
  // The order matters only where others wait.
  const bool contested = std::ranges::any_of(lines(), [](const Line& line) { return line.now.wanted; });
  const auto strangers =
      static_cast<std::size_t>(std::ranges::count(novel_, Access::write, &Line::access)) / 4;
  script.since_audition = audition_ ? 0 : script.since_audition + 1;
  if (borrowed_) return void(script.audition = true);
  script.audition = contested && script.since_audition >= script.audition_pause &&
                    misplaced_ + strangers > tolerated_disorder + lines().size() / 32;
  if (script.audition) script.audition_pause = std::min(4 * script.audition_pause, longest_audition_pause);
}

void Scripts::begin(std::uint32_t site) {
  if (sites_.size() > most_scripts) sites_.clear();
  site_ = std::uint64_t{site} + 1;
  Site& here = sites_[site_];
  odd_visit_ = here.odd_visit = !here.odd_visit;
  if (here.rest > 0) return;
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
  if (sites_[site_].rest > 0) return false;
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

void Scripts::add(PageId page, Access access, std::size_t reached) {
  if (novel_.size() >= longest_script || sites_[site_].rest > 0) return;
  if (access == Access::write &&
      !novel_stores_.emplace(page, static_cast<std::uint32_t>(novel_.size())).second)
    return;
  novel_.push_back({.page = page,
                    .access = access,
                    .doubtful = recurrence_ < 0,
                    .until_test = static_cast<std::uint16_t>(random_() % first_tests),
                    .now = {.place = audition_ ? ++faults_ : static_cast<std::uint32_t>(2 * reached)}});
}

void Scripts::repeat(PageId page) {
  const auto found = novel_stores_.find(page);
  if (found != novel_stores_.end() && novel_.size() - found->second > Line::usual_span)
    extend(novel_[found->second], novel_.size() - found->second);
}

// A wavefront mostly runs from the first rank to the last, and the rank that it starts from never waits. If a
// replay in that order spins on, it runs the other way.
bool Scripts::spin(NodeId node) {
  const auto rising = static_cast<std::uint8_t>(1 + std::min<std::uint32_t>(raw(node), UINT8_MAX / 2 - 1));
  const bool in_order =
      !lines().empty() &&
      std::ranges::all_of(lines().first(std::min(first_spins, lines().size())), [&](const Line& line) {
        return line.access == Access::read || line.level >= rising;
      });
  if (++spins_ < (in_order ? first_spins + lines().size() / 4 : first_spins + novel_.size() / 64))
    return false;
  spins_ = 0;
  wavefront_level_ = in_order && lines().front().level <= UINT8_MAX / 2
                         ? static_cast<std::uint8_t>(UINT8_MAX - rising)
                         : rising;
  for (Line& line : lines()) line.level = line.access == Access::write ? wavefront_level_ : 0;
  return true;
}

void Scripts::extend(Line& line, std::size_t lines) {
  line.span = static_cast<std::uint16_t>(std::max<std::size_t>(line.span, lines + Line::usual_span));
}

void Scripts::upgrade(PageId page) {
  if (!novel_.empty() && novel_.back().page == page && novel_.back().access == Access::read)
    novel_.pop_back();
  const auto at = position(page, Access::read);
  if (at && lines()[*at].access == Access::read) lines()[*at].now.upgraded = true;
}

bool Scripts::revise(Line& line) {
  const Line::Outcome now = line.now;
  const bool needed = line.needed();
  if (line.refuted()) {
    if (!now.loaded || now.upgraded) return false;
    line = {.page = line.page, .moves = line.moves, .until_test = 1, .now = {.place = now.place}};
  }
  const bool suspect = line.suspect();
  line.silent = line.silent || suspect;
  line.changes = line.access == Access::write && (now.used || (line.changes && !now.tested));
  line.idle = now.fetched || now.wanted || now.faults > 0 || now.loaded ? 0 : line.idle + 1;
  if (now.faults > 1 && line.access == Access::read) {
    line.rest = rest_after_fight;
  } else if (line.rest > 0) {
    --line.rest;
  }
  if (needed) {
    line.doubtful = false;
    line.trust = std::min<std::uint8_t>(line.trust + 1, highest_trust);
    // Lines that move may be wrong all at once, however long they have been right.
    const unsigned pause = line.moves ? 2 * first_tests : 4U << 2 * line.trust;
    line.until_test = static_cast<std::uint16_t>(pause + random_() % pause);
  } else if (now.fetched && line.until_test > 0) {
    // A store that leaves no trace is rare, so one that has not been seen is tested at once.
    line.until_test = suspect ? 0 : line.until_test - 1;
  }
  const bool costly = line.access == Access::write && !line.moves && lines().size() > few_lines;
  return line.idle <= (costly ? longest_costly_idle : longest_idle);
}

void Scripts::refute_neighbours() {
  const auto judged = [](const Line& line) { return line.needed() || line.now.loaded || line.now.absent; };
  const auto idle = [](const Line& line) { return line.now.absent && !line.needed() && !line.now.loaded; };
  if (std::ranges::count_if(lines(), idle) < 2) return;
  std::vector<std::pair<std::int64_t, bool>> verdicts;
  for (const Line& line : lines()) {
    if (judged(line)) verdicts.emplace_back(raw(line.page), idle(line));
  }
  std::ranges::sort(verdicts);
  for (Line& line : lines()) {
    if (judged(line)) continue;
    const auto page = static_cast<std::int64_t>(raw(line.page));
    auto nearest = std::ranges::lower_bound(verdicts, std::pair(page, false));
    if (nearest == verdicts.end() ||
        (nearest != verdicts.begin() && page - nearest[-1].first < nearest->first - page))
      --nearest;
    const bool seconded = (nearest != verdicts.begin() && nearest[-1].second) ||
                          (nearest + 1 != verdicts.end() && nearest[1].second);
    line.now.absent = nearest->second && seconded;
  }
}

void Scripts::move(Line& line, std::int64_t distance) const {
  const auto pages = static_cast<std::int64_t>(block_pages_);
  line.page =
      static_cast<PageId>(((static_cast<std::int64_t>(raw(line.page)) + distance) % pages + pages) % pages);
}

void Scripts::follow_drift() {
  if (novel_.empty()) return;
  const auto pages_of = [](std::span<const Line> from, auto chosen) {
    std::vector<std::int64_t> pages;
    for (const Line& line : from) {
      if (chosen(line)) pages.push_back(static_cast<std::int64_t>(raw(line.page)));
    }
    std::ranges::sort(pages);
    return pages;
  };
  const auto moving = [](const Line& line) { return line.moves; };
  const auto count_moving = [&](auto chosen) {
    return std::ranges::count_if(lines(), [&](const Line& line) { return line.moves && chosen(line); });
  };
  const bool drifts = std::ranges::any_of(lines(), moving);
  const auto near = [](const std::vector<std::int64_t>& pages, const Line& line) {
    const auto page = static_cast<std::int64_t>(raw(line.page));
    const auto next = std::ranges::lower_bound(pages, page - same_array);
    return next != pages.end() && *next <= page + same_array;
  };
  const auto unused = [](const Line& line) { return (line.refuted() || line.suspect()) && !line.now.loaded; };
  const auto astray = [&](const Line& line) { return drifts ? line.moves : unused(line); };
  if (count_moving(std::mem_fn(&Line::needed)) <= count_moving(unused)) {
    std::vector<std::int64_t> matched = pages_of(lines(), astray);
    const std::vector<std::int64_t> fresh = pages_of(novel_, [](const Line&) { return true; });
    // A few pages that the moving ones have missed would match some of those by chance.
    const auto error =
        drifts && 4 * fresh.size() < matched.size() ? std::nullopt : distance_between(matched, fresh);
    if (error) scripts_.at(current_).drift.correct(*error);
    std::erase_if(matched, [&](std::int64_t page) {
      return !error || !std::ranges::binary_search(fresh, page + *error);
    });
    for (Line& line : lines()) {
      if (!error || !astray(line) || (!drifts && !near(matched, line))) continue;
      move(line, *error);
      line.moves = true;
      line.until_test = static_cast<std::uint16_t>(1 + random_() % first_tests);
      line.silent = false;
      line.now = {.wanted = true, .place = line.now.place};
    }
  }
  const std::vector<std::int64_t> span = pages_of(lines(), moving);
  for (Line& line : novel_) {
    line.moves = near(span, line);
    line.doubtful = line.doubtful && !line.moves;
  }
}

// A copy would only have to be invalidated.
void Scripts::merge_updates(std::vector<Line>& lines) {
  boost::unordered_flat_map<PageId, std::uint32_t> loads;
  for (const Line& line : lines) {
    if (line.access == Access::read && positions_.contains(key(line.page, Access::write)))
      loads.emplace(line.page, line.now.place);
  }
  if (loads.empty()) return;
  std::erase_if(lines,
                [&](const Line& line) { return line.access == Access::read && loads.contains(line.page); });
  for (Line& line : lines) {
    if (const auto load = loads.find(line.page); load != loads.end())
      line.now.place = std::min(line.now.place, load->second);
  }
}

void Scripts::age_levels(Script& script) {
  ++script.age;
  if (script.term == 0 &&
      std::ranges::any_of(script.lines, [](const Line& line) { return line.level > 0; })) {
    // The order is reversed each time, so a real cause shows within two.
    const bool at_once = std::exchange(script.age, 0) <= 2;
    script.term = std::clamp(at_once ? 4 * script.last_term : 0, shortest_term, longest_term);
  } else if (script.term != 0 && script.age >= script.term) {
    for (Line& line : script.lines) line.level = 0;
    script.last_term = std::exchange(script.term, 0);
    script.age = 0;
  }
}

void Scripts::note_brief_copies(const std::function<bool(PageId)>& gone) {
  const auto last = scripts_.find(last_);
  if (last == scripts_.end()) return;
  for (const auto& [page, position] : last_copies_) last->second.lines[position].brief = gone(page);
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
      if (line.access == Access::read && !line.brief) last_copies_.emplace_back(line.page, position);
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
