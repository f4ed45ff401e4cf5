#include "prefetch/follower.h"

namespace fdsm {
namespace {

constexpr std::size_t most_had = 32768;
constexpr std::size_t most_guesses = 1024;
/// A page that is needed again after more faults than this is in a buffer that is reused.
constexpr std::uint64_t longest_fight = 64;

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
      !had_.contains(page) && !claims_.has(page) && !replay_.has(page)) {
    if (pushes_.handles(page)) return;
    follow_streams(page, access, view);
    return note_local(page, access);
  }

  // The script learns only what the process has shown. The rest goes by what it is about to get.
  Access wanted = std::max(access, view.asked);
  if (wanted == Access::read && !view.owned && may_write && !pushes_.handles(page) &&
      !replay_.only_reads(page) && !pushes_.spares(page) && updates_.begins(page))
    wanted = Access::write;
  if (wanted > access && advice_.want(page, wanted)) pushes_.wanted(process_, page, wanted);
  if (had_.size() >= most_had) had_.clear();
  guessed_.erase(page);
  Had& before = had_[page];
  const Access had = std::exchange(before.access, std::max(before.access, wanted));
  ++faults_;
  const bool long_ago = faults_ - std::exchange(before.fault, faults_) > longest_fight;
  if (wanted == Access::write && advice_.context().settings.tuning.turns) turns_.fault(page, had == wanted);
  if (std::exchange(last_fault_, page) == page && access == Access::read) replay_.spin();
  const bool scripted = replay_.fault(page, access, view);
  // A rank that has moved reads its state first, and then takes it over.
  const bool first_need =
      had == Access::none || long_ago || (had < wanted && view.copy && view.spare && far());
  if (!scripted && first_need && ticket() == 0 && !(view.copy && pushes_.handles(page)))
    follow_streams(page, wanted, view);
  had < access ? replay_.record(page, access, true) : replay_.repeat(page);
  if (advice_.view(page).asked == Access::write || wanted == Access::write) claims_.reach(page);
}

// In the next array, the page in that place may be another node's.
void Follower::note_local(PageId page, Access access) {
  if (replay_.among_moving(page)) replay_.record(page, access, false);
}

// They have left by the time that their stream passes them.
void Follower::note_used() {
  for (const PageId page : claims_.take_used()) replay_.record(page, Access::write, false);
}

void Follower::note_update(PageId page, bool faulted) {
  replay_.upgrade(page);
  streams_.upgrade(page);
  if (!faulted) replay_.record(page, Access::write, false);
}

bool Follower::far() const { return advice_.context().distance() >= std::chrono::milliseconds{1}; }

void Follower::follow_streams(PageId page, Access access, const PageView& view) {
  // Reading ahead would map the copies that are on trial.
  const bool on_trial = access == Access::read && view.copy;
  Reach reach = Reach::anywhere;
  if (view.owned && view.access != Access::none)
    reach = view.just_shared ? Reach::own : view.shared ? Reach::read : Reach::unshared;
  const bool local = reach == Reach::unshared;
  const auto [stream, fresh, ahead] = streams_.fault(
      {page, access, view.asked >= access, reach != Reach::anywhere,
       [&](PageId passed) {
         if (!local) return fate_of(passed, access);
         if (replay_.among_moving(passed) && advice_.digest(passed) != advice_.digest_of_version(passed))
           note_local(passed, access);
         return Streams::Fate::used;
       },
       [&](PageId earlier) { return advice_.view(earlier).spare; }, far()});
  if (fresh) claims_.end(stream);
  if (reach == Reach::anywhere && access == Access::write && !claims_.has(page)) claims_.add(stream, page);
  if (ahead.pages > 0 && !on_trial && guesses_.size() < most_guesses)
    guesses_.push_back({ahead, reach, stream});
}

