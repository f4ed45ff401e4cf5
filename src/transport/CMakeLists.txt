add_library(fdsm_transport STATIC bell.cpp deputy.cpp gcm.cpp observer.cpp ring.cpp route.cpp shortcut.cpp stream.cpp
                                  tcp.cpp tls.cpp tls_records.cpp transport.cpp)
target_link_libraries(fdsm_transport PUBLIC fdsm_channel fdsm_config fdsm_wire OpenSSL::SSL)
if(IPSEC_MB_HEADER AND IPSEC_MB_VAES AND IPSEC_MB_AVX2)
  target_compile_definitions(fdsm_transport PRIVATE FDSM_IPSEC_MB)
  target_link_libraries(fdsm_transport PRIVATE IPSec_MB)
endif()
