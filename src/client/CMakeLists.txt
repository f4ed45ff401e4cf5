# The link to a node. The command line uses it too.
file(GLOB core_sources CONFIGURE_DEPENDS connection/*.cpp)
add_library(fdsm_client_core STATIC ${core_sources})
target_link_libraries(fdsm_client_core PUBLIC fdsm_channel fdsm_record fdsm_userfault Threads::Threads)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
list(REMOVE_ITEM sources ${core_sources})
add_library(fdsm SHARED ${sources} ../collective/board.cpp ../collective/elements.cpp ../direct/rank_executor.cpp
                        ../direct/rank_rights.cpp ../exchange/learner.cpp ../exchange/timetable.cpp)
target_sources(fdsm PRIVATE ../collective/course.cpp ../collective/lane_meetings.cpp ../collective/shape_trials.cpp
                            ../collective/tally.cpp ../collective/call_names.cpp)
add_library(fdsm::fdsm ALIAS fdsm)
target_link_libraries(fdsm PRIVATE fdsm_arrays fdsm_cipher fdsm_job fdsm_client_core fdsm_userfault ${CMAKE_DL_LIBS})
target_include_directories(fdsm INTERFACE $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>
                                PRIVATE ${xxhash_INCLUDE_DIRS} ${ZLIB_INCLUDE_DIRS})
# It is never unloaded, because it leaves a signal handler behind. It binds at once, because its guard must
# not wait for the loader's lock.
set(exports ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_link_options(fdsm PRIVATE LINKER:--version-script=${exports} LINKER:-z,nodelete LINKER:-z,now)
if(NOT FDSM_SANITIZE)
  target_link_options(fdsm PRIVATE LINKER:--no-undefined)
  # It makes itself global, and with that whatever it needs. A plugin that uses libc++ would get a mixture.
  target_link_options(fdsm PRIVATE -static-libstdc++ LINKER:--exclude-libs,libstdc++.a)
endif()
# See interpose/wrapped_atomics.cpp.
set(wraps --wrap=__atomic_load,--wrap=__atomic_store,--wrap=__atomic_exchange,--wrap=__atomic_compare_exchange)
target_link_options(fdsm INTERFACE LINKER:${wraps})
target_link_libraries(fdsm PRIVATE -l:libatomic.a)
target_link_options(fdsm PRIVATE LINKER:--exclude-libs,libatomic.a)
set_target_properties(fdsm PROPERTIES VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}
                                      LINK_DEPENDS ${exports})

include(CMakePackageConfigHelpers)
set(package_folder ${CMAKE_INSTALL_LIBDIR}/cmake/fdsm)
# For fdsm.hpp. A program that uses only fdsm.h keeps its own standard.
add_library(fdsm_cxx INTERFACE)
target_link_libraries(fdsm_cxx INTERFACE fdsm)
target_compile_features(fdsm_cxx INTERFACE cxx_std_20)
set_target_properties(fdsm_cxx PROPERTIES EXPORT_NAME cxx)
install(TARGETS fdsm fdsm_cxx EXPORT fdsmTargets)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/ TYPE INCLUDE)
install(EXPORT fdsmTargets NAMESPACE fdsm:: FILE fdsmConfig.cmake DESTINATION ${package_folder})
write_basic_package_version_file(fdsmConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/fdsmConfigVersion.cmake DESTINATION ${package_folder})

# Relative paths keep it right wherever the tree is installed or moved.
file(RELATIVE_PATH pkgconfig_to_prefix ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig ${CMAKE_INSTALL_PREFIX})
file(RELATIVE_PATH pkgconfig_to_include ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(fdsm.pc.in fdsm.pc @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/fdsm.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
