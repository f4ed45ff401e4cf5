file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(fdsm_rehearsal STATIC ${sources})
target_link_libraries(fdsm_rehearsal PUBLIC fdsm_launch PRIVATE fmt::fmt PkgConfig::xxhash ${CMAKE_DL_LIBS})
