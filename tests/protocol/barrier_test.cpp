// Nobody leaves a barrier before everybody has reached it, and the news takes few hops.
#include "collective/tree.h"
#include "story.h"

namespace fdsm::sim {
namespace {

std::vector<NodeId> first_nodes(std::size_t count) {
  std::vector<NodeId> nodes(count);
  for (std::size_t index = 0; index < count; ++index) nodes[index] = static_cast<NodeId>(index);
  return nodes;
}

/// Checks that the places agree, and gives the most hops between machines from an arrival to a departure.
std::size_t most_hops(std::size_t count, std::uint32_t slots) {
  const auto machine_of = [&](NodeId node) { return raw(node) / slots; };
  const std::vector<NodeId> nodes = first_nodes(count);
  std::vector<TreePlace> places;
  places.reserve(count);
  for (const NodeId node : nodes) places.push_back(tree_place(node, nodes, machine_of));
  const auto tops = static_cast<std::size_t>(
      std::ranges::count_if(places, [](const TreePlace& place) { return !place.parent; }));
  std::size_t children = 0;
  std::size_t depth = 0;
  for (const NodeId node : nodes) {
    const TreePlace& place = places[raw(node)];
    EXPECT_EQ(place.equals.size(), place.parent ? 0 : tops - 1);
    for (const NodeId equal : place.equals) EXPECT_FALSE(places[raw(equal)].parent);
    for (const NodeId child : place.children) EXPECT_EQ(places[raw(child)].parent, node);
    children += place.children.size();
    std::size_t hops = 0;
    for (NodeId at = node; places[raw(at)].parent;) {
      const NodeId parent = places[raw(at)].parent.value_or(at);
      hops += machine_of(std::exchange(at, parent)) != machine_of(parent) ? 1 : 0;
    }
    depth = std::max(depth, hops);
  }
  EXPECT_EQ(children + tops, count);
  return 2 * depth + (tops > 1 ? 1 : 0);
}

TEST(BarrierTree, PlacesAgreeAtEverySize) {
  for (std::size_t count = 1; count <= 170; ++count) {
    for (const std::uint32_t slots : {1, 3, 16, 1000}) EXPECT_LE(most_hops(count, slots), 5) << count;
  }
}

TEST(BarrierTree, FourHundredNodesNeedFewHopsBetweenMachines) {
  EXPECT_EQ(most_hops(400, 4), 3);
  EXPECT_EQ(most_hops(400, 1), 5);
}

TEST(BarrierTree, NoNodeOfOneMachineTellsAllTheOthers) {
  const std::vector<NodeId> nodes = first_nodes(16);
  for (const NodeId node : nodes)
    EXPECT_LE(tree_place(node, nodes, [](NodeId) { return 0U; }).children.size(), 6);
}

Task meet(Process& process, Duration lateness, std::size_t& reached, std::vector<std::size_t>& seen) {
  co_await process.sleep(lateness);
  ++reached;
  co_await process.call(call::Barrier{});
  seen.push_back(reached);
}

TEST(Barrier, WaitsForALateRankAndOutlastsLostMessages) {
  constexpr std::uint32_t ranks = 30;
  const std::vector<NodeId> nodes = first_nodes(ranks);
  for (const std::uint32_t late : {0, 6, 29}) {
    std::size_t reached = 0;
    std::vector<std::size_t> seen;
    Story story{ranks};
    std::set<std::pair<NodeId, NodeId>> lost;
    story.lose([&](NodeId from, NodeId to, const Batch& batch) {
      return (carries<msg::Arrive>(batch) || carries<msg::Depart>(batch)) && lost.emplace(from, to).second;
    });
    for (std::uint32_t rank = 0; rank < ranks; ++rank) {
      Process& process = story.map(nodes[rank]);
      process.join({1, rank, nodes});
      process.start_thread(meet(process, rank == late ? 3s : 0s, reached, seen));
    }
    ASSERT_TRUE(story.wait_until([&] { return seen.size() == ranks; }, 6s));
    EXPECT_EQ(std::ranges::count(seen, ranks), ranks);
  }
}

void lose_words_of(Story& story, NodeId node) {
  story.lose([node](NodeId from, NodeId /*to*/, const Batch& batch) {
    return from == node && (carries<msg::Arrive>(batch) || carries<msg::Depart>(batch));
  });
}

void restart_partner_whose_last_word_is_lost(bool after_a_meeting) {
  Story story{7};
  const std::vector<NodeId> nodes = story.bystanders();
  const std::vector<Process*> ranks = story.start_job(nodes);
  if (after_a_meeting) {
    ASSERT_TRUE(story.all_call(ranks, call::Barrier{}));
  }
  // It waits long enough to have asked after its partner.
  story.begin(ranks[1]->call(call::Barrier{}));
  if (!after_a_meeting) story.wait(Story::lease);
  lose_words_of(story, nodes[0]);
  ASSERT_EQ(story.outcome(ranks[0]->call(call::Barrier{})), Outcome::ok);
  ranks[0]->kill();
  story.wait(Story::lease);
  ASSERT_FALSE(ranks[1]->fenced());

  story.host(nodes[0]).crash();
  story.host(nodes[0]).start();
  story.lose_nothing();
  EXPECT_TRUE(story.wait_until([&] { return ranks[1]->fenced(); }, Story::bound));
}

TEST(Barrier, PartnerThatFinishesAndRestartsWithItsLastWordLostEndsTheAttempt) {
  restart_partner_whose_last_word_is_lost(true);
}

TEST(Barrier, PartnerThatFinishesAndRestartsWithItsOnlyWordLostEndsTheAttempt) {
  restart_partner_whose_last_word_is_lost(false);
}

TEST(Barrier, RankThatComesBackOnARestartedNodeIsNotGivenAnEarlierMeeting) {
  Story story{7};
  const std::vector<NodeId> nodes = story.bystanders();
  const std::vector<Process*> ranks = story.start_job(nodes);
  ASSERT_TRUE(story.all_call(ranks, call::Barrier{}));
  ranks[1]->kill();
  story.host(nodes[1]).crash();
  story.host(nodes[1]).start();
  Process& again = story.attach(nodes[1]);
  again.join({1, 1, nodes});
  EXPECT_NE(story.outcome(again.call(call::Barrier{})), Outcome::ok);
  EXPECT_TRUE(ranks[0]->fenced());
}

TEST(Barrier, NodeThatWasNeverHeardFromDoesNotPassTheFirstMeetingAlone) {
  Story story{7};
  const std::vector<NodeId> nodes = story.bystanders();
  lose_words_of(story, nodes[0]);
  const std::vector<Process*> ranks = story.start_job(nodes);
  const auto unheard = story.begin(ranks[0]->call(call::Barrier{}));
  const auto other = story.begin(ranks[1]->call(call::Barrier{}));
  EXPECT_FALSE(story.outcome(unheard, Story::lease));
  story.lose_nothing();
  EXPECT_EQ(story.outcome(unheard), Outcome::ok);
  EXPECT_EQ(story.outcome(other), Outcome::ok);
}

}  // namespace
}  // namespace fdsm::sim
