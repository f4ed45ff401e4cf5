add_executable(job_record_tests format_test.cpp going_on_test.cpp order_test.cpp placement_test.cpp states_test.cpp transitions_test.cpp)
target_link_libraries(job_record_tests PRIVATE fdsm_launch GTest::gtest_main)
add_test(NAME job.record COMMAND job_record_tests)

foreach(topic alone presence)
  add_executable(job_${topic}_tests ${topic}_test.cpp)
  target_link_libraries(job_${topic}_tests PRIVATE fdsm_test_cluster fdsm_job GTest::gtest_main)
  add_test(NAME job.${topic} COMMAND job_${topic}_tests)
  set_tests_properties(job.${topic} PROPERTIES PROCESSORS 2 TIMEOUT 300)
endforeach()

fdsm_user_test(job.unfinished test_unfinished.py)
fdsm_user_test(job.steps test_steps.py)
fdsm_user_test(job.released test_released.py)
fdsm_user_test(job.memory test_memory.py)

add_executable(test-whole-moment whole_moment.cpp)
target_link_libraries(test-whole-moment PRIVATE fdsm fmt::fmt Threads::Threads)
fdsm_user_test(job.whole_moment test_whole_moment.py TIMEOUT 600)
