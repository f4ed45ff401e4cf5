# Here only so that the compiler's warnings and the linter reach it.
add_library(consumer_source OBJECT consumer/consumer.c consumer/wide_atomic.c)

foreach(route home deb)
  add_test(NAME packaging.${route} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/installed_test.sh ${route} ${PROJECT_BINARY_DIR})
  # Both write the build's install manifest. A plain C program cannot load a sanitized library.
  set_tests_properties(packaging.${route} PROPERTIES PROCESSORS 2 RESOURCE_LOCK install LABELS no-sanitizer)
endforeach()
