# What a node and the programs attached to it share.
add_library(fdsm_channel STATIC encoding.cpp handshake.cpp region.cpp undo_list.cpp)
target_link_libraries(fdsm_channel PUBLIC fdsm_system)
