add_library(fdsm_job STATIC archived_steps.cpp claim.cpp core_counts.cpp dead_holders.cpp loading.cpp
                            participant.cpp pin.cpp presence.cpp record.cpp)
target_link_libraries(fdsm_job PUBLIC fdsm_client_core tl::expected)
target_include_directories(fdsm_job PRIVATE ${xxhash_INCLUDE_DIRS})
