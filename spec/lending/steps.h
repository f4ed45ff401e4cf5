// Every step that can be taken from a state `s`, each as a change of its copy `t`. A change that returns
// false cannot be made now. Invalidation and a save that holds up its page are single steps. Copies, grants,
// firm reads, debts, recalls, meetings, commits, restores and news of an attempt's end all interleave, and a
// failure can come between any two steps.
#pragma once

#include "protocol.h"
#include "search.h"

inline void end_meetings(State& s) {
  s.arrived = s.paid = s.pending = s.restore_under_way = 0;
  for (int p = 0; p < PAGES; ++p) s.pages[p].rewind_wanted = s.pages[p].cut = 0;
}

void outsiders_steps(const State& s, int p, auto&& step) {
  const Page& page = s.pages[p];
  if (!WATCH && (s.job == live || page.owner != steward)) return;
  if (served(s, p)) {
    step(Step{"an outsider on a spare reads page %d", p}, [&](State& t) {
      if (!share(t, p, false)) return false;
      hear(t, outsider, owner_heard(s, p));
      outsider_sees(t.pages[p], page.bytes);
      check_section(t, outsider, p, page.bytes);
      return true;
    });
  }
  if (FIRM && s.read.stage == FirmRead::idle)
    step(Step{"an outsider begins a firm read of page %d", p}, [&](State& t) { ask(t, outsider, p); });
  if (STEER && s.writes < WRITES && !s.restore_under_way)
    step(Step{"an outsider writes page %d by call", p}, [&](State& t) { return apply_call(t, p, outsider); });
  for (int n = 0; n < RANKS; ++n) {
    const Holding& holding = s.nodes[n].of[p];
    const bool own = owns(s, n, p);
    const bool is_saved = own ? saved(page) : !holding.copy.lent;
    if ((own || holding.copy.is == Copy::here) && (is_saved || holding.mapped || OUTSIDER_MAPS_UNSAVED)) {
      step(Step{"an outsider on node %d loads page %d", n, p}, [&](State& t) {
        t.nodes[n].of[p].mapped = u8(OUTSIDER_STAYS_MAPPED);
        outsider_sees(t.pages[p], own ? page.bytes : holding.copy.bytes);
      });
    }
  }
}

void ranks_page_steps(const State& s, int n, int p, auto&& step) {
  const Page& page = s.pages[p];
  const Node& node = s.nodes[n];
  const Holding& holding = node.of[p];
  if (node.phase != running) return;
  if (holding.copy.is == Copy::here && rank_may_map(s, n, holding.copy.lent, 0))
    step(Step{"rank %d loads its copy of page %d", n, p},
         [&](State& t) { rank_loads(t, n, p, holding.copy.bytes); });
  if (owns(s, n, p) && rank_may_map(s, n, page.lent, page.opened)) {
    step(Step{"rank %d loads its own page %d", n, p}, [&](State& t) { rank_loads(t, n, p, page.bytes); });
    const auto store = [&](State& t, bool changes) {
      if (!((holding.writer == node.attempt || !page.recalling) && invalidate(t, p))) return false;
      if (holding.writer != node.attempt) hear(t, n, page.heard);
      if (t.nodes[n].phase == off) return true;
      Page& next = t.pages[p];
      const u8 stored = changes ? next_write(t, p) : next.bytes;
      next.bytes |= stored;
      next.of_attempt |= stored;
      next.opened = t.nodes[n].of[p].writer = node.attempt;
      t.nodes[n].of[p].used |= stored;
      if (s.lock.holder == n && changes) next.in_section |= stored;
      return true;
    };
    if (s.writes < WRITES)
      step(Step{"rank %d stores to page %d", n, p}, [&](State& t) { return store(t, true); });
    if (!ACK_LOADS)
      step(Step{"rank %d stores to page %d the value that is there", n, p},
           [&](State& t) { return store(t, false); });
  }
  if ((FIRM || holding.borrowed) && s.read.stage == FirmRead::idle)
    step(Step{"rank %d begins a firm read of page %d", n, p}, [&](State& t) { ask(t, n, p); });
  if (CALLS && !holding.released && s.writes < WRITES && may_acknowledge(s, n))
    step(Step{"rank %d writes page %d by call", n, p}, [&](State& t) {
      acknowledge(t, n);
      return apply_call(t, p, n);
    });
}

