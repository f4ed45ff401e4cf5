file(GLOB scenarios CONFIGURE_DEPENDS *.cpp)
add_library(protocol_scenarios OBJECT ${scenarios})
target_link_libraries(protocol_scenarios PUBLIC fdsm_sim GTest::gtest_main)
fdsm_unity(protocol_scenarios PARTS 8)
add_executable(protocol_test)
target_link_libraries(protocol_test PRIVATE protocol_scenarios)
foreach(part RANGE 7)
  add_test(NAME protocol.scenarios.${part} COMMAND protocol_test)
  set_tests_properties(protocol.scenarios.${part} PROPERTIES COST 100 ENVIRONMENT "GTEST_TOTAL_SHARDS=8;GTEST_SHARD_INDEX=${part}")
endforeach()

# FDSM_SHAKE moves the random numbers. These stories then meet open faults of the engine; see journal/lucky-stories.md.
set(unshaken PacketLoss.SoDoesOneThatIsNotRenewedBeforeItKnowsOfItsLoss
             Habits.ACheckpointBetweenTheBarrierAndTheLoadsLeavesTheCopiesInPlace SlowLink.SavesLeaveRoomForHeartbeats
             Cuts.ASlowBridgeIsNotFloodedEither PacketLoss.HostThatLosesMostOfItsPacketsCostsTheOthersOneFailure
             CompetingCheckpoints.NoneOfManyIsOvertakenForLong KnownWaits.OneWayCutsOfOneHostCostOneFailure
             CompetingRestores.SoDoThoseOfTwoNodesThatNeverPause)
list(JOIN unshaken : unshaken)
foreach(part RANGE 15)
  add_test(NAME protocol.shaken.${part} COMMAND protocol_test --gtest_filter=-${unshaken} CONFIGURATIONS shake)
  set_tests_properties(protocol.shaken.${part} PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=16;GTEST_SHARD_INDEX=${part}")
endforeach()

set(seeds 2000)
if(FDSM_SANITIZE)
  set(seeds 200)
endif()
add_test(NAME protocol.seeds COMMAND fdsm-sim --seeds 1..${seeds} --jobs 4)
add_test(NAME protocol.fresh_seeds COMMAND fdsm-sim --fresh ${seeds} --jobs 4)
set_tests_properties(protocol.seeds protocol.fresh_seeds PROPERTIES COST 100 PROCESSORS 4)
add_test(NAME protocol.crowd COMMAND fdsm-sim --seeds 1..10 --hosts 48 --jobs 2)
math(EXPR few "${seeds} / 20")
add_test(NAME protocol.wear COMMAND fdsm-sim --seeds 1..${few} --weather wear --hosts 10 --jobs 2)
set_tests_properties(protocol.crowd protocol.wear PROPERTIES COST 100 PROCESSORS 2)

add_subdirectory(transcripts)
if(NOT FDSM_SANITIZE)
  add_subdirectory(mutants)
endif()
