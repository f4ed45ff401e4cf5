add_executable(storage_tests crash_test.cpp entry_test.cpp failing_disk_test.cpp outline_test.cpp packing_test.cpp
               ring_test.cpp rot_test.cpp store_test.cpp unread_test.cpp)
target_link_libraries(storage_tests PRIVATE fdsm_storage fmt::fmt PkgConfig::xxhash GTest::gtest_main)
target_compile_definitions(storage_tests PRIVATE GOLDEN_FOLDERS="${CMAKE_CURRENT_SOURCE_DIR}/golden")
add_test(NAME storage.power_cuts COMMAND storage_tests --gtest_filter=Seeds/*)
add_test(NAME storage.store COMMAND storage_tests --gtest_filter=-Seeds/*:*Disk.*:FailedSync.*)
add_test(NAME storage.failing_disks COMMAND storage_tests --gtest_filter=*Disk.*:FailedSync.*-Seeds/*)
set_tests_properties(storage.power_cuts PROPERTIES COST 100)

add_executable(storage_names_tests names_test.cpp)
target_link_libraries(storage_names_tests PRIVATE fdsm_storage GTest::gtest_main)
add_test(NAME storage.names COMMAND storage_names_tests)
