add_library(fdsm_config STATIC config.cpp config_text.cpp config_watch.cpp disks.cpp folder.cpp units.cpp)
target_link_libraries(fdsm_config PUBLIC fdsm_system fdsm_storage fmt::fmt Threads::Threads
                      PRIVATE Boost::headers OpenSSL::Crypto PkgConfig::xxhash tomlplusplus::tomlplusplus)
