// Job records as earlier versions stored them.
#include <gtest/gtest.h>

#include <cstring>

#include "record/encoding.h"

namespace fdsm::job {
namespace {

/// Built by offsets, so that it does not move with JobRecord.
class FirstFormat : public testing::Test {
 protected:
  FirstFormat() {
    put(0, std::uint64_t{12});
    put_text(8, "fdsmjob1");
    put(16, std::array<std::uint64_t, 3>{0xc1, 0xd1, 40});
    put(40, std::array<std::uint32_t, 9>{2, 3, 41, 4, 6, 7, 8, 2, 1});
    put(76, std::array<std::uint8_t, 6>{0, 4, 1, 5, 1, 1});
    for (const std::size_t set : {0, 1, 2}) put(88 + 1024 * set, static_cast<std::uint8_t>(1 << set));
    put_text(3160, "./model 40");
    put_text(3672, "a reason");
  }
  template <class T>
  void put(std::size_t offset, const T& value) {
    std::memcpy(&page[offset], &value, sizeof value);
  }
  void put_text(std::size_t offset, std::string_view text) {
    std::memcpy(&page[offset], text.data(), text.size());
  }

  std::array<std::byte, page_size> page{};
};

TEST_F(FirstFormat, KeepsEveryFieldAndNamesItsJobAsTheLast) {
  const JobRecord record = decode(page).value();
  EXPECT_EQ((std::array{record.revision, record.cluster, record.command_digest, record.step}),
            (std::array<std::uint64_t, 4>{12, 0xc1, 0xd1, 40}));
  EXPECT_EQ((std::array{record.run, record.attempt, record.checkpoint, record.restore, record.exclusive,
                        record.ranks, record.homes, record.attempts, record.stalls}),
            (std::array<std::uint32_t, 9>{2, 3, 41, 4, 6, 7, 8, 2, 1}));
  EXPECT_EQ(record.state, State::finished);
  EXPECT_EQ(record.previous_state, State::failed);
  EXPECT_TRUE(record.restores && record.has_checkpoint && record.begun);
  EXPECT_FALSE(record.erasing() || record.fresh || record.unlaunched);
  EXPECT_TRUE(record.launchers == 1 && record.usable == 2 && record.placed == 4);
  EXPECT_EQ(record.command.get(), "./model 40");
  EXPECT_EQ(record.reason.get(), "a reason");
  EXPECT_EQ(record.last_job.command_digest, 0xd1U);
  EXPECT_EQ(record.last_job.ranks, 7U);
  EXPECT_TRUE(record.last_job.finished);
}

TEST_F(FirstFormat, AJobThatWasStoppedHasNotFinished) {
  put(77, State::failed);
  EXPECT_FALSE(decode(page).value().last_job.finished);
}

TEST_F(FirstFormat, AJobThatWasStoppedStillHoldsTheBlock) {
  EXPECT_EQ(decode(page).value().block.now, Block::settled);
  put(77, State::failed);
  const JobRecord record = decode(page).value();
  EXPECT_EQ(record.block.now, Block::held);
  EXPECT_TRUE(record.half_done() && record.can_restart());
}

TEST_F(FirstFormat, AJobThatWasStoppedAndNeverRestoredMayHaveChangedTheBlock) {
  put(80, false);
  EXPECT_FALSE(decode(page).value().left_unrestorable());
  put(77, State::failed);
  EXPECT_TRUE(decode(page).value().left_unrestorable());
}

TEST_F(FirstFormat, AnErasureThatWasCutShortIsStillDue) {
  put(81, std::array{false, true});
  const JobRecord record = decode(page).value();
  EXPECT_TRUE(record.erasing());
  EXPECT_EQ(record.rewind_due(), Rewind{.number = 4});
}

/// A job that restores has failed in its second attempt.
class LaterFormats : public FirstFormat {
 protected:
  LaterFormats() {
    put(44, std::uint32_t{2});
    put(77, State::failed);
    put(3952, std::uint32_t{7});
  }
};

TEST_F(LaterFormats, InTheSecondOnlyAJobWhoseLastAttemptLentAndWasSettledHasBeenGivenUp) {
  put_text(8, "fdsmjob2");
  const auto read = [this](std::uint32_t lender, std::uint32_t settled) {
    put(4040, std::array{lender, settled});
    return decode(page).value();
  };
  EXPECT_EQ(read(2, 2).contents, Contents::given_up);
  EXPECT_EQ(read(2, 2).block.now, Block::settled);
  // The restore of an attempt that did not lend settled it too.
  for (const JobRecord& held : {read(2, 1), read(1, 2), read(0, 2)}) {
    EXPECT_EQ(held.contents, Contents::mid_step);
    EXPECT_EQ(held.block.now, Block::held);
  }
}

TEST_F(LaterFormats, InTheThirdAJobThatCouldBeResumedUnaskedLeavesTheBlockOpenInALaterState) {
  put_text(8, "fdsmjob3");
  put(4060, std::uint32_t{9});
  put(4064, std::uint8_t{2});
  const JobRecord record = decode(page).value();
  EXPECT_EQ(record.contents, Contents::given_up);
  EXPECT_EQ(record.block, (BlockState{10, Block::settled}));
}

TEST_F(LaterFormats, InTheThirdALoadThatWasCutShortKeepsItsNotes) {
  put_text(8, "fdsmjob3");
  put(4064, std::uint8_t{5});
  put(4068, true);
  put(4072, std::uint32_t{77});
  put(4076, std::uint16_t{3});
  put(4078, std::uint8_t{3});
  const JobRecord record = decode(page).value();
  EXPECT_TRUE(record.loading() && record.half_done());
  EXPECT_EQ(record.load.target, 77U);
  EXPECT_EQ(record.load.names_before, 3);
  EXPECT_EQ(record.load.names, Load::Names::set_aside);
}

TEST_F(FirstFormat, StoredAgainItLosesNothing) {
  const auto stored = encode(decode(page).value());
  EXPECT_EQ(std::memcmp(stored.data(), "\x0c\0\0\0\0\0\0\0fdsmjob5\2\0\0\0\3\0\0\0", 24), 0);
  const JobRecord record = decode(stored).value();
  EXPECT_EQ(encode(record), stored);
  EXPECT_EQ(record.step, 40U);
  EXPECT_TRUE(record.launchers == 1 && record.usable == 2 && record.placed == 4);
  EXPECT_EQ(record.command.get(), "./model 40");
}

TEST(CurrentFormat, TheMostLibrariesFitBesideAllElseOf400NodesAndBeforeTheRestarts) {
  JobRecord full{.revision = 1, .build = {2, std::vector(most_libraries, Library{3, 4})}};
  full.launchers = full.usable = full.placed = ~(~NodeSet{} << 400);
  full.reason.set(std::string(300, 'r'));
  full.command.set(std::string(600, 'c'));
  full.legs.resize(most_legs);
  EXPECT_EQ(decode(encode(full)).value().build, full.build);
  full.restarts.push_back({1, 2, false, "a cause"});
  EXPECT_EQ(decode(encode(full)).value().restarts.at(0).cause, "a cause");
}

TEST(CurrentFormat, ABuildThatIsCutShortRefusesNoRankThatTheWholeAdmits) {
  Build whole;
  whole.take_up(7);
  std::vector<Build> ranks;
  for (std::uint32_t rank = 0; rank < 100; ++rank) {
    ranks.push_back(
        {1, {{101 + 2 * rank, 3}, {1001 + 2 * rank, Library::of_system}}, {{5, 11 + rank % 3 * 2}}});
    ranks.back().choices.push_back({7 + rank % 40 * 2, 21 + 2 * rank});
    whole.take_in(ranks.back());
  }
  whole.settle();
  const Build stored = decode(encode({.revision = 1, .build = whole})).value().build;
  EXPECT_EQ(stored, whole);
  EXPECT_TRUE(stored.conflicts_with(Build{1, {}, {{5, 99}}}));
  EXPECT_TRUE(stored.conflicts_with(Build{1, {{299, 5}}})) << "the system's files have taken its room";
  const std::vector<Library> entries = whole.entries();
  for (std::size_t count = 0; count <= entries.size(); ++count) {
    Build part;
    part.set_entries(std::span{entries}.first(count));
    for (const Build& rank : ranks) ASSERT_FALSE(part.conflicts_with(rank)) << count;
  }
}

TEST(CurrentFormat, TheLargestClusterCostsOnlyTheEndOfTheCommandAndTheOldestLegs) {
  JobRecord full{.revision = 1};
  full.launchers = full.usable = full.placed = ~NodeSet{};
  full.reason.set(std::string(300, 'r'));
  full.command.set(std::string(600, 'c'));
  for (std::uint64_t run = 0; run < most_legs; ++run) full.legs.push_back({run, 10 * run});
  const JobRecord record = decode(encode(full)).value();
  EXPECT_TRUE(std::ranges::equal(record.legs, std::span{full.legs}.last(6)));
  EXPECT_TRUE(record.launchers.all() && record.usable.all() && record.placed.all());
  EXPECT_EQ(record.reason.get(), full.reason.get());
  EXPECT_EQ(record.command.get(), std::string(251, 'c'));
}

TEST(CurrentFormat, ItKeepsItsDrainedAndSlowNodesBeforeItsRestarts) {
  JobRecord full{.revision = 1};
  for (std::size_t range = 0; range < most_node_ranges; ++range) full.drained.set(most_nodes - 1 - 2 * range);
  full.slow = full.drained >> 7;
  full.reason.set(std::string(300, 'r'));
  full.command.set(std::string(600, 'c'));
  for (std::uint32_t number = 1; number <= most_restarts_kept; ++number)
    full.restarts.push_back({number, 40, true, full.reason.get()});
  EXPECT_EQ(decode(encode(full)).value().restarts.back().number, most_restarts_kept);
  full.launchers = full.usable = full.placed = ~NodeSet{};
  const JobRecord record = decode(encode(full)).value();
  EXPECT_TRUE(record.drained == full.drained && record.slow == full.slow);
}

TEST(CurrentFormat, ALengthThatLeadsOutOfThePageIsRefused) {
  auto page = encode({.revision = 1});
  page[415] = std::byte{0xff};
  EXPECT_FALSE(decode(page));
}

TEST_F(FirstFormat, ALaterOneIsRefused) {
  put_text(8, "fdsmjob9");
  EXPECT_FALSE(decode(page));
}

}  // namespace
}  // namespace fdsm::job
