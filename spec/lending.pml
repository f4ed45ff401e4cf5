/* A job that lends, with overlapped checkpoints and an outsider that reads. docs/model.md says what it covers.
 *
 * page.pml shows that a shard's keepers act as one reliable store, so here they are one. Nodes 0 and 1 have a
 * rank each, and the steward has none. Each page has a shard to itself. A change gives a page the next number as
 * its value, so less means older. A read is one step at the owner, whoever asks.
 *
 * PAGES is 1 or 2. CHANGES to REGRETS bound how often things happen, and CALLS, SYNCS and OPERATOR allow them.
 * Each NO_... switch removes one rule.
 */

/* These come from the environment, so that one compiled search serves for all cases. Each is zero by default. */
#define SETTINGS(X) \
  X(CHANGES) X(CUTS) X(CRASHES) X(RECALLS) X(ATTEMPTS) X(REGRETS) X(CALLS) X(SYNCS) X(OPERATOR) \
  X(NO_RESTORE_FIRST) X(NO_THIRD_VERSION) X(NO_LATE_SNAPSHOT) X(NO_NEW_SERIAL) X(NO_INTERVAL_IN_HINT) \
  X(NO_DEBT_FOR_EACH_INTERVAL) X(NO_MARK) X(NO_SPARING) X(NO_REFUSAL) X(NO_LOSS_AT_RECLAIM) X(NO_ERA_FIRST) \
  X(NO_DEBT_STAYS) X(NO_UNSAVED_IN_GRANT) X(NO_DEBTS_AT_SYNC) X(NO_INTERVAL_IN_CALL) X(NO_UNMARKING) \
  X(NO_RISE_AT_LEAVING) X(NO_SNAPSHOT_FIRST) X(NO_PAYMENT_BEFORE_COMMIT) X(NO_DEBTS_AT_RECALL) \
  X(NO_DEBT_IS_A_LOSS) X(NO_END_AT_COLD_RESET) X(NO_INTERVAL_PAST_END) X(NO_OWN_SETTLING) X(NO_SETTLING) \
  X(NO_FALL_AT_RESTORE) X(NO_COMMIT_BEFORE_RESTORE) X(NO_CHECKPOINT_BAN) X(NO_SECOND_NUMBER)
#define DECLARE(name) hidden byte name;
#define READ(name) name = atoi(getenv(#name) ? getenv(#name) : "0");
SETTINGS(DECLARE)
bit ready;

#define RANKS 2
#define STEWARD 2
#define TRAVELLING 3
#define NOBODY 4 /* The page comes from a reset, and nobody has used it yet. */
#define INTERVALS 5
#define MAX(a, b) ((a) > (b) -> (a) : (b))

typedef Version {
  byte serial; /* Zero: none. It never falls, as the generation comes first in the real one. */
  byte value;
  byte interval;
  bit marked;
}

typedef Page {
  byte owner = NOBODY;
  byte receiver;
  Version version;
  byte value; /* The owner's bytes. */
  bit dirty;
  bit unsaved;
  bit writer[RANKS];
  /* What a node still has from an earlier turn, or from before a reset. */
  byte held_serial[RANKS];
  byte held_value[RANKS];
  /* A rank's debts from before and after its last meeting, two places each. */
  Version debt[2 * RANKS];
  bit excused[2 * RANKS];
  Version kept[INTERVALS]; /* The newest of each interval. */
  byte serials = 1;
  byte rewound_for = 1; /* The attempt that the shard's record names. */

  /* For the promises only. */
  byte acknowledged;
  byte seen;
  byte latest; /* The attempt's own last change. */
  byte unsynced[RANKS];
  byte cut[INTERVALS];
  bit stored; /* Since the last write by call. */
}

mtype = { absent, joined, running, frozen, arrived, done };
typedef Rank {
  mtype phase = running;
  byte interval = 1;
  bit saving; /* It has left a meeting, and its part of the checkpoint is not reported yet. */
  bit knows_end;
}

