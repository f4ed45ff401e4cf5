// A job that is taken for abandoned lets other processes write, and its next restore would undo that.
#include "job/presence.h"

#include <gtest/gtest.h>

#include "support/cluster.h"

namespace fdsm::test {
namespace {

class Presence : public testing::Test {
 protected:
  static constexpr std::uint16_t hosts = 12;

  job::JobRecord change(const std::function<void(job::JobRecord&)>& edit) {
    const auto edited = [&](job::JobRecord& now) { return edit(now), true; };
    return job::change_record(*launcher, job::read_record(*launcher).value(), edited).value();
  }
  job::JobRecord begin_job() {
    return change([](job::JobRecord& record) {
      record.state = job::State::running;
      record.run = record.attempt = 1;
      for (std::size_t host = 0; host < hosts; ++host) record.launchers.set(host);
    });
  }
  bool stays_active(const job::JobRecord& known) {
    return job::close_if_abandoned(*outsider, known, std::chrono::milliseconds{300}).value().active();
  }

  const LocalCluster cluster;
  const std::unique_ptr<Connection> launcher = Connection::attach(cluster.socket(0).c_str());
  const std::unique_ptr<Connection> outsider = Connection::attach(cluster.socket(1).c_str());
};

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

// Each lock is free when its turn comes, as when the hosts are restarted one after another.
TEST_F(Presence, AJobThatWentOnWhileItsLocksWereTriedIsNotClosed) {
  const job::JobRecord first = begin_job();
  const job::JobRecord newer = change([](job::JobRecord& record) { ++record.attempt; });
  EXPECT_TRUE(stays_active(first));
  change([](job::JobRecord& record) { record.launchers.reset(0); });
  EXPECT_TRUE(stays_active(newer));
}

}  // namespace
}  // namespace fdsm::test
