# What `fdsm-recorder audit` runs.
add_library(fdsm_audit_workloads STATIC commands.cpp load.cpp job.cpp stencil.cpp tiles.cpp race.cpp
  rumour.cpp onlookers.cpp rewind.cpp arrays.cpp steps.cpp)
target_include_directories(fdsm_audit_workloads PRIVATE ${PROJECT_SOURCE_DIR}/faults/recorder)
target_link_libraries(fdsm_audit_workloads PRIVATE fdsm Threads::Threads ${CMAKE_DL_LIBS})

add_library(fdsm-sabotage MODULE sabotage.cpp)
target_include_directories(fdsm-sabotage PRIVATE ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(fdsm-sabotage PRIVATE ${CMAKE_DL_LIBS})

find_package(Python3 3.10 COMPONENTS Interpreter)
if(FDSM_TESTS AND Python3_FOUND)
  add_test(NAME audit.checker COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/test_checker.py)
endif()
