add_library(fdsm_wire STATIC batch.cpp greeting.cpp packing.cpp)
target_link_libraries(fdsm_wire PUBLIC fdsm_system Boost::headers PRIVATE fmt::fmt PkgConfig::xxhash PkgConfig::lz4)
