#include "calls/families.h"

#include "core/planted.h"

namespace fdsm {

void Families::relate(ProcessId handle, const Kin& kin) {
  forget(handle);
  families_.insert(absent_.extract(kin.family));
  const auto [entry, unknown] = families_.try_emplace(kin.family);
  Family& family = entry->second;
  names_.emplace(handle, kin.family);
  family.members.push_back({handle, kin.process});
  if (!kin.has_stored || family.open()) return;
  if (planted("unknown-family-trusted")) return;
  if (!unknown) return close(family);
  open(family, handle);
  family.lost = true;
}

void Families::forget(ProcessId handle) {
  const auto name = names_.extract(handle);
  if (name.empty()) return;
  Family& family = families_.at(name.mapped());
  family.members.erase(std::ranges::find(family.members, handle, &Member::handle));
  if (!family.members.empty()) return;
  auto gone = families_.extract(name.mapped());
  if (!gone.mapped().open()) return;
  absent_.insert(std::move(gone));
  if (absent_.size() <= most_absent) return;
  absent_.erase(std::ranges::min_element(absent_, {}, [](const auto& entry) { return entry.second.stored; }));
}

bool Families::is_programs(ProcessId handle) const { return names_.at(handle) != Kin::alone(handle).family; }

Families::Handles Families::of_process(ProcessId handle) const {
  const auto& members = family_of(handle).members;
  const std::uint64_t process = std::ranges::find(members, handle, &Member::handle)->process;
  Handles handles;
  for (const Member& member : members) {
    if (member.process == process) handles.push_back(member.handle);
  }
  return handles;
}

Families::Handles Families::of_family(ProcessId handle) const {
  Handles handles;
  for (const Member& member : family_of(handle).members) handles.push_back(member.handle);
  return handles;
}

Families::Member& Families::member_of(ProcessId handle) {
  return *std::ranges::find(family_of(handle).members, handle, &Member::handle);
}

void Families::count_stores(ProcessId handle, bool counts) {
  Member& member = member_of(handle);
  if (std::exchange(member.counts, counts) != counts) context_.ports.memory.hold_stores(handle, counts);
}

void Families::open(Family& family, ProcessId handle) {
  family.stored = std::max(context_.now, family.stored + Duration{1});
  family.interval = context_.era.checkpoint;
  family.only_inherited = false;
  context_.ports.programs.note_stores(handle, family.stored);
}

void Families::close(Family& family) {
  family.settled = family.stored;
  family.through = 0;
  family.last_save.reset();
  family.lost = family.inherited = family.only_inherited = false;
  for (const Member& member : family.members) context_.ports.programs.note_settled(member.handle);
}

void Families::will_store(ProcessId handle) {
  Family& family = family_of(handle);
  if (!std::ranges::find(family.members, handle, &Member::handle)->counts) return;
  if (std::exchange(family.through, any_page) != any_page) open(family, handle);
  context_.ports.memory.hold_stores(handle, false);
}

void Families::rank_will_store(ProcessId handle, PageId page) {
  Member& member = member_of(handle);
  member.synced = false;
  if (std::exchange(member.first_sync, {})) context_.ports.memory.hold_stores(handle, false);
  auto& after = member.stored_after;
  after = std::ranges::max({after.value_or(Rewind{}), tenancies_.last_restore(context_.layout.shard_of(page)),
                            Rewind{.number = context_.era.rewound}},
                           {}, &Rewind::number);
}

void Families::rank_begins_sync(ProcessId handle, CallId sync) {
  Member& member = member_of(handle);
  if (!member.stored_after || member.first_sync) return;
  member.first_sync = sync;
  context_.ports.memory.hold_stores(handle, true);
}

void Families::rank_has_synced(ProcessId handle, CallId sync) {
  Member& member = member_of(handle);
  if (!member.first_sync || *member.first_sync > sync) return;
  member.stored_after.reset();
  member.synced = true;
}

bool Families::is_synced(ProcessId handle) const {
  return names_.contains(handle) &&
         std::ranges::find(family_of(handle).members, handle, &Member::handle)->synced;
}

// Its saves are not followed, so all count as made now.
void Families::inherit(ProcessId handle, bool attempt_has_ended) {
  Family& family = family_of(handle);
  const auto after = std::exchange(member_of(handle).stored_after, {});
  if (planted("ranks-stores-not-inherited")) return;
  if (!after) return;
  Save save{*after, context_.interval({})};
  for (std::uint32_t index = 0; index < context_.layout.shards(); ++index) {
    const Tenancy* tenancy = tenancies_.find(ShardId{index});
    if (tenancy == nullptr) continue;
    save.interval = std::max(save.interval, context_.interval(tenancy->view));
    // A node may hear of the next attempt's restore together with this one's end.
    if (!attempt_has_ended && tenancy->view.rewind.number >= save.restore.number)
      save.restore = tenancy->view.rewind;
  }
  const bool only_inherited = !family.open() || family.only_inherited;
  open(family, handle);
  add(family, save);
  family.inherited = true;
  family.only_inherited = only_inherited;
}

void Families::watch(Family& family) {
  if (family.through != any_page) return;
  family.through = coherence_.frames().last_dirty();
  for (const Member& member : family.members) {
    if (member.counts) context_.ports.memory.hold_stores(member.handle, true);
  }
}

Time Families::watch_stores(ProcessId handle) {
  Family& family = family_of(handle);
  watch(family);
  return family.stored;
}

bool Families::may_have_used(const Family& family, const Page& page) const {
  const std::vector<ProcessId> strangers =
      page.resident() ? context_.ports.memory.strangers_to({&page.id, 1}) : std::vector<ProcessId>{};
  return std::ranges::any_of(family.members, [&](const Member& member) {
    return member.counts && (page.resident() ? std::ranges::count(strangers, member.handle) == 0
                                             : coherence_.exposure().includes(member.handle));
  });
}

void Families::saving(const Page& page, Version version) {
  for (auto& [name, family] : families_) {
    // A store of the value that was there leaves the page its old version, and counts all the same.
    const std::uint32_t interval = std::max(version.interval, family.interval);
    if (page.dirty_place() > family.through || interval < context_.era.checkpoint ||
        !may_have_used(family, page))
      continue;
    add(family, {tenancies_.last_restore(context_.layout.shard_of(page.id)), interval});
  }
}

void Families::add(Family& family, Save next) {
  Save& last = family.last_save.emplace(family.last_save.value_or(next));
  // A restore goes shard by shard, so a later save may not have seen it yet.
  if (next.restore.number > last.restore.number) std::swap(last, next);
  family.lost = family.lost || undoes(last.restore, next);
  last.interval = std::max(last.interval, next.interval);
}

// Of a restore in between, nobody knows any longer how far it went back.
bool Families::undoes(const Rewind& last, const Save& save) {
  return last.number > save.restore.number &&
         (last.checkpoint <= save.interval || last.number > save.restore.number + 1);
}

// A restore has not ended until every writer has heard of it, so any one's lease can vouch for all shards.
std::optional<Rewind> Families::last_restore() {
  const std::uint32_t shards = context_.layout.shards();
  Rewind last = context_.era.skipped;
  bool vouched = false;
  for (std::uint32_t index = 0; index < shards; ++index) {
    const Tenancy* tenancy = tenancies_.find(ShardId{index});
    if (tenancy == nullptr) continue;
    if (tenancy->view.rewind.number > last.number) last = tenancy->view.rewind;
    vouched = vouched || ((tenancy->writer || planted("reader-vouches-for-restores")) &&
                          tenancy->state == Tenancy::State::active && tenancy->expiry() > context_.now);
  }
  if (vouched) return last;
  // By turns, since that one may be out of reach too.
  const auto turn = static_cast<std::uint64_t>((context_.now - context_.started) / context_.lease_over(8));
  const ShardId next{static_cast<std::uint32_t>(scramble(turn) % shards)};
  if (tenancies_.obtain(next, !planted("reader-vouches-for-restores")) != nullptr)
    static_cast<void>(tenancies_.leased(next));
  return std::nullopt;
}

Fate Families::fate(Family& family) {
  if (!family.lost && family.last_save) {
    const std::optional<Rewind> last = last_restore();
    if (!last) return Fate::not_known_yet;
    if (!planted("undone-store-confirmed")) family.lost = undoes(*last, *family.last_save);
  }
  return family.lost ? Fate::undone : Fate::kept;
}

Fate Families::fate(ProcessId handle) { return fate(family_of(handle)); }

void Families::confirmed(ProcessId handle, Time stored) {
  if (!names_.contains(handle)) return;
  if (Family& family = family_of(handle);
      family.open() && (planted("sync-covers-later-store") || family.stored == stored))
    close(family);
}

void Families::write_off(ProcessId handle) {
  Family& family = family_of(handle);
  watch(family);
  family.last_save.reset();
  family.lost = false;
  // Other threads may have stored since.
  if (coherence_.frames().saved(family.through)) close(family);
}

void Families::stores_lost() {
  for (auto& [name, family] : families_) family.lost = family.lost || (family.open() && family.through != 0);
}

void Families::inherited_lost() {
  for (auto* families : {&families_, &absent_}) {
    for (auto& [name, family] : *families) family.lost = family.lost || family.inherited;
  }
}

// No checkpoint is committed before every shard has run the last restore.
void Families::advance() {
  const std::uint32_t checkpoint = context_.era.checkpoint;
  if (std::exchange(reviewed_checkpoint_, checkpoint) == checkpoint) return;
  const auto review = [&](Family& family) {
    watch(family);
    if (!family.open() || (family.last_save && family.last_save->interval >= checkpoint)) return;
    const Fate known = fate(family);
    if (known == Fate::not_known_yet) reviewed_checkpoint_ = 0;
    if (known != Fate::kept) return;
    family.last_save.reset();
    if (family.members.empty() || coherence_.frames().saved(family.through)) close(family);
  };
  for (auto& [name, family] : families_) review(family);
  for (auto& [name, family] : absent_) review(family);
}

}  // namespace fdsm
