// A job that is taken for abandoned lets other processes write, and its next restore would undo that.
#include "job/presence.h"

#include <gtest/gtest.h>

#include <climits>
#include <map>
#include <random>
#include <set>
#include <thread>

#include "job/participant.h"
#include "support/cluster.h"

namespace fdsm::test {
namespace {

/// Lets something happen just before the first checkpoint or restore reaches the node.
class Overtaken final : public Connection {
 public:
  Overtaken(Connection& real, std::function<void()> event) : real_(real), event_(std::move(event)) {}

  Answer call(const Call& call, Timeout timeout) override {
    if (event_ && std::holds_alternative<call::Checkpoint>(call)) std::exchange(event_, {})();
    if (std::holds_alternative<call::Modify>(call) && timeout != Timeout{} && timeout < writes_take)
      return {Outcome::unknown};
    if (std::holds_alternative<call::Lock>(call) && timeout != Timeout{} && timeout < locks_take)
      return {Outcome::unavailable};
    if (only_record_serves &&
        (std::holds_alternative<call::Lock>(call) || std::holds_alternative<call::Restore>(call)))
      return {Outcome::unavailable};
    return real_.call(call, timeout);
  }
  [[nodiscard]] NodeId node() const override { return real_.node(); }
  [[nodiscard]] const std::filesystem::path& socket_path() const override { return real_.socket_path(); }
  [[nodiscard]] const Layout& layout() const override { return real_.layout(); }
  [[nodiscard]] Duration lease() const override { return real_.lease(); }
  [[nodiscard]] bool usable() const override { return real_.usable(); }
  [[nodiscard]] std::shared_ptr<UndoList> undo_list() const override { return real_.undo_list(); }
  std::vector<Answer> call_all(std::span<const Call> calls, Timeout timeout) override {
    return real_.call_all(calls, timeout);
  }
  void let_go(LockName name) override { real_.let_go(name); }
  bool pause(Duration time) override { return real_.pause(time) && ++pauses < most_pauses; }
  void interrupt() override { real_.interrupt(); }
  Outcome raise_era(Era era) override { return real_.raise_era(era); }
  std::optional<Era> era() override { return real_.era(); }
  Outcome join(const Membership& membership) override { return real_.join(membership); }
  std::optional<std::uint64_t> counter(std::string_view name) override { return real_.counter(name); }
  std::optional<RankReport> report(std::uint32_t attempt, std::uint32_t rank) override {
    return real_.report(attempt, rank);
  }

  Duration writes_take{};
  Duration locks_take{};
  bool only_record_serves = false;
  int pauses = 0;
  int most_pauses = INT_MAX;  ///< The call's time is then up.

 private:
  Connection& real_;
  std::function<void()> event_;
};

class Presence : public testing::Test {
 protected:
  static constexpr std::uint16_t hosts = 12;

  job::JobRecord change(const job::Event& event) {
    return job::change_record(*launcher, job::read_record(*launcher).value(), event).value();
  }
  job::JobRecord begin_run() {
    const job::NodeSet all = (1U << hosts) - 1;
    return change(job::BeginRun{.last_run = job::read_record(*launcher).value().run,
                                .ranks = 1,
                                .homes = hosts,
                                .launchers = all,
                                .usable = all});
  }
  job::JobRecord begin_job() {
    change(job::BeginJob{begin_run().revision});
    return change(job::BeginAttempt{.run = 1});
  }
  bool stays_active(const job::JobRecord& known) {
    return job::close_if_abandoned(*outsider, known, std::chrono::milliseconds{300}).value().active();
  }

