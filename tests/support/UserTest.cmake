# fdsm_user_test(NAME FILE [CLASS name] [PROCESSORS count] [TIMEOUT seconds] [ONLY_WITH configuration] [SANITIZED]
#                [ALSO_UNLENT] [LONG])
#
# Registers a Python unittest file that uses the built product as a user would. See user.py. Neither Python nor
# a user's own build can load a library with sanitizers, so only a test that just starts programs is SANITIZED.
# ALSO_UNLENT adds NAME.unlent, in which every job is given --no-lending. A LONG test starts early.
function(fdsm_user_test name file)
  if(NOT FDSM_PYTHON)
    message(FATAL_ERROR "The tests need Python with NumPy (Debian: python3-numpy), or -DFDSM_TESTS=OFF")
  endif()
  cmake_parse_arguments(test "SANITIZED;ALSO_UNLENT;LONG" "CLASS;PROCESSORS;TIMEOUT;ONLY_WITH" PART PROCESSORS 2 TIMEOUT 300 ${ARGN})
  get_filename_component(module ${file} NAME_WE)
  string(JOIN . tests ${module} ${test_CLASS})
  set(runner unittest -v ${tests})
  if(test_PART)
    set(runner part ${tests} ${test_PART})
  endif()
  add_test(NAME ${name} COMMAND ${FDSM_PYTHON} -B -m ${runner} CONFIGURATIONS ${test_ONLY_WITH})
  set(path ${CMAKE_CURRENT_SOURCE_DIR} ${CMAKE_CURRENT_FUNCTION_LIST_DIR} ${PROJECT_BINARY_DIR}/lib/python3/dist-packages)
  list(JOIN path : path)
  set_tests_properties(${name} PROPERTIES ENVIRONMENT "FDSM_BUILD=${PROJECT_BINARY_DIR};PYTHONPATH=${path}"
                                          PROCESSORS ${test_PROCESSORS} TIMEOUT ${test_TIMEOUT})
  if(test_LONG)
    set_tests_properties(${name} PROPERTIES COST 100)
  endif()
  if(NOT test_SANITIZED)
    set_tests_properties(${name} PROPERTIES LABELS no-sanitizer)
  endif()
  if(test_ALSO_UNLENT)
    list(REMOVE_ITEM ARGN SANITIZED ALSO_UNLENT)
    fdsm_user_test(${name}.unlent ${file} ${ARGN})
    set_property(TEST ${name}.unlent APPEND PROPERTY ENVIRONMENT FDSM_TEST_UNLENT=1)
  endif()
endfunction()

# The same for a long suite, whose tests are dealt out to NAME.1 to NAME.COUNT.
function(fdsm_user_test_in_parts count name)
  foreach(index RANGE 1 ${count})
    fdsm_user_test(${name}.${index} ${ARGN} PART ${index} ${count})
  endforeach()
endfunction()

# NAME.CLASS for each class, which is skipped without the tools of packaging/install-newest-tools.sh.
function(fdsm_newest_tools_tests name file)
  foreach(class ${ARGN})
    string(TOLOWER ${name}.${class} test)
    fdsm_user_test(${test} ${file} CLASS ${class} PROCESSORS 3)
    set_tests_properties(${test} PROPERTIES SKIP_REGULAR_EXPRESSION "skipped 'run packaging/install-newest-tools")
  endforeach()
endfunction()
