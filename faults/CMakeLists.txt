add_executable(fdsm-recorder recorder/client.cpp recorder/history.cpp recorder/main.cpp recorder/workload.cpp)
target_link_libraries(fdsm-recorder PRIVATE fdsm fdsm_audit_workloads CLI11::CLI11 Threads::Threads)

# The script finds its package and the pacer in ../lib/fdsm, in the build folder as in an installation.
add_library(fdsm-pacer MODULE pacer.cpp)
set_target_properties(fdsm-pacer PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/fdsm)
target_link_libraries(fdsm-pacer PRIVATE ${CMAKE_DL_LIBS} Threads::Threads)
target_link_options(fdsm-pacer PRIVATE LINKER:-soname,libfdsm-pacer.so.0) # Packaging tools expect one.

set(python ${FDSM_PYTHON})
if(NOT python)
  set(python /usr/bin/python3)
endif()
configure_file(fdsm-faults.in ${PROJECT_BINARY_DIR}/bin/fdsm-faults @ONLY)
file(GLOB_RECURSE modules CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} fdsm_faults/*.py fdsm_rig/*.py)
foreach(module IN LISTS modules)
  configure_file(${module} ${PROJECT_BINARY_DIR}/lib/fdsm/${module} COPYONLY)
endforeach()

install(TARGETS fdsm-recorder)
install(TARGETS fdsm-pacer DESTINATION lib/fdsm)
install(PROGRAMS ${PROJECT_BINARY_DIR}/bin/fdsm-faults TYPE BIN)
install(DIRECTORY fdsm_faults fdsm_rig DESTINATION lib/fdsm FILES_MATCHING PATTERN *.py PATTERN __pycache__ EXCLUDE)
