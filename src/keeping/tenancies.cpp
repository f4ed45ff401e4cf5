#include "keeping/tenancies.h"

#include <fmt/format.h>

#include <set>
#include <utility>

#include "core/invariant.h"
#include "core/planted.h"

namespace fdsm {
namespace {

/// A reader that holds nothing gives up its tenancy after this many leases.
constexpr int idle_leases = 20;
/// Hiding a page may copy it.
constexpr std::uint64_t pages_hidden_a_tick = 1024;
constexpr std::uint8_t most_wakings = 12;

template <class Value>
Value third_highest(std::array<Value, keeper_count> values) {
  std::ranges::sort(values, std::greater{});
  return values[(planted("lease-from-two") ? 2 : quorum) - 1];
}

template <class Kind>
std::optional<Subject> subject_of(const Layout& layout, const Kind& message) {
  if constexpr (requires { message.subject; }) return message.subject;
  if constexpr (requires { message.name; })
    return Subject{layout.lock_page(message.name), message.generation};
  return std::nullopt;
}

msg::Register request_of(ShardId shard, const Tenancy& tenancy) {
  return {shard,
          tenancy.view,
          tenancy.number,
          tenancy.bound(),
          tenancy.wants_to_write,
          tenancy.wanted_attempt,
          tenancy.seeks_seat};
}

}  // namespace

using State = Tenancy::State;

Tenancies::Tenancies(Context& context, Links& links, Directory& directory, Finder& finder)
    : context_(context),
      links_(links),
      directory_(directory),
      finder_(finder),
      tenancies_(context.layout.shards()),
      calm_until_(context.layout.shards()),
      wakings_(context.layout.shards()) {
  directory.follow([this](ShardId shard) { follow_view(shard); });
}

void Tenancies::begin(ShardId shard, bool writer) {
  auto& tenancy = tenancies_[raw(shard)] = std::make_unique<Tenancy>();
  tenancy->view = directory_.view(shard);
  tenancy->number = ++last_number_;
  tenancy->began = tenancy->used_at = context_.now;
  shards_.insert(shard);
  stir(shard, *tenancy);
  if (writer) return;
  tenancy->listed = roams();
  ++readers_;
}

// A restore ends all its tenancies at once, and its programs then read as they did before.
bool Tenancies::roams() const {
  return readers_ >= context_.settings.registered_reads || context_.now < roams_until_;
}

Time Tenancies::rest_due(ShardId shard, const Tenancy& tenancy) const {
  const Settings& settings = context_.settings;
  if (tenancy.wants_to_write || context_.hosts.size() <= settings.direct_peers || !roams()) return never;
  return tenancy.used_at + std::chrono::ceil<Duration>(settings.lease * settings.leases_before_rest *
                                                       (1 << wakings_[raw(shard)]));
}

void Tenancies::consider_resting(ShardId shard, Tenancy& tenancy) {
  const Settings& settings = context_.settings;
  if (tenancy.awaited || context_.now < rest_due(shard, tenancy) || hidden_pages_ >= pages_hidden_a_tick)
    return;
  if (!planted("rests-while-waiting") && std::ranges::any_of(occupants_, [&](const Occupant* occupant) {
        return occupant->expects_news(shard);
      }))
    return void(tenancy.used_at = context_.now);
  // Keepers would miss one that has registered.
  if (!tenancy.listed) return vacate(shard);
  ++context_.counters.rests;
  tenancy.resting = tenancy.lapsed = true;
  tenancy.own_expiry = Time{};
  calm_until_[raw(shard)] = context_.now + idle_leases * settings.lease;
  const std::uint64_t resident = context_.counters.resident_pages;
  for (Occupant* occupant : occupants_) occupant->withdraw(shard);
  hidden_pages_ += resident - context_.counters.resident_pages;
  INVARIANT(!holdings(shard).visible, "programs could still load from a shard that rests");
}

void Tenancies::wake(ShardId shard, Tenancy& tenancy) {
  if (!std::exchange(tenancy.resting, false)) return;
  ++context_.counters.wakings;
  if (wakings_[raw(shard)] < most_wakings) ++wakings_[raw(shard)];
  tenancy.used_at = context_.now;
  stir(shard, tenancy);
  ask(shard, tenancy, true);
}

void Tenancies::await(ShardId shard, Tenancy& tenancy) {
  tenancy.awaited = true;
  stir(shard, tenancy);
}

void Tenancies::stir(ShardId shard, Tenancy& tenancy) {
  if (std::exchange(calm_until_[raw(shard)], Time{}) >= restless_until_ || tenancy.began == context_.now)
    restless_until_ = Time{};
  if (tenancy.common_expiry == nullptr) return;
  tenancy.own_expiry = tenancy.expiry();
  tenancy.common_expiry = nullptr;
  common_lease_.leave(tenancy.view.seats, !tenancy.registers());
}

const Tenancy* Tenancies::obtain(ShardId shard, bool writer) {
  const Tenancy* granted = apply_for(shard, writer);
  Tenancy& tenancy = *tenancies_[raw(shard)];
  if (!writer || tenancy.writes) return granted;
  // Keepers turn other writers away from a shard that has skipped a restore, but this one has registered.
  if (tenancy.view.steward == context_.self && tenancy.view.opened && context_.behind(tenancy.view) &&
      !planted("skipped-shards-steward-writes")) {
    if (tenancy.state == State::active || !tenancy.bound()) outdated_.insert(shard);
    return nullptr;
  }
  tenancy.writes = true;
  return granted;
}

const Tenancy* Tenancies::apply_for(ShardId shard, bool writer) {
  auto& tenancy = tenancies_[raw(shard)];
  bool changed = !tenancy;
  if (changed) begin(shard, writer);
  tenancy->used_at = context_.now;
  if (tenancy->state == State::vacating || tenancy->state == State::released) return nullptr;
  if (writer && (!tenancy->wants_to_write || tenancy->wanted_attempt < context_.attempt)) {
    if (tenancy->common_expiry != nullptr) stir(shard, *tenancy);
    writers_ += tenancy->wants_to_write ? 0 : 1;
    tenancy->wants_to_write = changed = true;
    tenancy->wanted_attempt = context_.attempt;
    tenancy->seeks_seat = seat_seeker_.seeks(shard);
  }
  if (changed && !tenancy->resting) ask(shard, *tenancy, true);
  wake(shard, *tenancy);
  const bool enough = !writer || (tenancy->writer && tenancy->attempt >= context_.attempt);
  if (tenancy->state == State::active && enough) return tenancy.get();
  await(shard, *tenancy);
  return nullptr;
}

bool Tenancies::leased(ShardId shard) {
  Tenancy* tenancy = tenancies_[raw(shard)].get();
  if (tenancy == nullptr || tenancy->state != State::active) return false;
  wake(shard, *tenancy);
  // Programs were told that they may run until the deadline, so a shorter lease is of no use yet.
  const bool lasts = tenancy->expiry() > context_.now && tenancy->expiry() >= deadline_;
  if (!lasts) await(shard, *tenancy);
  return lasts;
}

const Tenancy* Tenancies::in(ShardId shard, Generation generation) const {
  const Tenancy* tenancy = find(shard);
  const bool holds = tenancy != nullptr &&
                     (planted("any-generation-accepted") || tenancy->view.generation == generation) &&
                     (tenancy->state == State::active || tenancy->state == State::vacating);
  return holds ? tenancy : nullptr;
}

bool Tenancies::about_to_steward(ShardId shard, Generation generation) const {
  const Tenancy* tenancy = find(shard);
  return tenancy != nullptr && !tenancy->bound() && tenancy->view.generation == generation &&
         tenancy->view.steward == context_.self;
}

void Tenancies::follow_view(ShardId shard) {
  const View& view = directory_.view(shard);
  if (Tenancy* tenancy = tenancies_[raw(shard)].get()) {
    if (!tenancy->bound()) {
      const bool known = !newer(view, tenancy->view);
      if (tenancy->view.generation != view.generation) tenancy->support = {};
      tenancy->view = view;
      if (!known) ask(shard, *tenancy, true);
    } else if (view.opened && view.generation > tenancy->view.generation) {
      end(shard);
    }
  }
  if (view.opened && view.steward == context_.self) apply_for(shard, true);
}

bool Tenancies::supported(const Tenancy& tenancy, std::size_t seat) const {
  const Tenancy::Support& support = tenancy.support[seat];
  const Promise promise = links_.promise(tenancy.view.seats[seat].node);
  return support.session != 0 && support.incarnation == promise.incarnation &&
         (planted("closed-session-renewed") || support.session == promise.session);
}

bool Tenancies::satisfied(const Tenancy& tenancy, std::size_t seat) const {
  const Tenancy::Support& support = tenancy.support[seat];
  return supported(tenancy, seat) && support.writer == tenancy.wants_to_write &&
         support.attempt == tenancy.wanted_attempt;
}

bool Tenancies::newly_dropped(const Tenancy& tenancy) const {
  return std::ranges::any_of(tenancy.view.seats, [&](const Seat& seat) {
    return links_.promise(seat.node).dropped_at > tenancy.asked_at;
  });
}

void Tenancies::ask_keeper(ShardId shard, const Tenancy& tenancy, NodeId keeper) {
  tenancy.registers() ? links_.post(keeper, request_of(shard, tenancy))
                      : subscriptions_.want(keeper, shard, tenancy.view);
}

void Tenancies::ask(ShardId shard, Tenancy& tenancy, bool everyone) {
  tenancy.asked_at = context_.now;
  if (tenancy.listed && everyone) unchecked_.insert(shard);
  for (std::size_t seat = 0; seat < keeper_count; ++seat) {
    const NodeId keeper = tenancy.view.seats[seat].node;
    links_.keep_leased(keeper);
    const bool silent = links_.silent(links_.peer(keeper));
    if (satisfied(tenancy, seat) || links_.stands_aside()) continue;
    if (everyone || (!silent && tenancy.reminders.admit(context_, links_, keeper, context_.timing.reply)))
      ask_keeper(shard, tenancy, keeper);
  }
  finder_.seek(shard);
}

void Tenancies::on(Peer from, const msg::Registered& registered) {
  Tenancy* tenancy = tenancies_[raw(registered.shard)].get();
  // The other keepers were asked too, and need not be asked again.
  if (tenancy != nullptr && !tenancy->bound() && tenancy->view.generation < registered.view.generation &&
      tenancy->number == registered.number &&
      std::ranges::equal(tenancy->view.seats, registered.view.seats, {}, &Seat::node, &Seat::node)) {
    tenancy->view = registered.view;
    tenancy->support = {};
  }
  directory_.learn(registered.shard, registered.view);
  tenancy = tenancies_[raw(registered.shard)].get();
  if (tenancy == nullptr || tenancy->number != registered.number) {
    // Nothing renews that registration, and a writer whose lease runs out ends its job's attempt.
    if (registered.accepted && registered.writer)
      links_.post(from.node, msg::Release{registered.shard, registered.view.generation, registered.number});
    return;
  }
  if (tenancy->view.generation != registered.view.generation) return;
  const auto seat = seat_of(tenancy->view.seats, from.node);
  if (!seat || tenancy->state == State::released) return;
  if (!registered.accepted) return vacate(registered.shard);
  if (tenancy->common_expiry != nullptr) stir(registered.shard, *tenancy);
  tenancy->support[*seat] = {from.incarnation, registered.session, registered.writer, registered.attempt};
  review(registered.shard, *tenancy);
}

void Tenancies::on(Peer from, const msg::Listing& listing) {
  for (const auto& [shard, generation] : subscriptions_.take(from, listing)) {
    const Tenancy* tenancy = in(shard, generation);
    if (tenancy == nullptr || !tenancy->listed) continue;
    // A keeper that has its registration recalls it by name.
    const auto seat = seat_of(tenancy->view.seats, from.node);
    if (!seat || supported(*tenancy, *seat)) continue;
    if (tenancy->state == State::active) ++context_.counters.listed_recalls;
    if (planted("list-confirmed-early")) continue;
    subscriptions_.hold(from.node, shard);
    vacate(shard);
  }
  for (const auto& [shard, view] : listing.views) {
    if (raw(shard) < tenancies_.size()) directory_.learn(shard, view);
  }
  for (const auto& [shard, generation] : subscriptions_.list_of(from.node)) {
    const Tenancy* tenancy = find(shard);
    if (tenancy == nullptr || tenancy->registers()) continue;
    if (tenancy->number <= listing.floor) vacate(shard);
    if (tenancy->awaited || tenancy->lapsed) unchecked_.insert(shard);
  }
}

void Tenancies::review(ShardId shard, Tenancy& tenancy) {
  if (tenancy.given_up) return;
  if (tenancy.resting) return;
  std::array<Time, keeper_count> until{};
  std::array<std::int64_t, keeper_count> rights{};
  for (std::size_t seat = 0; seat < keeper_count; ++seat) {
    const NodeId keeper = tenancy.view.seats[seat].node;
    const bool registered = supported(tenancy, seat);
    // Keepers end a writer's rights by its registration alone.
    const bool listed = tenancy.listed && !tenancy.writer &&
                        subscriptions_.covers(keeper, shard, tenancy.view, tenancy.number);
    if (!registered && !listed) continue;
    // It would take saves of what programs have computed under leases that only look good.
    if (!planted("stopped-clock-strangers") && !links_.obtain_witness(tenancy.view.seats[seat].node)) {
      unwitnessed_.insert(shard);
      continue;
    }
    until[seat] = registered ? links_.promise(keeper).until : subscriptions_.rely_on(keeper);
    if (!registered) continue;
    rights[seat] = tenancy.support[seat].writer ? std::int64_t{1} + tenancy.support[seat].attempt : 0;
  }
  if (third_highest(until) == Time{}) return;
  tenancy.own_expiry = std::max(tenancy.own_expiry, third_highest(until));
  if (planted("steward-without-lease") && tenancy.view.steward == context_.self)
    tenancy.own_expiry = context_.now + context_.settings.lease;
  if (!tenancy.bound()) {
    // A steward's pages need a reset when it goes, so it must never count as a mere reader.
    if (tenancy.view.steward == context_.self && third_highest(rights) == 0) return;
    tenancy.state = State::active;
    tenancy.active_since = context_.now;
    tenancy.awaited = true;
  }
  if (const std::int64_t right = third_highest(rights); right > 0) {
    tenancy.writer = true;
    tenancy.attempt = std::max(tenancy.attempt, static_cast<std::uint32_t>(right - 1));
  }
  if (tenancy.state == State::active && std::exchange(tenancy.awaited, false)) {
    for (Occupant* occupant : occupants_) occupant->resume(shard);
  }
}

void Tenancies::on(Peer from, const msg::Vacate& vacate) {
  if (vacate.tenant.peer != context_.self) return;
  Tenancy* tenancy = tenancies_[raw(vacate.shard)].get();
  // Keepers note the steward as a tenant before they know its number.
  const bool meant =
      tenancy != nullptr && (tenancy->number == vacate.tenant.number || vacate.tenant.number == 0);
  if (!meant || tenancy->view.generation > vacate.view.generation) {
    return links_.post(from.node, msg::Release{vacate.shard, vacate.view.generation, vacate.tenant.number});
  }
  if (tenancy->view.generation < vacate.view.generation) return directory_.learn(vacate.shard, vacate.view);
  tenancy->recalled_at = std::min(tenancy->recalled_at, context_.now);
  tenancy->gatherer = vacate.gathers ? std::optional{from.node} : std::nullopt;
  if (vacate.restores && !std::exchange(tenancy->restoring, true) && tenancy->state == State::vacating) {
    for (Occupant* occupant : occupants_) occupant->withdraw(vacate.shard);
  }
  if (postpones(vacate.shard, *tenancy, vacate.awaited))
    return links_.post(from.node, msg::Postponed{vacate.shard, vacate.view.generation});
  if (tenancy->state == State::active) ++context_.counters.recalls;
  this->vacate(vacate.shard);
}

// Outsiders name the shards that they wait for only while such a job holds the block. Launchers do not, and
// need the first shard, which has the job record.
bool Tenancies::postpones(ShardId shard, const Tenancy& tenancy, bool awaited) {
  if (tenancy.lapsed || context_.era.exclusive % 2 == 0) return false;
  return tenancy.state == State::active && !awaited && shard != ShardId{0} &&
         !planted("recalls-all-at-once") && !recall_line_.lets_through(shard, holdings(shard).pages);
}

void Tenancies::on(Peer from, const msg::Leave& leave) {
  if (const Tenancy* tenancy = find(leave.shard);
      tenancy != nullptr && tenancy->bound() && tenancy->view.generation <= leave.generation) {
    if (tenancy->state == State::active) vacate(leave.shard);
    if (holdings(leave.shard).visible) return;
  }
  links_.post(from.node, msg::Left{leave.shard, leave.generation});
}

void Tenancies::vacate(ShardId shard) {
  Tenancy* tenancy = tenancies_[raw(shard)].get();
  if (tenancy == nullptr || tenancy->state == State::vacating) return;
  if (tenancy->state == State::released) return tell_released(shard, *tenancy);
  tenancy->state = State::vacating;
  stir(shard, *tenancy);
  vacating_.insert(shard);
  recall_line_.begin(shard, holdings(shard).pages);
  for (Occupant* occupant : occupants_) occupant->withdraw(shard);
}

void Tenancies::ask_again(ShardId shard, NodeId keeper) {
  const Tenancy* tenancy = find(shard);
  if (tenancy != nullptr && !tenancy->bound() && tenancy->asked_at != context_.now &&
      !links_.stands_aside() && seat_of(tenancy->view.seats, keeper))
    ask_keeper(shard, *tenancy, keeper);
}

bool Tenancies::advance() {
  if (std::exchange(attempt_, context_.attempt) != context_.attempt) {
    ranks_since_ = context_.now;
    // Until its keepers have answered, any long pause ends the attempt.
    for (const ShardId shard : shards_) {
      if (find(shard)->resting) continue;
      stir(shard, *tenancies_[raw(shard)]);
      for (const Seat& seat : find(shard)->view.seats) links_.ping(seat.node);
    }
  }
  bool worked = !outdated_.empty();
  for (const ShardId shard : std::exchange(outdated_, {})) vacate(shard);
  if (std::exchange(clock_ran_until_, links_.clock_ran_until()) != links_.clock_ran_until()) {
    for (const ShardId shard : std::exchange(unwitnessed_, {})) unchecked_.insert(shard);
  }
  for (const ShardId shard : std::exchange(unchecked_, {})) {
    Tenancy* tenancy = tenancies_[raw(shard)].get();
    if (tenancy != nullptr && tenancy->state != State::released) review(shard, *tenancy);
    worked = true;
  }
  for (std::size_t index = 0; index < vacating_.size();) {
    const ShardId shard = *vacating_.nth(index);
    if (holdings(shard).unsaved) {
      ++index;
      continue;
    }
    worked = true;
    vacating_.erase(shard);
    recall_line_.end(shard);
    Tenancy& tenancy = *tenancies_[raw(shard)];
    tenancy.state = State::released;
    if (tenancy.listed) subscriptions_.release(shard, tenancy.view.seats);
    tell_released(shard, tenancy);
    // A writer's pages have no owner now. It takes no further part in this generation.
    if (tenancy.wants_to_write && tenancy.view.opened) {
      for (Occupant* occupant : occupants_) occupant->forfeit(shard);
    } else {
      end(shard);
    }
  }
  for (; const auto shard = recall_line_.next(); worked = true) {
    ++context_.counters.recalls;
    vacate(*shard);
  }
  subscriptions_.advance();
  return worked;
}

bool Tenancies::holds_up_recall(const Tenancy& tenancy) const {
  // The recall may be the first sign that keepers are back, and they are given time to answer.
  if (!tenancy.lapsed || context_.now - context_.timing.reply - context_.grace < tenancy.recalled_at)
    return false;
  const auto silent = [&](const Seat& seat) { return links_.silent(links_.peer(seat.node)); };
  return std::cmp_greater(std::ranges::count_if(tenancy.view.seats, silent), keeper_count - quorum);
}

// The keepers that still hear it cannot know that its lease has run out. Its saves go on until they seal.
void Tenancies::give_up(ShardId shard, Tenancy& tenancy) {
  tenancy.given_up = true;
  for (const Seat& seat : tenancy.view.seats) {
    if (!links_.silent(links_.peer(seat.node)))
      links_.post(seat.node, msg::Evict{shard, tenancy.view.generation, {context_.self, tenancy.number}});
  }
}

void Tenancies::tell_released(ShardId shard, Tenancy& tenancy) {
  if (!tenancy.registers()) return;
  tenancy.asked_at = context_.now;
  const msg::Release release{shard, tenancy.view.generation, tenancy.number, tenancy.wants_to_write};
  if (tenancy.gatherer) return links_.post(*tenancy.gatherer, release);
  for (const Seat& seat : directory_.view(shard).seats) links_.post(seat.node, release);
}

void Tenancies::end(ShardId shard) {
  ending_after_ = last_restore(shard);
  if (find(shard)->listed) subscriptions_.release(shard, find(shard)->view.seats);
  stir(shard, *tenancies_[raw(shard)]);
  writers_ -= find(shard)->wants_to_write ? 1 : 0;
  tenancies_[raw(shard)].reset();
  shards_.erase(shard);
  vacating_.erase(shard);
  recall_line_.end(shard);
  for (Occupant* occupant : occupants_) occupant->forfeit(shard);
  const Occupant::Holdings left = holdings(shard);
  INVARIANT(!left.visible && !left.unsaved, "pages or saves outlasted their tenancy");
  for (Occupant* occupant : occupants_) occupant->resume(shard);
}

Occupant::Holdings Tenancies::holdings(ShardId shard) const {
  Occupant::Holdings all;
  for (const Occupant* occupant : occupants_) {
    const Occupant::Holdings some = occupant->holdings(shard);
    all = {all.anything || some.anything, all.visible || some.visible, all.unsaved || some.unsaved,
           all.pages + some.pages};
  }
  return all;
}

void Tenancies::watch(ShardId shard, Tenancy& tenancy) {
  const Time now = context_.now;
  ++context_.counters.tenancies_looked_at;
  if (tenancy.common_expiry != nullptr) stir(shard, tenancy);
  if (tenancy.resting) {
    calm_until_[raw(shard)] = now + idle_leases * context_.settings.lease;
    if (!holdings(shard).anything) vacate(shard);
    return;
  }
  for (const Seat& seat : tenancy.view.seats) links_.keep_leased(seat.node);
  if (tenancy.state == State::released) {
    // A steward that is at work says when the shard opens.
    const bool expected = tenancy.gatherer && links_.responsive(*tenancy.gatherer);
    if (now - tenancy.asked_at <
        (expected ? context_.settings.lease * 2 / 3 + context_.grace : context_.timing.resend))
      return;
    tenancy.gatherer.reset();
    return tell_released(shard, tenancy);
  }

  // A review wakes those who wait, and they say so again only later in the turn.
  const bool awaited = tenancy.awaited;
  review(shard, tenancy);
  const bool hurry = awaited || tenancy.expiry() < now + context_.lease_over(3);
  // An overloaded node repeats itself less often, but a keeper that has ended its leases is news.
  const Duration grace =
      !planted("strain-delays-news") && newly_dropped(tenancy) ? Duration{} : context_.grace;
  if (now - tenancy.asked_at >= (hurry ? context_.timing.reply : context_.timing.interest) + grace / 2)
    ask(shard, tenancy, false);
  if (tenancy.active_since == Time{}) return;

  // Its keepers may never have heard that this node has ranks, and would pass it over without a thought.
  if (attempt_ != 0 && tenancy.expiry() < std::min(now, ranks_since_ + context_.timing.lease) &&
      !planted("unheard-rank-runs-on") && holdings(shard).visible)
    context_.learn({.ended = attempt_});

  // A short lapse only stops programs. After that the shard's pages are hidden, so that they can go on.
  // To hide gigabytes in one turn would keep the node from hearing that its leases have been renewed.
  const bool lapsed = tenancy.expiry() + context_.lease_over(6) + context_.grace < now &&
                      (tenancy.lapsed || lapsed_pages_ < context_.settings.pages_in_recalls);
  if (lapsed && !tenancy.lapsed) {
    ++context_.counters.lapses;
    lapsed_pages_ += holdings(shard).pages;
    if (tenancy.state == State::vacating) recall_line_.end(shard);
  }
  tenancy.lapsed = lapsed;
  if (lapsed && holdings(shard).visible) {
    for (Occupant* occupant : occupants_) occupant->withdraw(shard);
  }
  // Once it reaches three keepers again its saves can finish, and they should not seal ahead of those.
  if (holds_up_recall(tenancy)) give_up(shard, tenancy);
  if (tenancy.state != State::active) return;

  if (!tenancy.awaited) {
    calm_until_[raw(shard)] =
        std::min(tenancy.expiry() - context_.lease_over(2), now + context_.lease_over(3));
  }
  const bool idle = !tenancy.wants_to_write && now - tenancy.used_at > idle_leases * context_.settings.lease;
  idle && !holdings(shard).anything ? vacate(shard) : consider_resting(shard, tenancy);
  if (shards_.size() > context_.settings.registered_reads) share_lease(shard, tenancy);
}

void Tenancies::share_lease(ShardId shard, Tenancy& tenancy) {
  if (tenancy.state != State::active || tenancy.awaited || tenancy.lapsed || tenancy.given_up) return;
  const Seats& seats = tenancy.view.seats;
  for (std::size_t seat = 0; seat < keeper_count; ++seat) {
    const bool sound = tenancy.registers()
                           ? satisfied(tenancy, seat)
                           : subscriptions_.covers(seats[seat].node, shard, tenancy.view, tenancy.number);
    if (!sound && !planted("common-lease-without-support")) return;
  }
  if (!common_lease_.join(seats, !tenancy.registers(), tenancy.own_expiry)) return;
  ++context_.counters.leases_shared;
  tenancy.common_expiry = &common_lease_.expiry();
  // Only its want of use remains to be looked at.
  const Time now = context_.now;
  const Duration lease = context_.settings.lease;
  const Time idle_at =
      tenancy.wants_to_write ? never : std::max(tenancy.used_at + idle_leases * lease, now + 4 * lease);
  calm_until_[raw(shard)] = std::max(std::min(idle_at, rest_due(shard, tenancy)), calm_until_[raw(shard)]);
}

void Tenancies::tend_common_lease() {
  if (const NodeBits failing = common_lease_.failing_keepers(); !failing.words.empty()) {
    for (const ShardId shard : shards_) {
      Tenancy& tenancy = *tenancies_[raw(shard)];
      if (tenancy.common_expiry != nullptr &&
          std::ranges::any_of(tenancy.view.seats, [&](const Seat& seat) { return failing.has(seat.node); }))
        stir(shard, tenancy);
    }
  }
  common_lease_.extend();
}

const std::vector<ShardId>& Tenancies::restless() {
  if (context_.now < restless_until_) return restless_;
  restless_until_ = context_.now + context_.settings.lease;
  restless_.clear();
  std::ranges::copy_if(shards_, std::back_inserter(restless_),
                       [&](ShardId shard) { return calm_until_[raw(shard)] < restless_until_; });
  return restless_;
}

void Tenancies::tick() {
  hidden_pages_ = lapsed_pages_ = 0;
  if (context_.now >= next_count_) {
    next_count_ = context_.now + context_.timing.heartbeat;
    readers_ = shards_.size() - writers_;
    if (readers_ >= context_.settings.registered_reads)
      roams_until_ = context_.now + idle_leases * context_.settings.lease;
  }
  // Its leases are about to run out, and nobody need wait for that.
  if (links_.stands_aside()) {
    for (const ShardId shard : std::vector(shards_.begin(), shards_.end())) {
      if (const Tenancy* tenancy = find(shard); tenancy != nullptr && tenancy->state == State::active)
        vacate(shard);
    }
  }
  tend_common_lease();
  for (const ShardId shard : std::vector(restless())) {
    if (context_.now < calm_until_[raw(shard)]) continue;
    if (Tenancy* tenancy = tenancies_[raw(shard)].get()) watch(shard, *tenancy);
  }
  subscriptions_.tick();
  context_.counters.tenancies = shards_.size();
  if (context_.now >= next_report_) report_unreachable();
}

// Two tenants can each keep their leases although they have found no way to each other.
void Tenancies::report_unreachable() {
  std::set<std::pair<ShardId, Peer>> reported;
  for (const auto& [peer, message] : links_.stranded()) {
    const auto subject =
        std::visit([&](const auto& kind) { return subject_of(context_.layout, kind); }, *message);
    if (!subject) continue;
    const ShardId shard = context_.layout.shard_of(subject->page);
    const Tenancy* tenancy = in(shard, subject->generation);
    if (tenancy == nullptr || !reported.emplace(shard, peer).second) continue;
    for (const Seat& seat : tenancy->view.seats)
      links_.post(seat.node, msg::Unreachable{shard, subject->generation, peer});
  }
  next_report_ = context_.now + (reported.empty() ? context_.timing.tick : context_.timing.resend);
}

// No shard that has had a writer in the attempt skips a restore, and its reset waits for that writer's lease.
Time Tenancies::hold_off_restores() {
  Time until{};
  for (const ShardId shard : shards_) {
    const Tenancy& tenancy = *find(shard);
    if (tenancy.state == State::active && tenancy.writer && tenancy.attempt == context_.attempt &&
        !tenancy.given_up)
      until = std::max(until, tenancy.expiry());
    if (until >= context_.now + context_.lease_over(3)) return until;
  }
  obtain(ShardId{0}, true);
  return until;
}

void Tenancies::extend_deadline() {
  Time deadline = context_.now + context_.lease_over(3);
  if (!common_lease_.empty()) deadline = std::min(deadline, common_lease_.expiry());
  for (const ShardId shard : restless()) {
    if (context_.now < calm_until_[raw(shard)] || find(shard) == nullptr) continue;
    const Time expiry = find(shard)->expiry();
    if (expiry < deadline && holdings(shard).visible) deadline = expiry;
  }
  if (deadline <= deadline_) return;
  deadline_ = deadline;
  context_.ports.memory.set_deadline(deadline);
}

std::string Tenancies::describe() const {
  std::string text;
  for (const ShardId shard : shards_) {
    const Tenancy& tenancy = *find(shard);
    if (tenancy.state == State::active && !tenancy.awaited && !tenancy.lapsed) continue;
    text += fmt::format("tenancy of shard {}: state {}, generation {:x}, writer {}/{}, lease left {} ms\n",
                        raw(shard), raw(tenancy.state), raw(tenancy.view.generation), tenancy.writer,
                        tenancy.wants_to_write, (tenancy.expiry() - context_.now).count() / 1'000'000);
  }
  return text;
}

}  // namespace fdsm
