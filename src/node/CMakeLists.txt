add_library(fdsm_config STATIC config.cpp config_text.cpp config_watch.cpp folder.cpp node_lock.cpp succession.cpp
                               units.cpp)
target_link_libraries(fdsm_config PUBLIC fdsm_system fdsm_storage fmt::fmt Threads::Threads
                      PRIVATE Boost::headers OpenSSL::Crypto PkgConfig::xxhash tomlplusplus::tomlplusplus)

add_library(fdsm_transport STATIC gcm.cpp deputy.cpp metrics.cpp observer.cpp route.cpp stream.cpp tcp.cpp tls.cpp
                                  tls_records.cpp transport.cpp)
target_link_libraries(fdsm_transport PUBLIC fdsm_config fdsm_wire OpenSSL::SSL)
if(IPSEC_MB_HEADER AND IPSEC_MB_VAES AND IPSEC_MB_AVX2)
  target_compile_definitions(fdsm_transport PRIVATE FDSM_IPSEC_MB)
  target_link_libraries(fdsm_transport PRIVATE IPSec_MB)
endif()

add_library(fdsm_node STATIC daemon.cpp node_log.cpp readings.cpp)
target_link_libraries(fdsm_node PUBLIC fdsm_transport PRIVATE fdsm_core fdsm_programs spdlog::spdlog)
