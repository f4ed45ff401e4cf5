add_executable(paging_tests encoding_test.cpp crew_test.cpp faulter_test.cpp kernel_test.cpp page_tables_test.cpp process_handle_test.cpp
               shared_pages_test.cpp userfault_test.cpp)
target_link_libraries(paging_tests PRIVATE fdsm_paging Threads::Threads GTest::gtest_main)
add_test(NAME paging COMMAND paging_tests)
set_tests_properties(paging PROPERTIES TIMEOUT 180 PROCESSORS 2)

add_executable(every_word_tests every_word_test.cpp)
target_link_libraries(every_word_tests PRIVATE fdsm fdsm_test_cluster fdsm_system GTest::gtest_main)
add_test(NAME paging_every_word COMMAND every_word_tests)
set_tests_properties(paging_every_word PROPERTIES TIMEOUT 300 PROCESSORS 4)
