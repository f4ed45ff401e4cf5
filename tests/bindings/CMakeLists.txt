add_executable(cxx_binding_test cxx_test.cpp)
target_link_libraries(cxx_binding_test PRIVATE fdsm GTest::gtest_main)
add_test(NAME bindings.cxx COMMAND fdsm_cli run -n 1 --size 16M -- $<TARGET_FILE:cxx_binding_test>)
add_test(NAME bindings.cxx_ranks COMMAND fdsm_cli run -n 3 --size 16M -- $<TARGET_FILE:cxx_binding_test>
                                         --gtest_filter=*Collective*)
# Checkpoints overlap only in a job that lends.
add_test(NAME bindings.cxx_lending COMMAND fdsm_cli run -n 3 --size 16M --lending -- $<TARGET_FILE:cxx_binding_test>
                                           --gtest_filter=*Collective*)
set_tests_properties(bindings.cxx bindings.cxx_ranks bindings.cxx_lending PROPERTIES PROCESSORS 2 TIMEOUT 120)

fdsm_user_test(bindings.python test_python.py)
fdsm_user_test(bindings.examples test_examples.py CLASS CxxAndPython)
fdsm_user_test(tutorial test_tutorial.py)
fdsm_user_test(bindings.installed test_installed.py CLASS CAndPython)

if(TARGET fdsm::fortran)
  add_executable(fortran_binding_test fortran_test.f90)
  target_link_libraries(fortran_binding_test PRIVATE fdsm::fortran)
  add_test(NAME bindings.fortran COMMAND fdsm_cli run -n 1 --size 16M -- $<TARGET_FILE:fortran_binding_test>)
  add_executable(fortran_ranks_test fortran_ranks_test.f90)
  target_link_libraries(fortran_ranks_test PRIVATE fdsm::fortran)
  add_test(NAME bindings.fortran_ranks COMMAND fdsm_cli run -n 4 --size 16M -- $<TARGET_FILE:fortran_ranks_test>)
  add_test(NAME bindings.fortran_lending COMMAND fdsm_cli run -n 4 --size 16M --lending --
                                                 $<TARGET_FILE:fortran_ranks_test>)
  add_executable(fortran_arguments_test fortran_arguments_test.f90)
  target_link_libraries(fortran_arguments_test PRIVATE fdsm::fortran)
  add_test(NAME bindings.fortran_arguments COMMAND fdsm_cli run -n 2 --size 16M -- $<TARGET_FILE:fortran_arguments_test>)
  set_tests_properties(bindings.fortran bindings.fortran_ranks bindings.fortran_lending bindings.fortran_arguments
                       PROPERTIES PROCESSORS 2 TIMEOUT 120)
  add_executable(fortran_pointer_section_test fortran_pointer_section_test.f90)
  target_link_libraries(fortran_pointer_section_test PRIVATE fdsm::fortran)
  add_executable(fortran_component_test fortran_component_test.f90)
  target_link_libraries(fortran_component_test PRIVATE fdsm::fortran)
  add_executable(fortran_unclear_test fortran_unclear_test.f90)
  target_link_libraries(fortran_unclear_test PRIVATE fdsm::fortran)
  fdsm_user_test(bindings.fortran_components test_fortran_components.py)
  fdsm_user_test(bindings.fortran_example test_examples.py CLASS Fortran)
  fdsm_user_test(bindings.fortran_installed test_installed.py CLASS Fortran)
endif()
