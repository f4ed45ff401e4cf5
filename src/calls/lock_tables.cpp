#include "calls/lock_tables.h"

#include <cstring>

#include "checkpoint/lock_page.h"
#include "core/invariant.h"
#include "core/planted.h"

namespace fdsm {
namespace {

using Ask = msg::LockRequest::Kind;
using Reply = msg::LockReply::Kind;

using lock_page::after_death_flag, lock_page::cuttable_flag, lock_page::repaired_flag;
using lock_page::deaths_offset, lock_page::entries_per_page;

}  // namespace

Body LockTables::encode(const Table& table) {
  if (table.holders.empty() && table.deaths == Deaths{}) return {};
  auto bytes = std::make_shared<PageBytes>();
  static_assert(deaths_offset + sizeof table.deaths == page_size);
  std::memcpy(bytes->data() + deaths_offset, &table.deaths, sizeof table.deaths);
  Body body{bytes};
  if (const std::uint64_t stamp = std::uint64_t{table.block_changes} << 32 | table.restore; stamp != 0)
    body.receipts.push_back({.bundle = stamp});
  std::size_t offset = 0;
  for (const auto& [id, holder] : table.holders) {
    const auto flags = static_cast<std::uint8_t>((holder.after_death ? after_death_flag : 0) |
                                                 (holder.cuttable ? cuttable_flag : 0) |
                                                 (holder.repaired ? repaired_flag : 0));
    if (offset == deaths_offset) {
      body.receipts.push_back({holder.peer, holder.ticket, {id, flags}});
      continue;
    }
    const lock_page::Entry entry{id,    raw(holder.peer.node),        1,
                                 flags, raw(holder.peer.incarnation), holder.ticket};
    std::memcpy(bytes->data() + offset, &entry, sizeof entry);
    offset += sizeof entry;
  }
  return body;
}

void LockTables::decode(const Body& body, Table& table) {
  if (body.bytes) std::memcpy(&table.deaths, body.bytes->data() + deaths_offset, sizeof table.deaths);
  const lock_page::Stamp stamp =
      lock_page::read(body, [&](std::uint32_t id, Peer peer, std::uint64_t ticket, std::uint64_t flags) {
        table.holders[id] = {.peer = peer,
                             .ticket = ticket,
                             .after_death = (flags & after_death_flag) != 0,
                             .cuttable = (flags & cuttable_flag) != 0,
                             .repaired = (flags & repaired_flag) != 0};
      });
  table.restore = stamp.restore;
  table.block_changes = stamp.block_changes;
}

// A grant can outlast its job's hold on the block, and then anybody's checkpoint may cut the section.
void LockTables::follow_block(PageId page, Table& table) const {
  if (!context_.layout.holds_program_locks(page) || context_.era.block.changes <= table.block_changes) return;
  table.block_changes = context_.era.block.changes;
  for (auto& [id, holder] : table.holders) holder.cuttable = true;
}

void LockTables::follow(Table& table, const Rewind& restore) {
  if (table.version.interval != 0) return free_all(table, restore);
  // Formats 1 to 3 kept only the latest table, which has no trace of a cut section that has ended since.
  if (restore.changes != Rewind::cut_anywhere) return;
  table.deaths.bits.fill(~std::uint64_t{0});
  table.changed = true;
}

void LockTables::free_all(Table& table, const Rewind& restore) {
  // Unless the block had changed hands by then, the checkpoint was that of the job that had it at the grant.
  if (planted("restore-clears-overflowed-deaths")) table.deaths = {};
  const bool jobs_own = restore.changes <= table.block_changes;
  const auto uncut = [&](const auto& entry) {
    return jobs_own && !entry.second.cuttable && !entry.second.repaired && !entry.second.after_death;
  };
  table.changed = std::erase_if(table.holders, uncut) != 0;
  for (auto& [id, holder] : table.holders) {
    if (!holder.repaired) holder = {.after_death = true, .cuttable = true};
  }
}

void LockTables::on(Peer from, const msg::LockRequest& request) {
  const PageId page = context_.layout.lock_page(request.name);
  const ShardId shard = context_.layout.shard_of(page);
  if (tenancies_.in(shard, request.generation) == nullptr &&
      !tenancies_.about_to_steward(shard, request.generation)) {
    ++context_.counters.messages_refused;
    return;
  }
  Table& table = tables_[page];
  if (table.generation != request.generation) table = {.generation = request.generation};
  table.inbox.emplace_back(from, request);
  ready_.insert(page);
}

void LockTables::tell_holder(Table& table, LockName name, const Holder& holder) {
  const Reply kind = holder.after_death ? Reply::held_after_death : Reply::held;
  table.replies.emplace_back(holder.peer, msg::LockReply{table.generation, kind, name, holder.ticket});
}

void LockTables::handle(Table& table, Peer from, const msg::LockRequest& request) {
  const auto holder = table.holders.find(request.name.id);
  const bool holds =
      holder != table.holders.end() && holder->second.peer == from && holder->second.ticket == request.ticket;
  const auto reply = [&](Reply kind) {
    table.replies.emplace_back(from, msg::LockReply{table.generation, kind, request.name, request.ticket});
  };
  const auto leave_line = [&] {
    if (const auto line = table.lines.find(request.name); line != table.lines.end()) {
      std::erase_if(line->second, [&](const Waiter& waiter) {
        return waiter.peer == from && waiter.ticket == request.ticket;
      });
    }
  };
  const auto join_line = [&] {
    std::vector<Waiter>& line = table.lines[request.name];
    const Waiter waiter{
        from,           request.ticket, context_.now - request.waited, request.kind == Ask::park,
        request.yields, request.tries};
    line.insert(std::ranges::upper_bound(line, waiter.since, {}, &Waiter::since), waiter);
  };

  if (!planted("locks-cut-at-the-commit")) table.interval = std::max(table.interval, request.interval);
  if (!holds) leave_line();
  if (request.kind == Ask::acquire || request.kind == Ask::reclaim) {
    if (holds) {
      holder->second.reclaimed = true;
      holder->second.tries = request.tries;
      return tell_holder(table, request.name, holder->second);
    }
    if (request.tries && holder != table.holders.end() && holder->second.reclaimed && !holder->second.tries &&
        request.kind == Ask::acquire)
      return reply(Reply::taken);
    return request.kind == Ask::reclaim ? reply(Reply::lost) : join_line();
  }

  if (holds) {
    table.changed = true;
    table.sections.ended(request.name, request.section);
    // A waiter that gave up never learnt of a death, so the next one must.
    if (request.kind == Ask::abandon || (request.kind != Ask::release && holder->second.after_death)) {
      holder->second = {.after_death = true, .cuttable = holder->second.cuttable};
    } else if (table.deaths.may_have(request.name.id)) {
      holder->second = {.repaired = true};
    } else {
      table.holders.erase(holder);
    }
  }
  if (request.kind == Ask::park) join_line();
  reply(request.kind == Ask::park ? Reply::parked : Reply::released);
}

bool LockTables::is_dead(const Table& table, ShardId shard, const Tenancy& tenancy,
                         const Holder& holder) const {
  if (holder.ticket == 0) return true;
  if (holder.reclaimed) return false;
  // A holder goes on under its old lease until it has reclaimed, and that lease is over by now.
  const bool unclaimed_are_dead =
      planted("lock-broken-early") ||
      context_.now > tenancy.active_since + context_.lease_with_drift() + grace(tenancy, holder);
  return unclaimed_are_dead || keeper_.lapsed_before(shard, table.generation, holder.peer) ||
         links_.outlived(holder.peer);
}

// To reclaim, a holder must first register with the keepers, so any of them can make it late.
Duration LockTables::grace(const Tenancy& tenancy, const Holder& holder) const {
  if (links_.superseded(holder.peer)) return {};
  links_.keep_in_touch(holder.peer.node);  // Or its deputy would not be asked.
  Duration longest =
      planted("reclaim-convicts") ? Duration{} : links_.patience(holder.peer.node, tenancy.active_since);
  if (links_.silent(holder.peer)) return longest;
  for (const Seat& seat : tenancy.view.seats) longest = std::max(longest, links_.grace(seat.node));
  return longest;
}

// Nobody may ever ask for a launcher's dead lock again, and no restore frees it. A program's must stay,
// because its next holder is to be told.
void LockTables::make_room(Table& table, ShardId shard, const Tenancy& tenancy, LockSpace space) const {
  if (space == LockSpace::program || table.holders.size() < entries_per_page) return;
  const auto dead = std::ranges::find_if(
      table.holders, [&](const auto& entry) { return is_dead(table, shard, tenancy, entry.second); });
  if (dead != table.holders.end()) table.holders.erase(dead);
}

void LockTables::announce(const Table& table, LockName name, const std::vector<Waiter>& line) {
  const std::vector<msg::Moved> pages = table.sections.likely(name);
  if (pages.empty()) return;
  const bool followed = line.size() > 1 && table.sections.brisk(name);
  links_.send(line[0].peer, msg::Upcoming{.ticket = line[0].ticket, .pages = pages, .followed = followed});
  if (!followed) return;
  links_.send(line[1].peer, msg::Upcoming{.ticket = line[1].ticket, .pages = pages, .early = true});
  if (line.size() > 2) links_.post(line[2].peer.node, msg::Next{});
}

bool LockTables::pick_next(std::vector<Waiter>& line) {
  if (line.empty() || !line.front().parked) return !line.empty();
  const auto next =
      std::ranges::find_if(line, [](const Waiter& waiter) { return !waiter.parked && !waiter.yields; });
  if (next == line.end()) return false;
  std::rotate(line.begin(), next, next + 1);
  return true;
}

void LockTables::promote_waiters(Table& table, ShardId shard, const Tenancy& tenancy) {
  for (auto entry = table.lines.begin(); entry != table.lines.end();) {
    auto& [name, line] = *entry;
    std::erase_if(line, [&](const Waiter& waiter) { return links_.superseded(waiter.peer); });
    const auto holder = table.holders.find(name.id);
    const bool known = holder != table.holders.end();
    const bool dead = known ? is_dead(table, shard, tenancy, holder->second) : table.deaths.may_have(name.id);
    if ((dead || !known) && pick_next(line)) {
      if (!known) make_room(table, shard, tenancy, name.space);
      const bool cuttable =
          context_.era.exclusive % 2 == 0 || (known && holder->second.cuttable && !holder->second.repaired);
      const bool died = dead && !(known && holder->second.repaired);
      tell_holder(table, name,
                  table.holders[name.id] = {line.front().peer, line.front().ticket, died, true, cuttable,
                                            false, line.front().tries});
      announce(table, name, line);
      line.erase(line.begin());
      table.changed = true;
    }
    entry = line.empty() ? table.lines.erase(entry) : std::next(entry);
  }
}

void LockTables::step(PageId page, Table& table) {
  const Tenancy* tenancy = tenancies_.in(context_.layout.shard_of(page), table.generation);
  if (table.busy || tenancy == nullptr) return;
  if (tenancy->state != Tenancy::State::active) return;
  if (!table.loaded) {
    const auto version = keeper_.first_version(page, table.generation);
    if (!version) return;
    table.version = *version;
    table.loaded = true;
    if (version->serial != 0) {
      table.busy = true;
      return saver_.load(page, *version, [this, page, &table, last = tenancy->view.rewind](const Body& body) {
        decode(body, table);
        if (context_.layout.holds_program_locks(page) && table.restore != last.number) follow(table, last);
        table.busy = false;
        ready_.insert(page);
      });
    }
  }

  follow_block(page, table);
  for (const auto& [from, request] : std::exchange(table.inbox, {})) handle(table, from, request);
  promote_waiters(table, context_.layout.shard_of(page), *tenancy);
  if (planted("lock-table-lent") && context_.lending()) table.changed = false;
  std::exchange(table.changed, false) ? save(page, table) : answer(table);
}

void LockTables::answer(Table& table) {
  INVARIANT(!table.changed, "locks were answered while the keepers had an older table");
  for (const auto& [peer, reply] : std::exchange(table.replies, {})) links_.send(peer, reply);
}

void LockTables::save(PageId page, Table& table) {
  table.busy = true;
  table.version = saver_.next_version(page, table.version);
  if (context_.layout.holds_program_locks(page)) {
    const Rewind& last = tenancies_.find(context_.layout.shard_of(page))->view.rewind;
    table.restore = last.number;
    // Zero stands for a table of an earlier format. The first checkpoint's number is two.
    table.version.interval =
        std::max({table.version.interval, table.interval, context_.era.checkpoint, last.checkpoint, 1U});
  }
  Body body = encode(table);
  context_.expect_input(saver_.usual_wait());
  saver_.save(page, table.version, 0, std::move(body), [this, page, &table] {
    answer(table);
    table.busy = false;
    if (!table.inbox.empty()) ready_.insert(page);
  });
}

bool LockTables::advance() {
  if (ready_.empty()) return false;
  for (const PageId page : std::exchange(ready_, {})) {
    if (const auto table = tables_.find(page); table != tables_.end()) step(page, table->second);
  }
  return true;
}

void LockTables::tick() {
  for (const auto& [page, table] : tables_) {
    if (!table.lines.empty() || !table.inbox.empty()) ready_.insert(page);
  }
}

// After a later restore, nothing shows any longer whether the one that was restored was a job's own.
void LockTables::look_after_restore(ShardId shard) {
  const Tenancy* tenancy = tenancies_.find(shard);
  if (tenancy == nullptr || tenancy->state != Tenancy::State::active ||
      tenancy->view.steward != context_.self)
    return;
  const View& view = tenancy->view;
  std::uint32_t& last = last_restores_[shard];
  if (view.rewind.number <= last) return;
  last = view.rewind.number;
  const Layout& layout = context_.layout;
  for (PageId page{layout.block_pages() + raw(shard)}; layout.holds_program_locks(page);
       page = PageId{raw(page) + layout.shards()}) {
    if (keeper_.first_version(page, view.generation).value_or(Version{}).serial != 0)
      tables_.try_emplace(page, Table{.generation = view.generation});
  }
}

void LockTables::resume(ShardId shard) {
  look_after_restore(shard);
  for (const auto& [page, table] : tables_) {
    if (context_.layout.shard_of(page) == shard) ready_.insert(page);
  }
}

void LockTables::forfeit(ShardId shard) {
  std::erase_if(tables_, [&](const auto& entry) { return context_.layout.shard_of(entry.first) == shard; });
}

}  // namespace fdsm
