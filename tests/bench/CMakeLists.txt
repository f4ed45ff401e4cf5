add_executable(bench_measures_test measures_test.cpp)
target_link_libraries(bench_measures_test PRIVATE fdsm_bench_figures GTest::gtest_main)
add_test(NAME bench.measures COMMAND bench_measures_test)

fdsm_user_test(bench.verdicts test_verdicts.py PROCESSORS 1 TIMEOUT 600 SANITIZED)
fdsm_user_test(bench.phases test_phases.py PROCESSORS 1 TIMEOUT 600)
fdsm_user_test(bench.workloads test_workloads.py TIMEOUT 600 SANITIZED)
fdsm_user_test(bench.failover test_failover.py TIMEOUT 600 SANITIZED)
set_property(TEST bench.verdicts bench.phases bench.workloads bench.failover
             PROPERTY ENVIRONMENT_MODIFICATION PYTHONPATH=path_list_append:${PROJECT_SOURCE_DIR}/bench)
