add_executable(job_record_tests placement_test.cpp transitions_test.cpp)
target_link_libraries(job_record_tests PRIVATE fdsm_launch GTest::gtest_main)
add_test(NAME job.record COMMAND job_record_tests)

add_executable(job_alone_tests alone_test.cpp)
target_link_libraries(job_alone_tests PRIVATE fdsm_test_cluster fdsm_job GTest::gtest_main)
add_test(NAME job.alone COMMAND job_alone_tests)
set_tests_properties(job.alone PROPERTIES PROCESSORS 2 TIMEOUT 300)
