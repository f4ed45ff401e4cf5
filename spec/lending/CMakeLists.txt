function(add_lending_model ranks pages)
  add_executable(lending-model-${ranks}-${pages} main.cpp)
  target_compile_definitions(lending-model-${ranks}-${pages} PRIVATE RANKS=${ranks} PAGES=${pages})
endfunction()
add_lending_model(2 1)
add_lending_model(2 2)
add_lending_model(3 1)

# Each scenario holds with all the rules, and fails without any one of those listed for it.
function(check_lending scenario shape bounds)
  separate_arguments(bounds)
  set(name model.lending.${scenario})
  add_test(NAME ${name} COMMAND lending-model-${shape} ${bounds})
  set_tests_properties(${name} PROPERTIES LABELS model)
  foreach(removal IN LISTS ARGN)
    add_test(NAME ${name}.${removal} COMMAND lending-model-${shape} ${bounds} ${removal})
    set_tests_properties(${name}.${removal} PROPERTIES LABELS model PASS_REGULAR_EXPRESSION "^VIOLATION")
  endforeach()
endfunction()

check_lending(loads 2-1 "HISTORY WRITES=1 FAILS=1 FIRM=0"
              LEND_TO_ANYBODY COPY_PASSES_FOR_SAVED GRANT_PASSES_FOR_SAVED OUTSIDER_MAPS_UNSAVED OUTSIDER_STAYS_MAPPED
              ACK_SKIPS_DEBTS ACK_SKIPS_BORROWED LOST_WRITER_ENDS_NOTHING NO_COLD_END NO_ERA_FIRST LOST_DEBTS_UNCOUNTED)
check_lending(calls 2-1 "HISTORY WRITES=2 FAILS=1 COLD=0"
              RANKS_CALLS_BORROW ANSWER_BEFORE_SAVE ANSWER_WITH_LATEST ANSWER_WHEN_FORFEITED FORGET_AT_ANSWER)
check_lending(progress 2-1 "LIVE WRITES=1 FAILS=1 ENDS=1" LEAVE_IT_TO_THE_AUTHOR)
check_lending(recalls 2-1 "HISTORY WRITES=1 BENIGN=1 FIRM=0" RECALL_SKIPS_DEBTS ANY_RECALL_WRITES_OFF)
check_lending(restarts 2-1 "HISTORY WRITES=1 FAILS=2 COLD=0 FIRM=0 RUNS=1 SYNCS=0 WATCH=0" NEXT_ATTEMPT_SEES)
check_lending(locks 2-1 "WRITES=1 FAILS=1 FIRM=0 LOCKS=2 SYNCS=0" UNLOCK_SAVES_NOTHING)
check_lending(commits 2-1 "HISTORY WRITES=1 FAILS=1 COLD=0 FIRM=0 CUTS=1" FORGET_ALL_AT_COMMIT)
check_lending(checkpoints 2-1 "WRITES=2 CUTS=1 CALLS=1 FIRM=0"
              NO_SNAPSHOT_FIRST NO_RISE_AT_LEAVING NO_INTERVAL_IN_CALL NO_DEBT_FOR_EACH_INTERVAL NO_INTERVAL_IN_HINT
              NO_LATE_SNAPSHOT NO_PAYMENT_BEFORE_COMMIT)
check_lending(two_checkpoints 2-1 "WRITES=3 CUTS=2 SYNCS=0 WATCH=0 FIRM=0" NO_THIRD_VERSION)
check_lending(steering 2-1 "WRITES=2 FAILS=1 CALLS=1 STEER=1")
check_lending(three_ranks 3-1 "WRITES=1 FAILS=2 FIRM=0")
check_lending(two_pages 2-2 "WRITES=1 FAILS=1 FIRM=0")
