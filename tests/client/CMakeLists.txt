find_package(OpenMP REQUIRED COMPONENTS CXX)

add_executable(linked_reader paused_reader.cpp)
target_compile_definitions(linked_reader PRIVATE LINKED)
target_link_libraries(linked_reader PRIVATE fdsm OpenMP::OpenMP_CXX)
add_executable(loading_reader paused_reader.cpp)
target_link_libraries(loading_reader PRIVATE OpenMP::OpenMP_CXX ${CMAKE_DL_LIBS})
add_executable(secretive_reader paused_reader.cpp)
target_compile_definitions(secretive_reader PRIVATE SECRETIVE)
target_link_libraries(secretive_reader PRIVATE OpenMP::OpenMP_CXX ${CMAKE_DL_LIBS})

add_executable(
  client_tests
  calls_test.cpp
  children_test.cpp
  descriptors_test.cpp
  escapes_test.cpp
  file_calls_test.cpp
  guard_test.cpp
  handles_test.cpp
  restore_races_test.cpp
  mapping_test.cpp
  odd_threads_test.cpp
  ordering_test.cpp
  other_processes_test.cpp
  shared_objects_test.cpp
  threads_test.cpp)
# One library that pins memory comes before fdsm in the loader's search, and one after it.
target_link_libraries(client_tests PRIVATE uring fdsm fdsm_test_cluster fdsm_system GTest::gtest_main ibverbs
                                           OpenMP::OpenMP_CXX)
target_compile_definitions(
  client_tests PRIVATE LINKED_READER="$<TARGET_FILE:linked_reader>" LOADING_READER="$<TARGET_FILE:loading_reader>"
                       SECRETIVE_READER="$<TARGET_FILE:secretive_reader>" LIBRARY="$<TARGET_FILE:fdsm>"
                       FDSM_COMMAND="$<TARGET_FILE:fdsm_cli>")
add_dependencies(client_tests linked_reader loading_reader secretive_reader)

foreach(suite Calls Mapping Ordering Guard Escapes Threads Processes Locks Descriptors FileCalls Handles Children RestoreRaces)
  string(TOLOWER client_${suite} name)
  add_test(NAME ${name} COMMAND client_tests --gtest_filter=${suite}*)
  set_tests_properties(${name} PROPERTIES PROCESSORS 2 TIMEOUT 300)
endforeach()

add_executable(call_site_tests call_site_test.cpp ${PROJECT_SOURCE_DIR}/src/client/call_site.cpp)
target_link_libraries(call_site_tests PRIVATE fdsm_system GTest::gtest_main)
add_test(NAME client_call_site COMMAND call_site_tests)

set(lanes ${PROJECT_SOURCE_DIR}/src/client/lanes)
set(lanes_sources changes far_lanes porter pouch rank_lanes ring_lanes segment sockets trunks)
list(TRANSFORM lanes_sources REPLACE ".+" "${lanes}/\\0.cpp")
add_executable(socket_lanes_tests socket_lanes_test.cpp trunks_test.cpp ${lanes_sources})
target_link_libraries(socket_lanes_tests PRIVATE fdsm_client_core fdsm_cipher GTest::gtest_main)
add_test(NAME client_socket_lanes COMMAND socket_lanes_tests --gtest_filter=-Trunk*)
add_test(NAME client_trunks COMMAND socket_lanes_tests --gtest_filter=Trunk*)
set_tests_properties(client_socket_lanes client_trunks PROPERTIES TIMEOUT 120)

add_executable(alias_tests alias_test.cpp ${lanes}/alias.cpp)
target_link_libraries(alias_tests PRIVATE fdsm_client_core GTest::gtest_main)
add_test(NAME client_alias COMMAND alias_tests)
set_tests_properties(client_alias PROPERTIES TIMEOUT 120)

fdsm_user_test(client_versions test_versions.py PROCESSORS 2)
fdsm_user_test(client_block_objects test_block_objects.py PROCESSORS 1)
fdsm_user_test(client_tools test_tools.py)
fdsm_user_test(client_plugins test_plugins.py)
fdsm_user_test(client_flushing test_flushing.py)
fdsm_user_test(client_loading test_loading.py)
fdsm_user_test(client_names test_names.py)
fdsm_user_test(client_cut_off test_cut_off.py)
fdsm_user_test(client_lost_locks test_lost_locks.py PROCESSORS 1)
fdsm_user_test(client_ranks test_ranks.py)
fdsm_user_test(client_room test_room.py)
fdsm_user_test(client_node_limits test_node_limits.py PROCESSORS 1)
fdsm_user_test(client_given_up test_given_up.py)
fdsm_user_test(client_detach test_detach.py)
fdsm_user_test(client_families test_families.py CLASS Stories)
fdsm_user_test(client_drawn_families test_families.py CLASS Drawn)
fdsm_user_test(client_later_descriptors test_later_descriptors.py)
fdsm_user_test(client_orphans test_orphans.py)
fdsm_user_test(client_pins test_pins.py PROCESSORS 1)
fdsm_user_test(client_stopped_clock test_stopped_clock.py)
fdsm_user_test(client_exec_in_handlers test_exec_in_handlers.py PROCESSORS 1)
fdsm_user_test(client_gpus test_gpus.py PROCESSORS 1)

find_package(MPI QUIET COMPONENTS C)
if(MPI_C_FOUND)
  add_executable(test-mpi-receiver mpi_receiver.c)
  target_compile_definitions(test-mpi-receiver PRIVATE _GNU_SOURCE)
  target_link_libraries(test-mpi-receiver PRIVATE fdsm MPI::MPI_C)
  fdsm_user_test(client_mpi_receives test_mpi_receives.py)
  set_property(TEST client_mpi_receives APPEND PROPERTY ENVIRONMENT MPIEXEC=${MPIEXEC_EXECUTABLE})
endif()
fdsm_newest_tools_tests(client_mpich5 test_new_mpi.py Table OwnAbi StandardAbi Extensions)
