#include "prefetch/follower.h"

namespace fdsm {
namespace {

constexpr std::size_t most_had = 32768;
/// A script that was not expected is replayed only so far ahead of the signs that it is the right one.
constexpr std::size_t first_lead = 16;
constexpr std::size_t lead_per_hit = 64;
constexpr std::size_t most_guesses = 1024;

}  // namespace

void Follower::fault(PageId page, Access access, bool may_write) {
  const PageView view = advice_.view(page);
  if (view.access >= access) return;
  may_write_ = may_write;
  pace_.fault(page, access);
  // The program has only caught up with its own hint, and knows better than a guess what comes next.
  if (view.asked >= access && view.hinted) return;

  const std::optional<PageId> updated = updates_.fault(page, access);
  if (updated) note_update(*updated, *updated == page);
  if (view.owned && (access == Access::read || !view.shared) && view.asked == Access::none &&
      !had_.contains(page) && !claims_.has(page)) {
    return pushes_.handles(page) ? void() : follow_streams(page, access, view);
  }

  // The script learns only what the process has shown. The rest goes by what it is about to get.
  Access wanted = std::max(access, view.asked);
  if (wanted == Access::read && !view.owned && may_write && !pushes_.handles(page) && updates_.begins(page))
    wanted = Access::write;
  if (wanted > access && advice_.want(page, wanted)) pushes_.wanted(process_, page, wanted);
  if (had_.size() >= most_had) had_.clear();
  guessed_.erase(page);
  const Access had = std::exchange(had_[page], std::max(had_[page], wanted));
  if (wanted == Access::write && advice_.context().settings.tuning.turns) turns_.fault(page, had == wanted);
  const bool scripted = follow_script(page, access, view);
  if (!scripted && had == Access::none && ticket() == 0 && !(view.copy && pushes_.handles(page)))
    follow_streams(page, wanted, view);
  if (had < access && !scripts_.position(page, access)) record(page, access);
  if (advice_.view(page).asked == Access::write || wanted == Access::write) claims_.reach(page);
}

void Follower::note_update(PageId page, bool faulted) {
  scripts_.upgrade(page);
  streams_.upgrade(page);
  if (faulted) return;
  if (const auto position = scripts_.position(page, Access::write)) {
    scripts_.lines()[*position].used = true;
  } else {
    record(page, Access::write);
  }
}

// Only one writer's stores are pushed.
bool Follower::pushed(PageId page, Access access) const {
  return pushes_.handles(page) && (access == Access::read || advice_.view(page).owned);
}

void Follower::record(PageId page, Access access) {
  if (advice_.context().settings.tuning.replay && !pushed(page, access))
    scripts_.add(page, access, claims_.reached(Claims::replay));
}

bool Follower::follow_script(PageId page, Access access, const PageView& view) {
  const bool missing = !scripts_.position(page, access);
  if (missing) claims_.look(Claims::replay);
  take_outcomes();
  if (missing && scripts_.recognise(page, access)) begin_replay();
  const auto position = scripts_.position(page, access);
  if (!position) return false;
  Scripts::Line& line = scripts_.lines()[*position];
  const bool lost = line.fetched && view.asked == Access::none;
  if (lost) scripts_.miss();
  // A copy that came and went before it was used was fetched too early, which counts as a fight.
  const bool too_early = lost && line.access == Access::read;
  if (access < line.access) {
    line.loaded = true;
  } else {
    line.faults = static_cast<std::uint8_t>(std::min(line.faults + (too_early ? 2 : 1), 2));
  }
  const std::size_t reached = claims_.reached(Claims::replay);
  if (*position + 1 < reached && line.faults < 2) line.place = static_cast<std::uint32_t>(2 * reached);
  claims_.reach(Claims::replay, *position);
  ++evidence_;
  line.lingers =
      line.lingers || (line.access == Access::write && view.asked == Access::none && *position + 1 < reached);
  if (line.left_out()) line.absent = true;
  return !line.left_out();
}

void Follower::follow_streams(PageId page, Access access, const PageView& view) {
  // Reading ahead would map the copies that are on trial.
  const bool on_trial = access == Access::read && view.copy;
  Reach reach = Reach::anywhere;
  if (view.owned && view.access != Access::none) reach = view.shared ? Reach::own : Reach::unshared;
  const bool local = reach == Reach::unshared;
  const auto [stream, fresh, ahead] =
      streams_.fault({page, access, view.asked >= access, reach != Reach::anywhere,
                      [&](PageId passed) { return local ? Streams::Fate::used : fate_of(passed, access); },
                      [&](PageId earlier) { return advice_.view(earlier).spare; }});
  const std::size_t track = Claims::replay + 1 + stream;
  if (fresh) claims_.end(track);
  if (reach == Reach::anywhere && access == Access::write && !claims_.has(page)) claims_.add(track, page);
  if (ahead.pages > 0 && !on_trial && guesses_.size() < most_guesses)
    guesses_.push_back({ahead, reach, track});
}

Streams::Fate Follower::fate_of(PageId page, Access access) {
  using enum Streams::Fate;
  const PageView view = advice_.view(page);
  const bool guessed = guessed_.erase(page) > 0;
  if (view.asked >= access || (view.access < access && !guessed)) return absent;
  if (!guessed || (access == Access::write && view.access != Access::write)) return used;
  if (access == Access::write && advice_.digest(page) == advice_.digest_of_version(page))
    return view.spare ? spare : unchanged;
  if (const auto position = scripts_.position(page, access)) {
    scripts_.lines()[*position].used = true;
  } else {
    record(page, access);
  }
  return used;
}

void Follower::begin_replay() {
  claims_.end(Claims::replay);
  static_cast<void>(claims_.take_outcomes());
  replayed_ = fetched_ = evidence_ = 0;
  for (const Scripts::Line& line : scripts_.lines()) {
    if (line.access == Access::write) {
      claims_.add(Claims::replay, line.page, line.late, line.lingers);
    } else {
      claims_.add_unclaimed(Claims::replay, line.page);
    }
  }
}

void Follower::take_outcomes() {
  for (const Claims::Outcome& outcome : claims_.take_outcomes()) {
    Scripts::Line& line = scripts_.lines()[outcome.position];
    evidence_ += outcome.used ? 1 : 0;
    line.used = line.used || outcome.used;
    line.wanted = outcome.wanted;
    line.late = outcome.late;
    scripts_.waste(outcome.concessions);
  }
}

void Follower::pause(bool at_meeting) {
  if (const auto updated = updates_.settle()) note_update(*updated, false);
  turns_.pause();
  claims_.end_all();
  take_outcomes();
  for (Scripts::Line& line : scripts_.lines().subspan(replayed_))
    line.absent = advice_.view(line.page).access < line.access;
  scripts_.end();
  replayed_ = 0;
  had_.clear();
  if (!at_meeting) return;
  streams_.end();
  guesses_.clear();
  guessed_.clear();
}

void Follower::leave_meeting(std::uint32_t site) {
  // Its other threads may have gone on faulting.
  if (!had_.empty()) pause(true);
  pace_.resume();
  scripts_.begin(site);
  begin_replay();
}

void Follower::replay_next() {
  const std::size_t position = replayed_++;
  Scripts::Line& line = scripts_.lines()[position];
  if (line.faults > 0 || pushed(line.page, line.access)) return;
  const PageView view = advice_.view(line.page);
  if (line.left_out()) {
    line.absent = std::max(view.access, view.asked) < line.access;
    return;
  }
  // What does not fit in memory would push out the start of the script before it was used.
  if (position >= advice_.context().settings.resident_limit / 2 || (line.late && view.owned)) return;
  if (line.access == Access::write && !may_write_) return;
  pushes_.wanted(process_, line.page, line.access);
  line.fetched = window_.want(line.page, line.access);
  fetched_ += line.fetched ? 1 : 0;
}

void Follower::guess_next() {
  auto& [stretch, reach, track] = guesses_.front();
  const PageId page = stretch.take();
  bool stop = !advice_.context().layout.in_block(page) || (reach == Reach::anywhere && streams_.fenced(page));
  const PageView view = stop ? PageView{} : advice_.view(page);
  stop = stop || (reach == Reach::unshared && view.shared);
  // What this node does not own may be a gap in its array, such as a page that was never written.
  if (!stop && (reach == Reach::anywhere || view.owned) && !pushes_.handles(page)) {
    if (reach == Reach::anywhere && stretch.access == Access::write) claims_.add(track, page);
    pushes_.wanted(process_, page, stretch.access);
    if (guessed_.size() >= most_had) guessed_.clear();
    if (window_.want(page, stretch.access) && reach != Reach::unshared) guessed_.insert(page);
  }
  if (stop || stretch.pages == 0) guesses_.pop_front();
}

void Follower::fetch() {
  while (!guesses_.empty() && !window_.full()) guess_next();
  take_outcomes();
  const std::size_t lead = scripts_.expected() ? SIZE_MAX : first_lead + lead_per_hit * evidence_;
  while (replayed_ < scripts_.lines().size() && fetched_ < lead && !window_.full()) replay_next();
}

Time Follower::advance() {
  pace_.update(claims_.contested() || ticket() != 0);
  turns_.advance();
  return claims_.advance();
}

Time Follower::keep_until(PageId page, const Rival& rival) {
  const bool in_turn = turns_.has(page);
  if (!in_turn && !claims_.has(page)) return {};
  pace_.update(true);
  const bool ahead =
      std::pair(rival.urge.ticket, rival.node) < std::pair(ticket(), advice_.context().self.node);
  return in_turn ? turns_.keep_until(page, rival, ahead) : claims_.keep_until(page, rival, ahead);
}

}  // namespace fdsm
