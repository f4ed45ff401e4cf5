# These mostly wait for Slurm.
function(fdsm_slurm_test name file class)
  fdsm_user_test(slurm.${name} ${file} CLASS ${class} PROCESSORS 1)
  set_tests_properties(slurm.${name} PROPERTIES SKIP_RETURN_CODE 77)
endfunction()

foreach(class Reboot BatchHost BatchHostReboot BatchHostAtTheEnd Replacement SharedHosts TimeLimit LongSteps
              Archives ManyLost Topology Endings EarlyReboot UnheardFinish UnansweredFinish SecondFinish PowerBlip)
  string(REGEX REPLACE "([a-z])([A-Z])" "\\1_\\2" name ${class})
  string(TOLOWER ${name} name)
  fdsm_slurm_test(${name} test_survival.py ${class})
endforeach()

add_library(test-long-steps MODULE long_steps.cpp)
target_include_directories(test-long-steps PRIVATE ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(test-long-steps PRIVATE ${CMAKE_DL_LIBS})
fdsm_slurm_test(wiped_majority test_wiped.py WipedMajority)
fdsm_slurm_test(story test_story.py Story)
