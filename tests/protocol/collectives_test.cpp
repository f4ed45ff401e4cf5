// All ranks get the same result from a meeting, wherever they run and whenever they come, or all are told
// that they differ.
#include <cstring>

#include "collective/board.h"
#include "collective/elements.h"
#include "collective/tally.h"
#include "programs/stints.h"
#include "programs/sums.h"
#include "story.h"

namespace fdsm::sim {
namespace {

using Values = std::vector<std::byte>;

TEST(Tally, ASumHasTheSameBitsHoweverItsRanksAreGrouped) {
  for (std::uint32_t ranks = 1; ranks <= 70; ++ranks) {
    std::vector<fdsm::Tally> groups;
    groups.reserve(ranks);
    for (std::uint32_t rank = 0; rank < ranks; ++rank)
      groups.push_back(tally_of(rank, reduction_of_one(Reduction::sum), values_of(term(rank, 0))));
    while (groups.size() > 1) {
      std::swap(groups.back(), groups[scramble(groups.size() * ranks) % groups.size()]);
      fdsm::Tally other = std::move(groups.back());
      groups.pop_back();
      merge(groups[scramble(groups.size() + ranks) % groups.size()], std::move(other), ranks);
    }
    ASSERT_EQ(groups[0].partials.size(), 1) << ranks;
    EXPECT_EQ(groups[0].partials[0].values, values_of(pairwise_sum(ranks, 0))) << ranks;
  }
}

TEST(Tally, ExtremesDoNotDependOnTheOrder) {
  const double nan = std::numeric_limits<double>::quiet_NaN();
  for (const auto& [one, other, least, most] : std::initializer_list<std::array<double, 4>>{
           {1, -2, -2, 1}, {0.0, -0.0, -0.0, 0.0}, {1, -nan, nan, nan}}) {
    for (const auto& [left, right] : {std::pair{one, other}, std::pair{other, one}}) {
      Values low = values_of(left);
      Values high = low;
      reduce(Element::float64, Reduction::min, low, values_of(right));
      reduce(Element::float64, Reduction::max, high, values_of(right));
      EXPECT_EQ(low, values_of(least));
      EXPECT_EQ(high, values_of(most));
    }
  }
}

TEST(Board, RanksThatDifferAllGoToTheirNodes) {
  std::vector<Board::Place> places(2 * Board::places_a_rank);
  Board board{places};
  const std::array purposes{reduction_of_one(Reduction::sum), reduction_of_one(Reduction::max)};
  for (const std::uint32_t rank : {0, 1})
    board.arrive(Board::Number{1}, rank, purposes.at(rank), values_of(1));
  for (const Purpose& purpose : purposes)
    EXPECT_EQ(board.look(Board::Number{1}, purpose), Board::Verdict::goes_to_nodes);
}

TEST(Board, AProcessWithAnOldTicketSpoilsNothingForASlowRank) {
  std::vector<Board::Place> places(2 * Board::places_a_rank);
  Board board{places};
  const Purpose sum = reduction_of_one(Reduction::sum);
  for (const std::uint32_t rank : {0, 1}) board.arrive(Board::Number{4}, rank, sum, values_of(1));
  board.arrive(Board::Number{2}, 0, sum, values_of(7));
  EXPECT_EQ(board.look(Board::Number{2}, sum), Board::Verdict::goes_to_nodes);
  ASSERT_EQ(board.look(Board::Number{4}, sum), Board::Verdict::passed);
  Values room;
  EXPECT_TRUE(std::ranges::equal(board.combine(Board::Number{4}, sum, room), values_of(2)));
}

TEST(Board, ASiteIsQuietEverLaterIfPagesMoveAfterItAndNoNumberComesTwice) {
  BoardPass pass;
  Board::Number last{};
  std::uint64_t serial = 0;
  std::uint64_t missed = 0;
  // Every fiftieth call is followed by faults, which the node could have foreseen.
  for (std::uint64_t call = 0; call < 5000; ++call) {
    const auto [number, quiet] = pass.enter({}, 1, call / 50);
    if (number) {
      ASSERT_LT(std::exchange(last, *number), *number);
    }
    missed += number && quiet && call % 50 == 49 ? 1 : 0;
    if (!number || !quiet) pass.hand_in(), pass.renew({1, ++serial});
  }
  EXPECT_EQ(missed, 1);
}

TEST(Board, AFewPagesThatMoveLeaveARankThereUnlessItsNodeTakesThemOver) {
  const auto quiet_calls = [](std::uint64_t stirs_a_call, std::uint64_t grants_a_call) {
    BoardPass pass;
    int quiet = 0;
    for (std::uint64_t call = 1; call <= 100; ++call)
      quiet += pass.enter({}, 1, call * stirs_a_call, true, {3, call * grants_a_call}).quiet ? 1 : 0;
    return quiet;
  };
  EXPECT_GT(quiet_calls(3, 0), 90);
  EXPECT_EQ(quiet_calls(4, 0), 0);
  EXPECT_EQ(quiet_calls(0, 1), 0);
}

TEST(Stints, ARankThatDoesNotLetGoOfAContestedPageIsYieldedToBrieflyAndEverMoreRarely) {
  for (const Duration kept : {Duration{100us}, Duration{5ms}}) {
    Stints stints;
    int yields = 0;
    for (Time now{1s}; now < Time{2s}; now += 10ms) {
      stints.note_holding(true, now);
      yields += stints.soon_lets_go(now) ? 1 : 0;
      stints.note_holding(true, now + 300us);
      ASSERT_FALSE(stints.soon_lets_go(now + 300us));
      stints.let_go(now + kept);
    }
    EXPECT_TRUE(kept < 1ms ? yields > 90 : yields < 10) << yields;
  }
}

TEST(Board, ARankThatNeverComesIsWaitedForEverMoreRarelyAndALateOneAlways) {
  for (const bool only_late : {false, true}) {
    BoardPass pass;
    int waits = 0;
    // The site has long been quiet when the first ticket comes.
    for (std::uint64_t call = 1; call <= 5000; ++call) {
      const auto [number, quiet] = pass.enter({}, only_late ? 1 : call % 3, 0);
      if (number && quiet && only_late && call % 100 != 0) continue;
      if (number && quiet) pass.waited_in_vain(), ++waits;
      pass.hand_in();
      if (call > 10) pass.renew({1, call});
    }
    EXPECT_TRUE(only_late ? waits == 50 : waits < 12) << waits;
  }
}

std::vector<Process*> start_ranks(Story& story, const std::vector<NodeId>& nodes) {
  std::vector<Process*> ranks;
  for (const NodeId node : nodes) {
    Process& process = story.map(node);
    process.join({1, static_cast<std::uint32_t>(ranks.size()), nodes});
    ranks.push_back(&process);
  }
  return ranks;
}

constexpr std::uint32_t rounds = 12;

Task sum_and_broadcast(Process& process, std::uint32_t rank, std::uint32_t ranks, std::size_t& right) {
  for (std::uint32_t round = 0; round < rounds; ++round) {
    co_await process.sleep(scramble(rank * rounds + round) % 500 * 1us);
    const KnownCall known = sum_or_broadcast(rank, ranks, round);
    const call::Barrier& call = known.call;
    Answer answer = co_await process.call(call, 100us);
    if (answer.outcome != Outcome::ok) answer = co_await process.call(call);
    const auto* combined = std::get_if<Combined>(&answer.report);
    right += combined != nullptr && combined->values == known.result ? 1 : 0;
  }
}

TEST(Collectives, ScatteredRanksAgreeThroughTimeoutsAndLostMessages) {
  constexpr std::uint32_t ranks = 45;
  for (const auto& [hosts, domain_size] : {std::pair{5U, 1U}, {30U, 1U}, {24U, 4U}}) {
    std::size_t right = 0;
    Story story{hosts, 1, 1, domain_size};
    std::uint64_t batches = 0;
    story.lose([&](NodeId, NodeId, const Batch& batch) {
      return (carries<msg::Arrive>(batch) || carries<msg::Depart>(batch)) && scramble(++batches) % 20 == 0;
    });
    std::vector<NodeId> nodes(ranks);
    for (std::uint32_t rank = 0; rank < ranks; ++rank) nodes[rank] = NodeId(scramble(rank) % hosts);
    std::uint32_t rank = 0;
    for (Process* process : start_ranks(story, nodes))
      process->start_thread(sum_and_broadcast(*process, rank++, ranks, right));
    EXPECT_TRUE(story.wait_until([&] { return right == ranks * rounds; }, 60s)) << hosts << ": " << right;
  }
}

// Six nodes meet in pairs first. One has heard from its partner and gone on, when it must repeat itself.
TEST(Collectives, AReminderDoesNotTellAPartnerItsOwnTerm) {
  const std::vector nodes{NodeId{0}, NodeId{1}, NodeId{2}, NodeId{3}, NodeId{4}, NodeId{5}};
  Story story{nodes.size()};
  const std::vector<Process*> ranks = start_ranks(story, nodes);
  std::map<NodeId, int> told;
  bool loses = false;
  story.lose([&](NodeId from, NodeId to, const Batch& batch) {
    return from == nodes[0] && carries<msg::Arrive>(batch) && ++told[to] == 1 && to == nodes[1] && loses;
  });
  // They begin in a tree, and then try each shape for a lap of meetings.
  for (int meeting = 0; told != std::map<NodeId, int>{{nodes[1], 1}, {nodes[2], 1}, {nodes[4], 1}};
       ++meeting) {
    ASSERT_LT(meeting, 500);
    told.clear();
    ASSERT_TRUE(story.all_call(ranks, call::Barrier{}));
  }
  told.clear();
  loses = true;
  const auto count = static_cast<std::uint32_t>(ranks.size());
  std::vector<Pending<Answer>> calls;
  for (std::uint32_t rank = 0; rank < count; ++rank) {
    if (rank == count - 1) {
      story.wait(Story::lease / 2);
      ASSERT_TRUE(told[nodes[1]] > 1 && told[nodes[2]] > 0);
    }
    const call::Barrier sum{reduction_of_one(Reduction::sum), values_of(term(rank, 0))};
    calls.push_back(story.begin(ranks[rank]->call(sum)));
  }
  for (const Pending<Answer>& call : calls) {
    ASSERT_EQ(story.outcome(call), Outcome::ok);
    EXPECT_EQ(std::get<Combined>((*call)->report).values, values_of(pairwise_sum(count, 0)));
  }
}

std::string cause_of(const std::optional<Answer>& answer, Refusal::Effect effect) {
  const auto* refused = answer ? std::get_if<Refusal>(&answer->report) : nullptr;
  return refused != nullptr && refused->effect == effect ? refused->cause : "no such refusal";
}

TEST(Collectives, NoRankGetsThroughWhenOneCallsSomethingElse) {
  const std::vector nodes{NodeId{0}, NodeId{0}, NodeId{1}, NodeId{2}, NodeId{2}, NodeId{3}};
  for (std::uint32_t odd = 1; odd < nodes.size(); ++odd) {
    Story story{5};
    std::vector<Pending<Answer>> calls;
    for (Process* process : start_ranks(story, nodes)) {
      const Purpose purpose{.kind = Purpose::Kind::checkpoint, .argument = calls.size() == odd ? 4U : 3U};
      calls.push_back(story.begin(process->call(call::Barrier{purpose})));
    }
    for (std::uint32_t rank = 0; rank < nodes.size(); ++rank) {
      const auto effect =
          rank == 0 || rank == odd ? Refusal::Effect::ends_job : Refusal::Effect::job_is_ending;
      EXPECT_TRUE(
          cause_of(story.finish(calls[rank]), effect)
              .starts_with(fmt::format(
                  "rank 0 called fdsm_checkpoint(step 3) where rank {} called fdsm_checkpoint(step 4)",
                  odd)));
    }
  }
}

TEST(Collectives, ARankIsInOneCallAtATimeAndMustFinishIt) {
  Story story{5};
  const std::vector<Process*> ranks = start_ranks(story, {NodeId{0}, NodeId{1}});
  const auto refusal_of = [&](const Call& call) {
    return cause_of(story.finish(story.begin(ranks[0]->call(call))), Refusal::Effect::none);
  };
  ASSERT_EQ(story.outcome(ranks[0]->call(call::Barrier{}, 10ms)), Outcome::unknown);
  EXPECT_EQ(refusal_of(call::Barrier{{.kind = Purpose::Kind::restore}}),
            "fdsm_barrier timed out; call it again to finish it");

  const auto resumed = story.begin(ranks[0]->call(call::Barrier{}));
  EXPECT_EQ(refusal_of(call::Barrier{}),
            "another thread or process of rank 0 is already waiting in fdsm_barrier");
  EXPECT_EQ(story.outcome(ranks[1]->call(call::Barrier{})), Outcome::ok);
  EXPECT_EQ(story.outcome(resumed), Outcome::ok);
}

}  // namespace
}  // namespace fdsm::sim
