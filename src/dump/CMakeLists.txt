add_library(fdsm_dump STATIC file.cpp image.cpp later_writes.cpp npy.cpp step.cpp stock.cpp tiled.cpp transfer.cpp versions.cpp)
target_link_libraries(fdsm_dump PUBLIC fdsm_arrays fdsm_job fdsm_system fdsm_client_core PRIVATE fmt::fmt PkgConfig::xxhash Threads::Threads)
