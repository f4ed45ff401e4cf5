add_library(fdsm_bench_figures STATIC harness/figures.cpp harness/crew.cpp harness/usage.cpp)
# Not -I, which would find the script `compare` for <compare>.
target_compile_options(fdsm_bench_figures PUBLIC -iquote${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(fdsm_bench_figures PUBLIC fmt::fmt Threads::Threads)

file(GLOB workload_sources CONFIGURE_DEPENDS workloads/*.cpp patterns/*.cpp tidewater/*.cpp)
add_library(fdsm_bench_workloads STATIC harness/block.cpp harness/launch.cpp harness/rank.cpp catalogue.cpp
                                        ${workload_sources})
target_link_libraries(fdsm_bench_workloads PUBLIC fdsm_bench_figures fdsm_config fdsm)

add_executable(fdsm-bench main.cpp ${PROJECT_SOURCE_DIR}/src/cli/command.cpp)
target_link_libraries(fdsm-bench PRIVATE fdsm_bench_workloads CLI11::CLI11)
install(TARGETS fdsm-bench)

# Only bench/compare needs these.
pkg_check_modules(peer_protocols QUIET IMPORTED_TARGET hiredis libnghttp2)
if(peer_protocols_FOUND)
  add_executable(fdsm-peer-load peers/load.cpp peers/valkey.cpp peers/etcd.cpp)
  target_link_libraries(fdsm-peer-load PRIVATE fdsm_bench_figures fdsm_system CLI11::CLI11 PkgConfig::peer_protocols)
endif()
find_package(MPI QUIET COMPONENTS C)
if(MPI_C_FOUND)
  foreach(peer allreduce heat)
    add_executable(fdsm-peer-${peer} peers/${peer}_mpi.c)
    target_link_libraries(fdsm-peer-${peer} PRIVATE MPI::MPI_C)
  endforeach()
endif()
add_executable(fdsm-large-rank large/rank.c)
target_link_libraries(fdsm-large-rank PRIVATE fdsm)
add_executable(fdsm-wire wire/wire.cpp)
target_link_libraries(fdsm-wire PRIVATE fdsm_system fmt::fmt CLI11::CLI11)
