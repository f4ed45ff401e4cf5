// A write that was aimed by one arrangement is seen by whoever moves the cells, or never lands.
#include "story.h"

namespace fdsm::sim {
namespace {

constexpr Era rearranged{.arrangement = {.recuts = 1, .restores = 0}};

PageId page_of(Story& story) { return story.cluster().layout().control_page(Layout::control_pages - 1); }

Call aimed_write(Story& story, std::byte value) {
  return call::Modify{page_of(story), {.data = {value}}, {.recuts = 0, .restores = 0}};
}

Pending<Answer> begin_read(Story& story, NodeId node) {
  return story.begin(story.attach(node).call(call::Read{page_of(story)}));
}

std::optional<std::byte> first_byte(Story& story, const Pending<Answer>& read) {
  const std::optional<Answer> answer = story.finish(read, 5 * Story::bound);
  return answer && answer->bytes ? std::optional{answer->bytes->front()} : std::nullopt;
}

TEST(Arrangement, AWriteThatIsBeingSavedIsSeenByTheReadsThatFollowTheNews) {
  for (const auto& [reader, rounds] : {std::pair{0U, 1}, {1U, 1}, {1U, 100}}) {
    Story story{8};
    const std::vector<NodeId> nodes = story.bystanders();
    Process& putter = story.attach(nodes[0]);
    // A node whose copies keep being wasted comes to read in passing.
    for (int round = 0; round < rounds; ++round) {
      ASSERT_EQ(story.outcome(begin_read(story, nodes[reader])), Outcome::ok);
      ASSERT_EQ(story.outcome(putter.call(aimed_write(story, static_cast<std::byte>(3 + round)))),
                Outcome::ok);
    }
    ASSERT_EQ(story.host(nodes[0]).engine().counters().reads_in_passing > 0, rounds > 1);
    story.lose([](NodeId, NodeId, const Batch& batch) { return carries<msg::Save>(batch); });
    const Pending<Answer> write = story.begin(putter.call(aimed_write(story, std::byte{2})));
    story.wait(50ms);
    story.host(nodes[reader]).input().raise_era(rearranged);
    const Pending<Answer> read = begin_read(story, nodes[reader]);
    story.wait(50ms);
    ASSERT_FALSE(write->has_value());
    story.lose_nothing();
    EXPECT_EQ(story.outcome(write), Outcome::ok);
    EXPECT_EQ(first_byte(story, read), std::byte{2}) << reader << " after " << rounds;
  }
}

TEST(Arrangement, AWriteThatWaitedOnANodeThatWasCutOffNeverLands) {
  Story story{8};
  const std::vector<NodeId> nodes = story.bystanders();
  ASSERT_EQ(story.outcome(story.attach(nodes[1]).call(aimed_write(story, std::byte{1}))), Outcome::ok);
  story.fabric().isolate({nodes[0]});
  const Pending<Answer> write = story.begin(story.attach(nodes[0]).call(aimed_write(story, std::byte{2})));
  story.host(nodes[1]).input().raise_era(rearranged);
  const Call spread = call::Spread{{ShardId{0}}};
  ASSERT_EQ(story.outcome(story.attach(nodes[1]).call(spread), 5 * Story::bound), Outcome::ok);
  story.fabric().heal();
  EXPECT_EQ(story.outcome(write, 5 * Story::bound), Outcome::invalid);
  EXPECT_EQ(first_byte(story, begin_read(story, nodes[2])), std::byte{1});
}

/// Its owner is the first of the bystanders, and the others' writes are shipped there.
struct ShippedWrite : testing::Test {
  Story story{9};
  const std::vector<NodeId> nodes = story.bystanders();

  void SetUp() override {
    ASSERT_EQ(story.outcome(story.attach(nodes[0]).call(aimed_write(story, std::byte{1}))), Outcome::ok);
    story.wait(50ms);
  }
  std::uint64_t shipped() { return story.host(nodes[1]).engine().counters().operations_shipped; }
};

TEST_F(ShippedWrite, IsSeenByTheReadsThatFollowTheNewsWhileItIsSaved) {
  ASSERT_EQ(first_byte(story, begin_read(story, nodes[2])), std::byte{1});
  story.lose([](NodeId, NodeId, const Batch& batch) { return carries<msg::Save>(batch); });
  const Pending<Answer> write = story.begin(story.attach(nodes[1]).call(aimed_write(story, std::byte{2})));
  story.wait(50ms);
  ASSERT_EQ(shipped(), 1U);
  story.host(nodes[0]).input().raise_era(rearranged);
  const Pending<Answer> read = begin_read(story, nodes[0]);
  story.wait(50ms);
  ASSERT_FALSE(write->has_value());
  story.lose_nothing();
  EXPECT_EQ(story.outcome(write), Outcome::ok);
  EXPECT_EQ(first_byte(story, read), std::byte{2});
}

TEST_F(ShippedWrite, ThatTheNewsOvertakesIsRefusedAndSparesTheRestOfItsBundle) {
  story.lose([&](NodeId from, NodeId, const Batch& batch) {
    return from == nodes[1] && carries<msg::Request>(batch);
  });
  const Call add =
      call::Modify{page_of(story), {.kind = Operation::Kind::fetch_add, .offset = 8, .operand = 1}};
  Process& putter = story.attach(nodes[1]);
  Process& adder = story.attach(nodes[1]);
  const Pending<Answer> write = story.begin(putter.call(aimed_write(story, std::byte{2})));
  const Pending<Answer> sum = story.begin(adder.call(add));
  story.wait(50ms);
  ASSERT_EQ(shipped(), 2U);
  story.host(nodes[0]).input().raise_era(rearranged);
  story.lose_nothing();
  EXPECT_EQ(story.outcome(write), Outcome::invalid);
  EXPECT_EQ(story.outcome(sum), Outcome::ok);
  EXPECT_EQ(first_byte(story, begin_read(story, nodes[2])), std::byte{1});
  EXPECT_EQ(story.finish(story.begin(adder.call(add)), Story::bound).value().value, 1U);
}

}  // namespace
}  // namespace fdsm::sim
