file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp ../cluster/*.cpp)
add_library(fdsm_launch STATIC ${sources})
target_link_libraries(fdsm_launch PUBLIC fdsm_archive fdsm_config fdsm_job Threads::Threads
                      PRIVATE fdsm_dump fdsm_node fdsm_storage Boost::headers OpenSSL::Crypto PkgConfig::hwloc PkgConfig::xxhash)
set_source_files_properties(processes/installation.cpp PROPERTIES COMPILE_DEFINITIONS FDSM_LIBRARY_FOLDER="${CMAKE_INSTALL_LIBDIR}")
# ThreadSanitizer would take that call for a fork, and the parent for the child.
if(FDSM_SANITIZE STREQUAL thread)
  set_source_files_properties(processes/process.cpp PROPERTIES COMPILE_DEFINITIONS clone=__clone)
endif()
