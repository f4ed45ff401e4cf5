add_library(fdsm_test_cluster STATIC EXCLUDE_FROM_ALL cluster.cpp)
target_include_directories(fdsm_test_cluster PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(fdsm_test_cluster PRIVATE FDSM_COMMAND="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/fdsm")
target_link_libraries(fdsm_test_cluster PUBLIC fdsm GTest::gtest PRIVATE fdsm_launch)
add_dependencies(fdsm_test_cluster fdsm_cli)

fdsm_user_test(support.subnets test_user.py PROCESSORS 1)
