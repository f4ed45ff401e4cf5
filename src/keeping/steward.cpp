#include "keeping/steward.h"

#include <fmt/format.h>

#include "core/planted.h"
#include "keeping/seating.h"

namespace fdsm {
namespace {

constexpr std::size_t concurrent_resets = 256;
constexpr std::size_t concurrent_mendings = 4;
constexpr std::size_t calls_for_a_silent_host = 4;
constexpr std::size_t pages_spread_at_once = 4095;
// A few hosts with a huge block keep far more, and look at them in rotation.
constexpr std::size_t shards_a_tick = 2048;

// A counter, then 32 bits of the steward's incarnation, which tell a reset from that of a rival or of a copy
// of the cluster. A keeper promises a generation to one steward only.
Generation generation_after(Generation highest, Peer steward) {
  const std::uint64_t counter = (raw(highest) >> 32) + 1;
  if (planted("generation-used-twice")) return Generation{counter << 32};
  return Generation{counter << 32 | (scramble(raw(steward.incarnation)) & 0xffff'ffff)};
}

// Each replacement recalls all the shard's tenants, and an absent keeper's shards all share a few stewards.
// With hundreds of tenants, doing them all at once fills those stewards' links, so they are spread over some
// leases. Shards that started out with the same keepers go together, and so share their packets.
Duration replace_after(const Context& context, ShardId shard) {
  constexpr std::size_t hosts_a_lease = 100;
  constexpr std::size_t most_leases = 3;
  constexpr std::uint64_t steps = 64;
  const auto leases = static_cast<int>(std::min(context.hosts.size() / hosts_a_lease, most_leases));
  const auto step = static_cast<int>(scramble(raw(shard) % context.settings.founders) % steps);
  return context.settings.replace_after + context.lease_over(steps) * leases * step;
}

// A job's restore recalls its shards anyway. A second reset, just after it, would stop the job again.
bool goes_with_restore(const Context& context, Duration away) {
  constexpr int leases_early = 8;
  const bool job_restarts = context.era.exclusive % 2 == 1 && context.era.settled <= context.era.ended;
  return job_restarts && away > context.settings.lease && !planted("keeper-replaced-after-the-restore") &&
         away + leases_early * context.settings.lease > context.settings.replace_after;
}

}  // namespace

Steward::Steward(Context& context, Links& links, Directory& directory, Finder& finder, Keeper& keeper,
                 const Tenancies& tenancies)
    : context_(context),
      links_(links),
      directory_(directory),
      finder_(finder),
      keeper_(keeper),
      skips_(context, links, directory, keeper, tenancies) {
  keeper.on_first_writer([this](ShardId shard) {
    if (directory_.view(shard).steward != context_.self) return;
    watches_[shard].seating_until = context_.now + context_.timing.reply;
    notice(shard);
  });
  directory.follow([this](ShardId shard) {
    const auto watch = watches_.find(shard);
    if (watch == watches_.end()) return;
    if (const View& view = directory_.view(shard); !view.opened) {
      // A rival's record is going round.
      if (running_.contains(shard) && view.steward != context_.self)
        watch->second.rival_heard_at = context_.now;
      return;
    }
    watch->second.view_since = watch->second.home_at = context_.now;
    if (directory_.view(shard).writer == context_.self.node) notice(shard);
    watch->second.suspected_since = watch->second.due_since = never;
    watch->second.seconded_at = watch->second.complained_at = Time{};
  });
}

bool Steward::must_leave(NodeId node) const {
  return context_.host(node).retired || context_.host(node).lost || links_.drained(node);
}

std::optional<Replacement> Steward::replacement(ShardId shard, Duration early, bool for_restore) {
  const Seats& seats = directory_.view(shard).seats;
  // Three of the four that stay must take part, so a keeper that works waits until the absent are replaced.
  const auto absent =
      std::ranges::count_if(seats, [&](const Seat& seat) { return !links_.can_keep(seat.node); });
  // No other seat can move without the keeper that has missed the last move.
  const std::size_t unaware = directory_.view(shard).unaware;
  const bool goes_first = !planted("replaced-in-seat-order") && unaware < keeper_count &&
                          !links_.can_keep(seats[unaware].node) && !context_.host(seats[unaware].node).lost;
  for (std::size_t seat = 0; seat < keeper_count; ++seat) {
    const NodeId node = seats[seat].node;
    if ((absent > 1 && links_.can_keep(node)) || (goes_first && seat != unaware)) continue;
    const bool leaving = must_leave(node) ||
                         (for_restore && goes_with_restore(context_, links_.away_for(node))) ||
                         links_.away_for(node) > replace_after(context_, shard) -
                                                     std::min(early, context_.settings.replace_after / 2);
    if (!leaving || node == context_.self.node) continue;
    const auto call_offs = [&known = watches_[shard].call_offs](NodeId host) {
      return known.contains(host) ? known.at(host) : 0;
    };
    std::vector<NodeId> candidates = directory_.candidates(shard, seat);
    std::ranges::stable_sort(candidates, {}, call_offs);
    // The best may all be neighbours that have failed with it, so each silent one has more called.
    std::size_t silent = 0;
    std::size_t awaited = 0;
    for (const NodeId candidate : candidates) {
      links_.keep_in_touch(candidate);
      if (links_.drained(candidate)) continue;
      if (links_.can_keep(candidate)) {
        if (awaited == 0) return Replacement{.seat = seat, .by = candidate};
        break;
      }
      ++(links_.away_for(candidate) < context_.timing.interest ? awaited : silent);
      if (planted("candidates-called-in-turn") ? awaited != 0 : awaited > calls_for_a_silent_host * silent)
        break;
    }
  }
  return std::nullopt;
}

Steward::Need Steward::need(ShardId shard, const KeptShard& kept, const Watch& watch) {
  const View& view = directory_.view(shard);
  const Duration age = context_.now - watch.view_since;
  if (kept.reset_demanded || kept.wanted.number > view.rewind.number) return Need::certain;
  // It admits no tenants until some reset finishes.
  if (keeper_.counts(shard) && !keeper_.serving(shard)) return Need::certain;
  if (keeper_.counts(shard) && keeper_.outlived_a_writer(kept)) return Need::certain;
  // Waiting out its predecessor first keeps the shard from standing still meanwhile.
  const bool behind =
      keeper_.counts(shard) ? kept.shelf.recorded().generation < view.generation : !keeper_.refilling(shard);
  if (behind && keeper_.outlived_predecessors() && (!view.opened || age > context_.lease_over(2))) {
    return Need::certain;
  }
  // No lease runs out so soon. This keeper just cannot hear the writer, and the shard must serve in between.
  if (keeper_.counts(shard) && age > context_.lease_over(3) && keeper_.misses_a_writer(kept))
    return Need::suspected;

  // Whoever runs the reset must have found a candidate by the time that another keeper asks for it.
  const bool in_sight = replacement(shard, context_.settings.lease, /*for_restore=*/true).has_value();
  if (!view.opened || age < context_.settings.lease) return Need::none;
  if (keeper_.does_without(shard, view.steward.node)) return Need::suspected;
  if (in_sight && replacement(shard, Duration{})) return Need::suspected;
  // With no host to take its seat, the copies that an absent keeper has are made again on the other four.
  // Only the steward knows which keepers have copies, and one whose disk has failed does nothing about it.
  const bool knows = watch.reset && watch.reset->phase() == Reset::Phase::open;
  for (std::size_t seat = 0; seat < keeper_count; ++seat) {
    const NodeId node = view.seats[seat].node;
    const bool relied_on = node == view.steward.node || (knows && watch.reset->relies_on(seat));
    if (relied_on && links_.away_for(node) > replace_after(context_, shard) + context_.settings.lease)
      return Need::certain;
  }
  return Need::none;
}

void Steward::consider(ShardId shard, KeptShard& kept, Watch& watch) {
  const Time now = context_.now;
  const View& view = directory_.view(shard);
  if (!seat_of(view.seats, context_.self.node)) return ask_for_leave(shard, kept, watch);
  if (!view.opened) finder_.seek(shard, !keeper_.intact(kept));
  std::size_t able = 0;
  for (const Seat& seat : view.seats) {
    links_.keep_leased(seat.node);
    able += links_.can_keep(seat.node) ? 1 : 0;
  }
  // A keeper that is cut off would suspect everyone, and its promise would stop the shard when it is back.
  const Need need = able >= quorum ? this->need(shard, kept, watch) : Need::none;
  watch.suspected_since = need == Need::suspected ? std::min(watch.suspected_since, now) : never;
  const bool seconded = watch.seconded_at != Time{} && now - watch.seconded_at < context_.timing.takeover;
  const bool certain =
      need == Need::certain ||
      (need == Need::suspected && (seconded || now - watch.suspected_since > context_.settings.lease));
  if (certain) watch.due_since = std::min(watch.due_since, now);
  if (need == Need::none && able == keeper_count && now < watch.seating_until)
    consider_seating(shard, kept, watch);
  if (need == Need::none && able == keeper_count) consider_spreading(shard, kept, watch);
  if (need == Need::none) consider_homing(shard, kept, watch);
  // It comes round before the keepers' heartbeats would stop.
  if (need == Need::none && able == keeper_count && at_rest(shard, watch))
    kept.calm_until = now + context_.timing.interest - 2 * context_.timing.tick;

  if (need == Need::suspected && links_.silent(view.steward) && !links_.superseded(view.steward))
    kept.steward_unreachable = true;

  const bool under_way =
      kept.promised > view.generation &&
      now - kept.recall_heard_at < context_.timing.takeover + links_.grace(kept.steward.node);
  // A spare cannot know whether its own recall is heeded.
  const bool unheeded = kept.steward == context_.self && context_.spare();
  if (need != Need::none && (!under_way || unheeded) &&
      now - watch.complained_at >= repeat_after(context_.timing.reply, keeper_.shards().size())) {
    watch.complained_at = now;
    const std::vector<Peer> missed = keeper_.missed_spares(kept);
    for (const Peer peer : missed) links_.note_missed(peer);
    for (const Seat& seat : view.seats) {
      if (seat.node != context_.self.node)
        links_.post(seat.node,
                    msg::Complain{shard, view, certain, kept.wanted, kept.steward_unreachable, missed});
    }
  }

  // The first reset needs all five, so it may as well wait for the keeper whose turn is first.
  const auto exists = [&](const Seat& seat) { return !context_.host(seat.node).lost; };
  const std::size_t needed =
      view.generation == Generation{} ? std::ranges::count_if(view.seats, exists) : quorum;
  if (able < needed) watch.due_since = never;
  if (watch.due_since == never || running_.contains(shard) || running_.size() >= concurrent_resets ||
      !my_turn(shard, kept, watch) || puts_off(shard, kept)) {
    return;
  }
  std::optional<Replacement> change =
      replacement(shard, context_.settings.lease, kept.wanted.number > view.rewind.number);
  // A shard stands still while a working keeper's pages are copied, so those go one at a time.
  if (change && links_.can_keep(view.seats[change->seat].node) && !running_.empty()) {
    if (need != Need::certain && !keeper_.misses_a_writer(kept)) return;
    change.reset();
  }
  start(shard, kept, watch, change);
}

void Steward::consider_seating(ShardId shard, const KeptShard& kept, Watch& watch) {
  // If it fails, the writer registers again, and must then be left to write.
  if (watch.seated_for == context_.era.lender || watch.due_since != never || !keeper_.serving(shard) ||
      running_.contains(shard) || running_.size() >= concurrent_resets) {
    return;
  }
  const auto change = seat_for_writer(context_, directory_, shard, kept);
  if (!change || links_.drained(change->by)) return;
  if (!links_.can_keep(change->by)) {
    links_.keep_in_touch(change->by);
    return notice(shard);
  }
  watch.seated_for = context_.era.lender;
  start(shard, kept, watch, change);
  watch.seating = true;
}

bool Steward::at_rest(ShardId shard, const Watch& watch) const {
  const View& view = directory_.view(shard);
  const auto leaves = [&](const Seat& seat) { return must_leave(seat.node); };
  return context_.now - watch.view_since > 2 * context_.timing.lease && context_.now >= watch.seating_until &&
         watch.due_since == never && keeper_.serving(shard) && (!watch.reset || made_whole(shard, watch)) &&
         directory_.at_home(shard) && std::ranges::none_of(view.seats, leaves);
}

bool Steward::made_whole(ShardId shard, const Watch& watch) const {
  return watch.reset && watch.reset->generation() == directory_.view(shard).generation &&
         watch.reset->mended() && watch.reset->caught_up().size() == keeper_count && keeper_.serving(shard);
}

void Steward::consider_homing(ShardId shard, const KeptShard& kept, Watch& watch) {
  const View& view = directory_.view(shard);
  if (context_.now < watch.home_at || watch.due_since != never || running_.contains(shard) ||
      !(view.steward == context_.self ? made_whole(shard, watch) : keeper_.serving(shard))) {
    return;
  }
  const auto move = homing_.next(shard, kept, running_.empty());
  if (move && std::ranges::all_of(view.seats, [&](const Seat& seat) { return links_.can_keep(seat.node); })) {
    start(shard, kept, watch, move);
    watch.seating = true;
  } else if (holds_writers_back(context_, directory_, shard, kept)) {
    notice(shard);  // As soon as a host has answered its first call.
  } else if (!follows_writer(context_, directory_, shard, kept)) {
    watch.home_at = context_.now + context_.timing.heartbeat;
  }
}

void Steward::consider_spreading(ShardId shard, const KeptShard& kept, Watch& watch) {
  const Time now = context_.now;
  const Duration lease = context_.settings.lease;
  const bool whole = made_whole(shard, watch);
  // The shard stands still while the leaver's pages are copied, and its tenants need time between two moves.
  const std::size_t at_once =
      kept.shelf.empty() ? concurrent_resets : 1 + pages_spread_at_once / context_.layout.shard_pages();
  if (!whole || now < watch.spread_at || watch.due_since != never || running_.size() >= at_once ||
      (kept.tenants.size() > 1 && now - watch.view_since < lease) ||
      follows_writer(context_, directory_, shard, kept)) {
    return;
  }
  const std::vector<Replacement> changes = directory_.spreadings(shard);
  const std::optional<Replacement> change = first_at_hand(changes);
  watch.spread_at = now + (change ? 8 * lease : context_.timing.reply);  // Until it is seen to have moved.
  if (!change) return;
  ++context_.counters.keepers_spread;
  start(shard, kept, watch, change);
  watch.seating = true;
}

// Whole racks may be down for weeks, so it calls only the best two, and now and then one of the rest.
std::optional<Replacement> Steward::first_at_hand(std::span<const Replacement> changes) {
  for (std::size_t index = 0; index < changes.size(); ++index) {
    const NodeId node = changes[index].by;
    const bool called = index < 2;
    if (called) links_.keep_in_touch(node);
    if (links_.drained(node)) continue;
    if (links_.can_keep(node) && links_.answered_since(node, context_.now - context_.settings.lease))
      return changes[index];
    if (called && links_.away_for(node) < context_.timing.interest)
      return std::nullopt;  // It may yet answer.
  }
  if (!changes.empty() && context_.now - probed_at_ > context_.timing.reply) {
    probed_at_ = context_.now;
    links_.keep_in_touch(changes[context_.random() % changes.size()].by);
  }
  return std::nullopt;
}

// Its old record would otherwise stay for ever, and so would its pages.
void Steward::ask_for_leave(ShardId shard, const KeptShard& kept, Watch& watch) {
  const View& view = directory_.view(shard);
  const View& recorded = kept.shelf.recorded();
  const bool outdated = recorded.generation == Generation{} || seat_of(recorded.seats, context_.self.node) ||
                        !kept.shelf.empty();
  if (!outdated || recorded.generation >= view.generation || kept.promised > view.generation ||
      context_.now - std::max(watch.view_since, watch.complained_at) < 3 * context_.settings.lease) {
    return;
  }
  watch.complained_at = context_.now;
  // The steward knows when every page has its copies. If it is gone, another keeper names its successor.
  for (const NodeId node : {view.steward.node, view.seats[context_.random() % keeper_count].node})
    links_.post(node, msg::Inquire{shard, {}});
}

void Steward::start(ShardId shard, const KeptShard& kept, Watch& watch, std::optional<Replacement> change) {
  const View& view = directory_.view(shard);
  const Generation highest = std::max({view.generation, kept.promised, watch.highest_refusal});
  const bool crowded = keeper_.counts(shard) && keeper_.crowded(kept);
  // A crowd comes back all at once, and would queue behind the copies. But if each of a series of resets held
  // those up, they would never be made.
  const Duration lease = context_.settings.lease;
  Duration rush = crowded && context_.now - watch.view_since > 3 * lease ? lease : Duration{};
  // Moved ranks fetch their pages first, if the copies are not due yet.
  if (const Duration away = change ? links_.away_for(view.seats[change->seat].node) : Duration{};
      goes_with_restore(context_, away) && !context_.host(view.seats[change->seat].node).lost)
    rush = std::max(rush, std::min(context_.settings.replace_after - lease - away, 3 * lease));
  watch.reset = std::make_unique<Reset>(context_, links_, directory_, finder_, shard,
                                        generation_after(highest, context_.self), change, crowded, rush,
                                        watch.setbacks);
  watch.seating = false;
  watch.started_at = context_.now;
  watch.versions = versions_in(shard, kept);
  running_.insert(shard);
}

// A keeper that has lost its disk must expect the most.
std::size_t Steward::versions_in(ShardId shard, const KeptShard& kept) const {
  const bool blank =
      kept.shelf.recorded().generation == Generation{} && directory_.view(shard).generation != Generation{};
  return blank ? context_.layout.shard_pages() : kept.shelf.size();
}

// Each phase of resets that began together falls in one turn, which for full shards would take seconds.
bool Steward::puts_off(ShardId shard, const KeptShard& kept) const {
  const bool awaited = (keeper_.counts(shard) && !keeper_.serving(shard)) || kept.reset_demanded ||
                       kept.wanted.number > directory_.view(shard).rewind.number ||
                       keeper_.outlived_a_writer(kept) || keeper_.misses_a_writer(kept);
  if (awaited || versions_in(shard, kept) == 0) return false;
  std::size_t versions = 0;
  for (const ShardId other : running_) {
    // An older one is waiting for something, perhaps for ever.
    const Watch& watch = watches_.at(other);
    if (context_.now - watch.started_at < context_.settings.lease + context_.grace)
      versions += watch.versions;
    if (versions >= context_.settings.versions_in_resets) return true;
  }
  return false;
}

// Keepers take turns in seat order, and stay with a steward that they hear from.
bool Steward::my_turn(ShardId shard, const KeptShard& kept, const Watch& watch) const {
  const View& view = directory_.view(shard);
  const auto goes_last = [&](NodeId node) {
    return context_.host(node).retired || links_.drained(node) || links_.suspect(node) ||
           kept.bars.distrusted(node, context_.now) ||
           (kept.steward_unreachable && node == view.steward.node);
  };
  int ahead = 0;
  bool before_me = true;
  // Going on round the seats keeps two stewards that are hard to reach from handing over to each other.
  const std::size_t first = kept.steward_unreachable ? seat_of(view.seats, view.steward.node).value_or(0) : 0;
  // A dead steward's shards have the same four other keepers, who share them out.
  const std::size_t turn = raw(shard) / context_.settings.founders;
  for (std::size_t step = 0; step < keeper_count; ++step) {
    const std::size_t place = step == 0 || first != 0 ? step : 1 + (step - 1 + turn) % (keeper_count - 1);
    const Seat& seat = view.seats[(first + place) % keeper_count];
    before_me = before_me && seat.node != context_.self.node;
    if ((before_me || goes_last(context_.self.node)) && links_.can_keep(seat.node) && !goes_last(seat.node) &&
        !links_.fading(links_.peer(seat.node)))
      ++ahead;
  }
  Time start = watch.due_since;
  // After a restart it cannot know whether it is distrusted. If so, another keeper answers its complaint
  // first.
  if (view.generation != Generation{} && !keeper_.counts(shard) && kept.wanted.number <= view.rewind.number)
    start += context_.timing.tick;
  const bool promised_other = kept.steward != Peer{} && kept.steward != context_.self;
  const bool unfinished = kept.promised > kept.served.generation || watch.highest_refusal > view.generation;
  if (unfinished && kept.recall_heard_at != Time{}) {
    start = std::max(start, kept.recall_heard_at +
                                (promised_other ? context_.timing.takeover : context_.timing.tick) +
                                links_.grace(kept.steward.node));
  }
  // Two stewards that cannot hear each other would outbid each other for ever.
  if (unfinished && watch.rival_heard_at != Time{})
    start = std::max(start, watch.rival_heard_at + context_.timing.takeover + context_.grace);
  return context_.now >= start + ahead * (context_.timing.resend + context_.grace / 2);
}

void Steward::drive(ShardId shard, Watch& watch) {
  if (!watch.reset) return;
  const bool opened = watch.reset->phase() == Reset::Phase::open;
  if (opened && !watch.reset->mended() && mending_.size() < concurrent_mendings) mending_.insert(shard);
  watch.reset->advance(keeper_.find(shard)->shelf,
                       mending_.contains(shard) ? concurrent_mendings / mending_.size() : 0);
  if (!opened && watch.reset->phase() == Reset::Phase::open && watch.reset->moved_a_seat()) {
    announcer_.announce(shard, !watch.seating);
    watch.spread_at = Time{};
    watch.call_offs.clear();
  }
  if (const auto slow = watch.reset->slow_newcomer();
      slow && !opened && watch.reset->phase() >= Reset::Phase::open)
    ++watch.call_offs[*slow];
  if (const auto obstacle = watch.reset->obstacle()) make_known(*obstacle, watch);
  if (watch.reset->phase() == Reset::Phase::abandoned) watch.reset.reset();
  const bool over = !watch.reset || watch.reset->phase() == Reset::Phase::open;
  if (over && running_.erase(shard) != 0 && watch.seating)
    homing_.rest_after(context_.now - watch.started_at);
  if (!watch.reset || watch.reset->mended()) mending_.erase(shard);
}

void Steward::make_known(const msg::Awaiting& obstacle, Watch& watch) {
  if (obstacle.kind == msg::Awaiting::Kind::diverged && !std::exchange(warned_of_divergence_, true)) {
    context_.ports.programs.note(
        Severity::warning,
        fmt::format(
            "shard {} stays closed, because a keeper's folder is from another copy of the cluster, or "
            "three have gone back in time; see `fdsm status`",
            raw(obstacle.shard)));
  }
  if (obstacle.kind != msg::Awaiting::Kind::diskless || context_.now - watch.told_at < context_.timing.resend)
    return;
  watch.told_at = context_.now;
  // Those that still wait will ask again.
  KeptShard& kept = *keeper_.find(obstacle.shard);
  for (const auto& [peer, request] : std::exchange(kept.applicants, {})) kept.waiting.insert(peer.node);
  for (const NodeId node : std::exchange(kept.waiting, {}))
    links_.post(node, msg::Ended{obstacle.shard, directory_.view(obstacle.shard).generation});
}

void Steward::advance() {
  if (!keeper_.keeping() || links_.stands_aside()) return;
  for (const ShardId shard : std::exchange(noticed_, {})) {
    KeptShard* kept = keeper_.find(shard);
    if (kept == nullptr) continue;
    Watch& watch = watches_[shard];
    const bool was_running = running_.contains(shard);
    drive(shard, watch);
    // A reset that has just opened has yet to tell this node's own keeper.
    if (!was_running) consider(shard, *kept, watch);
    ++context_.counters.kept_shards_looked_at;
  }
  announcer_.advance();
}

void Steward::tick() {
  const auto& shards = keeper_.shards();
  const bool troubled = links_.troubled() && !planted("calm-shard-ignores-links");
  auto next = shards.upper_bound(last_looked_at_);
  for (std::size_t count = 0; count < std::min(shards.size(), shards_a_tick); ++count, ++next) {
    if (next == shards.end()) next = shards.begin();
    last_looked_at_ = next->first;
    if (troubled || context_.now >= next->second.calm_until) notice(next->first);
  }
  // Mending may be waiting for a keeper that is away, so the others get their turn.
  if (mending_.size() == concurrent_mendings)
    mending_.erase(mending_.nth(context_.random() % concurrent_mendings));
}

void Steward::on(Peer from, const msg::Complain& complaint) {
  const bool behind = keeper_.correct(from.node, complaint.shard, complaint.view);
  KeptShard* kept = keeper_.find(complaint.shard);
  if (kept == nullptr) return;
  if (complaint.rewind.number > kept->wanted.number) kept->wanted = complaint.rewind;
  if (behind) return;
  if (!planted("suspect-renewed"))
    for (const Peer peer : complaint.missed) links_.note_missed(peer);
  kept->steward_unreachable = kept->steward_unreachable || complaint.steward_unreachable;
  Watch& watch = watches_[complaint.shard];
  watch.seconded_at = context_.now;
  if (complaint.certain) watch.due_since = std::min(watch.due_since, context_.now);
  notice(complaint.shard);
}

void Steward::on(Peer from, const msg::Inquire& inquiry) {
  const ShardId shard = inquiry.shard;
  const View& view = directory_.view(shard);
  KeptShard* kept = keeper_.find(shard);
  if (kept == nullptr || !seat_of(view.seats, context_.self.node)) {
    return links_.post(from.node, msg::Opened{shard, view});
  }
  const Skips::Verdict verdict = view.rewind.number < inquiry.rewind.number
                                     ? skips_.judge(shard, inquiry.rewind, from.node)
                                     : Skips::Verdict::reset;
  const std::uint32_t skipped = verdict == Skips::Verdict::skipped ? inquiry.rewind.number : 0;
  if (verdict == Skips::Verdict::reset) want(shard, inquiry.rewind);
  if (!(keeper_.serving(shard) || keeper_.refilling(shard)) ||
      std::max(view.rewind.number, skipped) < inquiry.rewind.number) {
    kept->waiting.insert(from.node);
    // Going by seats that have long been replaced, the sender could take the shard for lost.
    if (std::ranges::any_of(context_.hosts, &Host::lost)) links_.post(from.node, msg::Opened{shard, view});
    if (const Reset* reset = reset_of(shard);
        auto obstacle = reset != nullptr ? reset->obstacle() : std::nullopt)
      links_.post(from.node, std::move(*obstacle));
    return;
  }

  // A survey would take a keeper that has yet to confirm the move for missing. It asks again.
  if (const Watch& watch = watches_[shard]; watch.seating && view.steward == context_.self &&
                                            context_.now < watch.view_since + context_.timing.reply &&
                                            inquiry.spread == Time{} && !made_whole(shard, watch))
    return;

  msg::Standing standing{.shard = shard, .view = view, .spread = inquiry.spread, .skipped = skipped};
  const Reset* reset = reset_of(shard);
  if (reset != nullptr && reset->generation() == view.generation) {
    standing.mended =
        reset->mended() && watches_[shard].due_since == never && !keeper_.misses_a_writer(*kept);
    standing.present = reset->serving();
    standing.mended = standing.mended && standing.present == reset->caught_up();
    standing.copyless = reset->copyless();
  } else {
    for (const Seat& seat : view.seats) standing.present.push_back(links_.peer(seat.node));
  }
  std::erase_if(standing.present,
                [&](Peer peer) { return !links_.can_keep(peer.node) || links_.superseded(peer); });
  if (inquiry.spread != Time{}) return keeper_.witness_era(shard, from.node, std::move(standing));
  links_.post(from.node, std::move(standing));
}

void Steward::want(ShardId shard, const Rewind& restore) {
  KeptShard& kept = *keeper_.find(shard);
  if (restore.number <= kept.wanted.number) return;
  kept.wanted = restore;
  notice(shard);
}

void Steward::on(Peer from, const msg::Skip& skip) {
  if (!skips_.take(from, skip)) want(skip.shard, skip.restore);
}

void Steward::on(Peer from, const msg::Skipped& answer) {
  for (const NodeId asker : skips_.take(from, answer))
    on(links_.peer(asker), msg::Inquire{answer.shard, answer.restore});
}

Reset* Steward::reset_of(ShardId shard) {
  const auto watch = watches_.find(shard);
  if (watch == watches_.end() || !watch->second.reset) return nullptr;
  notice(shard);
  return watch->second.reset.get();
}

void Steward::on(Peer from, const msg::Recalled& recalled) {
  Reset* reset = reset_of(recalled.shard);
  if (reset == nullptr) return;
  if (recalled.refused) {
    Generation& highest = watches_[recalled.shard].highest_refusal;
    highest = std::max(highest, recalled.promised);
    if (recalled.rival_at_work && !keeper_.does_without(recalled.shard, from.node))
      watches_[recalled.shard].rival_heard_at = context_.now;
  }
  reset->on(from, recalled);
  directory_.learn(recalled.shard, recalled.view);
}

void Steward::on(Peer from, msg::Sealed sealed) {
  if (Reset* reset = reset_of(sealed.shard)) reset->on(from, std::move(sealed));
}

void Steward::on(Peer from, const msg::Accepted& accepted) {
  if (Reset* reset = reset_of(accepted.shard)) reset->on(from, accepted);
}

void Steward::on(Peer from, const msg::Left& left) {
  if (Reset* reset = reset_of(left.shard)) reset->on(from, left);
}

void Steward::on(Peer from, const msg::Fetched& fetched) {
  if (Reset* reset = reset_of(context_.layout.shard_of(fetched.page))) reset->on_mending(from, fetched);
}

void Steward::on(Peer from, const msg::Mended& mended) {
  if (Reset* reset = reset_of(context_.layout.shard_of(mended.page))) reset->on_mending(from, mended);
}

std::string Steward::describe() const {
  std::string text;
  for (const auto& [shard, watch] : watches_) {
    const KeptShard& kept = *keeper_.find(shard);
    if (keeper_.serving(shard) && watch.due_since == never && (!watch.reset || watch.reset->mended()))
      continue;
    text += fmt::format(
        "keeper of shard {}: view {:x}, promised {:x}, counts {}, drained {}, due {}, phase {}\n", raw(shard),
        raw(directory_.view(shard).generation), raw(kept.promised), keeper_.counts(shard), kept.drained,
        watch.due_since != never, watch.reset ? int{raw(watch.reset->phase())} : -1);
  }
  return text;
}

}  // namespace fdsm
