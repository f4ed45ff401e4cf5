// Which state a job goes on from.
#include <gtest/gtest.h>

#include "launch/order.h"

namespace fdsm::launch {
namespace {

using job::State;

class Orders : public testing::Test {
 protected:
  void submit(const job::Event& event) { record = job::apply(record, event).value(); }
  void gather(const Order& order) { submit(run_start(record, order, {.hosts = {{.address = "a"}}})); }
  void begin_attempt() { submit(job::BeginAttempt{record.run, record.attempt, record.restore}); }
  void abandon() { submit(job::Abandon{record.run, record.attempt, record.launchers}); }
  /// Starts the job, lets it reach step 20, and ends it.
  void run(const Order& order, State end) {
    ASSERT_TRUE(check_may_follow(record, order));
    gather(order);
    submit(job_start(record, order));
    erased = record.erasing();
    begin_attempt();
    submit(job::HoldBlock{record.attempt});
    submit(job::Commit{record.attempt, 20, /*lent=*/true});
    submit(job::ConcludeRestore{record.attempt});
    submit(job::EndRun{record.run, end == State::finished ? 0 : 1});
  }
  std::string refusal(const Order& order) const {
    const Result<> allowed = check_may_follow(record, order);
    return allowed ? "none" : allowed.error().message;
  }
  static Order plain() {
    return {.command = {"model", "a b"}, .program_digest = 1, .surroundings = 1, .ranks = 4};
  }
  template <class T>
  static Order with(T Order::* field, std::type_identity_t<T> value, Order order = plain()) {
    order.*field = std::move(value);
    return order;
  }
  static Order fresh_in(const BatchJob& batch_job) {
    return with(&Order::batch_job, batch_job, with(&Order::fresh, true));
  }

  job::JobRecord record;
  bool erased = false;
};

TEST_F(Orders, OnlyTheSameUnfinishedJobContinuesAndOnlyWhenAsked) {
  run(plain(), State::failed);
  EXPECT_TRUE(refusal(plain()).starts_with("this cluster's job has stopped at step 20"));
  EXPECT_EQ(refusal(with(&Order::continues, true)), "none");
  EXPECT_EQ(describe_start(record, plain()), "resuming from the checkpoint of step 20");
  for (const Order& other : {with(&Order::command, {"model", "a", "b"}), with(&Order::ranks, 5),
                             with(&Order::program_digest, 3), with(&Order::surroundings, 3)}) {
    EXPECT_NE(refusal(with(&Order::continues, true, other)), "none");
    EXPECT_EQ(refusal(with(&Order::resume, true, other)), "none");
  }
  run(with(&Order::continues, true), State::finished);
  EXPECT_TRUE(refusal(plain()).starts_with("this cluster's job has finished"));
}

TEST_F(Orders, AChangedProgramIsNotTakenToRestore) {
  for (const Order& changed : {with(&Order::program_digest, 3), with(&Order::surroundings, 5)}) {
    run(with(&Order::fresh, true, with(&Order::surroundings, 1)), State::finished);
    const Order order = with(&Order::resume, true, changed);
    gather(order);
    submit(job_start(record, order));
    begin_attempt();
    submit(job::LoseAttempt{record.run, {record.state, record.attempt}, {137, "killed", 10}});
    EXPECT_EQ(record.state, State::failed);
  }
}

TEST_F(Orders, ARunThatWasTakenForAbandonedBeforeItsJobOutlastsAnotherProcessesCheckpoint) {
  gather(plain());
  abandon();
  submit(job::CloseBlock{});
  EXPECT_EQ(record.state, State::abandoned);
}

TEST_F(Orders, AFreshJobForgetsTheCheckpointButNotItsNumber) {
  run(plain(), State::finished);
  gather(with(&Order::fresh, true));
  submit(job_start(record, with(&Order::fresh, true)));
  EXPECT_TRUE(record.erasing());
  EXPECT_FALSE(record.has_checkpoint);
  EXPECT_EQ(record.checkpoint, 1U);
  EXPECT_EQ(record.restore, 1U);
}

TEST_F(Orders, ARunWhoseJobNeverStartedLeavesNoTrace) {
  run(plain(), State::finished);
  const Order other = with(&Order::ranks, 9);
  gather(with(&Order::fresh, true, other));
  abandon();
  EXPECT_TRUE(record.restores && record.has_checkpoint);
  EXPECT_TRUE(refusal(plain()).starts_with("this cluster's job has finished"));
  EXPECT_TRUE(refusal(other).starts_with("this cluster holds another job: 4 ranks"));
  run(with(&Order::resume, true), State::finished);
  EXPECT_FALSE(erased);
}

TEST_F(Orders, ARequeuedScriptErasesOnce) {
  for (std::uint32_t requeues = 0; requeues < 3; ++requeues) {
    run(fresh_in({7, requeues}), State::failed);
    EXPECT_EQ(erased, requeues == 0);
  }
  EXPECT_NE(refusal(with(&Order::program_digest, 3, fresh_in({7, 3}))), "none");
  run(fresh_in({8, 3}), State::failed);
  EXPECT_TRUE(erased) << "another batch job means its --fresh";
}

TEST_F(Orders, AScriptThatErasesForEachOfItsRunsStartsOverWhenRequeuedBetweenTwo) {
  for (const std::uint32_t requeues : {0, 0, 1, 1}) {
    run(fresh_in({7, requeues}), State::finished);
    EXPECT_TRUE(erased);
  }
}

TEST_F(Orders, ARequeuedSeriesOfOneCommandNeitherErasesNorTakesUpItsUnfinishedRun) {
  run(fresh_in({7, 0}), State::finished);
  run(fresh_in({7, 0}), State::failed);
  EXPECT_TRUE(refusal(fresh_in({7, 1})).starts_with("this cluster holds one of several runs"));
  run(fresh_in({8, 0}), State::finished);
  EXPECT_TRUE(erased);
}

TEST_F(Orders, ARequeuedSpinUpLeavesTheLongRunItsCheckpoint) {
  const auto spin_up = [](std::uint32_t requeues) {
    return with(&Order::command, {"spin"}, fresh_in({7, requeues}));
  };
  run(spin_up(0), State::finished);
  run(fresh_in({7, 0}), State::failed);
  EXPECT_TRUE(refusal(spin_up(1)).starts_with("this cluster holds another job"));
  run(fresh_in({7, 1}), State::finished);
  EXPECT_FALSE(erased);
}

TEST_F(Orders, ARequeuedFreshDoesNotGoOnFromAFinishedRun) {
  run(fresh_in({7, 0}), State::finished);
  EXPECT_TRUE(refusal(fresh_in({7, 1})).starts_with("this cluster's job has finished"));
}

}  // namespace
}  // namespace fdsm::launch
