add_executable(transcripts_test paths_test.cpp transcript.cpp ../job_story.cpp ../story.cpp)
target_include_directories(transcripts_test PRIVATE ..)
target_link_libraries(transcripts_test PRIVATE fdsm_sim GTest::gtest_main)
fdsm_unity(transcripts_test)
add_test(NAME protocol.transcripts COMMAND transcripts_test WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
set_property(TEST protocol.transcripts PROPERTY LABELS simulated)
add_custom_target(renew-transcripts COMMAND ${CMAKE_COMMAND} -E env FDSM_RENEW=1 $<TARGET_FILE:transcripts_test>
                  DEPENDS transcripts_test WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
