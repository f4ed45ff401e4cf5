// What pages cost that many nodes use together: runs that go round their writers, and runs that all read.
#include "link/runs.h"
#include "story.h"

namespace fdsm::sim {
namespace {

class Runs : public testing::Test {
 protected:
  static constexpr std::uint16_t nodes = 48;
  static constexpr std::uint16_t nodes_a_machine = 4;
  static constexpr std::uint64_t machines = nodes / nodes_a_machine;
  static constexpr std::uint64_t length = 8;

  struct Tally {
    std::uint64_t messages = 0;
    std::uint64_t pages = 0;
    std::uint64_t far_pages = 0;
  };

  static std::vector<Host> hosts() {
    std::vector<Host> all(nodes);
    for (std::uint32_t node = 0; node < nodes; ++node)
      all[node].domain = all[node].machine = node / nodes_a_machine;
    return all;
  }

  Runs() {
    for (std::uint16_t node = 0; node < nodes; ++node) processes.push_back(&story.map(NodeId{node}));
    story.lose([this](NodeId from, NodeId to, const Batch& batch) {
      for (const auto* messages : {&batch.numbered, &batch.casual}) {
        for (const Message& message : *messages) {
          Tally& tally = tallies[message.index()];
          ++tally.messages;
          tally.pages += run_length(message);
          if (raw(from) / nodes_a_machine != raw(to) / nodes_a_machine)
            tally.far_pages += run_length(message);
        }
      }
      return false;
    });
  }

  void hint(std::size_t node, Access access) {
    Process& process = *processes[node];
    process.machine().input().prefetch(process.id(), PageId{0}, length, access);
  }
  void write(std::size_t node, std::uint64_t value) {
    hint(node, Access::write);
    ASSERT_TRUE(story.store(*processes[node], value));
    story.wait(5ms);
  }
  void all_read(std::uint64_t value) {
    for (std::size_t node = 0; node < nodes; ++node) {
      hint(node, Access::read);
      ASSERT_EQ(story.load(*processes[node]), value);
      story.wait(5ms);
    }
  }
  /// Gives the last value.
  std::uint64_t go_round(std::size_t writers, std::uint64_t turns) {
    for (std::uint64_t turn = 0; turn < turns; ++turn) write(turn % writers * 5, turn + 1);
    return turns;
  }

  std::map<std::size_t, Tally> tallies;
  Story story{hosts(), 1, 1};
  std::vector<Process*> processes;
};

TEST_F(Runs, ThatGoRoundTheirWritersAreAskedOfTheLastAndSeldomReported) {
  constexpr std::uint64_t turns = 48;
  go_round(6, 18);
  tallies.clear();
  go_round(6, turns);
  EXPECT_EQ(tallies[index_of<msg::Request>].pages, turns * length);
  EXPECT_EQ(tallies[index_of<msg::Request>].messages, turns);
  EXPECT_LE(tallies[index_of<msg::Moved>].pages, turns * length / 8);
}

TEST_F(Runs, AreStillFoundQuicklyByAStranger) {
  const std::uint64_t last = go_round(9, 60);
  EXPECT_EQ(story.read(NodeId{nodes - 1}), last);
  ASSERT_EQ(story.outcome(processes.back()->read(PageId{0})), Outcome::ok);
  EXPECT_LE(processes.back()->machine().engine().counters().most_hops, 10);
}

TEST_F(Runs, ThatAllReadCrossToEachMachineAboutOnce) {
  write(0, 1);
  all_read(1);
  tallies.clear();
  write(0, 2);
  all_read(2);
  EXPECT_LE(tallies[index_of<msg::Copy>].far_pages, (machines + nodes_a_machine) * length);
  // A delegate's group may share a machine with the next.
  EXPECT_LE(tallies[index_of<msg::Invalidate>].far_pages, 2 * machines * length);
}

TEST_F(Runs, ReachAMachineWhoseFirstReaderHasDied) {
  write(0, 1);
  for (std::size_t node = 0; node <= nodes - nodes_a_machine; ++node)
    ASSERT_EQ(story.load(*processes[node]), 1);
  story.destroy(NodeId{nodes - nodes_a_machine});
  EXPECT_EQ(story.load(*processes.back()), 1);
  EXPECT_TRUE(story.store(*processes[0], 2));
  EXPECT_EQ(story.load(*processes.back()), 2);
}

}  // namespace
}  // namespace fdsm::sim
