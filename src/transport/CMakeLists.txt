add_library(fdsm_transport STATIC bell.cpp deputy.cpp observer.cpp ring.cpp route.cpp shortcut.cpp stream.cpp tcp.cpp
                                  tls.cpp transport.cpp)
target_link_libraries(fdsm_transport PUBLIC fdsm_channel fdsm_cipher fdsm_config fdsm_wire OpenSSL::SSL)
