/* A rank has a copy of a page, and loads it whatever its lease says, as with a deaf thread or a frozen clock.
 * Its lease runs out at any keepers, and an owner or a steward goes past it. No stale load may be followed by a
 * checkpoint or a good exit.
 *
 * Each NO_ switch removes one rule; see docs/model.md. */

#define KEEPERS 5
#define HAS(set, k) (((set) >> (k)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))

/* Sets of keepers. */
byte leasing = 31; /* The node has registered with three or more of them. */
byte ran_out, released;
byte know;            /* They have had a batch that names the attempt. */
byte asked, claiming; /* They have answered the one that goes past, and have named the attempt. */
bool told_of_release;

bool joined, visible = true, written, stale;
bool ended;  /* At the owner or the steward, which every later meeting and commit hears from. */
bool doomed; /* At the rank's own node. */
byte k;

/* The node's first turn after a pause looks at its leases before anything else. */
inline node_looks() {
#ifndef NO_END_IF_UNHEARD
  doomed = doomed || (joined && visible && COUNT(leasing) < 3 && COUNT(know) < 3)
#else
  skip
#endif
}

active proctype world() {
  /* Two need never have heard of it. */
  if :: skip :: leasing = 15 :: leasing = 7 fi;
  do
  :: atomic { !joined && COUNT(leasing) >= 3 -> joined = true }
  :: atomic {
       select(k : 0 .. KEEPERS - 1);
       if
       :: HAS(leasing, k) && joined -> know = know | 1 << k
       :: HAS(leasing, k) -> leasing = leasing & ~(1 << k); ran_out = ran_out | 1 << k
       :: HAS(leasing, k) && !visible -> leasing = leasing & ~(1 << k); released = released | 1 << k
       :: !HAS(leasing, k) && !HAS(asked, k) ->
          asked = asked | 1 << k;
          claiming = claiming | (ran_out & know & 1 << k);
          told_of_release = told_of_release || HAS(released, k)
       :: else
       fi;
       k = 0
     }
  :: atomic { visible -> node_looks(); visible = false }
  :: atomic { joined && visible -> stale = stale || written }
  /* An eviction. */
  :: atomic { !written && COUNT(asked) >= 3 ->
#if defined(NO_END_ON_ONE_WORD)
       ended = COUNT(claiming) >= 3 && !told_of_release;
#elif !defined(NO_END_AT_EVICTION)
       ended = claiming != 0 && !told_of_release;
#endif
       written = true
     }
  /* A reset. The node may answer the steward's question in time. */
  :: atomic { !written && COUNT(asked) >= 3 ->
       if
#ifdef NO_HIDING_BEFORE_ANSWER
       :: true
#else
       :: !visible
#endif
#ifndef NO_END_AT_RESET
       :: ended = claiming != 0
#else
       :: true
#endif
       fi;
       written = true
     }
  /* A checkpoint or a good exit. */
  :: atomic { joined -> node_looks(); assert(!stale || ended || doomed) }
  od
}