Page page[PAGES];
Rank rank[RANKS];
/* The job record, and the era. The first attempt has restored a block of zeros. */
byte attempt = 1, lender = 1, settled, checkpoint = 1;
bit ended, closed;
byte meeting;  /* The checkpoint that the ranks have met for, until it is committed. */
bit reported[RANKS];
byte changes, cuts, crashes, recalls, regrets;
bit forgiven; /* A loss was accepted. */

hidden byte i, j, k, at, promised;
hidden Version made, newest;

#define P page[p]
#define OWES(p, r, slot) (page[p].debt[2 * (r) + (slot)].serial != 0)
#define OWES_ANY(p, r) (OWES(p, r, 0) || OWES(p, r, 1))
#define EVERY_PAGE(test, r) (test(0, r) && test(PAGES - 1, r))
#define CLEAN(p, r) (page[p].owner != (r) || !page[p].dirty)
#define ALL(state) (rank[0].phase == state && rank[1].phase == state)
#define ACTS(r) ((rank[r].phase == running || rank[r].phase == joined) && !rank[r].knows_end)
#define WITHHELD(p) (page[p].dirty || (page[p].unsaved && !page[p].version.marked))

#define LENDS(r) ((r) < RANKS && (lender == attempt || NO_RESTORE_FIRST) && !rank[(r) % RANKS].knows_end)

#define ASSIGN(to, from) \
  to.serial = from.serial; to.value = from.value; to.interval = from.interval; to.marked = from.marked
#define CLEAR(some) some.serial = 0; some.value = 0; some.interval = 0; some.marked = false

/* Keepers. */

inline find_newest(p, before) {
  CLEAR(newest);
  for (k : 0 .. INTERVALS - 1) {
    if
    :: k < before && P.kept[k].serial > newest.serial -> ASSIGN(newest, P.kept[k])
    :: else
    fi
  }
}

/* Stores the version that was `made`. */
inline keep(p) {
  find_newest(p, INTERVALS);
  at = (NO_THIRD_VERSION -> MAX(newest.interval, made.interval) : checkpoint);
  if
  :: made.serial > (NO_LATE_SNAPSHOT -> newest.serial : P.kept[made.interval].serial) ->
     ASSIGN(P.kept[made.interval], made)
  :: else
  fi;
  /* Of those from before the committed checkpoint, only the newest stays. */
  find_newest(p, at);
  for (k : 0 .. INTERVALS - 1) {
    if
    :: k < at && P.kept[k].serial < newest.serial -> CLEAR(P.kept[k])
    :: else
    fi
  }
}

/* The promises. */

inline acknowledge(p) {
  find_newest(p, INTERVALS);
  assert(newest.value >= promised);
  P.acknowledged = MAX(P.acknowledged, promised)
}

inline acknowledge_stores(r) {
  for (i : 0 .. PAGES - 1) {
    promised = page[i].unsynced[r];
    acknowledge(i);
    page[i].unsynced[r] = 0
  }
}

inline check_checkpoint() {
  for (i : 0 .. PAGES - 1) {
    find_newest(i, checkpoint);
    assert(newest.value == page[i].cut[checkpoint])
  }
}

/* Owners. */

#define OWN_INTERVAL(p) (page[p].owner < RANKS -> rank[page[p].owner % RANKS].interval : 0)

inline make_version(p) {
  P.serials = P.serials + !(NO_NEW_SERIAL && LENDS(P.owner) && P.version.marked);
  made.serial = P.serials;
  made.value = P.value;
  made.interval = MAX(MAX(P.version.interval, checkpoint), OWN_INTERVAL(p));
  made.marked = LENDS(P.owner) && P.version.marked
}

#define OVERTAKES(debt) (debt.serial != 0 && (debt.interval == made.interval || NO_INTERVAL_IN_HINT))
#define REPLACES(debt) (debt.serial != 0 && (debt.interval == made.interval || NO_DEBT_FOR_EACH_INTERVAL))

