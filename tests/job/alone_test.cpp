// Checkpoints of a process that is no rank.
#include <gtest/gtest.h>

#include <future>

#include "../client/child.h"
#include "job/record.h"
#include "record/encoding.h"
#include "support/cluster.h"

namespace fdsm::test {
namespace {

/// Stores a record that no short series of events leads to.
bool stage(Connection& connection, const std::function<void(job::JobRecord&)>& edit) {
  job::JobRecord record = job::read_record(connection).value();
  edit(record);
  ++record.revision;
  return job::ask(connection, job::swap_in(record, connection.layout())) && job::read_record(connection);
}

constexpr std::uint64_t far = 9 << 20;

void put(const Attached& dsm, std::uint64_t offset, std::uint64_t value) {
  ASSERT_EQ(fdsm_write(dsm.get(), offset, &value, sizeof value), FDSM_OK) << fdsm_last_error();
}

std::uint64_t get(const Attached& dsm, std::uint64_t offset) {
  std::uint64_t value = UINT64_MAX;
  EXPECT_EQ(fdsm_read(dsm.get(), offset, &value, sizeof value), FDSM_OK) << fdsm_last_error();
  return value;
}

std::uint64_t restore(const Attached& dsm) {
  std::uint64_t step = UINT64_MAX;
  EXPECT_EQ(fdsm_restore(dsm.get(), &step), FDSM_OK) << fdsm_last_error();
  return step;
}

TEST(Alone, TheFirstRestoreKeepsTheBlockAsStepZero) {
  const LocalCluster cluster;
  const Attached dsm = cluster.attach(0);
  put(dsm, 0, 7);
  EXPECT_EQ(restore(dsm), 0U);
  EXPECT_EQ(get(dsm, 0), 7U);
  put(dsm, 0, 8);
  EXPECT_EQ(restore(dsm), 0U);
  EXPECT_EQ(get(dsm, 0), 7U);
}

TEST(Alone, ARestoreUndoesLaterWritesOnEveryNodeAgainAndAgain) {
  const LocalCluster cluster;
  const Attached dsm = cluster.attach(0);
  const Attached other = cluster.attach(3);
  put(dsm, 0, 1);
  ASSERT_EQ(fdsm_checkpoint(dsm.get(), 10), FDSM_OK);
  put(dsm, 0, 2);
  ASSERT_EQ(fdsm_checkpoint(dsm.get(), 20), FDSM_OK);
  for (std::uint64_t value = 3; value < 6; ++value) {
    put(dsm, 0, value);
    put(dsm, far, value);
    EXPECT_EQ(get(other, far), value);
    EXPECT_EQ(restore(dsm), 20U);
    EXPECT_EQ(get(other, 0), 2U);
    EXPECT_EQ(get(other, far), 0U);
  }
}

Attached near_the_last_checkpoint(const LocalCluster& cluster) {
  const auto connection = Connection::attach(cluster.socket(0).c_str());
  EXPECT_TRUE(
      stage(*connection, [](job::JobRecord& record) { record.checkpoint = job::most_checkpoints - 1; }));
  return cluster.attach(0);
}

TEST(Alone, CheckpointNumbersRunOutInsteadOfWrapping) {
  const LocalCluster cluster;
  const Attached dsm = near_the_last_checkpoint(cluster);
  put(dsm, 0, 1);
  ASSERT_EQ(fdsm_checkpoint(dsm.get(), 10), FDSM_OK);
  put(dsm, 0, 2);
  EXPECT_EQ(fdsm_checkpoint(dsm.get(), 11), FDSM_INVALID);
  put(dsm, 0, 3);
  EXPECT_EQ(restore(dsm), 10U);
  EXPECT_EQ(get(dsm, 0), 1U);
}

TEST(Alone, ABlockWhoseErasureWasCutShortIsRefusedUntilAJobHasFinishedThat) {
  const LocalCluster cluster;
  const Attached dsm = cluster.attach(0);
  put(dsm, far, 1);
  const auto connection = Connection::attach(cluster.socket(0).c_str());
  ASSERT_TRUE(stage(*connection, [](job::JobRecord& record) {
    record.block = record.block.followed_by(Block::erasing);
    record.has_checkpoint = false;
    ++record.restore;
  }));
  const std::string folder = cluster.folder();
  const Printed dump = run_fdsm({"dump", "--dir", folder, folder + "/image"});
  EXPECT_NE(dump.status, 0);
  EXPECT_NE(dump.output.find("begun to erase"), std::string::npos) << dump.output;
  EXPECT_EQ(fdsm_write(dsm.get(), 0, &far, sizeof far), FDSM_INVALID);
  EXPECT_EQ(fdsm_checkpoint(dsm.get(), 1), FDSM_INVALID);

  ASSERT_EQ(run_fdsm({"run", "-n", "1", "--dir", folder, "--", "true"}).status, 0);
  EXPECT_EQ(get(dsm, far), 0U);
  put(dsm, far, 2);
}

TEST(Alone, ADumpThatFinishesARestoreIsRefusedIfALoadHasBegunMeanwhile) {
  const LocalCluster cluster;
  const Attached dsm = cluster.attach(0);
  const auto connection = Connection::attach(cluster.socket(0).c_str());
  const std::string folder = cluster.folder();
  ASSERT_EQ(fdsm_checkpoint(dsm.get(), 1), FDSM_OK);
  const auto restores_of_first_shard = [&] {
    return std::get<Whereabouts>(connection->call(call::Where{}).report).view.rewind.number;
  };
  bool overtaken = false;
  for (int round = 0; round < 50 && !overtaken; ++round) {
    const std::uint32_t before = restores_of_first_shard();
    ASSERT_TRUE(stage(*connection, [](job::JobRecord& record) {
      record.block = record.block.followed_by(Block::restoring);
      ++record.restore;
      record.rewinding = true;
    }));
    auto dump = std::async(std::launch::async,
                           [&] { return run_fdsm({"dump", "--dir", folder, folder + "/image"}); });
    while (restores_of_first_shard() == before &&
           dump.wait_for(std::chrono::milliseconds{1}) != std::future_status::ready) {
    }
    // Both in one change of the record, unless the dump has concluded the restore.
    const job::JobRecord found = job::read_record(*connection).value();
    auto loading = job::apply(found, job::Rewound{found.restore}).and_then([](const job::JobRecord& open) {
      return job::apply(open, job::BeginLoad{job::Seen::in(open)});
    });
    if (loading) {
      loading->revision = found.revision + 1;
      overtaken =
          job::ask(*connection, job::swap_in(*loading, connection->layout())).value().value == found.revision;
      ASSERT_TRUE(job::read_record(*connection));
    }
    const Printed printed = dump.get();
    EXPECT_EQ(printed.output.find("being loaded") != std::string::npos, overtaken) << printed.output;
    EXPECT_EQ(printed.status != 0, overtaken);
  }
  EXPECT_TRUE(overtaken);
}

TEST(Alone, AWriteOnAnyNodeRightAfterACheckpointIsNoPartOfIt) {
  constexpr int nodes = 12;
  const LocalCluster cluster{nodes};
  std::vector<Attached> programs;
  for (int node = 0; node < nodes; ++node) programs.push_back(cluster.attach(node));
  const auto place = [](int node) { return static_cast<std::uint64_t>(node) << 20; };
  for (std::uint64_t step = 1; step <= 3; ++step) {
    for (int node = 0; node < nodes; ++node) put(programs[node], place(node), step);
    ASSERT_EQ(fdsm_checkpoint(programs[0].get(), step), FDSM_OK);
    for (int node = nodes - 1; node >= 0; --node) put(programs[node], place(node), 99);
    EXPECT_EQ(restore(programs[0]), step);
    for (int node = 0; node < nodes; ++node)
      EXPECT_EQ(get(programs[0], place(node)), step) << "node " << node;
  }
}

TEST(Alone, ALockRefusesACheckpointAndARestoreFreesIt) {
  const LocalCluster cluster;
  const Stranger next{[&] { REQUIRE(fdsm_lock(cluster.attach(2).get(), 5) == FDSM_OK); }};
  const Attached dsm = cluster.attach(1);
  ASSERT_EQ(fdsm_checkpoint(dsm.get(), 1), FDSM_OK);
  ASSERT_EQ(fdsm_lock(dsm.get(), 5), FDSM_OK);
  EXPECT_EQ(fdsm_checkpoint(dsm.get(), 2), FDSM_INVALID);
  put(dsm, 0, 1);
  EXPECT_EQ(restore(dsm), 1U);
  EXPECT_EQ(fdsm_unlock(dsm.get(), 5), FDSM_INVALID);
  next.run();
}

TEST(Alone, ACheckpointOutlivesTheCluster) {
  const LocalCluster cluster{5, "16M", {"--lease", "500ms"}};
  {
    const Attached dsm = cluster.attach(0);
    put(dsm, far, 1);
    ASSERT_EQ(fdsm_checkpoint(dsm.get(), 5), FDSM_OK);
    put(dsm, far, 2);
  }
  cluster.down();
  cluster.up();
  const Attached dsm = cluster.attach(4);
  EXPECT_EQ(get(dsm, far), 2U);
  put(dsm, far, 3);
  EXPECT_EQ(restore(dsm), 5U);
  EXPECT_EQ(get(dsm, far), 1U);
}

}  // namespace
}  // namespace fdsm::test