  const LocalCluster cluster;
  const std::unique_ptr<Connection> launcher = Connection::attach(cluster.socket(0).c_str());
  const std::unique_ptr<Connection> outsider = Connection::attach(cluster.socket(1).c_str());
};

TEST_F(Presence, TheWaitForALaunchersLockEndsWithItsCall) {
  const job::JobRecord record = begin_job();
  ASSERT_EQ(launcher->call(call::Lock{job::presence_lock(record.run, NodeId{0})}).outcome, Outcome::ok);
  Overtaken hurried{*outsider, {}};
  hurried.most_pauses = 1;
  EXPECT_EQ(job::is_abandoned(hurried, record, std::chrono::seconds{20}), false);
  EXPECT_EQ(hurried.pauses, 1);

  const std::jthread interrupter{[&](const std::stop_token& done) {
    for (; !done.stop_requested(); std::this_thread::yield()) outsider->interrupt();
  }};
  EXPECT_FALSE(outsider->pause(std::chrono::hours{1}));
}

TEST_F(Presence, EveryRankThatCanJoinHasItsOwnLockAndAnswers) {
  const std::vector<NodeId> all = job::stand_ins_for_hosts(job::most_ranks);
  std::set<std::uint32_t> locks;
  for (const std::uint32_t run : {0U, 1U, 65533U, 65534U}) {
    for (const NodeId rank : all) locks.insert(job::presence_lock(run, rank).id);
  }
  EXPECT_EQ(locks.size(), 4 * all.size());
  EXPECT_GE(*locks.begin(), job::most_nodes) << "lower ones have other uses";

  using enum job::Roll;
  std::mt19937 random{1};
  std::map<std::pair<job::Roll, NodeId>, std::uint64_t> answers;
  for (const job::Roll roll : {arrived, done, leaving, pulse}) {
    for (const std::size_t rank :
         {0UL, 8191UL, 8192UL, 16383UL, 16384UL, all.size() - 1, random() % all.size()})
      ASSERT_TRUE(job::answer_roll(*launcher, roll, all[rank], answers[{roll, all[rank]}] = random()));
  }
  for (const job::Roll roll : {arrived, done, leaving, pulse}) {
    ASSERT_TRUE(job::read_roll(*outsider, roll, all, {}, [&](NodeId rank, std::uint64_t answer) {
      EXPECT_EQ(answer, (answers[{roll, rank}])) << raw(rank);
    }));
  }
}

TEST_F(Presence, AJoinedJobHasMoreRanksThanAClusterHasNodes) {
  constexpr std::uint32_t ranks = 12800;
  const job::JobRecord begun =
      change(job::BeginRun{.ranks = ranks, .homes = hosts, .launchers = 1, .usable = 1, .unlaunched = true});
  change(job::BeginJob{begun.revision});
  ASSERT_TRUE(job::enlist(*outsider, begun.run, ranks - 1, {}));
  const job::JobRecord record = change(job::BeginAttempt{.run = begun.run});
  const auto late =
      job::yet_to_answer(*launcher, job::Roll::arrived, job::launchers_of(record), job::arrival(record.run));
  EXPECT_EQ(late, job::stand_ins_for_hosts(ranks - 1));
  EXPECT_EQ(job::nodes_of_ranks(*launcher, record).value().at(ranks - 1), outsider->node());
}

TEST_F(Presence, AnyOneLauncherKeepsItsJobAlive) {
  const job::JobRecord record = begin_job();
  for (const NodeId survivor : {NodeId{1}, NodeId{hosts - 1}}) {
    const LockName lock = job::presence_lock(record.run, survivor);
    ASSERT_TRUE(job::ask(*launcher, call::Lock{lock}));
    EXPECT_TRUE(stays_active(record));
    ASSERT_TRUE(job::ask(*launcher, call::Unlock{lock}));
  }
  EXPECT_FALSE(job::close_if_abandoned(*outsider, record, {}).value().active());
}

// As when the node through which it took its lock has died, or was paused together with it.
TEST_F(Presence, ALauncherOnThisMachineKeepsItsJobAliveWithoutItsLock) {
  const job::JobRecord record = begin_job();
  const std::filesystem::path folder = outsider->folder();
  Fd presence = job::show_presence_here(folder, record.run).value();
  EXPECT_TRUE(stays_active(record));
  presence = job::show_presence_here(folder, record.run + 1).value();
  EXPECT_FALSE(job::close_if_abandoned(*outsider, record, {}).value().active());
}

TEST_F(Presence, ClosingAJobMayTakeAsLongAsTheCallerAllows) {
  begin_job();
  Overtaken slow{*outsider, {}};
  slow.writes_take = std::chrono::seconds{30};
  const auto closed = job::current_job(slow, std::chrono::seconds{60});
  ASSERT_TRUE(closed);
  EXPECT_EQ(closed->state, job::State::abandoned);
}

TEST_F(Presence, LocksThatWaitForALateKeeperAreNoSignOfLife) {
  const job::JobRecord record = begin_job();
  Overtaken early{*outsider, {}};
  early.only_record_serves = true;
  EXPECT_FALSE(job::await_sign_of_life(early, record));
  early.only_record_serves = false;
  EXPECT_EQ(job::await_sign_of_life(early, record).value().state, job::State::abandoned);
}

TEST_F(Presence, LocksThatAreOnlySlowShouldBeNoSignOfLifeEither) {
  const job::JobRecord record = begin_job();
  Overtaken starved{*outsider, {}};
  starved.locks_take = outsider->lease();
  EXPECT_FALSE(job::await_sign_of_life(starved, record).value_or(record).active());
}

TEST_F(Presence, LocksThatAreSlowerThanAnyPatienceDecideNothing) {
  const job::JobRecord record = begin_job();
  Overtaken starved{*outsider, {}};
  starved.locks_take = 10 * outsider->lease();
  EXPECT_FALSE(job::await_sign_of_life(starved, record));
}

TEST_F(Presence, AStewardSaysThatALaunchersLockIsHeld) {
  const job::JobRecord record = begin_job();
  ASSERT_TRUE(job::ask(*launcher, call::Lock{job::presence_lock(record.run, NodeId{hosts - 1})}));
  EXPECT_TRUE(job::await_sign_of_life(*outsider, record).value().active());
}

TEST_F(Presence, AnotherHostThatOnlyTriesTheLockIsNoLauncher) {
  const job::JobRecord record = begin_job();
  const LockName lock = job::presence_lock(record.run, NodeId{hosts - 1});
  ASSERT_TRUE(job::ask(*launcher, call::Lock{.name = lock, .tries = true}));
  EXPECT_FALSE(job::await_sign_of_life(*outsider, record));
  launcher->let_go(lock);
  EXPECT_EQ(job::await_sign_of_life(*outsider, record).value().state, job::State::abandoned);
}

// Each lock is free when its turn comes, as when the hosts are restarted one after another.
TEST_F(Presence, AJobThatWentOnWhileItsLocksWereTriedIsNotClosed) {
  const job::JobRecord first = begin_job();
  change(job::HoldBlock{1});
  change(job::LoseAttempt{1, {job::State::running, 1}, {.most_stalls = 1}});
  const job::JobRecord newer = change(job::BeginAttempt{.run = 1, .last_attempt = 1});
  EXPECT_TRUE(stays_active(first));
  change(job::RemoveHost{.run = 1, .host = NodeId{1}});
  EXPECT_TRUE(stays_active(newer));
}

TEST_F(Presence, ARunThatBeginsAfterItsLauncherHasDiedRefusesNoCheckpoint) {
  Overtaken by_the_dead{*outsider, [&] { begin_run(); }};
  EXPECT_TRUE(job::Participant{by_the_dead}.checkpoint(7)) << last_error();
  EXPECT_EQ(job::read_record(*outsider).value().step, 7U);

  const Fd presence = job::show_presence_here(outsider->folder(), 2).value();
  Overtaken by_the_living{*outsider, [&] { begin_run(); }};
  EXPECT_EQ(job::Participant{by_the_living}.checkpoint(8), tl::unexpected{Outcome::invalid});
}

// A launcher begins its job with a second change, which must find the record as the first has left it.
TEST_F(Presence, NoJobBeginsOnceItsRunWasFoundAbandoned) {
  const job::JobRecord gathering = begin_run();
  EXPECT_FALSE(job::current_job(*outsider).value().active());
  EXPECT_FALSE(job::submit(*launcher, gathering, job::BeginJob{gathering.revision}).value().applied);
  EXPECT_FALSE(job::read_record(*outsider).value().active());
}

}  // namespace
}  // namespace fdsm::test
