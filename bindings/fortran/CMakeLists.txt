add_library(fdsm_fortran STATIC fdsm_c.f90 fdsm.f90)
add_library(fdsm::fortran ALIAS fdsm_fortran)
set(modules ${CMAKE_CURRENT_BINARY_DIR}/modules)
set_target_properties(fdsm_fortran PROPERTIES Fortran_MODULE_DIRECTORY ${modules} EXPORT_NAME fortran)
target_include_directories(fdsm_fortran PUBLIC $<BUILD_INTERFACE:${modules}>
                                               $<INSTALL_INTERFACE:${CMAKE_INSTALL_LIBDIR}/fdsm/fortran>)
target_include_directories(fdsm_fortran PRIVATE ${CMAKE_CURRENT_SOURCE_DIR}/runtimes/$<IF:$<Fortran_COMPILER_ID:GNU>,gnu,other>)
target_link_libraries(fdsm_fortran PUBLIC fdsm)

install(TARGETS fdsm_fortran EXPORT fdsmTargets)
install(FILES ${modules}/fdsm.mod ${modules}/fdsm_c.mod DESTINATION ${CMAKE_INSTALL_LIBDIR}/fdsm/fortran)
# Module files suit one compiler only. Users of another compile these.
file(GLOB included CONFIGURE_DEPENDS *.inc)
set_source_files_properties(fdsm.f90 PROPERTIES OBJECT_DEPENDS "${included}")
install(FILES fdsm_c.f90 fdsm.f90 ${included} runtimes/other/runtime.inc DESTINATION ${CMAKE_INSTALL_DATADIR}/fdsm/fortran)
configure_file(fdsm-fortran.pc.in fdsm-fortran.pc @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/fdsm-fortran.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

if(FDSM_SANITIZE)
  # On entering `select rank`, gfortran multiplies the bounds of the undefined pointer, and drops the result.
  target_compile_options(fdsm_fortran PRIVATE -fno-sanitize=signed-integer-overflow)
endif()
