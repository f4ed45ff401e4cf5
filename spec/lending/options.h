// What a search is asked to do. RANKS and PAGES are fixed when it is compiled.
#pragma once

// What may happen, and how often.
#define BOUNDS(X)                                                                               \
  X(WRITES, 2)      /* stores and writes by call */                                             \
  X(SYNCS, 1)       /* ranks sync */                                                            \
  X(CALLS, 0)       /* ranks write by call */                                                   \
  X(WATCH, 1)       /* outsiders read at any time, and not only after the job and a reset */    \
  X(FIRM, 1)        /* outsiders and ranks read by call. A sync makes firm reads in any case */ \
  X(STEER, 0)       /* an outsider writes by call while the job runs */                         \
  X(LOCKS, 0)       /* grants of the lock */                                                    \
  X(CUTS, 0)        /* checkpoints, which overlap */                                            \
  X(FAILS, 0)       /* kills, crashes, lost leases, restarts of all keepers, power cuts */      \
  X(COLD, 1)        /* those may be of the last two kinds */                                    \
  X(BENIGN, 0)      /* resets for a keeper or a spare */                                        \
  X(RUNS, 0)        /* further attempts */                                                      \
  X(ENDS, 0)        /* the job may finish, or fail for good */                                  \
  X(TABLE_BITS, 24) /* the search has room for 2^this states */

// What counts as a violation, beside the checks that are always made.
#define CHECKS(X)                                                                                    \
  X(HISTORY, 0)   /* only what a program sees. Otherwise a loss counts as soon as it could happen */ \
  X(LIVE, 0)      /* nodes' duties alone must end every firm read and every recall */                \
  X(ACK_LOADS, 1) /* an acknowledgement covers the rank's loads, and not only its stores */

// Each removes one rule. docs/model.md says which.
#define SWITCHES(X)               \
  X(LEND_TO_ANYBODY, 0)           \
  X(COPY_PASSES_FOR_SAVED, 0)     \
  X(GRANT_PASSES_FOR_SAVED, 0)    \
  X(OUTSIDER_MAPS_UNSAVED, 0)     \
  X(OUTSIDER_STAYS_MAPPED, 0)     \
  X(NEXT_ATTEMPT_SEES, 0)         \
  X(RANKS_CALLS_BORROW, 0)        \
  X(ANSWER_BEFORE_SAVE, 0)        \
  X(ANSWER_WITH_LATEST, 0)        \
  X(ANSWER_WHEN_FORFEITED, 0)     \
  X(LEAVE_IT_TO_THE_AUTHOR, 0)    \
  X(ACK_SKIPS_DEBTS, 0)           \
  X(ACK_SKIPS_BORROWED, 0)        \
  X(FORGET_AT_ANSWER, 0)          \
  X(FORGET_ALL_AT_COMMIT, 0)      \
  X(RECALL_SKIPS_DEBTS, 0)        \
  X(ANY_RECALL_WRITES_OFF, 0)     \
  X(LOST_WRITER_ENDS_NOTHING, 0)  \
  X(NO_COLD_END, 0)               \
  X(NO_ERA_FIRST, 0)              \
  X(LOST_DEBTS_UNCOUNTED, 0)      \
  X(UNLOCK_SAVES_NOTHING, 0)      \
  X(NO_SNAPSHOT_FIRST, 0)         \
  X(NO_RISE_AT_LEAVING, 0)        \
  X(NO_INTERVAL_IN_CALL, 0)       \
  X(NO_DEBT_FOR_EACH_INTERVAL, 0) \
  X(NO_INTERVAL_IN_HINT, 0)       \
  X(NO_THIRD_VERSION, 0)          \
  X(NO_LATE_SNAPSHOT, 0)          \
  X(NO_PAYMENT_BEFORE_COMMIT, 0)

#define OPTIONS(X) BOUNDS(X) CHECKS(X) SWITCHES(X)
#define DEFINE_OPTION(name, value) inline int name = value;
OPTIONS(DEFINE_OPTION)
