#include "world/disk.h"

#include "packing/packer.h"
#include "world/cluster.h"
#include "world/show.h"

namespace fdsm::sim {

void FakeDisk::append(Entry entry) {
  if (!machine_.survives_effect() && !reached_) reached_ = log_.size();
  log_.push_back(std::move(entry));
}

void FakeDisk::put(const Extent& extent, std::span<Handle> handles) {
  if (std::ranges::count(handles, Handle{}) > 1) world_.count("extents of several pages logged");
  auto next = handles.begin();
  extent.for_each([&](const ExtentPage& saved, auto bytes, auto receipts) {
    Handle& handle = *next++;
    if (handle != Handle{}) return;
    append(Put{saved.page, saved.version, unpack(saved.packing, bytes, receipts).value()});
    handle = static_cast<Handle>(log_.size());
    if (world_.tracing())
      machine_.trace("disk put p{} {} as {}", raw(saved.page), show(saved.version), raw(handle));
    live_.insert(handle);
  });
}

void FakeDisk::erase(Handle handle) {
  machine_.trace("disk erase {}", raw(handle));
  world_.require(live_.erase(handle) == 1, "contract: erased a handle that names nothing");
  append(Erase{handle});
}

void FakeDisk::put_seal(ShardId shard, Generation sealed, const Era& era, const Starts& starts,
                        const Moves& moves) {
  machine_.trace("disk seal s{} g{:x}", raw(shard), raw(sealed));
  append(Seal{shard, sealed, era, starts, moves});
  machine_.cluster().witness().sealed(shard, sealed);
}

void FakeDisk::put_record(ShardId shard, const Record& record) {
  if (world_.tracing()) machine_.trace("disk record s{} {}", raw(shard), show(record));
  append(Accept{shard, record});
  if (!reached_) machine_.cluster().witness().recorded(machine_.id(), shard, record);
}

void FakeDisk::put_handovers(const std::vector<NodeId>& hosts) {
  machine_.trace("disk handovers {}", hosts.size());
  log_.emplace_back(Handovers{hosts});
  machine_.later(latency, [this, entries = log_.size()] {
    if (!failed_ && !full_) make_durable(entries);
  });
}

void FakeDisk::commit(std::uint64_t ticket) {
  world_.require(ticket > last_ticket_, "contract: commit tickets must rise");
  last_ticket_ = ticket;
  busy_until_ = std::max(busy_until_, world_.now() + latency / 2 + world_.random.up_to(latency));
  machine_.later(busy_until_ - world_.now(), [this, ticket, entries = log_.size()] {
    when_there_is_room([this, ticket, entries] {
      if (failed_) return machine_.input().disk_failed();
      make_durable(entries);
      ++syncs_;
      machine_.input().committed(ticket);
    });
  });
}

void FakeDisk::when_there_is_room(World::Action action) {
  if (!full_) return action();
  if (awaiting_room_.empty()) machine_.input().disk_failed();
  awaiting_room_.push_back(std::move(action));
}

void FakeDisk::make_room() {
  full_ = false;
  const auto waiting = std::exchange(awaiting_room_, {});
  if (waiting.empty() || !machine_.up()) return;
  if (!failed_) machine_.input().disk_resumed();
  for (const World::Action& action : waiting) action();
}

void FakeDisk::load(std::uint64_t token, Handle handle) {
  if (!world_.require(live_.contains(handle), "contract: loaded a handle that names nothing")) return;
  ++loads;
  if (time_a_load != Duration{}) busy_until_ = std::max(busy_until_, world_.now()) + time_a_load;
  const Duration wait = time_a_load != Duration{} ? busy_until_ - world_.now() : world_.random.up_to(latency);
  machine_.later(wait, [this, token, rotten = rotten_.contains(handle),
                        body = std::get<Put>(log_[raw(handle) - 1]).body] {
    when_there_is_room([this, token, rotten, body] {
      machine_.input().loaded(token, failed_ || rotten ? std::nullopt : std::optional{body});
    });
  });
}

std::vector<Handle> FakeDisk::sound_versions(PageId page) const {
  std::vector<Handle> handles;
  std::ranges::copy_if(live_, std::back_inserter(handles), [&](Handle handle) {
    return !rotten_.contains(handle) && std::get<Put>(log_[raw(handle) - 1]).page == page;
  });
  return handles;
}

bool FakeDisk::holds(const PageVersion& wanted) const {
  return !failed_ && std::ranges::any_of(sound_versions(wanted.page), [&](Handle handle) {
    return raw(handle) <= durable_ && std::get<Put>(log_[raw(handle) - 1]).version >= wanted.version;
  });
}

std::vector<Handle> FakeDisk::rot(PageId page) {
  std::vector<Handle> handles = sound_versions(page);
  rotten_.insert(handles.begin(), handles.end());
  return handles;
}

void FakeDisk::make_durable(std::size_t entries) {
  for (; durable_ < entries; ++durable_) {
    if (const auto* put = std::get_if<Put>(&log_[durable_])) {
      machine_.cluster().witness().made_durable(machine_.id(), {put->page, put->version}, put->body.bytes);
    }
  }
}

void FakeDisk::lose_unsynced() {
  const std::size_t kept =
      failed_ ? durable_ : world_.random.between(durable_, reached_.value_or(log_.size()));
  world_.count("unsynced writes lost", log_.size() - kept);
  make_durable(kept);
  log_.resize(kept);
  reached_.reset();
}

void FakeDisk::wipe() {
  log_.clear();
  rotten_.clear();
  durable_ = 0;
  intact_ = false;
  failed_ = false;
}

void FakeDisk::put_back(Backup backup) {
  log_ = std::move(backup.entries);
  rotten_ = std::move(backup.rotten);
  intact_ = backup.intact;
  durable_ = log_.size();
}

void FakeDisk::roll_back_to_formatting() {
  wipe();
  intact_ = true;
}

Recovered FakeDisk::recover() {
  if (std::exchange(rolls_back_, false)) {
    durable_ -= world_.random.below(1 + log_.size() / world_.random.one_of({1, 4}));
    log_.resize(durable_);
  }
  Recovered recovered{.intact = intact_, .first_start = std::exchange(first_start_, false)};
  std::map<ShardId, StoredShard> shards;
  const std::uint64_t resurrections = world_.random.one_of({0, 30, 100});
  live_.clear();
  for (std::size_t index = 0; index < log_.size(); ++index) {
    const Entry& entry = log_[index];
    if (std::holds_alternative<Put>(entry)) {
      live_.insert(static_cast<Handle>(index + 1));
    } else if (const auto* erase = std::get_if<Erase>(&entry)) {
      if (!world_.random.percent(resurrections)) live_.erase(erase->handle);
    } else if (const auto* seal = std::get_if<Seal>(&entry)) {
      shards[seal->shard].sealed = seal->sealed;
      shards[seal->shard].era = seal->era;
      shards[seal->shard].starts = seal->starts;
      shards[seal->shard].moves = seal->moves;
    } else if (const auto* accept = std::get_if<Accept>(&entry)) {
      shards[accept->shard].record = accept->record;
    } else if (const auto* handovers = std::get_if<Handovers>(&entry)) {
      recovered.handovers = handovers->hosts;
    }
  }
  for (auto& [id, shard] : shards) {
    shard.shard = id;
    recovered.shards.push_back(std::move(shard));
  }
  // Like the real store, it gives only the last copy of a version, which may have replaced a damaged one.
  std::map<PageVersion, Handle> last;
  for (const Handle handle : live_) {
    const Put& put = std::get<Put>(log_[raw(handle) - 1]);
    last[{put.page, put.version}] = handle;
  }
  live_.clear();
  for (const auto& [subject, handle] : last) live_.insert(handle);
  for (const Handle handle : live_) {
    const Put& put = std::get<Put>(log_[raw(handle) - 1]);
    recovered.versions.push_back({put.page, put.version, handle});
  }
  last_ticket_ = 0;
  awaiting_room_.clear();
  busy_until_ = {};
  return recovered;
}

}  // namespace fdsm::sim
