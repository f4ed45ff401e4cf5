add_library(fdsm_userfault STATIC block_view.cpp probe.cpp unmapper.cpp userfault.cpp)
target_link_libraries(fdsm_userfault PUBLIC fdsm_channel)

# The node's side.
add_library(fdsm_paging STATIC crew.cpp entrusted_pages.cpp faulter.cpp frame_holder.cpp hole_alarm.cpp page_tables.cpp process_handle.cpp shared_pages.cpp
            table_file.cpp thread_files.cpp)
target_link_libraries(fdsm_paging PUBLIC fdsm_userfault fdsm_core)
