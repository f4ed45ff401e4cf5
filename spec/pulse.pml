/* A tenant's lease from one keeper, begun by heartbeats and prolonged by pulses. The rest of the tree is a root
 * that may count any report that was ever sent, or none, and whose word may come down late, twice or never.
 * The keeper closes sessions, declines renewals, and starts again. The tenant's lease must never outlast what
 * the keeper waits for.
 *
 * Each NO_ switch removes one rule; see docs/model.md. */

#define LEASE 3
#define NONE 255
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* Time begins late enough for a lease to have run out. */
byte now = LEASE;

/* The keeper. A new start counts as a new session. */
byte session = 1, renewed_at = LEASE, heard = LEASE, pulsed_from, closed_end, absent_until;
byte keeper_last;
bool vouches = true, strikes, keeper_entered;

/* The tenant. */
byte promised = 1, expiry = 2 * LEASE, unbroken_since;
byte tenant_last, entered_at = NONE, renewable = NONE;

/* What has been sent. Reports go by the pulse that they follow, and a pulse follows the one below it. */
byte heartbeat = NONE, echo = NONE, echoed_session;
bool reported_keeper[PULSES + 1], reported_strike[PULSES + 1], reported_tenant[PULSES + 1];
bool has_keeper[PULSES + 1], has_tenant[PULSES + 1], age[PULSES + 1];
byte pulses, p, troubles;

inline safe() {
  assert(expiry <= now || expiry <= (promised == session -> renewed_at + LEASE : closed_end))
}

inline root_concludes() {
  pulses++;
  p = pulses - 1;
#ifdef NO_SAME_PREDECESSOR
  if :: p > 0 -> p-- :: skip fi;
#endif
  if :: reported_tenant[pulses - 1] -> has_tenant[pulses] = true :: skip fi;
  if
  :: reported_keeper[p] ->
     has_keeper[pulses] = true;
#ifndef NO_STRIKE
     has_tenant[pulses] = has_tenant[pulses] && !reported_strike[p]
#endif
  :: skip
  fi;
  if :: age[pulses] = 1 :: skip fi;
  p = 0
}

inline keeper_leaves() {
  select(p : keeper_last + 1 .. pulses);
  if :: vouches = true :: vouches = false fi; /* It may find the pulse late. */
  if
  :: !vouches
  :: vouches -> strikes = true
  :: (vouches
#ifndef NO_STRIKE_OF_CLOSED
      && (now > closed_end || closed_end == absent_until)
#endif
     ) ->
     if
     :: has_tenant[p] && renewed_at + LEASE > now ->
        pulsed_from = MAX(pulsed_from, now - age[p]);
        renewed_at = MAX(renewed_at, pulsed_from)
     :: else
     fi
  fi;
  keeper_last = p;
  keeper_entered = false;
  p = 0
}

inline tenant_leaves() {
  select(p : tenant_last + 1 .. pulses);
  if
  :: (has_tenant[p] && renewable != NONE
#ifndef NO_KEEPER_PRESENT
     && has_keeper[p]
#endif
#ifndef NO_UNBROKEN_PROMISE
     && expiry > now && unbroken_since < renewable
#endif
     ) -> expiry = MAX(expiry, renewable + LEASE)
  :: else
  fi;
#ifdef NO_AGE
  renewable = (has_tenant[p] && p == tenant_last + 1 -> entered_at : NONE);
#else
  renewable = (has_tenant[p] && p == tenant_last + 1 -> entered_at - age[p] : NONE);
#endif
  tenant_last = p;
  entered_at = NONE;
  p = 0
}

active proctype world() {
  do
  :: atomic { now < LEASE + TICKS -> now++ }

  :: atomic { troubles < TROUBLES -> troubles++; heartbeat = now }
  /* A straggler renews from when it was sent. */
  :: atomic { heartbeat != NONE ->
       if :: heard = MAX(heard, heartbeat) :: heard = now fi;
       renewed_at = MAX(renewed_at, heard);
       echo = heartbeat; echoed_session = session; heartbeat = NONE
     }
  :: atomic { echo != NONE && echoed_session >= promised ->
       if :: echoed_session > promised -> promised = echoed_session; expiry = 0 :: else fi;
       if :: expiry <= now -> unbroken_since = now :: else fi;
       expiry = MAX(expiry, echo + LEASE);
       echo = NONE; echoed_session = 0;
       safe()
     }

  :: atomic { troubles < TROUBLES ->
       troubles++;
       if
       :: closed_end = MAX(closed_end, renewed_at + LEASE); session++
       /* The tenant seems deaf, so its lease is no newer than what it has heard. */
#ifdef NO_FLOOR_FOR_THE_DEAF
       :: renewed_at = heard
#else
       :: renewed_at = MAX(heard, pulsed_from)
#endif
       /* A new start waits out a lease of the last, and may be sent any pulse again. */
       :: closed_end = now + LEASE; absent_until = closed_end; session++;
          renewed_at = 0; heard = 0; pulsed_from = 0; vouches = false; strikes = false; keeper_entered = false;
          if :: keeper_last > 0 -> keeper_last-- :: skip fi
       fi;
       safe()
     }

  :: atomic { !keeper_entered ->
       keeper_entered = true;
       if
       :: (!reported_keeper[keeper_last]
#ifndef NO_ABSENCE_AFTER_LATE_PULSE
          && vouches
#endif
#ifndef NO_ABSENCE_AFTER_START
          && now >= absent_until
#endif
          ) ->
          reported_keeper[keeper_last] = true; reported_strike[keeper_last] = strikes
       :: else
       fi;
       strikes = false
     }
  :: atomic { entered_at == NONE -> entered_at = now; reported_tenant[tenant_last] = true }
  :: atomic { pulses < PULSES -> root_concludes() }
  :: atomic { keeper_last < pulses -> keeper_leaves() }
  :: atomic { tenant_last < pulses -> tenant_leaves(); safe() }
  od
}