/* The new version replaces the owner's debt of its interval, and excuses another node's from checkpoints. */
inline adopt(p) {
  for (j : 0 .. 2 * RANKS - 1) {
    if
    :: j / 2 == P.owner && REPLACES(P.debt[j]) -> CLEAR(P.debt[j]); P.excused[j] = false
    :: j / 2 != P.owner && P.owner < RANKS && OVERTAKES(P.debt[j]) -> P.excused[j] = true
    :: else
    fi
  }
  ASSIGN(P.version, made);
  P.dirty = false
}

inline save_version(p) {
  adopt(p);
  keep(p);
  P.unsaved = false
}

inline make_debt(p) {
  make_version(p);
  adopt(p);
  at = 2 * P.owner + OWES(p, P.owner, 0);
  assert(P.debt[at].serial == 0); /* Two are enough. */
  ASSIGN(P.debt[at], made);
  P.unsaved = true
}

inline pay(p, place) {
  if
  :: P.debt[place].serial != 0 ->
     ASSIGN(made, P.debt[place]);
     keep(p);
     P.unsaved = P.unsaved && !(P.owner == (place) / 2 && P.version.serial == P.debt[place].serial);
     CLEAR(P.debt[place]);
     P.excused[place] = false
  :: else
  fi
}

inline pay_all(p, r, removed) {
  if
  :: removed
  :: else -> pay(p, 2 * r); pay(p, 2 * r + 1)
  fi
}

#define MAY_LEND(p) (LENDS(page[p].owner) && (page[p].version.marked || NO_MARK))

inline share(p) {
  if
  :: WITHHELD(p) && P.dirty && MAY_LEND(p) -> make_debt(p)
  :: WITHHELD(p) && !(P.dirty && MAY_LEND(p)) ->
     make_version(p);
     made.marked = LENDS(P.owner);
     save_version(p)
  :: else
  fi
}

#define UNSETTLED(p) (page[p].rewound_for > settled && (page[p].rewound_for < attempt || ended))
#define LOST(p, version) (UNSETTLED(p) && (version.marked || NO_SPARING) && !NO_REFUSAL)

inline claim(p) {
  P.owner == NOBODY ->
  find_newest(p, INTERVALS);
  if
  :: LOST(p, newest) -> assert(P.stored && !(closed && ALL(done) && lender == attempt))
  :: else ->
     P.owner = STEWARD;
     ASSIGN(P.version, newest);
     P.value = newest.value
  fi
}

inline outsider_reads(p) {
  P.owner <= STEWARD ->
  share(p);
  assert(P.value >= P.acknowledged && P.value >= P.seen);
  P.seen = (forgiven -> P.seen : P.value)
}

/* Bytes that a node has kept through a reset serve again if the steward finds their version current. */
inline reclaim(p, r) {
  P.owner == NOBODY && P.held_serial[r] != 0 ->
  find_newest(p, INTERVALS);
  newest.serial = (LOST(p, newest) && !NO_LOSS_AT_RECLAIM -> 0 : newest.serial);
  assert(newest.serial != P.held_serial[r] || (P.held_value[r] >= P.acknowledged && P.held_value[r] >= P.seen))
}

inline hand_off(p, r) {
  P.owner <= STEWARD && P.owner != r && ACTS(r) ->
  /* Whatever comes from a later generation brings the era. */
  rank[r].knows_end = ended && !NO_ERA_FIRST;
  if
  :: rank[r].knows_end
  :: else ->
     share(p);
     if
     :: P.owner < RANKS ->
        P.held_serial[P.owner] = P.version.serial;
        P.held_value[P.owner] = P.value;
        if
        :: NO_DEBT_STAYS -> CLEAR(P.debt[2 * P.owner]); CLEAR(P.debt[2 * P.owner + 1])
        :: else
        fi
     :: else
     fi;
     P.unsaved = P.unsaved && !NO_UNSAVED_IN_GRANT;
     P.owner = TRAVELLING;
     P.receiver = r;
     P.writer[r] = true
  fi
}

