// Meetings that ranks hold on their own lanes, and what the nodes do when one stalls.
#include "collective/lane_meetings.h"

#include "programs/sums.h"
#include "story.h"

namespace fdsm::sim {
namespace {

/// Ranks of a job, which have enrolled and hold a ticket. Notes move only in deliver().
class LaneJob {
 public:
  explicit LaneJob(std::vector<NodeId> places, std::size_t hosts = 5, std::size_t nodes_a_machine = 1)
      : story{hosts, 1, 1, nodes_a_machine}, nodes_(std::move(places)) {
    for (std::uint32_t rank = 0; rank < size(); ++rank) {
      Process& process = *processes.emplace_back(&new_process(rank));
      process.desk = std::make_unique<Desk>();
      lanes.emplace_back(
          *process.desk,
          LaneMeetings::Post{[rank] { return LaneAddress{rank + 1}; }, [](const LaneAddress&) {},
                             [this](const LaneAddress& to, const LaneNote& note) {
                               notes_.emplace_back(to.name - 1, note);
                             }});
    }
    while (next_ == 0) {
      std::vector<Pending<Answer>> calls;
      calls.reserve(size());
      for (std::uint32_t rank = 0; rank < size(); ++rank) {
        lanes[rank].enter({}, true);
        calls.push_back(ask_node(rank, {}));
      }
      for (std::uint32_t rank = 0; rank < size(); ++rank)
        next_ =
            Desk::first_of(lanes[rank].renew(std::get<Combined>(story.finish(calls[rank]).value().report)));
    }
  }

  [[nodiscard]] std::uint32_t size() const { return static_cast<std::uint32_t>(nodes_.size()); }
  [[nodiscard]] KnownCall known(std::uint32_t rank, std::uint64_t round) const {
    return sum_or_broadcast(rank, size(), round + 1);
  }
  Process& new_process(std::uint32_t rank) {
    Process& process = story.attach(nodes_[rank]);
    process.join({1, rank, nodes_});
    return process;
  }
  void arrive(std::uint32_t rank, std::uint64_t round, const std::optional<call::Barrier>& call = {}) {
    lanes[rank].arrive(Board::Number{next_ + round}, call.value_or(known(rank, round).call), story.now());
  }
  void all_arrive(std::uint64_t round) {
    for (std::uint32_t rank = 0; rank < size(); ++rank) arrive(rank, round);
  }
  /// Returns how many ranks have passed. Nothing goes from the first of `cut` to the second.
  std::size_t deliver(std::pair<std::size_t, std::size_t> cut = {}) {
    for (; !notes_.empty(); notes_.pop_front()) {
      const auto& [to, note] = notes_.front();
      if (cut != std::pair<std::size_t, std::size_t>{raw(note.from), to}) lanes[to].hear(note);
      std::ignore = lanes[to].look();
    }
    return std::ranges::count(lanes, Board::Verdict::passed, &LaneMeetings::look);
  }
  Pending<Answer> ask_node(std::uint32_t rank, call::Barrier call) {
    lanes[rank].give_up();
    lanes[rank].hand_in(call, rank);
    return story.begin(processes[rank]->call(call));
  }
  std::vector<std::byte> result(const Pending<Answer>& call) {
    const Answer answer = story.finish(call).value_or(Answer{});
    const auto* combined = std::get_if<Combined>(&answer.report);
    return combined != nullptr ? combined->values : std::vector<std::byte>{};
  }
  std::string refusal(const Pending<Answer>& call) {
    return std::get<Refusal>(story.finish(call).value().report).cause;
  }

  Story story;
  std::vector<Process*> processes;
  std::deque<LaneMeetings> lanes;

