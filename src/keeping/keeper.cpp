// A keeper between resets: registrations, evictions and saves.
#include "keeping/keeper.h"

#include "core/invariant.h"
#include "core/planted.h"
#include "keeping/seating.h"

namespace fdsm {

namespace {

constexpr std::size_t most_dead_tenants = 32;

// Every message reaches its shard through here, so what one breaks is found before the next can use it.
KeptShard& checked(KeptShard& kept) {
  INVARIANT(kept.sealed <= kept.promised, "a keeper sealed a generation that it had not promised");
  INVARIANT(kept.admitted <= kept.joined && kept.joined <= kept.shelf.recorded().generation,
            "a keeper was admitted to a generation whose record it lacks");
  INVARIANT(kept.seated_by <= kept.sealed, "a keeper took a seat without sealing");
  if (!planted("calm-shard-ignores-messages")) kept.calm_until = Time{};
  return kept;
}

}  // namespace

void KeptShard::release(const Tenant& tenant) {
  const auto applicant = applicants.find(tenant.peer);
  if (applicant != applicants.end() && applicant->second.number <= tenant.number) applicants.erase(applicant);
  Registration& registration = tenants[tenant.peer];
  if (tenant.number < registration.number) return;
  registration.number = tenant.number;
  registration.state = Registration::State::released;
}

Keeper::Keeper(Context& context, Links& links, Directory& directory, const Recovered& recovered)
    : context_(context),
      links_(links),
      directory_(directory),
      intact_(recovered.intact),
      first_start_(recovered.first_start),
      found_shards_(!recovered.shards.empty()) {
  recover_handovers(recovered);
  for (const StoredShard& stored : recovered.shards) {
    KeptShard& kept = shard(stored.shard);
    kept.shelf.recover(stored.record);
    kept.promised = kept.sealed = std::max(stored.sealed, stored.record.view.generation);
    directory.learn(stored.shard, kept.shelf.recorded());
    kept.starts = stored.starts;
    kept.moves = stored.moves;
    kept.found_era = stored.record.era;
    if (std::ranges::count(found_eras_, stored.era) == 0) found_eras_.push_back(stored.era);
  }
  for (auto first = recovered.versions.begin(); first != recovered.versions.end();) {
    const auto end = std::find_if(first, recovered.versions.end(),
                                  [&](const StoredVersion& stored) { return stored.page != first->page; });
    Shelf& shelf = shard(context.layout.shard_of(first->page)).shelf;
    for (auto stored = end; stored != first;) shelf.recover(*--stored);
    first = end;
  }
  for (std::uint32_t index = 0; index < context.layout.shards(); ++index) follow_view(ShardId{index});
  directory.follow([this](ShardId id) { follow_view(id); });
}

KeptShard& Keeper::shard(ShardId id) {
  return checked(shards_.try_emplace(id, context_.ports.disk).first->second);
}

KeptShard* Keeper::find(ShardId shard) {
  const auto kept = shards_.find(shard);
  return kept == shards_.end() ? nullptr : &checked(kept->second);
}

void Keeper::follow_view(ShardId id) {
  const View& view = directory_.view(id);
  const bool seated = seat_of(view.seats, context_.self.node).has_value();
  if (!seated && !shards_.contains(id)) return;
  KeptShard& kept = shard(id);
  if (!view.opened) return;

  boost::container::flat_set<Peer> failed;
  for (const Peer writer : kept.bars.take_turned_away()) {
    if (!links_.heard_lately(writer)) failed.insert(writer);
  }
  for (const auto& [tenant, registration] : kept.tenants) {
    if (registration.state != Registration::State::released ||
        (registration.writer && view.steward == context_.self))
      kept.waiting.insert(tenant.node);
    // Three others may have reset the shard before its lease has run out by this clock.
    const bool died = registration.state == Registration::State::live && links_.superseded(tenant);
    if (registration.writer && (died || registration.state == Registration::State::run_out))
      failed.insert(tenant);
  }
  for (const Peer writer : failed) {
    // One whose end was proved has cost no lease, and does harm only by leaving no generation time to age.
    if (!links_.outlived(writer) || context_.now < kept.served_since + 2 * context_.settings.lease)
      kept.bars.strike(writer.node, context_.now, context_.settings.lease);
  }
  kept.tenants.clear();
  subscribers_.list(id, Generation{});
  const bool new_attempt = view.rewind.number > kept.served.rewind.number && kept.served.opened &&
                           context_.era.started > context_.era.ended;
  if (new_attempt || !context_.settings.expect_writers_back) kept.written = false;
  kept.served = view;
  kept.served_since = context_.now;
  kept.drained = kept.steward_unreachable = false;
  kept.reset_demanded = kept.lost_bytes;
  // If the steward dies before it registers, the shard still needs a reset.
  if (seated) kept.tenants[view.steward] = {.session = links_.session(view.steward), .writer = true};
  answer_waiting(id, kept);
}

void Keeper::answer_waiting(ShardId id, KeptShard& kept) {
  for (const auto& [peer, request] : std::exchange(kept.applicants, {})) on(peer, request);
  if (serving(id)) subscribers_.list(id, kept.served.generation);
  for (const NodeId node : std::exchange(kept.waiting, {})) {
    links_.post(node, msg::Opened{id, directory_.view(id)});
    subscribers_.tell(node);
  }
}

bool Keeper::counts(ShardId shard) const {
  const auto kept = shards_.find(shard);
  if (!keeping_ || kept == shards_.end() || kept->second.admitted == Generation{}) return false;
  const Seats& seats = directory_.view(shard).seats;
  const auto seat = seat_of(seats, context_.self.node);
  return seat && kept->second.admitted >= seats[*seat].since;
}

bool Keeper::refilling(ShardId shard) const {
  const KeptShard& kept = shards_.at(shard);
  const View& view = directory_.view(shard);
  return view.opened && kept.joined == view.generation && kept.promised <= view.generation &&
         context_.now - kept.reminded_at < 3 * context_.settings.lease + links_.grace(view.steward.node);
}

bool Keeper::serving(ShardId shard) const {
  const View& view = directory_.view(shard);
  return (counts(shard) || (planted("restarted-keeper-renews") && shards_.contains(shard))) && view.opened &&
         shards_.at(shard).promised <= view.generation;
}

bool Keeper::outlived_predecessors() const {
  return first_start_ || planted("cold-reset-within-a-lease") ||
         context_.now > context_.started + context_.lease_with_drift();
}

bool Keeper::correct(NodeId node, ShardId shard, const View& view) {
  directory_.learn(shard, view);
  if (!newer(directory_.view(shard), view)) return false;
  links_.post(node, msg::Opened{shard, directory_.view(shard)});
  return true;
}

void Keeper::on(Peer from, const msg::Register& request) {
  directory_.learn(request.shard, request.view);
  if (links_.superseded(from)) return;  // Its successor would get the answer.
  const View& view = directory_.view(request.shard);
  const bool admits = serving(request.shard) ||
                      (planted("tenants-admitted-in-recall") && counts(request.shard) && view.opened);
  if (!admits || (request.bound && request.view.generation != view.generation)) {
    correct(from.node, request.shard, request.view);
    KeptShard* kept = find(request.shard);
    if (kept == nullptr) return;
    if (request.bound || !seat_of(view.seats, context_.self.node)) {
      kept->waiting.insert(from.node);
    } else {
      kept->applicants[from] = request;
    }
    return;
  }

  if (request.writer && !request.bound && from != view.steward &&
      holds_writers_back(context_, directory_, request.shard, shard(request.shard))) {
    shard(request.shard).applicants[from] = request;
    return;
  }

  // A node that cannot hear would lapse as soon as it had registered, and so have each generation reset.
  if (links_.session_end(from, links_.session(from)) < context_.now + context_.timing.resend) return;

  if (request.writer && from != view.steward && shard(request.shard).bars.turn_away(from, context_.now)) {
    ++context_.counters.writers_barred;
    return;
  }

  if (KeptShard& kept = shard(request.shard); request.writer && from != view.steward) {
    // This keeper may have told a restore that nobody will write.
    if (!kept.written && context_.behind(view) && !planted("skipped-shard-takes-writer")) {
      kept.reset_demanded = true;
      if (!request.bound) kept.applicants[from] = request;
      return first_writer_(request.shard);
    }
    kept.written = true;
  }

  // Each restart of a reader leaves entries here, at owners and in copy sets, which only a reset clears.
  if (shard(request.shard).tenants.size() > context_.hosts.size() + most_dead_tenants)
    shard(request.shard).reset_demanded = true;

  Registration& registration = shard(request.shard).tenants[from];
  if (request.number < registration.number) return;
  if (request.number > registration.number) {
    // A writer that was given up on stays so until the reset that this calls for.
    if (registration.writer && registration.state == Registration::State::run_out) {
      shard(request.shard).reset_demanded = true;
      return;
    }
    registration = {.number = request.number, .writer = from == view.steward};
  }
  const bool accepted = registration.state == Registration::State::live;
  if (accepted) {
    registration.session = links_.session(from);
    registration.writer = registration.writer || request.writer;
    registration.attempt = std::max(registration.attempt, request.attempt);
    if (request.seeks_seat && shard(request.shard).shelf.empty()) first_writer_(request.shard);
  }
  const msg::Registered answer{
      request.shard,       view, request.number, accepted, registration.writer, registration.attempt,
      registration.session};
  if (planted("attempt-not-stored") || answer.attempt <= stored_attempt_)
    return links_.post(from.node, answer);
  // Keepers that have restarted cannot know whose stores were lost, and must then end every attempt that may
  // have had any.
  if (answer.attempt > storing_attempt_) store_seal(request.shard, shard(request.shard));
  reply_when_durable(from.node, answer);
}

void Keeper::on(Peer from, const msg::Subscribe& request) {
  if (links_.superseded(from)) return;
  for (const auto& [id, generation] : request.wanted) {
    KeptShard* kept = find(id);
    if (kept == nullptr) continue;
    serving(id) ? subscribers_.list(id, kept->served.generation) : void(kept->waiting.insert(from.node));
  }
  subscribers_.take(from, request);
}

void Keeper::advance() {
  if (!subscribers_.advance() || !keeping_) return;
  for (auto& [id, kept] : shards_) {
    if (kept.recalling()) drain(id, kept);
  }
}

void Keeper::review_tenants() {
  reviewed_at_ = context_.now;
  boost::container::flat_set<NodeId> registered;
  for (auto& [id, kept] : shards_) {
    for (const auto& [tenant, registration] : kept.tenants) {
      if (registration.state == Registration::State::live) registered.insert(tenant.node);
    }
    if (!planted("past-subscribers-pile-up") &&
        subscribers_.restarts(id) > context_.hosts.size() + most_dead_tenants && serving(id))
      kept.reset_demanded = true;
  }
  links_.keep_tenants(
      [&](NodeId node) { return registered.contains(node) || subscribers_.includes(links_.peer(node)); });
}

void Keeper::store_seal(ShardId id, const KeptShard& kept) {
  context_.ports.disk.put_seal(id, kept.sealed, context_.era, kept.starts, kept.moves);
  stored_era_ = context_.era;
  if (std::exchange(storing_attempt_, context_.era.started) < context_.era.started) attempt_ticket_ = ticket_;
}

// After a restart the era on the disk decides which versions are kept, so it must be as new as they are.
void Keeper::store_era(ShardId id, const KeptShard& kept) {
  if (context_.era.checkpoint != stored_era_.checkpoint || context_.era.pin != stored_era_.pin)
    store_seal(id, kept);
}

void Keeper::adopt_found_eras(KeptShard& kept) {
  if (!kept.found_era) return;
  found_eras_.push_back(*kept.found_era);
  for (Era era : std::exchange(found_eras_, {})) {
    era.informed = false;  // Checkpoints have been taken since.
    context_.learn(era);
  }
}

void Keeper::overwrite_found_eras() {
  if (found_eras_.empty() || std::exchange(overwritten_, true)) return;
  for (const auto& [id, kept] : shards_) store_seal(id, kept);
}

void Keeper::witness_era(ShardId id, NodeId to, Message answer) {
  if (context_.era != stored_era_) store_seal(id, shard(id));
  reply_when_durable(to, std::move(answer));
}

void Keeper::on(Peer from, const msg::Release& release) {
  KeptShard* kept = find(release.shard);
  const View& view = directory_.view(release.shard);
  if (release.writer && view.generation > release.generation) {
    links_.post(from.node, msg::Opened{release.shard, view});
  }
  if (kept == nullptr) return;
  if (release.writer) {
    kept->waiting.insert(from.node);
    if (view.generation <= release.generation) kept->reset_demanded = true;
  }
  if (release.generation != kept->served.generation) return;
  kept->release({from, release.number});
  // It may have asked as a writer under a tenancy that never joined this generation.
  Registration& registration = kept->tenants[from];
  if (!release.writer && registration.number == release.number && from != kept->served.steward)
    registration.writer = false;
  if (kept->recalling()) drain(release.shard, *kept);
}

bool Keeper::over(Peer tenant, Registration& registration) {
  if (registration.state == Registration::State::live &&
      links_.session_end(tenant, registration.session) < context_.now) {
    if (planted("eviction-not-final")) return true;
    links_.close_session(tenant, registration.session);
    registration.state = Registration::State::run_out;
  }
  return registration.state != Registration::State::live;
}

void Keeper::on(Peer from, const msg::Evict& evict) {
  if (!counts(evict.shard) || shard(evict.shard).served.generation != evict.generation) return;
  auto& tenants = shard(evict.shard).tenants;
  const auto known = tenants.find(evict.tenant.peer);
  const bool has_left =
      known != tenants.end() &&
      known->second.number + (known->second.state == Registration::State::released ? 1 : 0) >
          evict.tenant.number;
  if (from != evict.tenant.peer && !has_left && !subscribers_.evict(evict.tenant)) return;
  Registration& registration = tenants[evict.tenant.peer];
  if (from == evict.tenant.peer) {
    // It says so again at each tick, and may yet save and release.
    if (links_.patience(from.node) > links_.grace(from.node)) return;
    if (registration.number <= evict.tenant.number && registration.state == Registration::State::live) {
      registration.number = evict.tenant.number;
      registration.state = Registration::State::run_out;
    }
    return;
  }
  if (registration.number < evict.tenant.number && !registration.writer) {
    // Its registration may be on its way, and must now be refused.
    registration = {.number = evict.tenant.number, .state = Registration::State::run_out};
  }
  if (planted("eviction-convicts")) links_.close_session(evict.tenant.peer, registration.session);
  if (registration.number > evict.tenant.number || over(evict.tenant.peer, registration)) {
    const bool ran_out = registration.ran_out() || subscribers_.ran_out(evict.tenant.peer);
    links_.post(from.node, msg::Evicted{evict.shard, evict.generation, evict.tenant, has_left,
                                        ran_out ? links_.attempt_of(evict.tenant.peer) : 0});
  }
}

void Keeper::on(Peer from, const msg::Unreachable& report) {
  if (!serving(report.shard) || shard(report.shard).served.generation != report.generation) return;
  KeptShard& kept = shard(report.shard);
  // A node that has stopped, or cannot hear anyone, is dealt with when its lease runs out.
  const auto thrives = [&](Peer peer) {
    const auto entry = kept.tenants.find(peer);
    const bool registered = entry != kept.tenants.end() && entry->second.state == Registration::State::live;
    return (registered || subscribers_.includes(peer)) && links_.heard_lately(peer);
  };
  if (!thrives(from) || !thrives(report.tenant)) return;
  kept.reset_demanded = true;
  for (const Peer peer : {from, report.tenant}) links_.note_missed(peer);
  // Every request starts at the steward, whichever of the two noticed.
  if (from == kept.served.steward || report.tenant == kept.served.steward) kept.steward_unreachable = true;
}

bool Keeper::outlived_a_writer(const KeptShard& kept) const {
  return links_.any_outlived() && std::ranges::any_of(kept.tenants, [&](const auto& entry) {
           return entry.second.writer && links_.outlived(entry.first);
         });
}

bool Keeper::misses(const KeptShard& kept, Peer tenant, const Registration& registration) const {
  return registration.writer && (registration.state == Registration::State::run_out ||
                                 links_.session_end(tenant, registration.session) < context_.now ||
                                 (crowded(kept) && links_.fading(tenant)));
}

bool Keeper::misses_a_writer(const KeptShard& kept) const {
  return std::ranges::any_of(kept.tenants,
                             [&](const auto& entry) { return misses(kept, entry.first, entry.second); });
}

std::vector<Peer> Keeper::missed_spares(const KeptShard& kept) const {
  std::vector<Peer> missed;
  for (const auto& [tenant, registration] : kept.tenants) {
    if (registration.state != Registration::State::released && links_.spare(tenant.node) &&
        misses(kept, tenant, registration))
      missed.push_back(tenant);
  }
  return missed;
}

bool Keeper::on(Peer from, const msg::Save& save) {
  if (save.extent.pages.empty()) return false;
  const ShardId id = context_.layout.shard_of(save.extent.pages.front().page);
  const Generation saved_in = save.extent.pages.front().version.generation;
  if (!counts(id)) return false;
  KeptShard& kept = shard(id);
  const bool mixed = std::ranges::any_of(save.extent.pages, [&](const ExtentPage& saved) {
    return saved.version.generation != saved_in || context_.layout.shard_of(saved.page) != id;
  });
  // An owner waking from a pause does not know that it was replaced.
  if (mixed || (!planted("save-below-seal") && saved_in < kept.sealed) ||
      saved_in != kept.served.generation) {
    context_.counters.saves_refused += save.extent.pages.size();
    return false;
  }
  store_era(id, kept);
  std::deque<Unconfirmed>& saves = unconfirmed_[from];
  // A repeat is no progress, and must not hold up a recall.
  if (kept.shelf.store(save.extent)) kept.saved_at = context_.now;
  save.extent.for_each_run([&](const VersionRun& run) { saves.push_back({save.number, run}); });
  kept.written = true;
  context_.counters.saves_kept += save.extent.pages.size();
  const msg::Saved answer{from.incarnation, save.number};
  replies_.push_back({ticket_, from.node, answer, context_.now});
  sync_due_ = std::min(sync_due_, context_.now + (save.background ? context_.lease_over(200) : Duration{}));
  confirm_saves(from, saves);
  return true;
}

// Older versions go only once a newer one is known to be on three keepers. A reset that missed the newer one
// would otherwise choose a version that has a single copy left.
void Keeper::confirm_saves(Peer saver, std::deque<Unconfirmed>& saves) {
  const std::uint64_t settled = links_.settled(saver).saves;
  for (; !saves.empty() && saves.front().number < settled; saves.pop_front())
    take_settled(saver, saves.front());
}

void Keeper::on(Peer from, const msg::Unsettled& unsettled) {
  const auto saves = unconfirmed_.find(from);
  if (saves == unconfirmed_.end()) return;
  std::erase_if(saves->second, [&](const Unconfirmed& save) {
    if (save.number >= unsettled.below || std::ranges::binary_search(unsettled.numbers, save.number))
      return false;
    take_settled(from, save);
    return true;
  });
}

void Keeper::on(Peer /*from*/, const msg::SavedElsewhere& saved) {
  for (const VersionRun& run : saved.versions) {
    for (VersionRun part{run.first, 0, run.version}; part.end() < run.end();) {
      part.first = PageId{part.end()};
      const ShardId id = context_.layout.shard_of(part.first);
      for (part.pages = 1; part.end() < run.end() && context_.layout.shard_of(PageId{part.end()}) == id;)
        ++part.pages;
      if (!counts(id)) continue;
      KeptShard& kept = shard(id);
      const Generation generation = run.version.generation;
      const auto holds_older = [&](PageId page) { return kept.shelf.holds_older(page, run.version); };
      if (generation < kept.sealed || generation != kept.served.generation ||
          std::ranges::none_of(PageRun{part.first, part.pages}.pages(), holds_older))
        continue;
      store_era(id, kept);
      if (planted("pin-ignored")) stored_era_.pin = {};
      kept.shelf.confirm_elsewhere(part, stored_era_);
    }
  }
}

// The saver may have heard of a new generation before this keeper has.
void Keeper::take_settled(Peer saver, const Unconfirmed& save) {
  if (planted("abandoned-save-confirmed") || save.number >= links_.settled(saver).saves_in_doubt)
    confirm(save);
}

void Keeper::confirm(const Unconfirmed& save) {
  KeptShard& kept = shard(context_.layout.shard_of(save.versions.first));
  // Saves of a replaced generation count as settled without having succeeded.
  if (keeping_ && save.versions.version.generation >= std::max(kept.sealed, kept.served.generation)) {
    if (planted("pin-ignored")) stored_era_.pin = {};
    kept.shelf.confirm(save.versions, stored_era_);
  }
}

void Keeper::on(Peer from, const msg::Fetch& fetch) {
  const KeptShard* kept = find(context_.layout.shard_of(fetch.page));
  const Shelf::Kept* version = kept != nullptr ? kept->shelf.find(fetch.page, fetch.version) : nullptr;
  if (keeping_ && version != nullptr && version->handle != Handle{}) {
    const Load load{{fetch.page, fetch.version}, from.node, fetch.to_mend};
    if (!awaited_.insert(load).second && !planted("equal-fetches-read-twice")) return;
    loads_.emplace(next_token_, load);
    return context_.ports.disk.load(next_token_++, version->handle);
  }
  const bool superseded =
      kept != nullptr && version == nullptr && kept->shelf.newest(fetch.page) > fetch.version;
  links_.post(from.node,
              msg::Fetched{fetch.page, fetch.version, fetch.to_mend,
                           superseded ? msg::Fetched::Kind::superseded : msg::Fetched::Kind::absent});
}

void Keeper::loaded(std::uint64_t token, std::optional<Body> body) {
  const auto load = loads_.extract(token);
  if (!load) return;
  awaited_.erase(load.mapped());
  const auto& [subject, asker, to_mend] = load.mapped();
  if (!planted("unreadable-version-claimed")) note_load(subject, body.has_value());
  const auto kind = body ? msg::Fetched::Kind::found : msg::Fetched::Kind::absent;
  links_.post(asker,
              msg::Fetched{subject.page, subject.version, to_mend, kind, std::move(body).value_or(Body{})});
}

std::optional<Version> Keeper::first_version(PageId page, Generation generation) const {
  const auto kept = shards_.find(context_.layout.shard_of(page));
  if (kept == shards_.end() || kept->second.shelf.recorded().generation != generation) return std::nullopt;
  return kept->second.shelf.newest(page);
}

bool Keeper::lapsed_before(ShardId shard, Generation generation, Peer writer) const {
  const auto kept = shards_.find(shard);
  return kept != shards_.end() && kept->second.joined == generation &&
         std::ranges::count(kept->second.lapsed, writer.incarnation) != 0;
}

void Keeper::reply_when_durable(NodeId to, Message message) {
  sync_due_ = context_.now;
  replies_.push_back({ticket_, to, std::move(message), context_.now});
}

void Keeper::commit() {
  if (sync_due_ == never) return;
  // Saves that come during a sync must wait for it, and then for their own.
  constexpr Duration longest_gathering = std::chrono::microseconds{400};
  const Time due = sync_due_ + (context_.saves_gather ? longest_gathering : Duration{});
  if (context_.now < due) return context_.wake_at(due);
  sync_due_ = never;
  context_.ports.disk.commit(ticket_++);
}

void Keeper::committed(std::uint64_t ticket) {
  committed_ = ticket;
  if (ticket >= attempt_ticket_) stored_attempt_ = storing_attempt_;
  for (; !replies_.empty() && replies_.front().ticket <= ticket; replies_.pop_front()) {
    links_.post(replies_.front().to, std::move(replies_.front().message));
  }
}

void Keeper::disk_failed() { keeping_ = false; }

// The disk has lost nothing, so this keeper is like one that has missed some messages. If a record was among
// them, it asks for the reset that catches it up.
void Keeper::disk_resumed() { keeping_ = true; }

void Keeper::tick() {
  // Otherwise each owner of a page that keeps moving would wait to find that out for itself.
  if (!replies_.empty() && context_.now - replies_.front().since > context_.lease_over(15) + context_.grace)
    context_.slow_disk_until = context_.now + 2 * context_.settings.lease;
  for (auto entry = unconfirmed_.begin(); entry != unconfirmed_.end();) {
    confirm_saves(entry->first, entry->second);
    const bool done = entry->second.empty() || links_.superseded(entry->first);
    entry = done ? unconfirmed_.erase(entry) : std::next(entry);
  }
  subscribers_.tick();
  if (context_.now - reviewed_at_ > context_.timing.lease) review_tenants();
  if (!keeping_) return;
  tend_damage();
  review_handovers();
  for (auto& [id, kept] : shards_) {
    if (kept.recalling()) drain(id, kept);
  }
}

}  // namespace fdsm
