/* The one entry that a page's copy set has for a node whose ranks import the page (coherence/imports and pusher).
   Two ranks of that node ask for imports, and the node also gets ordinary copies. Messages arrive in any order, and
   an invalidation may be sent again and come at any later time. The page may be written only when that node has no
   copy, and neither rank an import by which it has been sent the page.

   Bounds: SERIALS, ROUNDS, REPEATS. Each NO_... removes one rule.
   Left out: gates, and how ranks map and unmap, which direct.pml has. */

/* Sets of serials, as bits. */
#define HAS(set, serial) ((set) & (1 << (serial)))
#define ADD(set, serial) set = set | (1 << (serial))
#define DEL(set, serial) set = set & ~(1 << (serial))

/* Under way. An invalidation and its answer are named by their round. */
byte imports_asked, imports_ended, copies_asked, copies_sent, copies_done, answers;
byte invalidations[ROUNDS + 1], named[ROUNDS + 1];

/* The owner. */
byte entry, exports, round, rounds, repeats;
bool open;
/* The reader's node. */
byte import[2], copy, request, serials;
bool begun[2], mapped[2];

inline end_one(rank) {
  if
  :: begun[rank] -> ADD(imports_ended, import[rank])
  :: else
  fi;
  import[rank] = 0; begun[rank] = false; mapped[rank] = false
}

inline end_all() { end_one(0); end_one(1) }

#ifdef NO_WAIT_FOR_ROUND
#define MAY_GRANT true
#else
#define MAY_GRANT (round == 0)
#endif

#ifdef NO_SERIAL_OF_ITS_OWN
#define MEANT(rank, serial) (begun[rank] && import[rank] < serial)
#else
#define MEANT(rank, serial) (begun[rank] && import[rank] <= serial)
#endif

active [2] proctype rank() {
end:
  do
  /* An import is promised at any time, and begins once the node has no copy. */
  :: d_step { import[_pid] == 0 && serials < SERIALS -> serials++; import[_pid] = serials }
  :: d_step {
       import[_pid] != 0 && !begun[_pid] && copy == 0 && request == 0 ->
       begun[_pid] = true; ADD(imports_asked, import[_pid])
     }
  /* The writer sends it the page. */
  :: d_step { import[_pid] != 0 && HAS(exports, import[_pid]) && !mapped[_pid] -> mapped[_pid] = true }
  od
}

/* One for each serial, which delivers the messages that have it. */
active [SERIALS] proctype message() {
#define S (_pid - 1)
end:
  do
  :: d_step {
       HAS(imports_asked, S) && MAY_GRANT -> DEL(imports_asked, S);
       if
       :: entry == 0 || HAS(exports, entry) ->
          open = false;
          ADD(exports, S);
#ifndef NO_HIGHEST_SERIAL
          entry = (entry > S -> entry : S)
#else
          entry = S
#endif
       :: else
       fi
     }
  :: d_step { HAS(imports_ended, S) -> DEL(imports_ended, S); DEL(exports, S); entry = (entry == S -> 0 : entry) }
  :: d_step {
       HAS(copies_asked, S) && round == 0 -> DEL(copies_asked, S);
       if
       :: entry <= S -> open = false; entry = S; ADD(copies_sent, S)
       :: else
       fi
     }
  :: d_step {
       HAS(copies_sent, S) -> DEL(copies_sent, S);
       if
       :: request == S -> end_all(); copy = S; request = 0
       :: else
       fi
     }
  :: d_step { HAS(copies_done, S) -> DEL(copies_done, S); entry = (entry == S -> 0 : entry) }
  od
}

active [ROUNDS] proctype invalidation() {
#define R (_pid - 1 - SERIALS)
end:
  do
  :: d_step {
       invalidations[R] != 0 -> invalidations[R]--;
       request = (request <= named[R] -> 0 : request);
       copy = (copy <= named[R] -> 0 : copy);
#ifndef NO_END_TOGETHER
       if
       :: MEANT(0, named[R]) || MEANT(1, named[R]) -> end_all()
       :: else
       fi;
#else
       if
       :: import[0] == named[R] -> end_one(0)
       :: import[1] == named[R] -> end_one(1)
       :: else
       fi;
#endif
       ADD(answers, R)
     }
  :: d_step {
       HAS(answers, R) -> DEL(answers, R);
       if
       :: round == R -> round = 0; open = true
       :: else
       fi
     }
  od
}

active proctype nodes() {
end:
  do
  /* The reader's. */
  :: d_step { import[0] != 0 || import[1] != 0 -> end_all() }
  :: d_step { copy == 0 && request == 0 && serials < SERIALS -> serials++; request = serials; ADD(copies_asked, serials) }
  :: d_step { request != 0 -> request = 0 }
  :: d_step { copy != 0 -> ADD(copies_done, copy); copy = 0 }
  /* The owner's, for a store that is not its gatekeeper's. */
  :: d_step { round == 0 && entry == 0 && !open -> open = true }
  :: d_step {
       round == 0 && entry != 0 && rounds < ROUNDS ->
       rounds++; round = rounds; named[round] = entry; entry = 0; invalidations[round]++
     }
  :: d_step { round != 0 && repeats < REPEATS -> repeats++; invalidations[round]++ }
  :: open -> assert(!open || (copy == 0 && !mapped[0] && !mapped[1]))
  od
}
