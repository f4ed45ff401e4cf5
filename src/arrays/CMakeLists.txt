add_library(fdsm_arrays STATIC boundaries.cpp cells.cpp cut.cpp stamp.cpp tiled.cpp)
target_link_libraries(fdsm_arrays PUBLIC fdsm_client_core)
