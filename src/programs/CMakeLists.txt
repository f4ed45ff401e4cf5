add_library(fdsm_programs STATIC endings.cpp ledgers.cpp listener.cpp progress_log.cpp requests.cpp server.cpp
                                 timesheet.cpp)
target_link_libraries(fdsm_programs PUBLIC fdsm_paging fdsm_core)
