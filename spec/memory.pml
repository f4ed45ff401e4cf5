/* Memory checkpoints of a job with two nodes and two pages. The nodes store, grant each other pages, and lose
 * their leases for a time. They take memory and synced checkpoints, fail at any moment, and restore. Any portion may
 * be out of reach at one restore, and back at the next. Once a restore is over, the block must be one whole moment of
 * work that no restore has given up.
 *
 * A restore of the synced checkpoint, and a meeting, are single steps here. Each NO_ switch removes one rule; see
 * docs/model.md. */

#define NOBODY 2
#define PAGES 2
#define BIT(x) (1 << (x))
#define HAS(set, x) (((set) >> (x)) & 1)
#define AT(cut, page) ((cut) * PAGES + (page))

mtype = { running, listing, packing, choosing, overlaying };
mtype stage = running;

/* Each store writes a new value. */
byte value[PAGES], synced[PAGES], stores;
byte owner[PAGES], bound_for[PAGES];
byte changed;    /* Pages whose versions are later than the synced checkpoint. */
byte dirty;      /* Pages with stores that have no version yet. */
byte stranded;   /* Those of them that a lapsed lease has hidden, until they are saved. */
byte charges[2]; /* By node. */
byte given[2], taken[2]; /* Grants that have carried a charge, each with a bit of its own. */
byte grant_of[PAGES], grants;

/* The cut under way. */
byte frozen, packed; /* Sets of nodes. */
byte list[2], given_then, taken_then;

/* What has been taken. Number zero is none. */
byte cuts;
byte base_of[CUTS + 1], line_of[CUTS + 1], portions[CUTS + 1];
byte pages_of[(CUTS + 1) * 2];   /* By cut and node. */
byte bytes_of[(CUTS + 1) * PAGES];
byte moment[(CUTS + 1) * PAGES]; /* The block when the last node froze. Only the check reads it. */
byte abandoned;                  /* Likewise. */

/* The job record. */
byte base, line, taken_up;

byte failures, chosen, left;

inline store(n, p) {
  stores++;
  value[p] = stores;
  dirty = dirty | BIT(p)
}

inline clean(n, p) {
  changed = changed | (dirty & BIT(p));
  charges[n] = charges[n] | (dirty & BIT(p));
  dirty = dirty & ~BIT(p);
  stranded = stranded & ~BIT(p)
}

inline give(n, p) {
  clean(n, p);
  owner[p] = NOBODY;
  bound_for[p] = 1 - n;
  charges[n] = charges[n] & ~BIT(p);
  grant_of[p] = (HAS(changed, p) -> BIT(grants) : 0);
  given[n] = given[n] | grant_of[p];
  grants++
}

inline take(n, p) {
  owner[p] = n;
#ifndef NO_CHARGE_WITH_GRANT
  charges[n] = charges[n] | (grant_of[p] -> BIT(p) : 0);
#endif
  taken[n] = taken[n] | grant_of[p];
  grant_of[p] = 0
}

inline forget_changes() {
  dirty = 0; stranded = 0; changed = 0; charges[0] = 0; charges[1] = 0;
  given[0] = 0; given[1] = 0; taken[0] = 0; taken[1] = 0;
  grant_of[0] = 0; grant_of[1] = 0
}

inline end_cut() {
  frozen = 0; packed = 0; list[0] = 0; list[1] = 0; given_then = 0; taken_then = 0
}

/* A page that has left since the list was made is read from wherever it is. */
inline pack(n, p) {
  list[n] = list[n] & ~BIT(p);
  if
#ifdef NO_READ_OF_STRAYS
  :: owner[p] != n
#endif
  :: true -> pages_of[AT(cuts, n)] = pages_of[AT(cuts, n)] | BIT(p); bytes_of[AT(cuts, p)] = value[p]
  fi
}

#ifdef NO_FREEZE
#define MAY_STORE(n) true
#elif defined(NO_MEETING_BEFORE_THAW)
#define MAY_STORE(n) (!HAS(frozen, n) || HAS(packed, n))
#else
#define MAY_STORE(n) (!HAS(frozen, n))
#endif

#define OWNED(n) ((owner[0] == (n) -> BIT(0) : 0) | (owner[1] == (n) -> BIT(1) : 0))
#ifdef NO_LISTING_OF_STRANDED
#define DIRTY_AT(n) (dirty & ~stranded & OWNED(n))
#else
#define DIRTY_AT(n) (dirty & OWNED(n))
#endif

#ifdef NO_BALANCE
#define BALANCED true
#elif defined(NO_NAMES_IN_BALANCE)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2))
#define BALANCED (COUNT(given_then) == COUNT(taken_then))
#else
#define BALANCED (given_then == taken_then)
#endif

