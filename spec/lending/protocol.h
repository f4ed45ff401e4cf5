// What keepers and nodes do within one step.
#pragma once

#include "checks.h"

inline Version before(const Page& page, u8 checkpoint) {
  for (const Version& version : page.shelf)
    if (version && version.interval < checkpoint) return version;
  return {};
}

/// They hold the newest version from before the committed checkpoint, and the newest of each interval since.
inline void keep(State& s, int p, Version fresh) {
  Version(&shelf)[3] = s.pages[p].shelf;
  if (NO_LATE_SNAPSHOT && fresh.serial < shelf[0].serial) return;
  Version all[] = {shelf[0], shelf[1], shelf[2], fresh};
  std::sort(all, all + 4, [](Version a, Version b) { return a.serial > b.serial; });
  std::fill(shelf, shelf + 3, Version{});
  int kept = 0, last = -1;
  for (const Version& version : all) {
    const int span = std::max<int>(version.interval + 1, s.checkpoint);
    if (!version || std::exchange(last, span) == span) continue;
    require(kept < 3, "keepers need a fourth version");
    if (kept < (NO_THIRD_VERSION ? 2 : 3)) shelf[kept++] = version;
  }
}

inline bool owns(const State& s, int n, int p) { return s.pages[p].owner == n && !s.pages[p].travelling; }
inline bool dirty(const Page& page) { return page.opened != 0; }
inline bool saved(const Page& page) { return !dirty(page) && !page.lent; }
inline bool active(const Node& node) { return node.phase != off && node.phase < exited; }
inline bool owes(const Holding& holding) { return bool(holding.debts[0].version); }

inline bool lending(const State& s, int n) {
  const Node& node = s.nodes[n];
  return node.heard < node.attempt && s.lender == node.attempt;
}

/// Whether the node's rank may have bytes that are a debt of that attempt, or were made dirty by that one.
inline bool rank_may_map(const State& s, int n, u8 lent, u8 opened) {
  const u8 attempt = s.nodes[n].attempt;
  return ((!lent || lending(s, n)) && (!opened || opened == attempt)) || NEXT_ATTEMPT_SEES;
}

inline void break_lock(State& s) { s.lock = {nobody, 1}; }

inline void hear(State& s, int n, u8 ended) {
  if (n == outsider) return;
  Node& node = s.nodes[n];
  raise(node.heard, ended);
  if (node.heard >= node.attempt && active(node)) node.phase = off;
}

inline u8 owner_heard(const State& s, int p) {
  const Page& page = s.pages[p];
  return std::max<u8>(page.heard, page.owner < RANKS ? s.nodes[page.owner].heard : 0);
}

enum Fate { paid, unpaid };

/// Erases debts. A firm read that waits for one is answered only if that version or a later one is saved.
template <class Gone>
void strike(State& s, int n, int p, Fate fate, Gone gone) {
  Debt* debts = s.nodes[n].of[p].debts;
  for (int i = 1; i >= 0; --i) {
    if (!debts[i].version || !gone(debts[i])) continue;
    if (debts[i].awaited && (fate == paid || ANSWER_WHEN_FORFEITED)) {
      s.read.stage = FirmRead::answered;
      raise(s.read.heard, s.nodes[n].heard);
      if (ANSWER_WITH_LATEST && owns(s, n, p)) s.read.bytes = s.pages[p].bytes;
    } else if (debts[i].awaited) {
      s.read.stage = FirmRead::asked;
    }
    if (i == 0) debts[0] = debts[1];
    debts[1] = {};
  }
}
inline void drop_debts(State& s, int n, int p) {
  strike(s, n, p, unpaid, [](const Debt&) { return true; });
}

/// A later version of the same interval takes an earlier debt's place.
inline Debt& incur(State& s, int n, int p) {
  const Version version = s.pages[p].version;
  Debt* debts = s.nodes[n].of[p].debts;
  Debt& debt =
      debts[debts[0].version && debts[0].version.interval != version.interval && !NO_DEBT_FOR_EACH_INTERVAL
                ? 1
                : 0];
  require(NO_DEBT_FOR_EACH_INTERVAL || !debt.version || debt.version.interval == version.interval,
          "a node needs a third debt");
  return debt = {version, 0, debt.awaited};
}

inline Version next_version(const State& s, int p, u8 interval) {
  const Page& page = s.pages[p];
  return {u8(page.version.serial + 1), std::max({page.version.interval, s.checkpoint, interval}), page.bytes};
}

