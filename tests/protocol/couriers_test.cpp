// Clusters that are large enough for couriers.
#include "story.h"

namespace fdsm::sim {
namespace {

/// A square of nine by nine, in which every node is a tenant of enough shards to use couriers.
class Square : public Story {
 public:
  static constexpr std::uint64_t width = 9;

  explicit Square(std::uint64_t seed, Tuning tuning = {})
      : Story{width * width, seed, width * width, 1, Settings{}.resident_limit, tuning} {
    const Layout& layout = cluster().layout();
    for (Machine& machine : cluster().machines()) {
      Process& process = attach(machine.id());
      for (std::uint64_t shard = 1; shard < layout.shards(); ++shard)
        begin(process.read(PageId{shard * layout.shard_pages()}));
    }
    wait(2s);
  }

  static NodeId at(std::uint64_t row, std::uint64_t column) {
    return static_cast<NodeId>(row * width + column);
  }
};

TEST(Couriers, BothCornersLoseTheirLinkToTheOwnerAndTakeTheirOwnDetours) {
  Square story{1};
  const NodeId owner = Square::at(2, 3);
  const NodeId reader = Square::at(6, 7);
  ASSERT_TRUE(story.store(story.map(owner), 1));
  for (const NodeId node : {Square::at(6, 3), Square::at(2, 7), reader}) story.fabric().cut(node, owner);
  std::size_t carried = 0;
  story.fabric().tap = [&](NodeId from, NodeId to, const Batch& batch) {
    carried += (batch.way == Way::row || batch.way == Way::column) && batch.to.node == owner && to == owner &&
                       from != batch.via
                   ? 1
                   : 0;
    return true;
  };
  story.wait(8s);
  EXPECT_EQ(story.read(reader, 100ms), 1U);
  EXPECT_GT(carried, 0U);
}

// The owner has lately had no use for a connection to any node that still reaches the reader.
TEST(Couriers, ARelayIsFoundOutsideTheRowAndTheColumn) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    Square story{seed};
    const NodeId owner = Square::at(2, 3);
    const NodeId reader = Square::at(6, 7);
    Process& process = story.map(owner);
    ASSERT_TRUE(story.store(process, 1));
    story.wait(3s);
    story.fabric().cut(owner, reader);
    for (std::uint64_t place = 0; place < Square::width; ++place) {
      for (const NodeId neighbour : {Square::at(2, place), Square::at(place, 3)})
        story.fabric().cut(neighbour, reader);
    }
    const Generation generation = story.view().generation;
    EXPECT_EQ(story.read(reader), 1U) << "seed " << seed;
    EXPECT_EQ(story.view().generation, generation) << "seed " << seed;
  }
}

/// Two of its keepers are cut off, and all its couriers to the others. It must reach those within the limit.
void writer_keeps_its_lease(Square& story, Duration limit) {
  const NodeId writer = Square::at(6, 7);
  Process& process = story.map(writer);
  ASSERT_TRUE(story.store(process, 1));
  story.wait(2s);
  const std::vector<NodeId> keepers = story.keepers();
  std::set<NodeId> lost{keepers[3], keepers[4]};
  for (const NodeId keeper : std::span(keepers).first(3)) {
    lost.insert(Square::at(6, raw(keeper) % Square::width));
    lost.insert(Square::at(raw(keeper) / Square::width, 7));
  }
  ASSERT_FALSE(lost.contains(writer));
  ASSERT_TRUE(
      std::ranges::none_of(std::span(keepers).first(3), [&](NodeId node) { return lost.contains(node); }));
  std::set<NodeId> reached;
  story.fabric().isolate(lost);
  story.fabric().tap = [&](NodeId from, NodeId to, const Batch&) {
    if (from == writer) reached.insert(to);
    return true;
  };
  story.wait(limit);
  for (const NodeId keeper : std::span(keepers).first(3)) EXPECT_TRUE(reached.contains(keeper));
  story.wait(4s);
  EXPECT_FALSE(process.fenced());
  EXPECT_EQ(story.read(Square::at(8, 8), 2 * Story::bound), 1U);
}

// Slow round trips tell a node to avoid dials and lone packets, which must not keep it to dead couriers.
TEST(Couriers, WriterKeepsItsLeaseWhenTwoKeepersAndAllCouriersToTheOthersAreCutOff) {
  Square story{1, {.pulse = false}};
  story.fabric().conditions.latency = 30ms;
  writer_keeps_its_lease(story, 900ms);
}

TEST(Couriers, SoDoesOneWhoseLinksWereQuiet) {
  for (const Duration latency : {1ms, 30ms}) {
    Square story{1};
    story.fabric().conditions.latency = latency;
    writer_keeps_its_lease(story, latency == 1ms ? 900ms : 1200ms);
  }
}

TEST(Couriers, DeadCourierDelaysNobodyOnceItHasMissedAHeartbeat) {
  Square story{1};
  const NodeId owner = Square::at(2, 3);
  Process& process = story.map(owner);
  ASSERT_TRUE(story.store(process, 1));
  story.destroy(Square::at(6, 3));
  story.wait(500ms);
  for (std::uint64_t column = 0; column < Square::width; ++column) {
    if (column == 3) continue;
    EXPECT_EQ(story.read(Square::at(6, column), 50ms), 1U) << "column " << column;
  }
}

}  // namespace
}  // namespace fdsm::sim
