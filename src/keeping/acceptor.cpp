// A keeper during a reset: recall, seal, mend, accept, open.
#include "keeping/keeper.h"

#include "core/planted.h"

namespace fdsm {
namespace {

/// A tenant that is still saving keeps its lease through a recall for at most this many leases.
constexpr int recall_cap = 20;
/// A keeper names at most so many starts that have yet to give it a record.
constexpr std::size_t most_starts = 16;

bool knows_start(const KeptShard& kept) {
  const Generation start = kept.recalled_from.unanimous;
  if (planted("any-seal-knows-a-start")) return kept.sealed >= start;
  return kept.shelf.recorded().unanimous == start || std::ranges::count(kept.starts, start) != 0;
}

// A leaver gets no record of a reset in which it has vouched, so its word must not also count for a rival
// set.
Generation admitted_for_recall(const KeptShard& kept) {
  const View& base = kept.recalled_from;
  if (planted("leaver-counts-for-both-sets")) return kept.admitted;
  return base.generation < kept.vouched_in && base.seats != kept.vouched_for ? Generation{} : kept.admitted;
}

/// As take_seat() has marked it.
Generation blank_until(const KeptShard& kept) {
  const View& recorded = kept.shelf.recorded();
  return recorded.generation == Generation{} ? recorded.seats[0].since : Generation{};
}

// Any start that it has sealed for may have left a record on another keeper, so a later seal must not hide
// it.
void note_starts(KeptShard& kept, const msg::Seal& seal, NodeId self) {
  const View& base = kept.recalled_from;
  const auto seat = seat_of(base.seats, self);
  const bool newcomer = !seat || base.seats[*seat].since > base.unanimous;
  const auto not_current = [&](Generation start) { return start != base.unanimous; };
  std::erase_if(kept.starts, [&](Generation start) {
    return not_current(start) && start <= kept.shelf.recorded().unanimous;
  });
  if (newcomer && !knows_start(kept)) kept.starts.push_back(base.unanimous);
  if (seal.start) kept.starts.push_back(seal.generation);
  while (kept.starts.size() > most_starts) kept.starts.erase(std::ranges::find_if(kept.starts, not_current));
}

}  // namespace

bool Keeper::does_without(ShardId shard, NodeId node) const {
  const auto at_hand = [&](const Seat& seat) {
    return links_.can_keep(seat.node) && !links_.suspect(seat.node);
  };
  if (!links_.suspect(node) || !counts(shard)) return false;
  // After restarts a reset may need all five, and keepers may suspect each other's stewards.
  const bool stuck =
      !serving(shard) && context_.now > shards_.at(shard).promised_at + 2 * context_.settings.lease;
  return !stuck &&
         std::cmp_greater_equal(std::ranges::count_if(directory_.view(shard).seats, at_hand), quorum);
}

void Keeper::on(Peer from, const msg::Recall& recall) {
  if (!keeping_) return;
  directory_.learn(recall.shard, recall.view);
  KeptShard& kept = shard(recall.shard);
  const bool repeated =
      recall.generation == kept.promised && (planted("generation-used-twice") || from == kept.steward);
  // The shard would stand still for as long as each phase took to cross its link. But a node
  // heeds itself: the others may be following it, and it cannot take over from itself.
  if (!repeated && (planted("suspect-ignores-itself") || from.node != context_.self.node) &&
      does_without(recall.shard, from.node) && !planted("suspect-steward"))
    return;
  // A steward that has missed a view could bring back keepers that were replaced.
  const bool behind = directory_.view(recall.shard).generation > recall.view.generation;
  if (!repeated && (behind || (!planted("promise-not-kept") && recall.generation <= kept.promised))) {
    return answer_recall(recall.shard, kept, from.node, recall.generation, true);
  }
  // A steward that hears no answer gets no further, however often it repeats itself.
  kept.recall_heard_at =
      repeated ? std::max(kept.recall_heard_at, links_.listened_until(from.node)) : context_.now;
  if (!repeated) {
    if (kept.promised <= kept.served.generation || kept.steward == Peer{}) kept.promised_at = context_.now;
    kept.promised = recall.generation;
    kept.steward = from;
    kept.recalled_from = recall.view;
    if (!recall.view.opened && !seat_of(recall.view.seats, context_.self.node) &&
        admitted_for_recall(kept) != Generation{}) {
      kept.vouched_in = recall.generation;
      kept.vouched_for = recall.view.seats;
    }
    kept.gathering = recall.gathers;
    kept.vacates = {};
    kept.next_vacate =
        context_.now +
        (recall.gathers && from != context_.self ? context_.timing.takeover + context_.grace : Duration{});
  }
  const bool was_drained = kept.drained;
  if (kept.promised > kept.served.generation) drain(recall.shard, kept);
  if (was_drained || !kept.drained) answer_recall(recall.shard, kept, from.node, recall.generation, false);
}

void Keeper::drain(ShardId id, KeptShard& kept) {
  if (kept.drained) return;
  const Time now = context_.now;
  const Duration lease = context_.settings.lease;
  const bool remind = now >= kept.next_vacate;
  if (remind) kept.next_vacate = now + context_.timing.resend + context_.grace / 4;
  const bool gathers = kept.gathering && kept.steward == context_.self;
  const Time began = std::max(kept.promised_at, kept.postponed_at);
  const Duration idle = now - std::max(began, kept.saved_at);
  const bool awaited = now < kept.awaited_until && !planted("awaited-recall-waits-its-turn");

  // If that loss has ended the tenant's attempt, the next one's restore would only wait for its saves.
  const bool restores = kept.wanted.number > kept.served.rewind.number || context_.behind(kept.served) ||
                        (remind && misses_a_writer(kept));

  const auto too_slow = [&](NodeId node) {
    // It has nothing to save, and the whole job would wait for as long as any of its heartbeats got through.
    if (links_.suspect(node)) return now - kept.promised_at > context_.timing.tick + context_.grace;
    const Duration limit =
        lease + (planted("recall-convicts") ? Duration{} : links_.patience(node, kept.promised_at));
    return idle > limit || now - began > std::max(limit, recall_cap * lease);
  };
  bool drained = counts(id) || outlived_predecessors();
  if (!subscribers_.recall(id, too_slow) && !planted("subscribers-not-awaited")) drained = false;
  bool expects_more = false;
  for (auto& [tenant, registration] : kept.tenants) {
    if (over(tenant, registration)) continue;
    if (planted("renewed-past-a-recall") && !remind) continue;
    drained = false;
    expects_more = expects_more || !links_.fading(tenant);
    if (remind && kept.vacates.admit(context_, links_, tenant.node, context_.timing.resend))
      links_.post(tenant.node,
                  msg::Vacate{id, kept.served, {tenant, registration.number}, gathers, restores, awaited});
    if (too_slow(tenant.node)) links_.close_session(tenant, registration.session);
  }
  if (gathers && (remind || !expects_more)) pass_on_releases(id, kept, !expects_more);
  if (!drained) return;
  kept.drained = true;
  answer_recall(id, kept, kept.steward.node, kept.promised, false);
}

void Keeper::on(Peer /*from*/, const msg::Postponed& postponed) {
  KeptShard* kept = find(postponed.shard);
  if (kept != nullptr && kept->recalling() && postponed.generation == kept->served.generation &&
      !planted("postponed-recall-convicts"))
    kept->postponed_at = context_.now;
}

void Keeper::on(Peer /*from*/, const msg::Expedite& expedite) {
  KeptShard* kept = find(expedite.shard);
  if (kept == nullptr) return;
  const Time until = context_.now + context_.timing.interest + context_.grace;
  const bool news = std::exchange(kept->awaited_until, until) <= context_.now;
  if (!news || !keeping_ || !kept->recalling() || kept->postponed_at < kept->promised_at) return;
  kept->next_vacate = Time{};
  drain(expedite.shard, *kept);
}

// Five keepers that each recall hundreds of tenants from each of hundreds of shards fill the network for
// seconds.
void Keeper::pass_on_releases(ShardId id, KeptShard& kept, bool last) {
  kept.gathering = !last;
  msg::Released released{id, kept.served.generation, {}, last};
  for (const auto& [tenant, registration] : kept.tenants) {
    if (registration.state == Registration::State::released)
      released.tenants.push_back({tenant, registration.number});
  }
  for (const Seat& seat : kept.served.seats) {
    if (seat.node != context_.self.node) links_.post(seat.node, released);
  }
}

void Keeper::on(Peer /*from*/, const msg::Released& released) {
  KeptShard* kept = find(released.shard);
  if (kept == nullptr || released.generation != kept->served.generation) return;
  for (const Tenant& tenant : released.tenants) kept->release(tenant);
  // Any that are left are unknown to the steward, or cannot hear it.
  if (released.last) kept->next_vacate = Time{};
  if (kept->recalling()) drain(released.shard, *kept);
}

void Keeper::answer_recall(ShardId id, const KeptShard& kept, NodeId to, Generation generation,
                           bool refused) {
  msg::Recalled answer{.shard = id,
                       .generation = generation,
                       .promised = kept.promised,
                       .refused = refused,
                       .rival_at_work = refused && kept.recalling() && kept.steward.node != to &&
                                        context_.now - kept.recall_heard_at < context_.timing.takeover,
                       .view = directory_.view(id),
                       .admitted = admitted_for_recall(kept),
                       .intact = intact(kept),
                       .blank_until = blank_until(kept),
                       .first_start = first_start_,
                       .prepared = prepared(kept) && kept.offer_ticket <= committed_,
                       .drained = kept.drained,
                       .wanted = kept.wanted,
                       .seated_by = kept.seated_by,
                       .seats_before = kept.seats_before,
                       .knows_start = knows_start(kept),
                       .recorded = kept.shelf.recorded().generation,
                       .unanimous = kept.shelf.recorded().unanimous,
                       .knows_seats = kept.shelf.recorded().seats == kept.recalled_from.seats &&
                                      kept.seats_ticket <= committed_};
  // A writer that has lapsed in a young generation may still hold locks under its lease on the one before.
  if (planted("lock-freed-under-an-earlier-lease") ||
      context_.now > kept.served_since + context_.lease_with_drift())
    answer.served = kept.served.generation;
  const auto pass_over = [&](Peer peer, std::uint64_t number = 0) {
    if (const std::uint32_t attempt = links_.attempt_of(peer))
      answer.passed_over.push_back({{peer, number}, attempt});
  };
  if (!planted("subscribers-passed-in-silence"))
    std::ranges::for_each(subscribers_.passed_over(id), pass_over);
  for (const auto& [tenant, registration] : kept.tenants) {
    if (registration.ran_out()) pass_over(tenant, registration.number);
    if (registration.state == Registration::State::released) {
      answer.released.push_back({tenant, registration.number});
    } else if (registration.state == Registration::State::run_out && registration.writer) {
      answer.lost.push_back({{tenant, registration.number}, registration.attempt});
    }
  }
  links_.post(to, std::move(answer));
}

void Keeper::on(Peer from, const msg::Seal& seal) {
  KeptShard* kept = find(seal.shard);
  if (planted("seal-from-later-incarnation") && kept != nullptr)
    kept->promised = std::max(kept->promised, seal.generation);
  if (!keeping_ || kept == nullptr ||
      (!planted("seal-from-later-incarnation") && seal.keeper != context_.self.incarnation) ||
      (!planted("promise-not-kept") && seal.generation != kept->promised)) {
    return;
  }
  kept->recall_heard_at = context_.now;
  if (!seal.outdated) adopt_found_eras(*kept);
  if (kept->sealed < seal.generation) {
    if (!prepared(*kept)) kept->offer_ticket = ticket_;
    if (!seat_of(kept->recalled_from.seats, context_.self.node)) take_seat(seal.shard, *kept);
    kept->sealed = seal.generation;
    note_starts(*kept, seal, context_.self.node);
    note_move(*kept, seal.generation, seal.movers);
    store_seal(seal.shard, *kept);
  }
  msg::Sealed sealed{seal.shard, seal.generation};
  kept->shelf.report(sealed, context_.era);
  kept->lost_bytes = false;
  reply_when_durable(from.node, std::move(sealed));
}

void Keeper::take_seat(ShardId id, KeptShard& kept) {
  if (kept.recalled_from.opened) {
    kept.seated_by = kept.promised;
    kept.seats_before = kept.recalled_from.seats;
  }
  if (planted("old-loss-counted")) return;
  if (intact(kept)) return;
  // If it crashed before the record came, a disk that was lost long ago would seem to have been this shard's.
  Record mark;
  mark.view.seats[0] = {context_.self.node, kept.promised};
  context_.ports.disk.put_record(id, mark);
  kept.shelf.recover(mark);
}

// A record that it has got since, such as a farewell, takes nothing away from that seal.
bool Keeper::prepared(const KeptShard& kept) {
  if (planted("farewell-voids-late-seal") && kept.seated_by <= kept.shelf.recorded().generation) return false;
  return kept.seated_by > Generation{} && kept.seats_before == kept.recalled_from.seats && knows_start(kept);
}

bool Keeper::intact(const KeptShard& kept) const {
  const View& recorded = kept.shelf.recorded();
  return intact_ || recorded.generation != Generation{} || recorded.seats[0].since != Generation{};
}

void Keeper::on(Peer from, const msg::Mend& mend) {
  KeptShard* kept = find(context_.layout.shard_of(mend.page));
  if (!keeping_ || kept == nullptr || mend.generation < kept->promised) return;
  // Once the record is here, a version that it lacks has been superseded.
  if (kept->shelf.recorded().generation < mend.generation ||
      kept->shelf.find(mend.page, mend.version) != nullptr) {
    store_era(context_.layout.shard_of(mend.page), *kept);
    kept->shelf.store(packer_.pack({mend.page, mend.version}, mend.body));
  }
  reply_when_durable(from.node, msg::Mended{mend.generation, mend.page, mend.version});
}

void Keeper::on(Peer from, const msg::Accept& accept) {
  const View& view = accept.view;
  KeptShard& kept = shard(accept.shard);
  if (!keeping_ ||
      (!planted("promise-not-kept") && view.generation < std::max(kept.promised, kept.served.generation)))
    return;
  kept.recall_heard_at = context_.now;
  if (kept.shelf.recorded().generation < view.generation) {
    kept.promised = kept.sealed = view.generation;
    kept.steward = from;
    Record record{view, accept.era};
    for (const VersionRun& run : accept.versions)
      run.for_each([&](PageId page) { record.versions.push_back({page, run.version}); });
    overwrite_found_eras();
    kept.found_era.reset();
    if (note_move(kept, view.generation, accept.movers)) store_seal(accept.shard, kept);
    if (kept.shelf.recorded().seats != view.seats) kept.seats_ticket = ticket_;
    context_.ports.disk.put_record(accept.shard, record);
    kept.shelf.apply(record);
    directory_.learn(accept.shard, view);
  }
  reply_when_durable(from.node, msg::Accepted{accept.shard, view.generation});
}

void Keeper::on(Peer from, const msg::Open& open) {
  KeptShard* kept = find(open.shard);
  const Generation generation = open.view.generation;
  // An incarnation that started after sealing began may have forgotten a save that the seals missed.
  const bool admitted = planted("late-incarnation-admitted") ||
                        std::ranges::count(open.admitted, context_.self.incarnation) != 0;
  if (kept != nullptr && kept->shelf.recorded().generation == generation &&
      (admitted || std::ranges::count(open.refilling, context_.self.incarnation) != 0)) {
    kept->joined = generation;
    kept->reminded_at = context_.now;
    kept->lapsed = open.lapsed;
    if (admitted) kept->admitted = generation;
    note_opening(open.shard, *kept);
  }
  directory_.learn(open.shard, open.view);
  if (kept == nullptr || !keeping_) return;

  if (seat_of(open.view.seats, context_.self.node)) {
    if (!counts(open.shard) || kept->shelf.recorded().generation != generation) return;
    // Those who asked before it counted would otherwise wait for their timers.
    answer_waiting(open.shard, *kept);
    // Once the shard is called whole, the leaver may be switched off, so no start may wait for it.
    const msg::Accepted caught_up{open.shard, generation, true};
    const bool syncs = kept->opening_ticket > committed_;
    links_.post(from.node, msg::Accepted{open.shard, generation, true, syncs});
    if (syncs) reply_when_durable(from.node, caught_up);
  } else if (open.mended && generation >= std::max(kept->promised, directory_.view(open.shard).generation) &&
             generation > kept->shelf.recorded().generation) {
    // The record stays, so that nobody can revive the old set of keepers through this one.
    Record farewell{open.view, context_.era, {}};
    farewell.view.opened = false;
    context_.ports.disk.put_record(open.shard, farewell);
    kept->found_era.reset();
    kept->shelf.apply(farewell);
    kept->admitted = Generation{};
    reply_when_durable(from.node, msg::Accepted{open.shard, generation});
  }
}

}  // namespace fdsm