#ifdef NO_BASE
#define ON_BASE(c) true
#else
#define ON_BASE(c) (base_of[c] == base)
#endif
#ifdef NO_LINE
#define IN_LINE(c) true
#else
#define IN_LINE(c) (line_of[c] == line || (c) == taken_up)
#endif
#ifdef NO_ALL_PORTIONS
#define WHOLE(c) (portions[c] != 0)
#else
#define WHOLE(c) (portions[c] == 3)
#endif
#define USABLE(c) ((c) <= cuts && WHOLE(c) && ON_BASE(c) && IN_LINE(c))

inline choose(c) {
  chosen = c;
  left = (HAS(portions[c], 0) -> pages_of[AT(c, 0)] : 0) | (HAS(portions[c], 1) -> pages_of[AT(c, 1)] : 0);
  line = failures;
  taken_up = c;
  stage = overlaying
}

active [2] proctype node() {
  byte n = _pid;
  byte p;
  do
  :: atomic { p = 1 - p }
  :: atomic { stage != choosing && stage != overlaying && owner[p] == n && !HAS(stranded, p) && MAY_STORE(n) &&
              stores < STORES -> store(n, p) }
  :: atomic { stage != choosing && owner[p] == n && HAS(dirty, p) -> stranded = stranded | BIT(p) }
  :: atomic { stage != choosing && owner[p] == n && HAS(dirty, p) -> clean(n, p) }
#ifdef NO_HOLD_DURING_OVERLAY
  :: atomic { stage == overlaying && owner[p] == n && stores < STORES -> store(n, p) }
#endif
  :: atomic { stage != choosing && owner[p] == n && grants < GRANTS -> give(n, p) }
  :: atomic { stage != choosing && owner[p] == NOBODY && bound_for[p] == n -> take(n, p) }
  :: atomic {
       stage == listing && !HAS(frozen, n) ->
       frozen = frozen | BIT(n);
       list[n] = charges[n] | DIRTY_AT(n);
       given_then = given_then | given[n];
       taken_then = taken_then | taken[n];
       moment[AT(cuts, 0)] = value[0];
       moment[AT(cuts, 1)] = value[1]
     }
  :: atomic { stage == packing && HAS(list[n], p) && owner[p] != NOBODY && !HAS(stranded, p) -> pack(n, p) }
  :: atomic { stage == packing && list[n] == 0 && !HAS(packed, n) -> packed = packed | BIT(n) }
  :: atomic {
       stage == overlaying && HAS(left, p) && owner[p] == n ->
       left = left & ~BIT(p);
       value[p] = bytes_of[AT(chosen, p)];
#ifndef NO_CHARGE_FOR_OVERLAY
       dirty = dirty | BIT(p)
#endif
     }
  od
}

active proctype job() {
  owner[1] = 1;
  do
  :: atomic { stage == running && cuts < CUTS -> cuts++; base_of[cuts] = base; line_of[cuts] = line; stage = listing }
  :: atomic {
       stage == listing && frozen == 3 ->
       if
       :: BALANCED -> stage = packing
       :: else -> end_cut(); stage = running
       fi
     }
  /* The attempt may end before both portions have reached their holders. */
  :: atomic {
       stage == packing && packed == 3 ->
       if
       :: portions[cuts] = 3
       :: portions[cuts] = 1
       fi;
       end_cut();
       stage = running
     }
  :: atomic {
       stage == running && base < SYNCS ->
       base++; synced[0] = value[0]; synced[1] = value[1]; forget_changes()
     }
  :: atomic {
       failures < FAILURES ->
       failures++;
       end_cut(); forget_changes();
       value[0] = synced[0]; value[1] = synced[1];
       owner[0] = 0; owner[1] = 1;
       stage = choosing
     }
  /* Any of them may be the newest that can be reached. */
  :: atomic { stage == choosing -> choose(0) }
  :: atomic { stage == choosing && USABLE(1) -> choose(1) }
  :: atomic { stage == choosing && USABLE(CUTS) -> choose(CUTS) }
  :: atomic {
#ifdef NO_MEETING_AFTER_OVERLAY
       stage == overlaying ->
#else
       stage == overlaying && left == 0 ->
#endif
       assert(value[0] == (chosen -> moment[AT(chosen, 0)] : synced[0]));
       assert(value[1] == (chosen -> moment[AT(chosen, 1)] : synced[1]));
       assert(!HAS(abandoned, chosen));
       abandoned = abandoned | (BIT(cuts + 1) - BIT(chosen + 1));
       stage = running
     }
  od
}
