#include "storage/catalogue.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace fdsm::storage {

Catalogue::Catalogue(std::unique_ptr<Device> log, Witness witness, std::uint32_t segment_size, Parity parity,
                     Outline outline, std::unique_ptr<Device> mirror)
    : witness_(std::move(witness)),
      log_(std::move(log), {witness_.salt(), segment_size}, std::move(parity), std::move(outline),
           std::move(mirror)) {}

Recovered Catalogue::recover(Broken broken) {
  Versions versions;
  std::set<EntryId> lost;
  std::vector<EntryId> notes;
  std::map<ShardId, StoredShard> shards;
  for (const Log::Found& found : log_.recover(witness_.sequence(), broken)) {
    const EntryKey key = decode_key(found.head);
    if (const auto* version = std::get_if<PageVersion>(&key)) {
      versions.emplace_back(*version, found.id);
      if (is_lost(found.head.front())) lost.insert(found.id);
    } else if (const auto* seal = std::get_if<SealKey>(&key)) {
      replace(seals_[seal->shard], found.id);
    } else if (std::holds_alternative<AsideKey>(key)) {
      notes.push_back(found.id);
    } else {
      replace(records_[std::get<RecordKey>(key).shard], found.id);
    }
  }

  Recovered recovered{.handovers = witness_.handovers()};
  for (const auto& [shard, id] : seals_) {
    const Seal seal = decode_seal(log_.read_or_recall(id));
    shards[shard] = {.sealed = seal.sealed, .era = seal.era, .starts = seal.starts, .moves = seal.moves};
  }
  for (const auto& [shard, id] : records_) shards[shard].record = decode_record(log_.read_or_recall(id));
  for (auto& [shard, stored] : shards) {
    stored.shard = shard;
    recovered.shards.push_back(std::move(stored));
  }
  std::ranges::stable_sort(versions, {}, &std::pair<PageVersion, EntryId>::first);
  const std::map<PageVersion, EntryId> aside = take_up(notes, versions);
  for (const auto& [key, id] : versions) {
    std::vector<StoredVersion>& list = recovered.versions;
    if (list.empty() || list.back().page != key.page || list.back().version != key.version) {
      list.push_back({key.page, key.version, static_cast<Handle>(list.size() + 1)});
    } else if (lost.contains(id)) {
      obsolete_.push_back(id);
      continue;
    }
    list.back().lost = lost.contains(id);
    replace(at_slot(versions_, list.size()), id);
    if (const auto note = aside.find(key); note != aside.end())
      suspects_[list.back().handle] = {key, note->second};
  }
  finish_round();
  return recovered;
}

std::map<PageVersion, EntryId> Catalogue::take_up(std::span<const EntryId> notes, Versions& versions) {
  std::map<PageVersion, EntryId> taken;
  for (const EntryId note : notes | std::views::reverse) {
    const Aside aside = decode_aside(log_.read_or_recall(note));
    const auto place = std::ranges::lower_bound(versions, aside.key, {}, &Versions::value_type::first);
    const bool known = place != versions.end() && place->first == aside.key;
    if (const EntryId id = known ? EntryId{} : log_.take_up(aside.spot); id != EntryId{}) {
      versions.emplace(place, aside.key, id);
      taken[aside.key] = note;
    } else {
      obsolete_.push_back(note);
    }
  }
  return taken;
}

void Catalogue::when_full(const AwaitRoom& await_room) {
  const AwaitRoom find_room = [this, await_room](const std::system_error& error) {
    return (lacks_room(error) && log_.trim(1) == 1) || await_room(error);
  };
  log_.when_full(find_room);
  witness_.when_full(find_room);
}

void Catalogue::apply(const Request& request) {
  std::visit([this](const auto& which) { handle(which); }, request);
}

void Catalogue::handle(const request::Put& put) {
  auto next = put.handles.begin();
  put.extent.for_each([&](const ExtentPage& page, auto bytes, auto receipts) {
    const Handle handle = *next++;
    if (handle == Handle{}) return;
    encode_version_head(page, receipts, entry_);
    replace(at_slot(versions_, raw(handle)), log_.append(entry_, bytes));
  });
}

