/* One shard's seats move, a write is saved, and all hosts lose power. Any disks then go back in time, but for
 * three of the present keepers', and any hosts stay silent. No set of keepers may open without the write.
 *
 * MOVES bounds the search. Each NO_ switch removes one rule; see docs/model.md. */

#define HOSTS (5 + MOVES)
#define IN(set, host) (((set) >> (host)) & 1)

short seated[MOVES + 1]; /* The hosts of each view, a bit each. */
byte stored[HOSTS];      /* The newest view on each disk. Everybody knows the first. */
byte sealed[HOSTS];      /* And the last move that it has a seal for. */
short early;        /* Those whose seal is from an earlier try at that move, which was called off. */
byte unaware = HOSTS;
byte newest;
short holders, silent;
short named[HOSTS], awaited; /* The hosts of that move, and of all that a start hears of. */
byte host, count, absent;

inline count_of(set) {
  count = 0;
  for (host : 0 .. HOSTS - 1) { count = count + IN(set, host) }
}

/* All but one of the new set seal, the newcomer among them, and three get the record. The leaver may never hear
 * of it. */
inline move() {
  byte leaver, newcomer, missing;
  select(leaver : 0 .. HOSTS - 1);
  IN(seated[newest], leaver);
  /* A former keeper, or the next of the hosts that never were one. */
  select(newcomer : 0 .. 5 + newest);
  !IN(seated[newest], newcomer);
  seated[newest + 1] = seated[newest] & ~(1 << leaver) | (1 << newcomer);
  select(missing : 0 .. HOSTS);
  missing == HOSTS || IN(seated[newest + 1], missing);
  /* The first keepers are all alike. */
  newest > 0 || (leaver == 4 && missing >= 3);
#ifndef NO_SEAL_OF_NEWCOMER
  missing != newcomer;
#endif
#ifndef NO_NEWS_OF_MOVES
  missing == HOSTS || missing != unaware;
#endif
  unaware = missing;
  newest++;
  count = 0;
  for (host : 0 .. HOSTS - 1) {
    if
    :: !IN(seated[newest], host) || host == missing
    :: else ->
       sealed[host] = newest;
       early = early & ~(1 << host);
       if
       :: count < 3 -> count++; stored[host] = newest
       :: skip
       :: host == newcomer -> early = early | (1 << host)
       fi
    fi
  }
  count == 3;
  leaver = 0; newcomer = 0; missing = 0
}

inline save() {
  for (host : 0 .. HOSTS - 1) {
    if
    :: IN(seated[newest], host) -> holders = holders | (1 << host)
    :: skip
    fi
  }
  count_of(holders);
  count == 3
}

/* Only a disk that forgets all about later views can help `view` to open. */
inline lose_power(view) {
  count = 0;
  for (host : 0 .. HOSTS - 1) {
    if
    :: absent < 3 -> absent++; silent = silent | (1 << host)
    :: stored[host] <= view -> awaited = awaited | named[host]
    :: !IN(seated[newest], host) || count < 2 ->
       count = count + IN(seated[newest], host);
       holders = holders & ~(1 << host)
    fi;
    stored[host] = 0; named[host] = 0
  }
}

/* No host that answers knows of a later view. */
inline open(view) {
  count_of(silent & seated[view]);
#ifdef NO_FIFTH_KEEPER
  count <= 1;
#else
  count == 0;
#endif
#ifndef NO_WAIT_FOR_MOVERS
  (silent & awaited) == 0;
#endif
  count_of(silent);
#ifdef NO_THIRD_ANSWER
  count <= 3;
#else
  count <= 2;
#endif
  assert(view == newest && (holders & ~silent) != 0)
}

init {
  byte view;
  seated[0] = 31;
  do
  :: atomic { newest < MOVES -> move() }
  :: break
  od;
  atomic {
    select(view : 0 .. newest);
    for (host : 0 .. HOSTS - 1) {
      /* The try that was called off has opened with the old seats, so to those it seems settled. */
      named[host] = (sealed[host] - IN(early, host) > view && stored[host] <= view -> seated[sealed[host] - 1] | seated[sealed[host]] : 0);
      sealed[host] = 0
    }
    unaware = 0; early = 0;
    /* States that differ only in the other views are alike from here on. */
    for (host : 0 .. MOVES) { seated[host] = (host == view || host == newest -> seated[host] : 0) }
    for (host : 0 .. HOSTS - 1) { stored[host] = (stored[host] > view -> newest : 0) }
  }
  if
  :: view == newest -> atomic { save() }
  :: else
  fi;
  atomic { lose_power(view); open(view) }
}