 private:
  std::vector<NodeId> nodes_;
  std::deque<std::pair<std::size_t, LaneNote>> notes_;
  std::uint64_t next_ = 0;
};

std::vector<NodeId> three_hosts() { return {NodeId{0}, NodeId{1}, NodeId{2}}; }

TEST(LaneMeetings, SumsHaveTheDocumentedBitsInEveryShapeAndPlacement) {
  for (const std::uint32_t ranks : {1, 2, 7, 45}) {
    for (const std::uint32_t slots : {1, 15}) {
      std::vector<NodeId> nodes{NodeId{23}};
      for (std::uint32_t rank = 0; rank < ranks; ++rank) nodes.push_back(NodeId(rank / slots % 24));
      LaneJob job{nodes, 24, 2};
      for (std::uint64_t round = 0; round < 400; ++round) {
        job.all_arrive(round);
        ASSERT_EQ(job.deliver(), job.size());
        for (LaneMeetings& one : job.lanes) ASSERT_EQ(one.take_values(), job.known(0, round).result);
      }
    }
  }
}

TEST(LaneMeetings, AtAThousandHostsOneRankOfEachHasAFewDozenConnections) {
  constexpr std::uint32_t slots = 16;
  std::vector<std::uint32_t> machines(std::size_t{1000} * slots);
  for (std::uint32_t rank = 0; rank < machines.size(); ++rank) machines[rank] = rank / slots;
  for (std::uint32_t rank = 0; rank < machines.size(); rank += 37) {
    std::set<NodeId> afar;
    for (const auto& [shape, course] : lane_courses(rank, machines)) {
      for (const NodeId partner : partners_in(course)) {
        if (machines[raw(partner)] != machines[rank]) afar.insert(partner);
      }
    }
    EXPECT_LE(afar.size(), rank % slots == 0 ? 64 : 0) << rank;
  }
}

TEST(LaneMeetings, TheLongerTheWireTheFewerTheRounds) {
  const auto rounds = [](std::uint32_t hosts, Duration round_trip) {
    std::vector<std::uint32_t> machines(std::size_t{4} * hosts);
    for (std::uint32_t rank = 0; rank < machines.size(); ++rank) machines[rank] = rank / 4;
    std::vector<int> counts;
    for (const Shape shape : lane_shapes(machines, round_trip)) {
      counts.push_back(raw(shape));
      EXPECT_EQ(
          std::ranges::count(lane_courses(0, machines), shape, [](const auto& one) { return one.first; }), 1);
    }
    return counts;
  };
  EXPECT_EQ(rounds(9, 50us), (std::vector{2, 1, 4}));
  EXPECT_EQ(rounds(9, 2ms), (std::vector{1}));
  EXPECT_EQ(rounds(40, 2ms), (std::vector{2, 1}));
  EXPECT_EQ(rounds(40, 20ms), (std::vector{1}));
  EXPECT_EQ(rounds(100, 20ms), (std::vector{2}));
}

TEST(RollCall, ARankWhoseLaneIsCutGetsTheSumThatTheOthersHaveLeftWith) {
  LaneJob job{three_hosts()};
  job.all_arrive(0);
  ASSERT_EQ(job.deliver({1, 2}), 2);
  job.processes[0]->kill();
  job.processes[1]->pause();
  std::set<std::pair<NodeId, NodeId>> lost;
  job.story.lose([&](NodeId from, NodeId to, const Batch& batch) {
    return carries<msg::Summons>(batch) && lost.emplace(from, to).second;
  });
  EXPECT_EQ(job.result(job.ask_node(2, job.known(2, 0).call)), job.known(2, 0).result);
}

TEST(RollCall, AnotherProcessOfTheRankFinishesTheCallThatWasLeftOpen) {
  LaneJob job{three_hosts()};
  job.all_arrive(0);
  ASSERT_EQ(job.deliver({1, 2}), 2);
  for (const std::uint32_t rank : {0, 1}) job.arrive(rank, 1);
  const std::array ahead{job.ask_node(0, job.known(0, 1).call), job.ask_node(1, job.known(1, 1).call)};
  job.processes[2]->kill();

  Process& heir = job.new_process(2);
  EXPECT_EQ(job.refusal(job.story.begin(heir.call(call::Barrier{}))),
            "fdsm_allreduce(sum of 1 float64) timed out; call it again to finish it");
  for (const std::uint64_t round : {0, 1})
    EXPECT_EQ(job.result(job.story.begin(heir.call(job.known(2, round).call))), job.known(2, round).result);
  for (const auto& call : ahead) EXPECT_EQ(job.result(call), job.known(0, 1).result);
}

TEST(RollCall, ANodeAnswersForTheSlowestOfItsRanks) {
  LaneJob job{{NodeId{0}, NodeId{0}, NodeId{1}}};
  // So the slowest one's desk still shows such a call.
  for (std::uint64_t round = 0; round < 4; ++round) {
    for (const std::uint32_t rank : {0, 1, 2}) job.arrive(rank, round, job.known(rank, 0).call);
    ASSERT_EQ(job.deliver(), 3);
    for (LaneMeetings& one : job.lanes) ASSERT_EQ(one.take_values(), job.known(0, 0).result);
  }
  for (const std::uint32_t rank : {1, 2}) job.arrive(rank, 4, job.known(rank, 0).call);
  ASSERT_EQ(job.deliver(), 1);  // The slowest has passed the last meeting.
  const std::array ahead{job.ask_node(1, job.known(1, 0).call), job.ask_node(2, job.known(2, 0).call)};
  for (const auto& call : ahead) ASSERT_FALSE(job.story.finish(call, 100ms).has_value());
  job.arrive(0, 4, job.known(0, 0).call);
  EXPECT_EQ(job.result(job.ask_node(0, job.known(0, 0).call)), job.known(0, 0).result);
  for (const auto& call : ahead) EXPECT_EQ(job.result(call), job.known(0, 0).result);
}

TEST(RollCall, RanksThatDifferPassNowhereAndAreToldHow) {
  LaneJob job{three_hosts()};
  const auto call_of = [&](std::uint32_t rank) {
    return rank == 1 ? call::Barrier{} : job.known(rank, 0).call;
  };
  for (std::uint32_t rank = 0; rank < job.size(); ++rank) job.arrive(rank, 0, call_of(rank));
  EXPECT_EQ(job.deliver({1, 2}), 0);
  const std::array calls{job.ask_node(0, call_of(0)), job.ask_node(1, call_of(1)),
                         job.ask_node(2, call_of(2))};
  for (const auto& call : calls)
    EXPECT_NE(job.refusal(call).find("rank 1 called fdsm_barrier"), std::string::npos);
}

TEST(RollCall, ANodeThatHasRestartedSinceItsRankPassedEndsTheAttempt) {
  LaneJob job{three_hosts()};
  job.all_arrive(0);
  ASSERT_EQ(job.deliver({1, 2}), 2);
  job.story.host(NodeId{1}).crash();
  job.story.host(NodeId{1}).start();
  job.ask_node(2, job.known(2, 0).call);
  EXPECT_TRUE(job.story.wait_until([&] { return job.processes[2]->fenced(); }, Story::bound));
}

}  // namespace
}  // namespace fdsm::sim
