add_library(fdsm_storage STATIC catalogue.cpp device.cpp disk_store.cpp entry.cpp failed_store.cpp folder.cpp frame.cpp log.cpp
                                log_reader.cpp log_recovery.cpp memory_store.cpp outline.cpp parity.cpp repair.cpp sketch_ring.cpp
                                store.cpp witness.cpp)
target_link_libraries(fdsm_storage PUBLIC fdsm_system fdsm_packing PRIVATE fmt::fmt PkgConfig::xxhash Threads::Threads)
