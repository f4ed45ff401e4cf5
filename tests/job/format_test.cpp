// Job records as earlier versions stored them.
#include <gtest/gtest.h>

#include <bit>
#include <cstring>

#include "job/record.h"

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
  const JobRecord record = JobRecord::from(page).value();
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
  EXPECT_FALSE(JobRecord::from(page).value().last_job.finished);
}

TEST_F(FirstFormat, AJobThatWasStoppedStillHoldsTheBlock) {
  EXPECT_EQ(JobRecord::from(page).value().block.now, Block::settled);
  put(77, State::failed);
  const JobRecord record = JobRecord::from(page).value();
  EXPECT_EQ(record.block.now, Block::held);
  EXPECT_TRUE(record.mid_step && record.can_restart());
}

TEST_F(FirstFormat, AJobThatWasStoppedAndNeverRestoredMayHaveChangedTheBlock) {
  put(80, false);
  EXPECT_FALSE(JobRecord::from(page).value().left_unrestorable());
  put(77, State::failed);
  EXPECT_TRUE(JobRecord::from(page).value().left_unrestorable());
}

TEST_F(FirstFormat, AnErasureThatWasCutShortIsStillDue) {
  put(81, std::array{false, true});
  const JobRecord record = JobRecord::from(page).value();
  EXPECT_TRUE(record.erasing());
  EXPECT_EQ(record.rewind_due(), Rewind{.number = 4});
}

TEST(SecondFormat, OnlyAJobWhoseLastAttemptLentAndWasSettledHasBeenGivenUp) {
  const auto read = [](std::uint32_t lender, std::uint32_t settled) {
    JobRecord stored{.revision = 1, .format = JobRecord::second_format, .attempt = 2};
    stored.restores = stored.has_checkpoint = true;
    stored.last_job.ranks = 1;
    stored.lender = lender;
    stored.settled = settled;
    return JobRecord::from(std::bit_cast<std::array<std::byte, page_size>>(stored)).value();
  };
  EXPECT_TRUE(read(2, 2).overwritten);
  EXPECT_EQ(read(2, 2).block.now, Block::settled);
  // The restore of an attempt that did not lend settled it too.
  for (const JobRecord& held : {read(2, 1), read(1, 2), read(0, 2)}) {
    EXPECT_FALSE(held.overwritten);
    EXPECT_EQ(held.block.now, Block::held);
  }
}

TEST_F(FirstFormat, ALaterOneIsRefused) {
  put_text(8, "fdsmjob9");
  EXPECT_FALSE(JobRecord::from(page));
}

}  // namespace
}  // namespace fdsm::job