void transfer_steps(const State& s, int n, int p, auto&& step) {
  const Page& page = s.pages[p];
  const Node& node = s.nodes[n];
  const Holding& holding = node.of[p];
  // A node may ask ahead of its programs, and for an outsider's sake.
  const bool may_ask = !holding.released && page.owner != n && served(s, p);
  const auto send_copy = [&](State& t, bool borrows) {
    if (!share(t, p, borrows)) return false;
    const Page& sent = t.pages[p];
    t.nodes[n].of[p].copy = {Copy::travelling, sent.bytes, COPY_PASSES_FOR_SAVED ? u8{} : sent.lent,
                             sent.version.interval, owner_heard(s, p)};
    return true;
  };
  if (may_ask && holding.copy.is == Copy::none && active(node))
    step(Step{"a copy of page %d is sent to node %d", p, n},
         [&](State& t) { return send_copy(t, lending(s, n)); });
  if (may_ask && holding.copy.is == Copy::here && holding.copy.lent)
    step(Step{"a saved copy of page %d is sent to node %d", p, n},
         [&](State& t) { return send_copy(t, false); });
  if (holding.copy.is == Copy::travelling) {
    step(Step{"the copy of page %d reaches node %d", p, n, true}, [&](State& t) {
      Holding& next = t.nodes[n].of[p];
      if (!NO_ERA_FIRST) hear(t, n, next.copy.heard);
      note_borrowed(next, next.copy.lent, next.copy.interval);
      next.copy.is = Copy::here;
      next.copy.heard = 0;
    });
  }
  if (may_ask && holding.copy.is != Copy::travelling && (holding.writer || !page.recalling) && active(node)) {
    step(Step{"page %d is granted to node %d", p, n}, [&](State& t) {
      if (!share(t, p, lending(s, n))) return false;
      Page& next = t.pages[p];
      if (page.owner != steward) t.nodes[page.owner].of[p].mapped = 0;
      if (GRANT_PASSES_FOR_SAVED) next.lent = 0;
      next.grant_heard = owner_heard(s, p);
      next.owner = u8(n);
      next.travelling = 1;
      if (!page.recalling) t.nodes[n].of[p].writer = node.attempt;
      return true;
    });
  }
  if (page.owner == n && page.travelling) {
    step(Step{"the grant of page %d reaches node %d", p, n, true}, [&](State& t) {
      hear(t, n, page.grant_heard);
      note_borrowed(t.nodes[n].of[p], page.lent, page.version.interval);
      t.nodes[n].of[p].copy = {};
      t.pages[p].travelling = t.pages[p].grant_heard = 0;
    });
  }
}

void saving_steps(const State& s, int n, int p, auto&& step) {
  const Page& page = s.pages[p];
  const Node& node = s.nodes[n];
  const Holding& holding = node.of[p];
  const bool own = owns(s, n, p);
  if (page.cold) return;
  // For a sync, a recall, the dirty limit or an eviction. A page that is found unchanged needs none.
  if (own && dirty(page)) {
    step(Step{"node %d saves page %d", n, p, page.recalling != 0},
         [&](State& t) { page.bytes == page.version.bytes ? name(t, n, p) : save(t, p, node.interval); });
  }
  for (int i = 0; i < 2 && holding.debts[i].version; ++i) {
    const Debt& debt = holding.debts[i];
    const Version owed = debt.version;
    step(Step{"node %d pays a debt on page %d", n, p, page.recalling || debt.awaited}, [&](State& t) {
      keep(t, p, owed);
      strike(t, n, p, paid, [&](const Debt& other) { return other.version.serial == owed.serial; });
      if (own && page.version.serial == owed.serial) t.pages[p].lent = 0;
    });
    const bool outdone =
        page.version.serial > owed.serial && (page.version.interval == owed.interval || NO_INTERVAL_IN_HINT);
    if (CUTS && outdone && !debt.excused)
      step(Step{"node %d hears that its debt on page %d is outdone", n, p},
           [&](State& t) { t.nodes[n].of[p].debts[i].excused = 1; });
  }
  if (page.recalling && holding.writer) {
    const bool clean = !(own && dirty(page)) && (!owes(holding) || RECALL_SKIPS_DEBTS);
    const bool needless = holding.writer <= node.heard || ANY_RECALL_WRITES_OFF;
    if (clean || needless) {
      step(Step{clean ? "node %d releases shard %d" : "node %d writes off its stores in shard %d", n, p,
                clean || page.rewind_wanted},
           [&](State& t) {
             leave_shard(t, n, p);
             t.nodes[n].of[p].released = 1;
           });
    }
  }
  if (holding.writer && s.fails < FAILS) {
    step(Step{"node %d loses its lease on shard %d", n, p}, [&](State& t) {
      ++t.fails;
      lose_writer(t, n, p);
      forfeit(t, n, p);
      t.nodes[n].of[p].released = 1;
    });
  }
}

