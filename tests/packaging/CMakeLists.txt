# Here only so that the compiler's warnings and the linter reach it.
add_library(consumer_source OBJECT consumer/consumer.c consumer/wide_atomic.c)

add_test(NAME packaging.other_processor
         COMMAND ${CMAKE_COMMAND} -S ${PROJECT_SOURCE_DIR} -B ${CMAKE_CURRENT_BINARY_DIR}/other_processor -G Ninja
                 -DCMAKE_SYSTEM_NAME=Linux -DCMAKE_SYSTEM_PROCESSOR=aarch64)
set_tests_properties(packaging.other_processor PROPERTIES PASS_REGULAR_EXPRESSION "runs only on Linux on x86-64")

foreach(route home deb)
  add_test(NAME packaging.${route} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/installed_test.sh ${route} ${PROJECT_BINARY_DIR})
  # Both write the build's install manifest. A plain C program cannot load a sanitized library.
  set_tests_properties(packaging.${route} PROPERTIES PROCESSORS 2 RESOURCE_LOCK install LABELS no-sanitizer)
endforeach()