/// Protects the owner's page, and makes a debt of its changes if there are any.
inline void name(State& s, int n, int p) {
  Page& page = s.pages[p];
  page.opened = 0;
  if (page.bytes == page.version.bytes) return;
  page.version = next_version(s, p, s.nodes[n].interval);
  page.lent = s.nodes[n].attempt;
  incur(s, n, p);
}

/// A save that holds up the page. The same bytes keep their interval.
inline void save(State& s, int p, u8 interval) {
  Page& page = s.pages[p];
  const Version last = std::exchange(page.version, next_version(s, p, interval));
  if (last.bytes == page.bytes) page.version.interval = last.interval;
  page.lent = page.opened = 0;
  keep(s, p, page.version);
  if (page.owner == steward) return;
  const auto covered = [&](const Debt& debt) { return debt.version.interval == page.version.interval; };
  strike(s, page.owner, p, paid, covered);
}

inline bool served(const State& s, int p) {
  const Page& page = s.pages[p];
  if (page.owner == steward) return !page.cold;
  return page.owner != nobody && !page.travelling;
}

/// Its loss would end the attempt whose stores it has.
inline bool may_lend(const State& s, int p) {
  const Page& page = s.pages[p];
  const Node& node = s.nodes[page.owner];
  return lending(s, page.owner) && node.of[p].writer == node.attempt &&
         (!dirty(page) || page.opened == node.attempt);
}

/// The one rule for letting bytes out. False if that cannot be done now.
inline bool share(State& s, int p, bool borrows) {
  Page& page = s.pages[p];
  if (!served(s, p)) return false;
  if (saved(page)) return true;
  if ((borrows || LEND_TO_ANYBODY) && may_lend(s, p)) return name(s, page.owner, p), true;
  if (page.cold) return false;
  save(s, p, s.nodes[page.owner].interval);
  return true;
}

/// A copy that is on its way is waited for.
inline bool invalidate(State& s, int p) {
  for (int n = 0; n < RANKS; ++n) {
    Holding& holding = s.nodes[n].of[p];
    if (holding.copy.is == Copy::travelling) return false;
    holding.copy = {};
    if (!owns(s, n, p)) holding.mapped = 0;
  }
  return true;
}

inline void note_borrowed(Holding& holding, u8 lent, u8 interval) {
  if (lent && !ACK_SKIPS_BORROWED) raise(holding.borrowed, interval + 1);
}

inline void leave_shard(State& s, int n, int p) {
  Holding& holding = s.nodes[n].of[p];
  drop_debts(s, n, p);
  holding.copy = {};
  holding.writer = holding.mapped = 0;
  Page& page = s.pages[p];
  if (page.owner != n) return;
  page.owner = nobody;
  page.travelling = page.grant_heard = page.lent = page.opened = page.bytes = 0;
  page.version = {};
}

inline void forfeit(State& s, int n, int p) {
  Node& node = s.nodes[n];
  const Page& page = s.pages[p];
  const bool changed = owns(s, n, p) && page.bytes != page.version.bytes;
  if (changed || (owes(node.of[p]) && !LOST_DEBTS_UNCOUNTED)) node.lost_stores = 1, hear(s, n, node.attempt);
  leave_shard(s, n, p);
}

inline void lose_writer(State& s, int n, int p) {
  if (!s.nodes[n].of[p].writer) return;
  if (!LOST_WRITER_ENDS_NOTHING) raise(s.pages[p].lost_writer, s.nodes[n].of[p].writer);
  s.pages[p].recalling = 1;
}

inline void crash(State& s, int n) {
  for (int p = 0; p < PAGES; ++p) lose_writer(s, n, p), leave_shard(s, n, p);
  s.nodes[n] = {};
  s.nodes[n].lost_stores = 1;  // The launcher knows that it died.
}

inline void go_cold(Page& page) {
  page.cold = page.recalling = 1;
  page.lost_writer = 0;  // Registrations are in memory only.
}

inline bool stores_saved(const State& s, int n) {
  for (int p = 0; p < PAGES; ++p) {
    if (owns(s, n, p) && dirty(s.pages[p])) return false;
    if (owes(s.nodes[n].of[p]) && !ACK_SKIPS_DEBTS) return false;
  }
  return true;
}

inline bool may_acknowledge(const State& s, int n) {
  for (int p = 0; p < PAGES; ++p)
    if (s.nodes[n].of[p].borrowed) return false;
  return stores_saved(s, n) && (s.read.stage == FirmRead::idle || s.read.asker != n);
}

