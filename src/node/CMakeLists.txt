add_library(fdsm_node STATIC daemon.cpp data_lock.cpp fresh_files.cpp metrics.cpp node_lock.cpp node_log.cpp readings.cpp succession.cpp)
target_link_libraries(fdsm_node PUBLIC fdsm_transport PRIVATE fdsm_core fdsm_programs spdlog::spdlog)
