add_executable(host_list_tests host_list_test.cpp)
target_link_libraries(host_list_tests PRIVATE fdsm_launch GTest::gtest_main)
add_test(NAME launch.host_list COMMAND host_list_tests)

foreach(program stepper impatient)
  add_executable(test-${program} ${program}.cpp)
  target_link_libraries(test-${program} PRIVATE fdsm)
endforeach()

foreach(suite run restarts resuming hosts slurm cluster)
  fdsm_user_test(launch.${suite} test_${suite}.py SANITIZED)
endforeach()
fdsm_user_test(launch.seams test_seams.py)
