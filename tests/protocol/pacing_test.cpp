// fdsm_step takes checkpoints seldom enough to cost little, and often enough to lose little.
#include "job_story.h"
#include "programs/job_record.h"
#include "programs/steps.h"

namespace fdsm::sim {
namespace {

/// Three ranks on two nodes take steps, and wait for each other in nothing else.
class PacedStory : public JobStory {
 public:
  explicit PacedStory(Duration max_lost) { this->max_lost = max_lost; }

  std::uint64_t run() {
    const std::uint64_t step = resume({bystanders()[0], bystanders()[1], bystanders()[1]}).value();
    cuts = {now()};
    for (std::size_t rank = 0; rank < ranks.size(); ++rank) ranks[rank]->start_thread(take_steps(rank, step));
    return step;
  }

  void fail(bool ends_run) {
    for (Process* rank : ranks) rank->kill();
    change_record([ends_run](JobRecord& record) {
      const auto apply = [&](const job::Event& event) { record = job::apply(record, event).value(); };
      if (!ends_run) return apply(attempt_lost(record));
      apply(job::EndRun{record.run, 1});
      apply(job::BeginRun{.last_run = record.run});
      apply(job_start(record, /*same_job=*/true));
    });
  }

  [[nodiscard]] Duration longest_gap() const {
    Duration longest = now() - cuts.back();
    for (std::size_t at = 1; at < cuts.size(); ++at) longest = std::max(longest, cuts[at] - cuts[at - 1]);
    return longest;
  }

  std::function<Duration(std::size_t rank)> length = [](std::size_t) { return 10ms; };
  std::uint64_t own_checkpoint_every = UINT64_MAX;
  std::vector<Time> cuts;  ///< The restore, and each checkpoint that fdsm has chosen since.
  std::uint64_t last_step = 0;

 private:
  static Task make(Process& process, Call call, std::uint64_t& result) {
    const Answer answer = co_await process.call(call);
    EXPECT_NE(answer.outcome, Outcome::invalid);
    result = answer.value;
  }

  Task take_steps(std::size_t rank, std::uint64_t step) {
    Process& process = *ranks[rank];
    std::uint64_t result = 0;
    const auto ask = [&](const Call& call) { return make(process, call, result); };
    for (bool due = false;;) {
      co_await process.sleep(length(rank));
      last_step = ++step;
      co_await decide_step(process, ask, result, due);
      const Call save = start_checkpoint(step);
      if (due || step % own_checkpoint_every == 0) co_await ask(save);
      if (due && rank == 0) cuts.push_back(now());
    }
  }
};

TEST(Pacing, OrdinaryStepsHoldNoRankUp) {
  PacedStory story{10min};
  story.run();
  story.wait(10s);
  EXPECT_EQ(story.cuts.size(), 1U);
  EXPECT_GE(story.last_step, 990U);
  story.wait(10s);
  EXPECT_GT(story.cuts.size(), 1U);
  EXPECT_GE(story.last_step, 1960U);
}

TEST(Pacing, MaxLostHoldsWhenStepsBecomeAThousandTimesAsLong) {
  PacedStory story{4s};
  const Time change = story.now() + 3s;
  story.length = [&](std::size_t) { return story.now() < change ? 1ms : 1000ms; };
  story.run();
  story.wait(20s);
  EXPECT_LE(story.longest_gap(), 4s);
}

TEST(Pacing, AndWhenOneRankIsAHundredTimesAsQuickAsAnother) {
  for (const std::size_t slow : {0, 2}) {
    PacedStory story{4s};
    story.length = [slow](std::size_t rank) { return rank == slow ? 100ms : 1ms; };
    story.run();
    story.wait(20s);
    EXPECT_LE(story.longest_gap(), 4s);
    EXPECT_GE(story.last_step, 190U);
  }
}

TEST(Pacing, AndWhenOnlyOneRanksStepsTakeAlmostHalfOfIt) {
  PacedStory story{4s};
  story.length = [](std::size_t rank) { return rank == 1 ? 1600ms : 1ms; };
  story.run();
  story.wait(30s);
  EXPECT_LE(story.longest_gap(), 4s);
}

TEST(Pacing, AndWhenTheRankThatLagsIsTheOneToSlowDown) {
  PacedStory story{1min};
  const Time change = story.now() + 10s;
  story.length = [&](std::size_t rank) { return rank != 1 ? 1ms : story.now() < change ? 3ms : 3000ms; };
  story.run();
  story.wait(90s);
  EXPECT_LE(story.longest_gap(), 1min);
}

TEST(Pacing, AProgramsOwnCheckpointsTakeThePlaceOfChosenOnes) {
  PacedStory story{4s};
  story.own_checkpoint_every = 2;
  story.run();
  story.wait(5s);
  EXPECT_EQ(story.cuts.size(), 1U);
}

TEST(Pacing, AFailureShortensTheGapsOfTheNextRun) {
  PacedStory story{10min};
  story.run();
  story.wait(20s);
  story.fail(/*ends_run=*/true);
  EXPECT_GT(story.run(), 1000U);
  story.wait(2s);
  ASSERT_GT(story.cuts.size(), 1U);
  EXPECT_GT(story.cuts[1] - story.cuts[0], 50ms);
}

TEST(Pacing, AJobThatFailsEverySecondStillGetsOn) {
  PacedStory story{10min};
  std::vector<std::uint64_t> starts;
  for (int attempt = 0; attempt < 6; ++attempt) {
    starts.push_back(story.run());
    story.wait(1s);
    story.fail(/*ends_run=*/attempt % 2 == 1);
  }
  for (std::size_t at = 2; at < starts.size(); ++at) EXPECT_GT(starts[at], starts[at - 1] + 50);
}

TEST(Pacing, AStopComesAtTheFirstStepThatNoRankHasPassedAndNoRankLeavesIt) {
  for (const std::uint64_t own_checkpoint_every : {UINT64_MAX, std::uint64_t{1}}) {
    PacedStory story{10min};
    story.own_checkpoint_every = own_checkpoint_every;
    story.length = [](std::size_t) { return 50ms; };
    story.run();
    story.wait(3s);
    story.change_record(
        [](JobRecord& record) { record = job::apply(record, job::AskToStop{record.run}).value(); });
    const std::uint64_t asked_at = story.last_step;
    story.wait(3s);
    EXPECT_LE(story.last_step, asked_at + 1);
    for (Process* rank : story.ranks) rank->kill();
    story.change_record([&](JobRecord& record) {
      EXPECT_EQ(record.stop, job::Stop::saved);
      EXPECT_EQ(record.step, story.last_step);
      record = job::apply(record, attempt_lost(record)).value();
      EXPECT_TRUE(record.stopped());
    });
  }
}

TEST(Pacing, GapsFollowTheCostAndTheFailures) {
  Cadence cadence;
  cadence.note_checkpoint(2s, 1min);
  EXPECT_GT(cadence.gap(1min), 50 * 2s);
  EXPECT_LT(cadence.gap(100h), 5min);
  cadence.note_checkpoint(2s, 100s);
  cadence.note_failure();
  EXPECT_EQ(cadence.gap({}), 20s);
  EXPECT_EQ(cadence.gap(1h), 120s);
}

}  // namespace
}  // namespace fdsm::sim
