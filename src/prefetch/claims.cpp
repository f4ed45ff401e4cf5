#include "prefetch/claims.h"

namespace fdsm {
namespace {

using namespace std::chrono_literals;

/// A loop may be working on this many pages at once.
constexpr std::size_t pages_in_use = 8;
/// A page that has not changed while the process ran for so long is finished with.
constexpr Duration claim_idle = 15us;
/// A rival that needs a page waits about as long as it would take to get the page back.
constexpr Duration claim_patience = 50us;
constexpr Duration longest_wait = 400us;
/// The process will not reach a page soon that is further ahead of it.
constexpr std::size_t near = 32;
/// A rival that wants more pages than this is sweeping them too, and the two must keep to one order.
constexpr std::uint32_t few_claims = 8;
constexpr std::size_t largest_concession = 256;
constexpr std::uint8_t most_concessions = 16;

}  // namespace

Claims::Track& Claims::track(std::size_t index) {
  if (index >= tracks_.size()) tracks_.resize(index + 1);
  return tracks_[index];
}

Claims::Claim* Claims::find(std::size_t index, std::size_t position) {
  const Track& along = tracks_[index];
  const auto found = claims_.find(along.pages[position - along.first]);
  const bool same =
      found != claims_.end() && found->second.track == index && found->second.position == position;
  return same ? &found->second : nullptr;
}

void Claims::add(std::size_t index, PageId page) {
  Track& along = track(index);
  const std::size_t position = along.first + along.pages.size();
  claims_.try_emplace(page, Claim{.track = index, .position = position, .digest = advice_.digest(page)});
  along.pages.push_back(page);
}

void Claims::reach(PageId page) {
  const auto found = claims_.find(page);
  if (found == claims_.end()) return;
  Claim& claim = found->second;
  // It would not have had to wait if it had gone first.
  claim.conceded = false;
  claim.late = claim.late && claim.concessions > 0;
  claim.changed_at = pace_.ran();
  const std::size_t index = claim.track;
  reach(index, claim.position);
  const Track& along = tracks_[index];
  for (std::size_t position = along.first; along.wanted > 0 && position < along.reached; ++position)
    advice_.reconsider(along.pages[position - along.first]);
}

void Claims::reach(std::size_t index, std::size_t position) {
  Track& along = track(index);
  while (along.reached <= position && along.reached < along.first + along.pages.size()) {
    if (Claim* claim = find(index, along.reached)) {
      claim->changed_at = pace_.ran();
      claim->needed_at = never;
      if (claim->rivals != 0) advice_.reconsider(along.pages[along.reached - along.first]);
    }
    if (++along.reached - along.first <= pages_in_use) continue;
    if (find(index, along.first) != nullptr) drop(along.pages.front());
    along.pages.pop_front();
    ++along.first;
  }
}

bool Claims::glance(PageId page, Claim& claim) {
  const auto digest = advice_.digest(page);
  if (!digest) return false;
  if (!claim.digest) claim.digest = advice_.digest_of_version(page);
  if (std::exchange(claim.digest, digest) == digest) return false;
  claim.changed_at = pace_.ran();
  return claim.used = true;
}

void Claims::look(std::size_t index) {
  const Track& along = track(index);
  for (std::size_t position = along.reached, unchanged = 0;
       unchanged < pages_in_use && position < along.first + along.pages.size(); ++position) {
    Claim* claim = find(index, position);
    if (claim == nullptr || !glance(along.pages[position - along.first], *claim)) {
      unchanged += claim != nullptr || position > along.reached + largest_concession ? 1 : 0;
      continue;
    }
    unchanged = 0;
    reach(index, position);
  }
}

void Claims::drop(PageId page) {
  const auto found = claims_.find(page);
  Claim& claim = found->second;
  if (claim.rivals != 0) {
    if (claim.used || glance(page, claim)) used_.push_back(page);
    --wanted_;
    --tracks_[claim.track].wanted;
    for (std::uint64_t rivals = claim.rivals; rivals != 0; rivals &= rivals - 1)
      --wanted_by_.at(std::countr_zero(rivals));
    advice_.reconsider(page);
  }
  claims_.erase(found);
}

void Claims::end(std::size_t index) {
  Track& along = track(index);
  for (std::size_t position = along.first; position < along.first + along.pages.size(); ++position) {
    if (find(index, position) != nullptr) drop(along.pages[position - along.first]);
  }
  along.pages.clear();
  along.first = along.reached = along.concession = 0;
}

void Claims::end_all() {
  for (std::size_t index = 0; index < tracks_.size(); ++index) end(index);
  leaving_.clear();
}

void Claims::note_rival(Claim& claim, std::size_t rival) {
  const std::uint64_t bit = std::uint64_t{1} << rival;
  if ((claim.rivals & bit) != 0) return;
  if (claim.rivals == 0) {
    ++wanted_;
    ++tracks_[claim.track].wanted;
  }
  claim.rivals |= bit;
  ++wanted_by_.at(rival);
}

// A rival that is ahead here will be ahead at its next pages too. It would wait a round trip for each.
void Claims::concede(const Claim& claim, std::size_t rival, bool late) {
  Track& along = tracks_[claim.track];
  along.concession =
      std::clamp<std::size_t>(2 * along.concession, late ? 1 : largest_concession, largest_concession);
  std::size_t left = along.concession;
  for (std::size_t position = claim.position; left > 0 && position < along.first + along.pages.size();
       ++position) {
    Claim* next = find(claim.track, position);
    if (next == nullptr || (next->rivals >> rival & 1) == 0) continue;
    --left;
    next->conceded = true;
    next->late = late;
    advice_.reconsider(along.pages[position - along.first]);
  }
}

Time Claims::keep_until(PageId page, const Rival& rival, bool ahead) {
  const Time now = advice_.context().now;
  auto found = claims_.find(page);
  if (found != claims_.end() && rival.urge.needed() && std::exchange(looked_at_, now) != now) {
    look(found->second.track);
    found = claims_.find(page);
  }
  if (found == claims_.end()) return {};
  Claim& claim = found->second;
  const std::size_t number = raw(rival.node) % rival_bits;
  note_rival(claim, number);
  if (rival.urge.needed()) {
    claim.needed_at = std::min(claim.needed_at, pace_.ran());
    claim.needed_since = std::min(claim.needed_since, now);
  }
  // A process that faults often is seldom seen to run.
  const bool overdue =
      rival.urge.needed() && now - claim.needed_since > longest_wait + 2 * advice_.context().round_trip;
  const Duration waited = !rival.urge.needed() ? Duration{} : pace_.ran() - claim.needed_at;

  const bool sweeping = wanted_by_.at(number) > few_claims;

  if (claim.position < tracks_[claim.track].reached) {
    if (pace_.ran() - claim.changed_at >= claim_idle) glance(page, claim);
    const bool finished = pace_.ran() - claim.changed_at >= claim_idle;
    if (pace_.blocked() && !claim.used) glance(page, claim);
    // A loop may need this page together with the one that it waits for. Keeping only lower ones cannot
    // deadlock.
    const bool just_before = claim.position + 2 == tracks_[claim.track].reached;
    const bool partner = !claim.used && just_before && pace_.waits_in_later_array(page);
    const bool idle_now = pace_.blocked() && !partner && advice_.view(page).asked == Access::none;
    if (!finished && !idle_now && !overdue) return pace_.next_look();
    drop(page);
    return {};
  }

  if (!claim.conceded) {
    if (!rival.urge.needed()) return never;
    const bool soon = claim.position < tracks_[claim.track].reached + near && !overdue;
    if (soon && (pace_.blocked() ? sweeping && !ahead : waited < claim_patience)) return pace_.next_look();
    concede(claim, number, !(pace_.blocked() && sweeping && ahead));
  }
  // The process may have used it since the last look.
  if (rival.takes && !glance(page, claim)) {
    leaving_.push_back(page);
  } else {
    drop(page);
  }
  return {};
}

Time Claims::advance() {
  std::erase_if(leaving_, [&](PageId page) {
    const auto found = claims_.find(page);
    if (found == claims_.end() || !found->second.conceded) return true;
    if (advice_.view(page).owned) return false;
    Claim& claim = found->second;
    // A stream that others are well ahead of has probably run into their data.
    if (++claim.concessions > most_concessions || claim.late) return drop(page), true;
    claim.conceded = false;
    claim.digest.reset();
    claim.needed_at = claim.needed_since = never;
    advice_.want(page, Access::write);
    return true;
  });
  if (!contested() || pace_.blocked()) return never;
  if (advice_.context().now >= next_look_) {
    for (std::size_t index = 0; index < tracks_.size(); ++index) {
      if (tracks_[index].wanted > 0) look(index);
    }
    next_look_ = never;
  }
  return next_look_ = std::min(next_look_, pace_.next_look());
}

}  // namespace fdsm
