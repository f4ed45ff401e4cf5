add_library(fdsm_archive_files STATIC catalogue.cpp claim.cpp copy.cpp part.cpp place.cpp succession.cpp sweeping.cpp)
target_link_libraries(fdsm_archive_files PUBLIC fdsm_record fdsm_system fmt::fmt Threads::Threads
                      PRIVATE fdsm_config nlohmann_json::nlohmann_json ZLIB::ZLIB)
fdsm_unity(fdsm_archive_files)

add_library(fdsm_archive STATIC archivist.cpp board.cpp copier.cpp pruning.cpp scribe.cpp)
target_link_libraries(fdsm_archive PUBLIC fdsm_archive_files fdsm_job PRIVATE fdsm_config fdsm_dump)
fdsm_unity(fdsm_archive)

add_executable(fdsm-unarchive unarchive.cpp)
target_link_libraries(fdsm-unarchive PRIVATE fdsm_archive fdsm_config fdsm)
install(TARGETS fdsm-unarchive)