void shard_steps(const State& s, int p, auto&& step) {
  const Page& page = s.pages[p];
  if (!page.recalling && s.benign < BENIGN)
    step(Step{"shard %d is recalled for a keeper or a spare", p}, [&](State& t) {
      ++t.benign;
      t.pages[p].recalling = 1;
    });
  if (COLD && s.fails < FAILS)
    step(Step{"shard %d's keepers all restart", p}, [&](State& t) {
      ++t.fails;
      go_cold(t.pages[p]);
    });
  bool drained = page.recalling;
  for (int n = 0; n < RANKS; ++n) drained = drained && (page.cold || !s.nodes[n].of[p].writer);
  if (drained)
    step(Step{page.rewind_wanted ? "shard %d is rewound" : "shard %d is reset", p, 0, true},
         [&](State& t) { seal(t, p); });
}

void lock_steps(const State& s, auto&& step) {
  const u8 holder = s.lock.holder;
  if (holder == nobody && s.locks < LOCKS && !s.restore_under_way) {
    step(Step{"an outsider takes the lock"}, [&](State& t) { grant_lock(t, outsider); });
    for (int n = 0; n < RANKS; ++n)
      if (s.nodes[n].phase == running)
        step(Step{"rank %d takes the lock", n}, [&](State& t) { grant_lock(t, n); });
  }
  if (holder == outsider) step(Step{"the outsider unlocks"}, [&](State& t) { unlock(t); });
  if (holder >= RANKS) return;
  if (!active(s.nodes[holder]))
    step(Step{"the lock's holder is found dead"}, [&](State& t) { break_lock(t); });
  if (s.nodes[holder].phase != running) return;
  if (UNLOCK_SAVES_NOTHING || may_acknowledge(s, holder))
    step(Step{"rank %d unlocks", holder}, [&](State& t) {
      acknowledge(t, holder);
      unlock(t);
    });
}

void ranks_steps(const State& s, int n, auto&& step) {
  const Node& node = s.nodes[n];
  if (s.fails < FAILS)
    step(Step{"node %d crashes", n}, [&](State& t) {
      ++t.fails;
      crash(t, n);
    });
  if (s.fails < FAILS && active(node))
    step(Step{"rank %d is killed", n}, [&](State& t) {
      ++t.fails;
      t.nodes[n].phase = off;
    });
  if (node.phase == running) {
    const bool restored = s.lender == s.attempt;
    if (SYNCS && may_acknowledge(s, n))
      step(Step{"rank %d's sync returns", n}, [&](State& t) { acknowledge(t, n); });
    if (s.job == live && s.lock.holder != n) {
      if (restored && s.cuts < CUTS && (n != 0 || !s.pending)) {
        step(Step{"rank %d freezes and arrives at a checkpoint", n}, [&](State& t) {
          t.nodes[n].phase = frozen;
          t.arrived |= u8(1 << n);
          for (int p = 0; p < PAGES; ++p)
            if (owns(t, n, p) && !NO_SNAPSHOT_FIRST) name(t, n, p);
        });
      }
      if (!restored) step(Step{"rank %d calls restore", n}, [&](State& t) { t.nodes[n].phase = restoring; });
      if (ENDS) step(Step{"rank %d exits with 0", n}, [&](State& t) { t.nodes[n].phase = exited; });
    }
  }
  if (node.phase == met) {
    step(Step{"rank %d leaves the meeting", n}, [&](State& t) {
      t.nodes[n].phase = running;
      if (!NO_RISE_AT_LEAVING) t.nodes[n].interval = s.checkpoint + s.pending;
    });
  }
  if (s.pending && !(s.paid >> n & 1) && !node.lost_stores) {
    bool all = true;
    for (int p = 0; p < PAGES; ++p)
      for (const Debt& debt : node.of[p].debts) {
        all = all && (!debt.version || debt.excused || debt.version.interval > s.checkpoint);
      }
    if (all || NO_PAYMENT_BEFORE_COMMIT)
      step(Step{"node %d reports its snapshots saved", n}, [&](State& t) {
        t.paid |= u8(1 << n);
        hear(t, 0, node.heard);
      });
  }
  if (node.phase == exited && !node.lost_stores && stores_saved(s, n))
    step(Step{"the launcher finds node %d's stores saved", n}, [&](State& t) { t.nodes[n].phase = done; });
}

