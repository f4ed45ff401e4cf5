# The C++ binding is include/fdsm.hpp, and needs no build.
add_subdirectory(python)
if(CMAKE_Fortran_COMPILER)
  add_subdirectory(fortran)
else()
  message(STATUS "No Fortran compiler: leaving out the Fortran module")
endif()
add_subdirectory(bench)
