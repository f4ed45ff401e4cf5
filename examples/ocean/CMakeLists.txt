find_package(OpenMP REQUIRED COMPONENTS CXX)
find_package(PNG REQUIRED)
pkg_check_modules(netcdf REQUIRED IMPORTED_TARGET netcdf)

# The model and its steps, without fdsm.
add_library(ocean STATIC
  model/atmosphere.cpp model/axes.cpp model/dataset.cpp model/digest.cpp model/grid.cpp model/ice.cpp
  model/netcdf_file.cpp model/plan.cpp model/units.cpp model/water.cpp
  global_step.cpp map.cpp options.cpp packed_step.cpp report.cpp simulation.cpp solo_team.cpp spans.cpp)
# Fused multiply-adds would make the bits depend on the processor. The other flags change no result.
target_compile_options(ocean PRIVATE -ffp-contract=off -fno-math-errno -fno-trapping-math $<$<CONFIG:Release>:-O3>)
target_include_directories(ocean PUBLIC .)
target_link_libraries(ocean PUBLIC CLI11::CLI11 fmt::fmt OpenMP::OpenMP_CXX
                            PRIVATE PNG::PNG PkgConfig::netcdf PkgConfig::xxhash)

add_executable(fdsm-ocean main.cpp shared_team.cpp)
target_link_libraries(fdsm-ocean PRIVATE ocean fdsm)
install(TARGETS fdsm-ocean)
install(PROGRAMS demo.sh TYPE BIN RENAME fdsm-demo)

add_library(ocean_twin STATIC twins/copies.cpp twins/message_team.cpp)
target_link_libraries(ocean_twin PUBLIC ocean fdsm_system)
add_executable(fdsm-ocean-tcp twins/tcp_main.cpp twins/tcp_network.cpp)
target_link_libraries(fdsm-ocean-tcp PRIVATE ocean_twin)

set(MPI_CXX_SKIP_MPICXX ON)
find_package(MPI QUIET COMPONENTS CXX)
if(MPI_CXX_FOUND)
  add_executable(fdsm-ocean-mpi twins/mpi_main.cpp)
  target_link_libraries(fdsm-ocean-mpi PRIVATE ocean_twin MPI::MPI_CXX)
endif()
