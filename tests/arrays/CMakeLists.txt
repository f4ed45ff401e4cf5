add_executable(array_directory_test directory_test.cpp)
target_link_libraries(array_directory_test PRIVATE GTest::gtest_main)
add_test(NAME arrays.directory COMMAND array_directory_test)

fdsm_user_test(arrays.cluster test_arrays.py)
