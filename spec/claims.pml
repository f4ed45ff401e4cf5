/* One page after a restore, which two nodes may both have to store a memory checkpoint over. Each claims it from the
 * steward, who grants it without its bytes. The owner then opens it with the new bytes, or loads it and stores them.
 * Later it is stored to, saved, handed on and restored again.
 *
 * Saves and handoffs are single steps here. Each NO_ switch removes one rule; see docs/model.md. */

#define NOBODY 2
#define UNKNOWN 9 /* A fingerprint that no bytes have. Any other is the bytes themselves, and a new owner's is zero. */

byte saved, version;      /* The keepers' newest. */
byte base;                /* The bytes of version zero, the synced checkpoint's. */
byte truth;               /* What a load must give. */
byte overlay;
bool granted;             /* The steward's note. */
bool coming[2], owns[2], loaded[2], dirty[2], due[2];
byte bytes[2], fingerprint[2];
bool has_snapshot[2];     /* Of version zero. It outlasts a restore. */
byte snapshot[2];
byte restores, stores;

inline open(n) {
  if
  :: !dirty[n] && version == 0 -> has_snapshot[n] = true; snapshot[n] = bytes[n]
  :: else
  fi;
  dirty[n] = true
}

inline forget(n) {
  coming[n] = false; owns[n] = false; loaded[n] = false; dirty[n] = false; bytes[n] = 0; fingerprint[n] = 0
}

inline pick(x) {
  if
  :: x = 0
  :: x = 1
  :: x = 2
  fi
}

#ifdef NO_CLAIM_ONCE
#define FREE true
#else
#define FREE (!granted)
#endif

active [2] proctype node() {
  byte n = _pid;
  do
  :: atomic { due[n] && !owns[n] && !coming[n] && FREE -> granted = true; coming[n] = true }
  :: atomic { coming[n] -> coming[n] = false; owns[n] = true; assert(!owns[1 - n]) }
  :: atomic {
       owns[n] && !loaded[n] ->
       bytes[n] = (has_snapshot[n] && version == 0 -> snapshot[n] : saved);
       fingerprint[n] = bytes[n];
       loaded[n] = true
     }
  :: atomic {
       due[n] && owns[n] && !loaded[n] ->
       bytes[n] = overlay;
       loaded[n] = true;
#ifndef NO_UNKNOWN_FINGERPRINT
       fingerprint[n] = UNKNOWN;
#endif
#ifndef NO_DIRTY_BEFORE_OPEN
       dirty[n] = true;
#endif
       open(n);
       truth = overlay;
       due[n] = false
     }
  :: atomic { due[n] && owns[n] && loaded[n] -> open(n); bytes[n] = overlay; truth = overlay; due[n] = false }
  :: atomic {
       !due[0] && !due[1] && owns[n] && loaded[n] && stores < STORES ->
       stores++; open(n); pick(truth); bytes[n] = truth
     }
  :: atomic {
       dirty[n] ->
       if
       :: bytes[n] != fingerprint[n] -> version++; saved = bytes[n]; fingerprint[n] = bytes[n]
       :: else
       fi;
       dirty[n] = false
     }
  :: atomic { owns[n] && !dirty[n] -> forget(n); coming[1 - n] = true }
  :: atomic { owns[n] && loaded[n] -> assert(bytes[n] == truth) }
  od
}

active proctype job() {
  atomic { pick(base); saved = base; truth = base };
  do
  :: atomic {
       restores < RESTORES ->
       restores++;
       forget(0); forget(1);
       granted = false; version = 0; saved = base; truth = base;
       pick(overlay);
       due[0] = true;
       if
       :: due[1] = true
       :: due[1] = false
       fi
     }
  od
}