inline void commit(State& s) {
  ++s.checkpoint;
  s.pending = s.paid = 0;
  const auto needless = [&](Debt debt) { return debt.excused && debt.version.interval < s.checkpoint; };
  for (int p = 0; p < PAGES; ++p) {
    Page& page = s.pages[p];
    page.firm |= page.checkpointed = std::exchange(page.cut, 0);
    for (int n = 0; n < RANKS; ++n) {
      strike(s, n, p, paid, needless);
      u8& borrowed = s.nodes[n].of[p].borrowed;
      if (borrowed <= s.checkpoint || FORGET_ALL_AT_COMMIT) borrowed = 0;
    }
  }
}

void job_steps(const State& s, auto&& step) {
  u8 ended = s.job == live ? s.attempt - 1 : s.attempt;
  for (int p = 0; p < PAGES; ++p) raise(ended, s.pages[p].heard);
  u8 in_phase[done + 1] = {};
  for (int n = 0; n < RANKS; ++n) {
    ++in_phase[s.nodes[n].phase];
    if (s.nodes[n].heard < std::min(ended, s.nodes[n].attempt))
      step(Step{"node %d hears that the attempt has ended", n}, [&](State& t) { hear(t, n, ended); });
  }
  if (s.arrived == everyone) {
    step(Step{"the ranks meet for the checkpoint"}, [&](State& t) {
      ++t.cuts;
      t.arrived = t.paid = 0;
      t.pending = 1;
      for (int n = 0; n < RANKS; ++n)
        if (t.nodes[n].phase == frozen) t.nodes[n].phase = met;
      for (int p = 0; p < PAGES; ++p) t.pages[p].cut = t.pages[p].truth | t.pages[p].of_attempt;
    });
  }
  if (s.pending && s.job == live && active(s.nodes[0]) && s.paid == everyone)
    step(Step{"the checkpoint is committed"}, [&](State& t) { commit(t); });
  if (s.job == live && in_phase[restoring] == RANKS && !s.restore_under_way) {
    step(Step{"the restore is ordered"}, [&](State& t) {
      t.restore_under_way = 1;
      t.lock = {nobody, 0};
      forget_sections(t);
      for (int p = 0; p < PAGES; ++p) t.pages[p].rewind_wanted = t.pages[p].recalling = 1;
    });
  }
  bool rewound = s.restore_under_way;
  for (int p = 0; p < PAGES; ++p) rewound = rewound && !s.pages[p].rewind_wanted;
  if (rewound && s.nodes[0].phase == restoring) {
    step(Step{"the restore returns"}, [&](State& t) {
      t.lender = s.attempt;
      t.restore_under_way = 0;
      for (int n = 0; n < RANKS; ++n) {
        if (t.nodes[n].phase == restoring) t.nodes[n].phase = running, t.nodes[n].interval = s.checkpoint;
      }
    });
  }
  if (COLD && s.fails < FAILS) {
    step(Step{"every host loses power"}, [&](State& t) {
      ++t.fails;
      for (int n = 0; n < RANKS; ++n) crash(t, n);
      for (int p = 0; p < PAGES; ++p) go_cold(t.pages[p]);
    });
  }
  if (s.job == live && in_phase[done] == RANKS) {
    step(Step{"the job finishes"}, [&](State& t) {
      t.job = finished;
      end_meetings(t);
      for (const Page& page : s.pages)
        require(has(page.shelf[0].bytes, page.of_attempt), "a job finishes without one of its stores");
    });
  }
  // Its ranks may still run: this is also a job that was wrongly taken for abandoned.
  if (s.job == live && ENDS)
    step(Step{"the job fails for good"}, [&](State& t) {
      t.job = failed;
      end_meetings(t);
    });
  if (s.runs < RUNS && (s.job != live || in_phase[off])) {
    step(Step{"a new attempt starts"}, [&](State& t) {
      ++t.runs;
      ++t.attempt;
      t.job = live;
      end_meetings(t);
      if (s.lock.holder < RANKS) break_lock(t);
      if (s.read.asker != outsider) t.read = {};
      for (int p = 0; p < PAGES; ++p) t.pages[p].of_attempt = 0;
      for (int n = 0; n < RANKS; ++n) {
        Node& node = t.nodes[n];
        node.phase = running, node.attempt = t.attempt, node.heard = s.attempt, node.lost_stores = 0;
        for (int p = 0; p < PAGES; ++p) node.of[p].used = node.of[p].borrowed = 0;
      }
    });
  }
}
