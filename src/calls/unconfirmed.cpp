#include "calls/unconfirmed.h"

namespace fdsm {

void UnconfirmedStores::add(ProcessId process) {
  if (storers_.try_emplace(process).second) context_.ports.memory.hold_stores(process, true);
}

void UnconfirmedStores::remove(ProcessId process) {
  if (storers_.erase(process) != 0) context_.ports.memory.hold_stores(process, false);
}

void UnconfirmedStores::will_store(ProcessId process) {
  const auto found = storers_.find(process);
  if (found == storers_.end()) return;
  found->second.through = Storer::any;
  context_.ports.memory.hold_stores(process, false);
}

void UnconfirmedStores::tell_apart(ProcessId process) {
  const auto found = storers_.find(process);
  if (found == storers_.end() || found->second.through != Storer::any) return;
  found->second.through = coherence_.frames().last_dirty();
  context_.ports.memory.hold_stores(process, true);
}

void UnconfirmedStores::tell_all_apart() {
  for (const auto& [process, storer] : storers_) {
    if (storer.through == Storer::any) coherence_.frames().flush();
    tell_apart(process);
  }
}

bool UnconfirmedStores::may_have_used(ProcessId process, const Page& page) const {
  if (!page.resident()) return coherence_.exposure().includes(process);
  return std::ranges::count(context_.ports.memory.strangers_to({&page.id, 1}), process) == 0;
}

void UnconfirmedStores::saving(const Page& page, Version version) {
  const ShardId shard = context_.layout.shard_of(page.id);
  for (auto& [process, storer] : storers_) {
    if (page.dirty > storer.through || !may_have_used(process, page)) continue;
    const Rewind& last = tenancies_.find(shard)->view.rewind;
    const Saved next{last.number, version.interval, context_.now};
    Saved& saved = storer.saved.try_emplace(shard, next).first->second;
    storer.undone = storer.undone || undoes(last, saved);
    saved = next;
  }
}

// Of a restore in between, nobody knows any longer how far it went back.
bool UnconfirmedStores::undoes(const Rewind& last, const Saved& saved) {
  return last.number > saved.restore &&
         (last.checkpoint <= saved.interval || last.number > saved.restore + 1);
}

bool UnconfirmedStores::check(Storer& storer, ShardId shard, const Saved& saved) {
  const Tenancy* tenancy = tenancies_.obtain(shard, false);
  if (tenancy == nullptr || !tenancies_.leased(shard)) return false;
  storer.undone = storer.undone || undoes(tenancy->view.rewind, saved);
  return true;
}

UnconfirmedStores::Fate UnconfirmedStores::fate(ProcessId process, Time called_at) {
  const auto found = storers_.find(process);
  if (found == storers_.end()) return Fate::kept;
  Storer& storer = found->second;
  bool known = true;
  // Keepers have taken a later save only if no restore had ended before the call.
  for (const auto& [shard, saved] : storer.saved)
    known = (saved.at >= called_at || check(storer, shard, saved)) && known;
  return storer.undone ? Fate::undone : known ? Fate::kept : Fate::not_known_yet;
}

void UnconfirmedStores::confirmed(ProcessId process, Time by) {
  if (const auto found = storers_.find(process); found != storers_.end())
    std::erase_if(found->second.saved, [by](const auto& entry) { return entry.second.at <= by; });
}

void UnconfirmedStores::given_up(ProcessId process) {
  confirmed(process, never);
  if (const auto found = storers_.find(process); found != storers_.end()) found->second.undone = false;
}

// No checkpoint is committed before every shard has run the last restore.
void UnconfirmedStores::advance() {
  const std::uint32_t checkpoint = context_.era.checkpoint;
  if (std::exchange(reviewed_checkpoint_, checkpoint) == checkpoint) return;
  for (auto& entry : storers_) {
    Storer& storer = entry.second;
    if (storers_.size() > 1) tell_apart(entry.first);
    std::erase_if(storer.saved, [&](const auto& last) {
      if (last.second.interval >= checkpoint) return false;
      if (check(storer, last.first, last.second)) return true;
      reviewed_checkpoint_ = 0;
      return false;
    });
  }
}

}  // namespace fdsm
