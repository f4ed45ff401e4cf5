// Nobody leaves a barrier before everybody has reached it, and the news takes few hops.
#include "collective/course.h"
#include "story.h"

namespace fdsm::sim {
namespace {

std::vector<NodeId> first_nodes(std::size_t count) {
  std::vector<NodeId> nodes(count);
  for (std::size_t index = 0; index < count; ++index) nodes[index] = static_cast<NodeId>(index);
  return nodes;
}

std::vector<Attendee> attendees(std::size_t count, std::uint32_t slots) {
  std::vector<Attendee> all;
  for (const NodeId node : first_nodes(count)) all.push_back({node, raw(node) / slots});
  return all;
}

struct Knowledge {
  std::uint64_t nodes = 0;  ///< The sum of a hash of each.
  std::size_t hops = 0;     ///< Between machines, on the longest way.
};

/// Checks that each node hears of each other once, and gives the most hops from an arrival to a departure.
std::size_t most_hops(std::size_t count, std::uint32_t slots, Shape shape) {
  std::vector<Course> courses;
  std::uint64_t everybody = 0;
  for (const NodeId node : first_nodes(count)) {
    courses.push_back(course_of(node, attendees(count, slots), shape));
    everybody += scramble(1 + raw(node));
  }
  const auto hop = [&](NodeId from, NodeId to) { return raw(from) / slots != raw(to) / slots ? 1U : 0U; };
  // What `node` knows when it tells `target`, or at the end.
  const std::function<Knowledge(NodeId, std::optional<NodeId>)> known = [&](NodeId node,
                                                                            std::optional<NodeId> target) {
    const Course& course = courses[raw(node)];
    if (course.parent && !target) {
      const Knowledge whole = known(*course.parent, {});
      return Knowledge{whole.nodes, whole.hops + hop(*course.parent, node)};
    }
    Knowledge own{scramble(1 + raw(node))};
    const auto hear = [&](NodeId source) {
      const Knowledge news = known(source, node);
      own = {own.nodes + news.nodes, std::max(own.hops, news.hops + hop(source, node))};
    };
    std::ranges::for_each(course.children, hear);
    for (const Course::Round& round : course.rounds) {
      if (target && std::ranges::count(round.targets, *target) != 0) return own;
      std::ranges::for_each(round.sources, hear);
    }
    return target ? Knowledge{} : own;
  };
  std::size_t hops = 0;
  for (const NodeId node : first_nodes(count)) {
    const Knowledge whole = known(node, {});
    EXPECT_EQ(whole.nodes, everybody) << count << " nodes in shape " << int{raw(shape)};
    hops = std::max(hops, whole.hops);
  }
  return hops;
}

TEST(Courses, EachNodeHearsOfEveryOtherOnceAtEverySizeAndShape) {
  for (std::size_t count = 1; count <= 170; ++count) {
    for (const std::uint32_t slots : {1, 3, 16, 1000}) {
      for (const Shape shape : shapes_for(attendees(count, slots)))
        EXPECT_LE(most_hops(count, slots, shape), shape == tree_shape ? 5 : raw(shape)) << count;
    }
  }
}

TEST(Courses, HundredsOfNodesNeedFewHopsBetweenMachines) {
  EXPECT_EQ(most_hops(400, 4, tree_shape), 3);
  EXPECT_EQ(most_hops(400, 1, tree_shape), 5);
  EXPECT_EQ(std::ranges::count(shapes_for(attendees(1000, 1)), Shape{2}), 1);
  EXPECT_EQ(most_hops(1000, 1, Shape{2}), 2);
}

TEST(Courses, InATreeNoNodeOfOneMachineTellsAllTheOthers) {
  for (const NodeId node : first_nodes(16))
    EXPECT_LE(course_of(node, attendees(16, 16), tree_shape).children.size(), 6);
}

Task keep_meeting(Process& process, std::uint64_t& passed) {
  for (;; ++passed) co_await process.call(call::Barrier{});
}

TEST(Barrier, OverALongWireTheNodesComeToMeetInOneRound) {
  constexpr std::uint32_t ranks = 9;
  constexpr Duration wire = 1ms;
  std::array<std::uint64_t, ranks> passed{};
  std::map<Shape, int> shapes;
  Story story{ranks};
  story.cluster().fabric().conditions.latency = wire;
  for (std::uint32_t rank = 0; rank < ranks; ++rank) {
    Process& process = story.attach(NodeId(rank));
    process.join({1, rank, first_nodes(ranks)});
    process.start_thread(keep_meeting(process, passed.at(rank)));
  }
  ASSERT_TRUE(story.wait_until([&] { return passed[0] > 400; }, 60s));
  story.lose([&](NodeId from, NodeId to, const Batch& batch) {
    for (const Message& message : batch.casual) {
      const auto* arrive = std::get_if<msg::Arrive>(&message);
      if (arrive != nullptr && from == NodeId{0} && to == NodeId{1}) ++shapes[arrive->tally.next_shape];
    }
    return false;
  });
  ASSERT_TRUE(story.wait_until([&] { return passed[0] > 900; }, 60s));
  EXPECT_GT(shapes[Shape{1}], 350);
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

TEST(Barrier, NewPartnerThatFinishesAndRestartsWithItsOnlyWordLostEndsTheAttempt) {
  Story story{8};
  const std::vector<NodeId> nodes = story.bystanders();
  const std::vector<Process*> ranks = story.start_job(nodes);
  // The last two nodes have only the first for a partner, until the shape changes.
  bool lost = false;
  story.lose([&](NodeId from, NodeId to, const Batch& batch) {
    const bool is_word = carries<msg::Arrive>(batch) || carries<msg::Depart>(batch);
    lost = lost || (from == nodes[1] && to == nodes[2] && is_word);
    return lost && to == nodes[2] && (from == nodes[1] ? is_word : carries<msg::Depart>(batch));
  });
  for (int meeting = 0; !lost; ++meeting) {
    ASSERT_LT(meeting, 100);
    story.begin(ranks[2]->call(call::Barrier{}));
    ASSERT_TRUE(story.all_call({ranks[0], ranks[1]}, call::Barrier{}));
    story.wait(10ms);
  }
  for (const int rank : {0, 1}) ranks[rank]->kill();
  story.wait(Story::lease);
  ASSERT_FALSE(ranks[2]->fenced());

  for (const int rank : {0, 1}) story.host(nodes[rank]).crash(), story.host(nodes[rank]).start();
  story.lose_nothing();
  EXPECT_TRUE(story.wait_until([&] { return ranks[2]->fenced(); }, Story::bound));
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