void Catalogue::handle(const request::Erase& erase) {
  for (const Handle handle : erase.handles) {
    replace(versions_.at(raw(handle)), EntryId{});
    if (auto suspect = suspects_.extract(handle)) replace(suspect.mapped().note, EntryId{});
  }
}

void Catalogue::handle(const request::SetAside& aside) {
  log_.accept_loss(versions_.at(raw(aside.handle)));
  write_note(aside.handle, suspects_.try_emplace(aside.handle, Suspect{aside.key}).first->second);
}

void Catalogue::write_note(Handle handle, Suspect& suspect) {
  const EntryId id = versions_.at(raw(handle));
  if (log_.lies_aside(id) && !log_.spoilt(suspect.note)) return;
  const std::optional<Log::Spot> spot = log_.spot_of(id);
  if (!spot || !(log_.spoilt(id) || log_.lies_aside(id))) return;
  encode_aside({suspect.key, *spot}, entry_);
  replace(suspect.note, log_.append(entry_));
  log_.set_aside(id);
  unsettled_ = true;
}

void Catalogue::handle(const Seal& seal) {
  encode_seal(seal, entry_);
  replace(seals_[seal.shard], log_.append(entry_));
}

void Catalogue::handle(const request::PutRecord& put) {
  encode_record(put.shard, *put.record, entry_);
  replace(records_[put.shard], log_.append(entry_));
}

void Catalogue::handle(const request::Commit& commit) { tickets_.push_back(commit.ticket); }

void Catalogue::handle(const request::Load& load) {
  loads_.emplace_back(load.token, versions_.at(raw(load.handle)));
}

void Catalogue::replace(EntryId& current, EntryId next) {
  if (current != EntryId{}) obsolete_.push_back(current);
  current = next;
}

std::vector<std::uint64_t> Catalogue::commit() {
  if (tickets_.empty()) return {};
  log_.sync();
  return std::exchange(tickets_, {});
}

std::vector<Completions::Load> Catalogue::load(std::size_t most) {
  std::vector<EntryId> ids(std::min(most, loads_.size()));
  for (std::size_t index = 0; index < ids.size(); ++index) ids[index] = loads_[index].second;
  const auto entries = log_.read(ids);
  std::vector<Completions::Load> loaded(ids.size());
  for (std::size_t index = 0; index < ids.size(); ++index) {
    loaded[index].token = loads_[index].first;
    if (!entries[index].empty() && !is_lost(entries[index].front()))
      loaded[index].body = decode_body(entries[index]);
  }
  loads_.erase(loads_.begin(), loads_.begin() + std::ssize(ids));
  return loaded;
}

void Catalogue::finish_round() {
  for (const EntryId id : obsolete_) log_.erase(id);
  obsolete_.clear();
  if (std::exchange(unsettled_, false)) log_.settle();
  log_.store_side_files();
  if (!log_.outline_needs_room()) witness_.advance(log_.durable_sequence());
}

void Catalogue::scrub_one() {
  log_.scrub_one();
  witness_.scrub();
}

void Catalogue::check_names() {
  log_.check_name();
  witness_.check_name();
}

std::optional<Spoilt> Catalogue::mend() {
  forbid_quick_start();
  if (log_.damaged()) log_.rescue();
  for (auto& [handle, suspect] : suspects_) {
    if (!log_.lies_aside(versions_[raw(handle)])) replace(suspect.note, EntryId{});
    write_note(handle, suspect);
  }
  finish_round();
  const std::set<EntryId>& lost = log_.lost();
  const bool any = log_.any_spoilt() || !lost.empty();
  if (!log_.take_news_of_damage() && !any) return std::nullopt;
  Spoilt spoilt;
  for (std::uint32_t handle = 1; any && handle < versions_.size(); ++handle) {
    if (log_.spoilt(versions_[handle]) || lost.contains(versions_[handle]))
      spoilt.versions.push_back(Handle{handle});
  }
  for (const auto* entries : {&seals_, &records_}) {
    for (const auto& [shard, id] : *entries) {
      if (log_.spoilt(id)) spoilt.shards.push_back(shard);
    }
  }
  return spoilt;
}

void Catalogue::sync() {
  log_.sync();
  log_.sync_outline();
  log_.store_side_files();
  witness_.advance(log_.durable_sequence());
  witness_.sync();
}

}  // namespace fdsm::storage
