cmake_minimum_required(VERSION 3.20)
project(fdsm VERSION 0.2.0 DESCRIPTION "Distributed shared memory that survives failures" LANGUAGES C CXX)

option(FDSM_TESTS "Build the tests and the simulator" ON)
set(FDSM_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined")

include(GNUInstallDirs)
include(cmake/Toolchain.cmake)
include(cmake/Dependencies.cmake)
include(cmake/Languages.cmake)
include(cmake/Fuzzing.cmake)

if(FDSM_TESTS)
  enable_testing()
endif()

set(parts src/packing src/engine src/system src/wire src/storage)
if(FDSM_FUZZ)
  list(APPEND parts tests/fuzz)
else()
  list(APPEND parts src/channel src/paging src/programs src/job src/client src/arrays src/dump src/config src/transport src/node src/launch bench src/cli
                    bindings examples examples/ocean faults audit packaging)
  if(FDSM_TESTS)
    list(APPEND parts sim spec tests)
  endif()
endif()
foreach(part IN LISTS parts)
  add_subdirectory(${part})
endforeach()
