# The protocol: everything that the simulator runs as well as the daemon.
file(GLOB sources CONFIGURE_DEPENDS *.cpp ../link/*.cpp ../keeping/*.cpp ../coherence/*.cpp ../prefetch/*.cpp
     ../calls/*.cpp)
add_library(fdsm_core STATIC ${sources})
target_link_libraries(fdsm_core PUBLIC Boost::headers fmt::fmt PkgConfig::xxhash)
