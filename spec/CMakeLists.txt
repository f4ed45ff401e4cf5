# Each scenario holds with all the rules, and fails without any one of those listed for it.
function(check_model scenario bounds)
  set(check env MODEL=${model} ${CMAKE_CURRENT_SOURCE_DIR}/check.sh)
  separate_arguments(bounds)
  add_test(NAME model.${scenario} COMMAND ${check} holds ${bounds})
  set_tests_properties(model.${scenario} PROPERTIES LABELS "model;no-sanitizer" COST 10)
  foreach(removal IN LISTS ARGN)
    add_test(NAME model.${scenario}.${removal} COMMAND ${check} fails ${bounds} ${removal})
    set_tests_properties(model.${scenario}.${removal} PROPERTIES LABELS "model;no-sanitizer")
  endforeach()
endfunction()

set(model page.pml)
check_model(handoff "RESETS=1 RESTARTS=0 WRITES=1 HANDOFFS=2 COPIES=1"
            NO_THIRD_COPY NO_SAVE_BEFORE_READ NO_SAVE_BEFORE_HANDOFF NO_FLOOR NO_GRANT_ONCE NO_GENERATION_CHECK
            NO_FENCE NO_DRIFT_MARGIN NO_STEWARD_LEASE)
check_model(late_saves "RESETS=1 RESTARTS=0 WRITES=2 HANDOFFS=1 COPIES=0" NO_ORDER_OF_VERSIONS)
check_model(empty_disks "RESETS=1 RESTARTS=2 WRITES=1 HANDOFFS=0 COPIES=0"
            NO_DISTRUST_AFTER_RESTART NO_EARLY_RECALL NO_SAME_INCARNATION)
check_model(two_stewards "RESETS=2 RESTARTS=0 WRITES=1 HANDOFFS=0 COPIES=0" NO_PROMISE NO_RESTAMP)
set(model seats.pml)
check_model(seats "MOVES=3" NO_FIFTH_KEEPER NO_THIRD_ANSWER NO_NEWS_OF_MOVES NO_SEAL_OF_NEWCOMER NO_WAIT_FOR_MOVERS)
set(model deaf.pml)
check_model(deaf "" NO_END_AT_EVICTION NO_END_AT_RESET NO_END_ON_ONE_WORD NO_HIDING_BEFORE_ANSWER NO_END_IF_UNHEARD)
set(model pulse.pml)
check_model(pulse "PULSES=2 TICKS=3 TROUBLES=1" NO_STRIKE NO_STRIKE_OF_CLOSED NO_SAME_PREDECESSOR NO_KEEPER_PRESENT
            NO_UNBROKEN_PROMISE NO_AGE NO_FLOOR_FOR_THE_DEAF NO_ABSENCE_AFTER_LATE_PULSE NO_ABSENCE_AFTER_START)
check_model(missed_pulse "PULSES=3 TICKS=2 TROUBLES=0")
set(model turns.pml)
check_model(turns "NODES=3 REQUESTS=4" NO_LINING_UP_ONCE NO_EPOCH_OF_THE_LEADER NO_WHOLE_LINE)
check_model(turns_of_four "NODES=4 REQUESTS=3")
set(model direct.pml)
check_model(direct "IMPORTS=2 SENDS=2 WRITES=1" NO_SHUT_BEFORE_SEND NO_UNMAP_BEFORE_DONE NO_SERIAL NO_END_AT_INVALIDATION
            NO_NODE_OPENS NO_LATE_OPENING NO_COPY_AFTER_HOLE NO_REACH_FIRST NO_LATE_MAPPING NO_UNDO)
set(model entries.pml)
check_model(entries "SERIALS=4 ROUNDS=2 REPEATS=1" NO_SERIAL_OF_ITS_OWN NO_WAIT_FOR_ROUND NO_HIGHEST_SERIAL NO_END_TOGETHER)
set(model memory.pml)
check_model(memory_cut "CUTS=1 STORES=2 GRANTS=2 SYNCS=1 FAILURES=1" NO_FREEZE NO_CHARGE_WITH_GRANT NO_BALANCE
            NO_NAMES_IN_BALANCE NO_READ_OF_STRAYS NO_MEETING_BEFORE_THAW NO_BASE NO_ALL_PORTIONS
            NO_LISTING_OF_STRANDED)
check_model(memory_restores "CUTS=2 STORES=2 GRANTS=0 SYNCS=1 FAILURES=2" NO_LINE NO_CHARGE_FOR_OVERLAY
            NO_HOLD_DURING_OVERLAY NO_MEETING_AFTER_OVERLAY)
set(model claims.pml)
check_model(claims "STORES=2 RESTORES=2" NO_CLAIM_ONCE NO_UNKNOWN_FINGERPRINT NO_DIRTY_BEFORE_OPEN)

set_property(DIRECTORY PROPERTY LABELS simulated)

if(NOT FDSM_SANITIZE)
  add_subdirectory(lending)
endif()
