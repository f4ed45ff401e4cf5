add_library(test-odd-file-system MODULE odd_file_system.cpp)
target_link_libraries(test-odd-file-system PRIVATE ${CMAKE_DL_LIBS})
fdsm_user_test(folders test_folders.py)
fdsm_user_test(folders.copies test_copies.py)
