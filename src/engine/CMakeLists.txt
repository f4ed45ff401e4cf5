# The protocol: everything that the simulator runs as well as the daemon.
set(folders link routes keeping coherence exchange direct prefetch collective in_memory checkpoint calls engine)
list(TRANSFORM folders REPLACE "(.+)" "${PROJECT_SOURCE_DIR}/src/\\1/*.cpp")
file(GLOB sources CONFIGURE_DEPENDS ${folders})
add_library(fdsm_core STATIC ${sources})
target_link_libraries(fdsm_core PUBLIC fdsm_packing fdsm_record Boost::headers fmt::fmt PkgConfig::xxhash)
fdsm_unity(fdsm_core)