inline take(p) {
  P.owner == TRAVELLING ->
  P.owner = P.receiver;
  P.receiver = 0;
  /* A grant leaves out bytes that its receiver has. */
  P.value = (P.held_serial[P.owner] == P.version.serial && P.version.serial != 0 -> P.held_value[P.owner] : P.value);
  P.held_serial[P.owner] = 0;
  P.held_value[P.owner] = 0;
  if
  :: NO_DEBT_STAYS && P.unsaved -> ASSIGN(P.debt[2 * P.owner], P.version)
  :: else
  fi;
  /* Its rank loads the page. An owner may drop bytes that the keepers have. */
  assert(rank[P.owner].knows_end || (P.value >= P.latest && P.value >= P.acknowledged && P.value >= P.seen));
  P.seen = (forgiven || rank[P.owner].knows_end -> P.seen : P.value);
  assert(P.unsaved || P.kept[P.version.interval].serial >= P.version.serial)
}

/* Ranks. */

inline change(p) {
  changes++;
  P.value = changes;
  P.latest = changes
}

inline store(p, r) {
  changes < CHANGES && P.owner == r && ACTS(r) ->
  change(p);
  P.dirty = true;
  P.stored = true;
  P.unsynced[r] = changes
}

inline save_all(r) {
  for (i : 0 .. PAGES - 1) {
    if
    :: page[i].owner == r && (page[i].dirty || page[i].version.marked) ->
       make_version(i);
       made.marked = false;
       save_version(i)
    :: else
    fi;
    pay_all(i, r, NO_DEBTS_AT_SYNC)
  }
  acknowledge_stores(r)
}

inline sync(r) {
  SYNCS && ACTS(r) -> save_all(r)
}

inline write(p, r) {
  CALLS && changes < CHANGES && P.owner <= STEWARD && ACTS(r) && !ended ->
  save_all(r);
  P.writer[r] = true;
  change(p);
  make_version(p);
  made.interval = (NO_INTERVAL_IN_CALL -> made.interval : MAX(made.interval, rank[r].interval));
  made.marked = made.marked && NO_UNMARKING;
  save_version(p);
  promised = changes;
  acknowledge(p);
  P.stored = false
}

inline leave_job(r) {
  ACTS(r) && meeting == 0 ->
  save_all(r);
  rank[r].phase = done
}

/* Checkpoints. */

inline freeze(r) {
  cuts < CUTS && checkpoint + 1 < INTERVALS && rank[r].phase == running && !rank[r].knows_end && meeting == 0 ->
  rank[r].phase = frozen;
  rank[r].interval = rank[r].interval + NO_RISE_AT_LEAVING
}

inline snapshot(p) {
  P.owner < RANKS && P.dirty && (rank[P.owner % RANKS].phase == frozen || rank[P.owner % RANKS].phase == arrived) ->
  make_debt(p)
}

#define MAY_ARRIVE(r) (EVERY_PAGE(CLEAN, r) || NO_SNAPSHOT_FIRST)

inline arrive(r) {
  rank[r].phase == frozen && MAY_ARRIVE(r) ->
  rank[r].phase = arrived;
  if
  :: ALL(arrived) ->
     cuts++;
     meeting = checkpoint + 1;
     for (i : 0 .. PAGES - 1) { page[i].cut[meeting] = page[i].latest }
  :: else
  fi
}

inline go_on(r) {
  rank[r].phase == arrived && meeting != 0 && EVERY_PAGE(CLEAN, r) && !rank[r].knows_end ->
  rank[r].phase = running;
  rank[r].interval = meeting;
  rank[r].saving = true
}

#define NEEDED(p, place) \
  (page[p].debt[place].serial != 0 && page[p].debt[place].interval < meeting && !page[p].excused[place])
#define INTERVAL_PAID(p, r) ((!NEEDED(p, 2 * (r)) && !NEEDED(p, 2 * (r) + 1)) || NO_PAYMENT_BEFORE_COMMIT)

inline report(r) {
  rank[r].saving && !rank[r].knows_end && EVERY_PAGE(INTERVAL_PAID, r) ->
  rank[r].saving = false;
  reported[r] = true
}

