foreach(topic config core_use limits memory ring tls transport)
  add_executable(${topic}_tests ${topic}_test.cpp)
  target_link_libraries(${topic}_tests PRIVATE fdsm_transport GTest::gmock GTest::gtest_main)
  add_test(NAME node.${topic} COMMAND ${topic}_tests)
endforeach()

add_executable(daemon_tests daemon_test.cpp)
target_link_libraries(daemon_tests PRIVATE fdsm_node fdsm_job nlohmann_json::nlohmann_json GTest::gmock
                                           GTest::gtest_main)
target_compile_definitions(daemon_tests PRIVATE FDSM_COMMAND="$<TARGET_FILE:fdsm_cli>")
add_dependencies(daemon_tests fdsm_cli)
add_test(NAME node.daemon COMMAND daemon_tests)
set_tests_properties(node.daemon PROPERTIES PROCESSORS 2)
