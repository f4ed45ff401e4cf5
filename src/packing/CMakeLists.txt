add_library(fdsm_packing STATIC packer.cpp residues.cpp wide_residues.cpp)
target_link_libraries(fdsm_packing PUBLIC Boost::headers PRIVATE PkgConfig::lz4)