Streams::Fate Follower::fate_of(PageId page, Access access) {
  using enum Streams::Fate;
  const PageView view = advice_.view(page);
  const bool guessed = guessed_.erase(page) > 0;
  if (view.asked >= access || (view.access < access && !guessed)) return absent;
  if (!guessed || (access == Access::write && view.access != Access::write)) return used;
  if (access == Access::write && advice_.digest(page) == advice_.digest_of_version(page))
    return view.spare ? spare : unchanged;
  replay_.record(page, access, false);
  return used;
}

void Follower::pause(bool at_meeting) {
  if (const auto updated = updates_.settle()) note_update(*updated, false);
  pace_.update(false);
  turns_.pause();
  claims_.end_all();
  note_used();
  replay_.end(at_meeting);
  at_barrier_ = false;
  last_fault_.reset();
  had_.clear();
  if (!at_meeting) return;
  streams_.end();
  guesses_.clear();
  guessed_.clear();
}

void Follower::reach_barrier(std::uint64_t meeting, std::uint32_t site) {
  pace_.meet();
  at_barrier_ = true;
  replay_.begin(meeting_ = meeting, site);
}

Time Follower::hold_until() {
  if (!at_barrier_) return {};
  if (!replay_.resumed()) {
    replay_.resume();
    replay_.fetch(may_write_);
  }
  return replay_.hold_until();
}

void Follower::leave_meeting(std::uint64_t meeting, std::uint32_t site) {
  meeting_ = meeting;
  pace_.resume();
  if (std::exchange(at_barrier_, false)) return replay_.resumed() ? void() : replay_.resume();
  // Its other threads may have gone on faulting.
  if (!had_.empty()) pause(true);
  replay_.begin(meeting, site);
}

void Follower::guess_next() {
  auto& [stretch, reach, track] = guesses_.front();
  const PageId page = stretch.take();
  bool stop = !advice_.context().layout.in_block(page) || (reach == Reach::anywhere && streams_.fenced(page));
  const PageView view = stop ? PageView{} : advice_.view(page);
  stop = stop || (reach == Reach::unshared && view.shared) || (reach == Reach::read && view.just_shared) ||
         (stretch.access == Access::write && pushes_.spares(page));
  // If a store has had to invalidate its page, the readers' plans are not giving the next ones back either.
  const bool planned = !stop && pushes_.handles(page) &&
                       !(view.shared && stretch.access == Access::write && reach != Reach::anywhere);
  // What this node does not own may be a gap in its array, such as a page that was never written.
  if (!stop && (reach == Reach::anywhere || view.owned) && !planned && !replay_.reserves(page)) {
    if (reach == Reach::anywhere && stretch.access == Access::write) claims_.add(track, page);
    if (!view.copy || stretch.access == Access::write) pushes_.wanted(process_, page, stretch.access);
    if (guessed_.size() >= most_had) guessed_.clear();
    if (window_.want(page, stretch.access) && reach != Reach::unshared) guessed_.insert(page);
  }
  if (stop || stretch.pages == 0) guesses_.pop_front();
}

void Follower::fetch() {
  while (!guesses_.empty() && !window_.full()) guess_next();
  replay_.fetch(may_write_);
}

Time Follower::advance() {
  pace_.update(claims_.contested() || replay_.contested() || ticket() != 0);
  turns_.advance();
  note_used();
  return std::min(claims_.advance(), replay_.advance());
}

void Follower::plan(PageId page, bool needed, Urge& urge) const {
  if (ticket() == 0) replay_.plan(page, needed, urge);
}

Time Follower::keep_until(PageId page, const Rival& rival) {
  const bool in_turn = turns_.has(page);
  const bool reserved = replay_.reserves(page);
  if (!in_turn && !reserved && !claims_.has(page)) return {};
  pace_.update(true);
  if (reserved && !in_turn) return replay_.keep_until(page, rival);
  const bool ahead =
      std::pair(rival.urge.ticket, rival.node) < std::pair(ticket(), advice_.context().self.node);
  return in_turn ? turns_.keep_until(page, rival, ahead) : claims_.keep_until(page, rival, ahead);
}

}  // namespace fdsm
