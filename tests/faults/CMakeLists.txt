fdsm_user_test(faults.checker test_checker.py PROCESSORS 1)
fdsm_user_test(faults.recorder test_recorder.py)

# None of these asserts a time. docs/fault-test.md lists the long and the timed ones.
function(fdsm_fault_test name)
  add_test(NAME faults.${name} COMMAND ${PROJECT_BINARY_DIR}/bin/fdsm-faults run ${ARGN})
  set_tests_properties(faults.${name} PROPERTIES PROCESSORS 4 TIMEOUT 600 SKIP_RETURN_CODE 77)
endfunction()

fdsm_fault_test(storm.disk storm --seconds 20 --lease 0.6 --seed 1)
fdsm_fault_test(storm.memory storm --seconds 15 --lease 0.6 --seed 2 --durability memory)
fdsm_fault_test(storm.rings storm --seconds 15 --lease 0.6 --seed 3 --one-address)
fdsm_fault_test(pairs pairs --lease 0.6)
fdsm_fault_test(fencing former-owner paused-locks --lease 0.8)
fdsm_fault_test(quorum three-keepers most-gone --lease 0.8)
fdsm_fault_test(pulses quiet-owner quiet-split --nodes 11)
fdsm_fault_test(keepers host-changes full-disk --lease 0.8)
fdsm_fault_test(losses power-cut attrition --lease 0.8)
fdsm_fault_test(ocean ocean --faults 6 --lease 0.8 --nodes 6)
fdsm_fault_test(ocean.overlap ocean --faults 6 --lease 0.8 --nodes 6 --seed 2 --overlap)
fdsm_fault_test(ocean.global ocean --faults 2 --lease 0.8 --nodes 6 --seed 3 --overlap --layout global)
fdsm_fault_test(ocean.unlent ocean --faults 4 --lease 0.8 --nodes 6 --seed 4 --no-lending)
# The pacer would be loaded ahead of the sanitizers' library.
set_tests_properties(faults.ocean faults.ocean.overlap faults.ocean.global faults.ocean.unlent PROPERTIES LABELS no-sanitizer)