/* The record refuses it only once a launcher has ended the attempt there. */
inline commit() {
  reported[0] && reported[1] && !closed ->
  checkpoint = meeting;
  meeting = 0;
  reported[0] = false;
  reported[1] = false;
  for (i : 0 .. PAGES - 1) {
    for (j : 0 .. 2 * RANKS - 1) {
      if
      :: page[i].excused[j] && page[i].debt[j].interval < checkpoint -> CLEAR(page[i].debt[j]); page[i].excused[j] = false
      :: else
      fi
    }
  }
}

/* Resets and failures. */

inline forfeit(p, r) {
  CLEAR(P.debt[2 * r]);
  CLEAR(P.debt[2 * r + 1]);
  P.excused[2 * r] = false;
  P.excused[2 * r + 1] = false;
  P.writer[r] = false;
  if
  :: P.owner == r -> P.dirty = false; P.owner = TRAVELLING
  :: else
  fi
}

/* The tenants that are left save what they have, and release. */
inline reset(p) {
  if
  :: P.owner < RANKS && P.dirty -> make_version(p); save_version(p)
  :: else
  fi;
  for (i : 0 .. RANKS - 1) {
    pay_all(p, i, NO_DEBTS_AT_RECALL);
    forfeit(p, i)
  }
  P.owner = NOBODY;
  P.receiver = 0;
  P.value = 0;
  P.unsaved = false;
  CLEAR(P.version)
}

inline recall(p) {
  recalls < RECALLS -> recalls++; reset(p)
}

/* Its lease runs out. It may then release like any other, so only its own word shows the loss. */
inline lapse(p, r) {
  crashes < CRASHES && P.writer[r] ->
  crashes++;
  rank[r].knows_end = rank[r].knows_end || !CLEAN(p, r) || (OWES_ANY(p, r) && !NO_DEBT_IS_A_LOSS);
  ended = ended || rank[r].knows_end;
  forfeit(p, r);
  reset(p)
}

/* With `cold`, too few keepers remember who was writing. */
inline crash(r, cold) {
  crashes < CRASHES && rank[r].phase != absent ->
  crashes++;
  rank[r].phase = absent;
  rank[r].knows_end = true;
  rank[r].interval = 0;
  for (at : 0 .. PAGES - 1) { page[at].held_serial[r] = 0; page[at].held_value[r] = 0 }
  crash_in(0, r, cold);
  crash_in(PAGES - 1, r, cold)
}

inline crash_in(p, r, cold) {
  if
  :: P.writer[r] ->
     ended = ended || !(cold && NO_END_AT_COLD_RESET);
     forfeit(p, r);
     reset(p)
  :: else
  fi
}

/* A rank is fenced, and its node lives on. */
inline fence() {
  crashes < CRASHES && !ended -> crashes++; ended = true
}

inline hear_of_end(r) {
  ended && !rank[r].knows_end ->
  rank[r].knows_end = true;
  rank[r].interval = (NO_INTERVAL_PAST_END -> checkpoint : rank[r].interval)
}

/* A zombie's thread that has not been stopped yet still stores, and its node saves that. */
inline late_store(p, r) {
  changes < CHANGES && P.owner == r && P.dirty && rank[r].knows_end && rank[r].phase == running ->
  change(p);
  make_version(p);
  save_version(p)
}

/* Launchers and the operator. */

inline finish() {
  ALL(done) && !closed ->
  closed = true;
  ended = true;
  settled = ((lender == attempt || NO_OWN_SETTLING) && !NO_SETTLING -> attempt : settled)
}

inline give_up() {
  (ATTEMPTS > 1 || OPERATOR) && !closed && !ALL(done) ->
  closed = true;
  ended = true;
  for (i : 0 .. RANKS - 1) { rank[i].knows_end = true; rank[i].saving = false; reported[i] = false }
  meeting = 0
}

inline launch() {
  closed && attempt < ATTEMPTS ->
  attempt++;
  closed = false;
  ended = false;
  for (i : 0 .. RANKS - 1) {
    rank[i].phase = joined;
    rank[i].knows_end = false;
    for (j : 0 .. PAGES - 1) { page[j].unsynced[i] = 0; page[j].latest = 0 }
  }
}

