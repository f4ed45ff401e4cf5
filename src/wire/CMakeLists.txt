add_library(fdsm_wire STATIC batch.cpp greeting.cpp packing.cpp)
target_link_libraries(fdsm_wire PUBLIC fdsm_system Boost::headers PRIVATE fmt::fmt PkgConfig::xxhash PkgConfig::lz4)

# The client library has it too, so it takes only OpenSSL's headers.
add_library(fdsm_cipher STATIC cipher.cpp)
target_include_directories(fdsm_cipher SYSTEM PUBLIC ${OPENSSL_INCLUDE_DIR})
target_link_libraries(fdsm_cipher PUBLIC fdsm_system ${CMAKE_DL_LIBS})
