# Each scenario holds with all the rules, and fails without any one of those listed for it.
function(check_model scenario bounds)
  set(check ${CMAKE_CURRENT_SOURCE_DIR}/check.sh)
  separate_arguments(bounds)
  add_test(NAME model.${scenario} COMMAND ${check} holds ${bounds})
  set_tests_properties(model.${scenario} PROPERTIES LABELS "model;no-sanitizer" COST 10)
  foreach(removal IN LISTS ARGN)
    add_test(NAME model.${scenario}.${removal} COMMAND ${check} fails ${bounds} ${removal})
    set_tests_properties(model.${scenario}.${removal} PROPERTIES LABELS "model;no-sanitizer")
  endforeach()
endfunction()

check_model(handoff "RESETS=1 RESTARTS=0 WRITES=1 HANDOFFS=2 COPIES=1"
            NO_THIRD_COPY NO_SAVE_BEFORE_READ NO_SAVE_BEFORE_HANDOFF NO_FLOOR NO_GRANT_ONCE NO_GENERATION_CHECK
            NO_FENCE NO_DRIFT_MARGIN NO_STEWARD_LEASE)
check_model(late_saves "RESETS=1 RESTARTS=0 WRITES=2 HANDOFFS=1 COPIES=0" NO_ORDER_OF_VERSIONS)
check_model(empty_disks "RESETS=1 RESTARTS=2 WRITES=1 HANDOFFS=0 COPIES=0"
            NO_DISTRUST_AFTER_RESTART NO_EARLY_RECALL NO_SAME_INCARNATION)
check_model(two_stewards "RESETS=2 RESTARTS=0 WRITES=1 HANDOFFS=0 COPIES=0" NO_PROMISE NO_RESTAMP)

set_property(DIRECTORY PROPERTY LABELS simulated)

if(NOT FDSM_SANITIZE)
  add_subdirectory(lending)
endif()
