#include "prefetch/replay.h"

namespace fdsm {
namespace {

/// A script that was not expected is replayed only so far ahead of the signs that it is the right one.
constexpr std::size_t first_lead = 16;
constexpr std::size_t lead_per_hit = 64;
constexpr std::size_t borrowed_lead_per_hit = 4;
/// Owners can begin on these while this node makes more requests.
constexpr std::size_t requests_per_turn = 128;
/// Other nodes may be waiting to hear of the meeting, or for a page that it sets free.
constexpr std::size_t requests_on_arrival = 16;
constexpr Duration head_start = std::chrono::microseconds{30};
/// Where a moving line has turned out to be missing, so may those up to the next one be.
constexpr std::uint64_t longest_hole = 12;
/// A stretch that is this short has nothing to do while its pages come.
constexpr std::size_t longest_held = 32;
constexpr Duration longest_held_run = std::chrono::microseconds{400};
constexpr Duration longest_hold = std::chrono::microseconds{700};
/// What a line saves: one fault, and in a long script, whose pages ranks would fight over, up to several.
constexpr Duration plain_fault = std::chrono::microseconds{40};
constexpr Duration fight_for_a_line = std::chrono::nanoseconds{500};
constexpr Duration dearest_line = std::chrono::microseconds{200};
constexpr int most_doubt = 32;

}  // namespace

void Replay::begin(std::uint64_t meeting, std::uint32_t site) {
  meeting_ = meeting;
  resumed_at_ = never;
  scripts_.begin(site);
  start();
  std::erase_if(spent_, [&](PageId page) {
    const auto position = scripts_.position(page, Access::read);
    return position && scripts_.lines()[*position].access == Access::read;
  });
  partings_.meet(std::exchange(spent_, {}));
  met_at_ = turn_ = advice_.context().now;
  asked_in_turn_ = requests_per_turn - requests_on_arrival;
}

void Replay::start() {
  replayed_ = fetched_ = evidence_ = 0;
  pulled_ = !pace_.meeting();
  reservations_.begin(meeting_);
}

void Replay::resume() {
  replayed_ = 0;
  resumed_at_ = advice_.context().now;
  for (const Line& line : scripts_.lines()) {
    if (line.access == Access::write && line.now.fetched) advice_.reconsider(line.page);
  }
}

// A fault costs two changes of place between the process and its node, and the thread that it wakes may
// interrupt the node before that has mapped the next page.
Time Replay::hold_until() {
  const std::span<Line> lines = scripts_.lines();
  if (lines.empty() || lines.size() > longest_held || !scripts_.expected()) return {};
  Scripts::Form& form = scripts_.form();
  if (form.ran > longest_held_run) return {};
  const bool waits =
      replayed_ < lines.size() || std::ranges::any_of(
                                      lines,
                                      [&](const Line& line) {
                                        const PageView view = advice_.view(line.page);
                                        if (line.now.tested) return view.coming;
                                        return view.access < line.access && view.asked != Access::none;
                                      });
  const Context& context = advice_.context();
  const Time until = resumed_at_ + longest_hold + 4 * context.distance();
  const bool in_vain = waits && context.now >= until;
  if (waits && !in_vain && form.doubt < most_doubt) return until;
  form.doubt =
      static_cast<std::uint8_t>(std::clamp(form.doubt + (in_vain ? most_doubt / 2 : -1), 0, 2 * most_doubt));
  return {};
}

// A copy that is given up shows nothing about its life, so now and then one is kept.
bool Replay::returns_copy(const Line& line) {
  return line.access == Access::read && line.brief && !(line.on_trial() && line.trust > 1);
}

void Replay::stop(bool at_meeting) {
  departing_ = reservations_.end(at_meeting);
  const bool right = scripts_.expected() || std::ranges::any_of(scripts_.lines(), &Line::needed);
  for (Line& line : scripts_.lines()) {
    if (line.access != Access::read) continue;
    if (right && line.now.fetched && !line.now.tested) pushes_.wanted(process_, line.page, line.access);
    const PageView view = advice_.view(line.page);
    if (line.now.tested) line.now.absent = view.access == Access::none && (view.copy || line.left_out());
    if (view.asked == Access::read) advice_.withdraw(line.page);
    // If its plan ends, the script is unlikely to know better.
    const bool planned = pushes_.handles(line.page);
    if (planned) line.until_test = 0;
    if (!at_meeting || !view.copy || planned || pushes_.watches(line.page)) continue;
    line.brief = returns_copy(line) && !view.came_again;
    if (line.brief) spent_.push_back(line.page);
  }
}

void Replay::end(bool at_meeting) {
  spent_.clear();
  const auto all = scripts_.lines();
  // What was not replayed has been tested as well.
  for (Line& line : all.subspan(std::min(replayed_, all.size()))) {
    if (!line.now.fetched) line.now.absent = advice_.view(line.page).access < line.access;
  }
  stop(at_meeting);
  if (at_meeting) {
    scripts_.note_brief_copies([&](PageId page) {
      const auto position = scripts_.position(page, Access::read);
      return !advice_.view(page).copy && !(position && all[*position].access == Access::read);
    });
  }
  scripts_.end(pace_.ran() - std::exchange(began_, pace_.ran()));
  replayed_ = 0;
}

void Replay::hinted(PageId page) {
  const auto position = scripts_.position(page, Access::read);
  if (position && scripts_.lines()[*position].access == Access::read)
    scripts_.lines()[*position].now.hinted = true;
}

void Replay::spin() {
  if (scripts_.spin(advice_.context().self.node)) reservations_.reconsider();
}

// Only one writer's stores are pushed.
bool Replay::pushed(PageId page, Access access) const {
  if (access == Access::write && pushes_.spares(page)) return true;
  return pushes_.handles(page) && (access == Access::read || advice_.view(page).owned);
}

void Replay::record(PageId page, Access access, bool faulted) {
  if (const auto position = scripts_.position(page, access)) {
    Line& line = scripts_.lines()[*position];
    line.now.used = line.now.used || !faulted;
  } else if (advice_.context().settings.tuning.replay && !advice_.context().has_whole_job() &&
             !pushed(page, access)) {
    scripts_.add(page, access, reservations_.reached(), !faulted && access == Access::read);
  }
}

// Whichever of a moving array's pages are here this time may be elsewhere the next.
void Replay::fill_hole(PageId page, Access access, const PageView& view) {
  if (view.owned || !among_moving(page) || (access == Access::write && !view.copy)) return;
  for (const std::int64_t way : {1, -1}) {
    std::vector<PageId> hole;
    PageId next{raw(page) + way};
    for (; hole.size() < longest_hole && among_moving(next) && !scripts_.position(next, access);
         next = PageId{raw(next) + way})
      hole.push_back(next);
    if (hole.size() == longest_hole) continue;
    for (const PageId missing : hole) {
      // Only a page that the process has read is likely to be one that it writes.
      if (way > 0 && (access == Access::read || advice_.view(missing).copy)) window_.want(missing, access);
      if (access == Access::read) record(missing, access, false);
    }
  }
}

bool Replay::fault(PageId page, Access access, const PageView& view) {
  if (!scripts_.position(page, access)) {
    reservations_.look();
    if (scripts_.recognise(page, access, [&] { stop(false); })) start();
  }
  const auto position = scripts_.position(page, access);
  const bool let_go =
      position && scripts_.lines()[*position].access == Access::write && !reservations_.holds(*position);
  reservations_.fault(position);
  if (!position) return fill_hole(page, access, view), false;
  Line& line = scripts_.lines()[*position];
  // A copy that came and went before it was used was fetched too early, which counts as a fight.
  const bool too_early = line.access == Access::read && line.now.fetched && !line.now.tested &&
                         view.asked == Access::none && !view.owned;
  if (too_early) scripts_.miss();
  if (access < line.access) {
    line.now.loaded = true;
  } else {
    line.now.faults = static_cast<std::uint8_t>(std::min(line.now.faults + (too_early ? 2 : 1), 2));
  }
  ++evidence_;
  if (returns_copy(line) && !view.owned && (line.now.tested || !line.now.fetched)) partings_.expect(page);
  // A script knows only of a page's first use.
  const bool again = let_go || too_early || (line.now.faults > 1 && view.asked == Access::none);
  return !line.left_out() && !again;
}

void Replay::fetch(std::size_t position, bool may_write) {
  Line& line = scripts_.lines()[position];
  if (line.access == Access::write && !reservations_.holds(position)) return;
  if (line.now.faults > 0 || pushed(line.page, line.access)) return;
  const PageView view = advice_.view(line.page);
  if (std::max(view.access, view.asked) >= line.access || (line.access == Access::write && !may_write))
    return;
  if (line.now.tested && line.access == Access::read && (view.copy || view.coming)) return;
  line.now.tested = line.left_out() || line.on_trial();
  // A rival that needs it first will take it, or read it.
  if (line.left_out() || (line.level > 0 && view.shared)) return;
  if (line.access == Access::write) pushes_.wanted(process_, line.page, line.access);
  window_.plan(line.page, line.access, line.on_trial(), pace_.meeting() && !resumed());
  if (!line.on_trial() && returns_copy(line) && !view.owned) partings_.expect(line.page);
  fetched_ += std::exchange(line.now.fetched, true) ? 0 : 1;
  ++asked_in_turn_;
}

void Replay::pull_copies(std::span<Line> lines) {
  std::map<PageId, std::pair<PageGroup, PageGroup::Mask>> groups;
  std::vector<Line*> asked;
  for (Line& line : lines) {
    if (line.access != Access::read || line.left_out() || pushed(line.page, line.access)) continue;
    const PageView view = advice_.view(line.page);
    if (view.owned || view.copy || view.coming || line.now.faults > 0) continue;
    const PageGroup alone = PageGroup::of(line.page);
    auto& [group, mapped] = groups.try_emplace(alone.first, alone, 0).first->second;
    group.add(line.page);
    if (!line.on_trial()) mapped |= alone.pages;
    asked.push_back(&line);
  }
  if (asked.size() < PageGroup::size) return;
  for (const auto& [first, group] : groups) advice_.pull_at_barrier(group.first, group.second);
  for (Line* const line : asked) {
    if (!advice_.view(line->page).coming) continue;
    line->now.tested = line->on_trial();
    line->now.fetched = true;
    if (!line->on_trial() && returns_copy(*line)) partings_.expect(line->page);
  }
}

void Replay::fetch(bool may_write) {
  if (partings_.busy()) return;
  const Context& context = advice_.context();
  if (std::exchange(turn_, context.now) != context.now) asked_in_turn_ = 0;
  // They were still here when their lines came up.
  std::erase_if(departing_, [&](PageId page) {
    const auto position = scripts_.position(page, Access::read);
    if (!position || *position >= replayed_) return !position;
    if (advice_.view(page).owned) return !pace_.meeting();
    return fetch(*position, may_write), true;
  });
  evidence_ += reservations_.take_uses();
  const std::size_t lead =
      scripts_.expected()
          ? SIZE_MAX
          : first_lead + (scripts_.borrowed() ? borrowed_lead_per_hit : lead_per_hit) * evidence_;
  const std::span<Line> lines = scripts_.lines();
  // What does not fit in memory would push out the start of the script before it was used.
  const std::size_t end = std::min<std::size_t>(lines.size(), context.settings.resident_limit / 2);
  if (scripts_.expected() && !pulled_) {
    // The news of the meeting, and the pages that it sets free, would wait for all of a long script.
    if (lines.size() > requests_per_turn && context.now < met_at_ + head_start)
      return void(asked_in_turn_ = requests_per_turn);
    pulled_ = true;
    pull_copies(lines.first(end));
  }
  for (; replayed_ < end && fetched_ < lead && !window_.full() && asked_in_turn_ < requests_per_turn;
       ++replayed_)
    fetch(replayed_, may_write);
}

Time Replay::advance() {
  if (scripts_.ruinous()) {
    stop(false);
    scripts_.abandon();
    start();
  }
  const Time next_part = partings_.advance();
  const Time next_look = partings_.unmapping() ? never : reservations_.advance();
  for (const std::size_t position : reservations_.take_contested()) {
    const Line& line = scripts_.lines()[position];
    if (line.passed_on_last) partings_.expect(line.page);
  }
  return std::min({next_look, next_part, partings_.advance()});
}

Time Replay::next_fetch() const {
  return turn_ == advice_.context().now && asked_in_turn_ >= requests_per_turn ? turn_ + Duration{1} : never;
}

std::optional<std::size_t> Replay::reserved(PageId page) const {
  const auto position = scripts_.position(page, Access::write);
  return position && reservations_.holds(*position) ? position : std::nullopt;
}

void Replay::plan(PageId page, bool needed, Urge& urge) const {
  auto position = reserved(page);
  if (!position && advice_.view(page).asked != Access::write)
    position = scripts_.position(page, Access::read);
  if (!position && !needed) return;
  urge.precedence = reservations_.precedence(position);
  urge.guess = position && urge.precedence != 0;
}

Time Replay::keep_until(PageId page, const Rival& rival) {
  const Context& context = advice_.context();
  const Time until = reservations_.keep_until(*reserved(page), rival);
  if (rival.urge.needed() && until > std::max(context.now, charged_to_)) {
    const Duration worth =
        std::min(plain_fault + fight_for_a_line * std::ssize(scripts_.lines()), dearest_line);
    scripts_.delay(std::chrono::duration<double>{until - std::max(context.now, charged_to_)} /
                   (worth + context.distance()));
    charged_to_ = until;
  }
  return until;
}

// Until the meeting is over, others may be reading the page. And a line on trial waits for its fault.
bool Replay::keeps_shut(PageId page) const {
  const Line& line = scripts_.lines()[*reserved(page)];
  if (line.now.faults > 0 || (line.now.loaded && !line.silent)) return false;
  return line.now.tested || (pace_.meeting() && resumed_at_ == never && advice_.view(page).shared);
}

}  // namespace fdsm