inline rewind(p, for_attempt) {
  reset(p);
  for (k : checkpoint .. INTERVALS - 1) { CLEAR(P.kept[k]) }
  P.rewound_for = for_attempt;
  P.latest = P.cut[checkpoint];
  P.seen = P.latest;
  P.acknowledged = P.latest;
  P.stored = true;
  P.unsynced[0] = 0;
  P.unsynced[1] = 0
}

inline rewind_all(for_attempt) {
  rewind(0, for_attempt);
  rewind(PAGES - 1, for_attempt);
  forgiven = false;
  for (i : 0 .. RANKS - 1) { rank[i].interval = (NO_FALL_AT_RESTORE -> rank[i].interval : checkpoint) }
}

#define MAY_REGRET (regrets < REGRETS && ALL(running) && (meeting == 0 || NO_COMMIT_BEFORE_RESTORE))

inline restore() {
  !ended && (ALL(joined) || MAY_REGRET) ->
  regrets = regrets + ALL(running);
  rewind_all(attempt);
  lender = attempt;
  rank[0].phase = running;
  rank[1].phase = running
}

inline restore_alone() {
  OPERATOR && closed ->
  rewind_all(0);
  settled = attempt
}

inline accept_loss() {
  OPERATOR && closed && settled < lender ->
  settled = attempt;
  forgiven = true;
  for (i : 0 .. PAGES - 1) { page[i].seen = 0 }
}

#define MAY_CHECKPOINT (settled >= lender || NO_CHECKPOINT_BAN)
#define STRIDE (2 - NO_SECOND_NUMBER)

/* It holds the block as readers find it. */
inline checkpoint_alone() {
  OPERATOR && closed && MAY_CHECKPOINT && checkpoint <= CUTS + 1 && checkpoint + STRIDE < INTERVALS ->
  reset(0);
  reset(PAGES - 1);
  checkpoint = checkpoint + STRIDE;
  for (i : 0 .. PAGES - 1) {
    find_newest(i, INTERVALS);
    assert(newest.value >= page[i].seen);
    page[i].cut[checkpoint] = newest.value
  }
}

#define STEP(action) d_step { action; skip }
#define PAGE (_pid % PAGES)
#define NODE (_pid % RANKS)
#define RANK (_pid % (PAGES * RANKS) / PAGES)

active [PAGES * RANKS] proctype pages_at_ranks() provided (ready) {
  do
  :: STEP(hand_off(PAGE, RANK))
  :: STEP(store(PAGE, RANK))
  :: STEP(write(PAGE, RANK))
  :: STEP(reclaim(PAGE, RANK))
  :: STEP(lapse(PAGE, RANK))
  :: STEP(late_store(PAGE, RANK))
  :: STEP(OWES(PAGE, RANK, 0) -> pay(PAGE, 2 * RANK))
  :: STEP(OWES(PAGE, RANK, 1) -> pay(PAGE, 2 * RANK + 1))
  od
}

active [PAGES] proctype pages() provided (ready) {
  do
  :: STEP(claim(PAGE))
  :: STEP(outsider_reads(PAGE))
  :: STEP(take(PAGE))
  :: STEP(snapshot(PAGE))
  :: STEP(recall(PAGE))
  od
}

active [RANKS] proctype ranks() provided (ready) {
  do
  :: STEP(sync(NODE))
  :: STEP(leave_job(NODE))
  :: STEP(freeze(NODE))
  :: STEP(arrive(NODE))
  :: STEP(go_on(NODE))
  :: STEP(report(NODE))
  :: STEP(hear_of_end(NODE))
  :: STEP(crash(NODE, false))
  :: STEP(crash(NODE, true))
  od
}

active proctype job() provided (ready) {
  do
  :: STEP(check_checkpoint())
  :: STEP(commit())
  :: STEP(fence())
  :: STEP(finish())
  :: STEP(give_up())
  :: STEP(launch())
  :: STEP(restore())
  :: STEP(restore_alone())
  :: STEP(accept_loss())
  :: STEP(checkpoint_alone())
  od
}

init {
  d_step { c_code { SETTINGS(READ) }; ready = true }
}
