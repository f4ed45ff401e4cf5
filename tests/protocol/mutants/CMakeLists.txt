# Patched copies of some of the core's files take the place of the library's own, in three test programs only.
find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)
set(mutants ${Python3_EXECUTABLE} ${CMAKE_CURRENT_SOURCE_DIR}/mutants.py)
file(GLOB lists CONFIGURE_DEPENDS bugs/*.toml)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${lists})
execute_process(COMMAND ${mutants} names OUTPUT_VARIABLE bugs COMMAND_ERROR_IS_FATAL ANY)
execute_process(COMMAND ${mutants} files OUTPUT_VARIABLE files COMMAND_ERROR_IS_FATAL ANY)
list(TRANSFORM files PREPEND ${PROJECT_SOURCE_DIR}/src/ OUTPUT_VARIABLE originals)
list(TRANSFORM files PREPEND ${CMAKE_CURRENT_BINARY_DIR}/ OUTPUT_VARIABLE copies)
add_custom_command(OUTPUT ${copies} COMMAND ${mutants} plant ${CMAKE_CURRENT_BINARY_DIR}
                   DEPENDS mutants.py ${lists} ${originals})

# The library's objects hold whole folders, so none of those may be linked beside the copies.
get_target_property(sources fdsm_core SOURCES)
list(REMOVE_ITEM sources ${originals})
add_library(planted_core OBJECT ${copies} ${sources})
target_link_libraries(planted_core PUBLIC fdsm_sim)
target_include_directories(planted_core PRIVATE .)
fdsm_unity(planted_core)
target_compile_options(planted_core PRIVATE -Wno-misleading-indentation)
set_target_properties(planted_core PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
add_executable(fdsm-sim-mutants)
target_link_libraries(fdsm-sim-mutants PRIVATE fdsm_sim_main planted_core)
add_executable(protocol_test_mutants)
target_link_libraries(protocol_test_mutants PRIVATE protocol_scenarios planted_core)
# The `fdsm` command and its nodes, for `audit/audit.py --planted`.
add_executable(fdsm-mutants $<TARGET_OBJECTS:fdsm_cli>)
get_target_property(libraries fdsm_cli LINK_LIBRARIES)
target_link_libraries(fdsm-mutants PRIVATE planted_core ${libraries})

foreach(bug IN LISTS bugs)
  add_test(NAME protocol.planted.${bug} COMMAND ${mutants} catch ${CMAKE_RUNTIME_OUTPUT_DIRECTORY} ${bug})
endforeach()
set_property(DIRECTORY PROPERTY LABELS simulated)
