#include "calls/unconfirmed.h"

namespace fdsm {

void UnconfirmedStores::add(ProcessId process) {
  if (storers_[process].through != Storer::any) context_.ports.memory.hold_stores(process, true);
}

void UnconfirmedStores::remove(ProcessId process) {
  const auto gone = storers_.extract(process);
  if (gone.empty()) return;
  context_.ports.memory.hold_stores(process, false);
  const Accounts& accounts = gone.mapped().accounts;
  Line line;
  for (const auto& [who, account] : accounts) {
    if (!account.empty() && !kinship_.ends_with(who, process)) line.insert(who);
  }
  for (const Kinship::Identity& who : line) left_[who][line].fold(accounts.at(who));
}

// Its forebears' accounts join those of its siblings, or there would be one for each child that they ever
// had.
void UnconfirmedStores::forget(std::uint64_t name) {
  const auto gone = left_.extract(name);
  if (gone.empty()) return;
  for (const auto& entry : gone.mapped()) {
    Line rest = entry.first;
    rest.erase(name);
    for (const Kinship::Identity& who : rest) {
      const auto left = left_.find(who);
      if (left == left_.end()) continue;
      if (const auto old = left->second.extract(entry.first)) left->second[rest].fold(old.mapped());
    }
  }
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

void UnconfirmedStores::tell_family_apart(ProcessId process) {
  for (const auto& [other, storer] : storers_) {
    if (other == process || kinship_.descends(other, process)) tell_apart(other);
  }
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

void UnconfirmedStores::Account::add(ShardId shard, Saved next) {
  Saved& last = saved.try_emplace(shard, next).first->second;
  if (next.at >= last.at) std::swap(last, next);
  undone = undone || undoes(last.restore, next);
  last.interval = std::max(last.interval, next.interval);
}

// A restore reaches every shard, so one can stand for all.
void UnconfirmedStores::Account::fold(const Account& other) {
  undone = undone || other.undone;
  for (const auto& [shard, last] : other.saved) add(saved.empty() ? shard : saved.begin()->first, last);
}

void UnconfirmedStores::Account::confirm(const Account& copy, Time by) {
  std::erase_if(saved,
                [&](const auto& entry) { return entry.second.at <= by && copy.saved.contains(entry.first); });
}

void UnconfirmedStores::saving(const Page& page, Version version, bool to_keepers) {
  const ShardId shard = context_.layout.shard_of(page.id);
  if (version.interval < context_.era.checkpoint) return;
  for (auto& [process, storer] : storers_) {
    if (page.dirty > storer.through || !may_have_used(process, page)) continue;
    const Saved next{tenancies_.last_restore(shard), version.interval, context_.now, to_keepers};
    for (const Kinship::Identity& who : kinship_.answerable_for(process))
      storer.accounts[who].add(shard, next);
  }
}

// Of a restore in between, nobody knows any longer how far it went back.
bool UnconfirmedStores::undoes(const Rewind& last, const Saved& saved) {
  return last.number > saved.restore.number &&
         (last.checkpoint <= saved.interval || last.number > saved.restore.number + 1);
}

// A restore has not ended until every shard has run it, so any one can vouch for the others.
std::optional<Rewind> UnconfirmedStores::last_restore() {
  const std::uint32_t shards = context_.layout.shards();
  Rewind last;
  bool vouched = false;
  for (std::uint32_t index = 0; index < shards; ++index) {
    const Tenancy* tenancy = tenancies_.find(ShardId{index});
    if (tenancy == nullptr) continue;
    if (tenancy->view.rewind.number > last.number) last = tenancy->view.rewind;
    vouched = vouched || (tenancy->state == Tenancy::State::active && tenancy->expiry > context_.now);
  }
  if (vouched) return last;
  // By turns, since that one may be out of reach too.
  const auto turn = static_cast<std::uint64_t>((context_.now - context_.started) / context_.lease_over(8));
  const ShardId next{static_cast<std::uint32_t>(scramble(turn) % shards)};
  if (tenancies_.obtain(next, false) != nullptr) static_cast<void>(tenancies_.leased(next));
  return std::nullopt;
}

bool UnconfirmedStores::check(Account& account, ShardId shard, const Saved& saved) {
  const Tenancy* tenancy = tenancies_.obtain(shard, false);
  const std::optional<Rewind> last =
      tenancy != nullptr && tenancies_.leased(shard) ? tenancy->view.rewind : last_restore();
  account.undone = account.undone || (last && undoes(*last, saved));
  return last.has_value();
}

Fate UnconfirmedStores::fate(ProcessId process, Time called_at) {
  bool known = true;
  for (Account* account : accounts_of(process)) {
    // Keepers have taken a later save only if no restore had ended before the call.
    for (const auto& [shard, saved] : account->saved)
      known = ((saved.to_keepers && saved.at >= called_at) || check(*account, shard, saved)) && known;
    if (account->undone) return Fate::undone;
  }
  return known ? Fate::kept : Fate::not_known_yet;
}

bool UnconfirmedStores::has_any(ProcessId process) {
  return std::ranges::any_of(accounts_of(process),
                             [](const Account* account) { return !account->saved.empty(); });
}

std::vector<UnconfirmedStores::Account*> UnconfirmedStores::accounts_of(ProcessId process,
                                                                        bool of_its_stores) {
  std::vector<Account*> accounts;
  const Kinship::Identities own = kinship_.identities(process);
  for (const Kinship::Identity& who : own) {
    const auto left = left_.find(who);
    if (left == left_.end()) continue;
    for (auto& [line, account] : left->second) accounts.push_back(&account);
  }
  for (auto& [maker, storer] : storers_) {
    for (auto& [who, account] : storer.accounts) {
      if (Kinship::includes(own, who) || (of_its_stores && maker == process)) accounts.push_back(&account);
    }
  }
  return accounts;
}

// Only as far as its own copy goes: a fence has emptied that, and has told the forebears nothing.
void UnconfirmedStores::confirm_for(const Kinship::Identity& forebear, const Kinship::Identity& who,
                                    Time by) {
  for (auto& [maker, storer] : storers_) {
    if (storer.accounts.contains(forebear) && storer.accounts.contains(who))
      storer.accounts.at(forebear).confirm(storer.accounts.at(who), by);
  }
  if (!left_.contains(forebear) || !left_.contains(who)) return;
  auto& lines = left_.at(forebear);
  for (const auto& [line, copy] : left_.at(who)) {
    const auto same = lines.find(line);
    if (same == lines.end()) continue;
    same->second.confirm(copy, by);
    if (same->second.empty()) lines.erase(same);
  }
  if (lines.empty()) left_.erase(forebear);
}

void UnconfirmedStores::confirmed(ProcessId process, Time by) {
  const Kinship::Identities own = kinship_.identities(process);
  for (const Kinship::Identity& forebear : kinship_.answerable_for(process)) {
    if (Kinship::includes(own, forebear)) continue;
    for (const Kinship::Identity& who : own) confirm_for(forebear, who, by);
  }
  for (Account* account : accounts_of(process, true))
    std::erase_if(account->saved, [by](const auto& entry) { return entry.second.at <= by; });
  for (const Kinship::Identity& who : own) {
    if (const auto left = left_.find(who); left != left_.end())
      std::erase_if(left->second, [](const auto& entry) { return entry.second.empty(); });
  }
}

void UnconfirmedStores::given_up(ProcessId process) {
  for (Account* account : accounts_of(process, true)) *account = {};
}

void UnconfirmedStores::fenced(ProcessId process) {
  for (Account* account : accounts_of(process)) *account = {};
}

template <class Key>
void UnconfirmedStores::drop_checkpointed(std::map<Key, Account>& accounts) {
  for (auto& entry : accounts) {
    std::erase_if(entry.second.saved, [&](const auto& last) {
      if (last.second.interval >= context_.era.checkpoint) return false;
      if (check(entry.second, last.first, last.second)) return true;
      reviewed_checkpoint_ = 0;
      return false;
    });
  }
  std::erase_if(accounts, [](const auto& entry) { return entry.second.empty(); });
}

// No checkpoint is committed before every shard has run the last restore.
void UnconfirmedStores::advance() {
  const std::uint32_t checkpoint = context_.era.checkpoint;
  if (std::exchange(reviewed_checkpoint_, checkpoint) == checkpoint) return;
  for (auto& [process, storer] : storers_) {
    tell_apart(process);
    drop_checkpointed(storer.accounts);
  }
  for (auto& [who, lines] : left_) drop_checkpointed(lines);
  std::erase_if(left_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace fdsm
