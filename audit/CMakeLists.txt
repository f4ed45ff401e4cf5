add_executable(fdsm-record record.cpp load.cpp job.cpp stencil.cpp)
target_link_libraries(fdsm-record PRIVATE fdsm)

add_library(fdsm-sabotage MODULE sabotage.cpp)
target_include_directories(fdsm-sabotage PRIVATE ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(fdsm-sabotage PRIVATE ${CMAKE_DL_LIBS})

find_package(Python3 3.11 COMPONENTS Interpreter)
if(FDSM_TESTS AND Python3_FOUND)
  add_test(NAME audit.checker COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/test_checker.py)
endif()
