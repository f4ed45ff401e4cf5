// What a script learns of its lines: which are needed, in what order, and where they go next.
#include "prefetch/scripts.h"

#include <algorithm>
#include <utility>

namespace fdsm {
namespace {

constexpr std::uint8_t highest_trust = 3;
/// A line for a store costs two digests at each replay, even if its page is here anyway.
constexpr std::uint8_t longest_costly_idle = 3;
/// Scattered loads of pages that never change would make every replay longer than the last.
constexpr std::uint8_t longest_unproved_idle = 12;
constexpr std::uint8_t longest_idle = 200;
constexpr std::size_t few_lines = 64;
/// A page this near to ones that move is in the same array.
constexpr std::int64_t same_array = 64;
constexpr std::uint8_t rest_after_fight = 4;
constexpr std::uint32_t shortest_term = 2;
constexpr std::uint32_t longest_term = 4096;
/// One in so many new lines is tested at each replay.
constexpr unsigned first_tests = 16;
/// A copy with this many others on both sides is in the middle of a sweep, and a sample of those will do.
constexpr std::uint64_t deep_inside = 16;
constexpr std::uint64_t short_step = 64;
constexpr std::size_t first_spins = 8;
constexpr std::size_t tolerated_disorder = 8;
constexpr std::uint32_t longest_audition_pause = 1024;

std::uint8_t rising_level(NodeId node) {
  return static_cast<std::uint8_t>(
      std::min<std::uint32_t>(Line::first_wavefront_level + raw(node), UINT8_MAX));
}

}  // namespace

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

void Scripts::add(PageId page, Access access, std::size_t reached, bool guessed) {
  if (novel_.size() >= longest_script || sites_[site_].trust.suspended()) return;
  if (access == Access::write &&
      !novel_stores_.emplace(page, static_cast<std::uint32_t>(novel_.size())).second)
    return;
  novel_.push_back({.page = page,
                    .access = access,
                    .doubtful = recurrence_ < 0,
                    .guessed = guessed,
                    .until_test = static_cast<std::uint16_t>(random_() % first_tests),
                    .now = {.place = audition_ ? ++faults_ : static_cast<std::uint32_t>(2 * reached)}});
}

void Scripts::repeat(PageId page) {
  const auto found = novel_stores_.find(page);
  if (found != novel_stores_.end() && novel_.size() - found->second > Line::usual_span)
    extend(novel_[found->second], novel_.size() - found->second);
}

// A wavefront mostly runs from the first rank to the last, and the rank that it starts from never waits. One
// that runs the other way wastes pages until its place rests.
bool Scripts::spin(NodeId node) {
  if (++spins_ < first_spins + novel_.size() / 64) return false;
  spins_ = 0;
  enter_wavefront(node);
  return true;
}

void Scripts::enter_wavefront(NodeId node) {
  wavefront_level_ = rising_level(node);
  for (Line& line : lines()) line.level = line.access == Access::write ? wavefront_level_ : 0;
}

bool Scripts::join_wavefront(NodeId node, NodeId rival, std::uint32_t level) {
  if (rival < node || level != rising_level(rival)) return false;
  enter_wavefront(node);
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
  if (now.hinted) return false;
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
    line.doubtful = line.guessed = false;
    line.trust = std::min<std::uint8_t>(line.trust + 1, highest_trust);
    // Lines that move may be wrong all at once, however long they have been right.
    const unsigned pause = line.moves ? 2 * first_tests : 4U << 2 * line.trust;
    line.until_test = static_cast<std::uint16_t>(pause + random_() % pause);
  } else if (now.fetched && line.until_test > 0) {
    // A store that leaves no trace is rare, so one that has not been seen is tested at once.
    line.until_test = suspect ? 0 : line.until_test - 1;
  }
  if (line.moves || lines().size() <= few_lines) return line.idle <= longest_idle;
  if (line.access == Access::write) return line.idle <= longest_costly_idle;
  return line.idle <= (line.trust == 0 ? longest_unproved_idle : longest_idle);
}

// A stream runs over the gaps in what is read, so a wrong guess says nothing against a page that has faulted.
void Scripts::refute_neighbours() {
  const auto judged = [](const Line& line) { return line.needed() || line.now.loaded || line.now.absent; };
  const auto idle = [](const Line& line) { return line.now.absent && !line.needed() && !line.now.loaded; };
  if (std::ranges::count_if(lines(), idle) < 2) return;
  std::vector<std::pair<std::int64_t, bool>> all;
  std::vector<std::pair<std::int64_t, bool>> on_known;
  for (const Line& line : lines()) {
    if (judged(line)) all.emplace_back(raw(line.page), idle(line));
    if (judged(line) && (!line.guessed || !idle(line))) on_known.push_back(all.back());
  }
  std::ranges::sort(all);
  std::ranges::sort(on_known);
  for (Line& line : lines()) {
    const auto& verdicts = line.guessed ? all : on_known;
    if (judged(line) || verdicts.empty()) continue;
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

}  // namespace fdsm
