add_library(fdsm_sim STATIC
  campaign.cpp faults.cpp trial.cpp wear.cpp
  checks/copies.cpp checks/counter_history.cpp checks/ledger.cpp checks/register_history.cpp checks/witness.cpp
  programs/clients.cpp programs/job.cpp programs/job_record.cpp programs/lifetime.cpp programs/racer.cpp
  programs/interior.cpp programs/roaming.cpp
  world/cluster.cpp world/disk.cpp world/fabric.cpp world/machine.cpp world/memory.cpp world/process.cpp
  world/direct.cpp world/entrusted_memory.cpp world/show.cpp world/uplinks.cpp world/world.cpp)
target_include_directories(fdsm_sim PUBLIC .)
target_link_libraries(fdsm_sim PUBLIC fdsm_core)
fdsm_unity(fdsm_sim)

add_library(fdsm_sim_main OBJECT main.cpp)
target_link_libraries(fdsm_sim_main PUBLIC fdsm_sim CLI11::CLI11)
add_executable(fdsm-sim)
target_link_libraries(fdsm-sim PRIVATE fdsm_sim_main)

add_executable(fdsm-census census.cpp)
target_link_libraries(fdsm-census PRIVATE fdsm_sim CLI11::CLI11)