inline bool apply_call(State& s, int p, int caller) {
  Page& page = s.pages[p];
  if (!served(s, p) || page.cold || !invalidate(s, p)) return false;
  hear(s, caller, owner_heard(s, p));
  if (caller != outsider && s.nodes[caller].phase == off) return true;
  caller == outsider ? observe(page, page.bytes) : rank_sees(page, page.bytes);
  page.bytes |= next_write(s, p);
  if (caller != outsider) page.of_attempt |= page.bytes;
  save(s, p, caller == outsider || NO_INTERVAL_IN_CALL ? s.checkpoint : s.nodes[caller].interval);
  make_final(page, page.bytes, "a write returns before it is saved");
  return true;
}

inline void ask(State& s, int asker, int p) {
  const Page& page = s.pages[p];
  const u8 at_least = page.firm | (asker == outsider ? 0 : page.of_attempt);
  s.read = {FirmRead::asked, u8(asker), u8(p), 0, 0, at_least, u8(1 << page.truth)};
  if (asker != outsider && !FORGET_AT_ANSWER) s.nodes[asker].of[p].borrowed = 0;
}

/// The owner notes the bytes, and has them saved while the page goes on.
inline bool take_firm_read(State& s) {
  FirmRead& read = s.read;
  const int p = read.page;
  Page& page = s.pages[p];
  if (!share(s, p, true)) return false;
  read.bytes = page.bytes;
  read.heard = owner_heard(s, p);
  read.stage = FirmRead::answered;
  if (saved(page) || ANSWER_BEFORE_SAVE || (RANKS_CALLS_BORROW && read.asker != outsider)) return true;
  read.stage = FirmRead::waiting;
  const auto is_this = [&](const Debt& debt) { return debt.version.serial == page.version.serial; };
  const Debt* own = s.nodes[page.owner].of[p].debts;
  if (!LEAVE_IT_TO_THE_AUTHOR || std::any_of(own, own + 2, is_this)) incur(s, page.owner, p).awaited = 1;
  return true;
}

inline void end_firm_read(State& s) {
  const FirmRead read = std::exchange(s.read, {});
  Page& page = s.pages[read.page];
  hear(s, read.asker, read.heard);
  if (read.asker != outsider) {
    if (s.nodes[read.asker].phase == off) return;
    if (FORGET_AT_ANSWER) s.nodes[read.asker].of[read.page].borrowed = 0;
    page.of_attempt |= read.bytes;
  }
  require(has(read.bytes, read.at_least), "a read gives older bytes than were acknowledged or read");
  require(read.candidates >> read.bytes & 1, "a read is not linearizable");
  make_final(page, read.bytes, "a call reads bytes that are not saved");
}

inline void seal(State& s, int p) {
  Page& page = s.pages[p];
  raise(page.heard, page.lost_writer);
  if (page.cold && !NO_COLD_END) raise(page.heard, s.attempt);
  for (int n = 0; n < RANKS; ++n) forfeit(s, n, p), s.nodes[n].of[p].released = 0;
  const bool asked = s.read.stage != FirmRead::idle && s.read.page == p;
  if (asked) s.read.stage = FirmRead::asked;  // An answer counts only in its own generation.
  if (page.rewind_wanted) {
    const Version chosen = before(page, s.checkpoint);
    require(chosen.bytes == page.checkpointed, "a restore does not give the checkpoint");
    std::fill(page.shelf, page.shelf + 3, Version{});
    page.shelf[0] = chosen;
    page.firm = page.checkpointed;
    page.of_attempt = 0;
    raise(page.heard, s.attempt - 1);
    for (int n = 0; n < RANKS; ++n) s.nodes[n].of[p].used = 0;
    if (asked) s.read.at_least = 0;
  }
  page.owner = steward;
  page.version = page.shelf[0];
  set_truth(s, p, page.bytes = page.version.bytes);
  page.recalling = page.cold = page.lost_writer = page.rewind_wanted = 0;
}

inline void forget_sections(State& s) {
  for (int p = 0; p < PAGES; ++p) s.pages[p].in_section = s.pages[p].in_past_sections = 0;
}

/// After FDSM_HOLDER_DIED, nothing is promised about earlier sections.
inline void grant_lock(State& s, int to) {
  if (s.lock.died) forget_sections(s);
  s.lock = {u8(to), 0};
  ++s.locks;
}

inline void unlock(State& s) {
  s.lock.holder = nobody;
  for (int p = 0; p < PAGES; ++p) s.pages[p].in_past_sections |= std::exchange(s.pages[p].in_section, 0);
}
