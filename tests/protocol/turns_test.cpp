// Pages that ranks on several machines update in turn.
#include <random>

#include "../support/known_issue.h"
#include "story.h"

namespace fdsm::sim::in_turn {
namespace {

constexpr Duration trip = 4ms;

std::vector<Host> hosts_of(const std::vector<std::uint32_t>& nodes_of_machines) {
  std::vector<Host> hosts;
  for (std::uint32_t machine = 0; machine < nodes_of_machines.size(); ++machine)
    hosts.insert(hosts.end(), nodes_of_machines[machine], {.domain = machine, .machine = machine});
  return hosts;
}

/// A rank on every node, and what their page does.
struct Job {
  Job(const std::vector<std::uint32_t>& nodes_of_machines, std::uint64_t seed)
      : hosts(hosts_of(nodes_of_machines)), story(hosts, seed, 1), random(seed) {
    story.fabric().conditions.latency = 10us;
    story.fabric().conditions.distance = trip;
    std::vector<NodeId> nodes;
    for (const Machine& machine : story.cluster().machines()) nodes.push_back(machine.id());
    ranks = story.start_job(nodes);
    EXPECT_TRUE(story.all_call(ranks, restore(), 10s));
    story.lose([this](NodeId from, NodeId to, const Batch& batch) {
      if (hosts[raw(from)].machine == hosts[raw(to)].machine) return false;
      for (const Message& message : batch.numbered) {
        const auto* request = std::get_if<msg::Request>(&message);
        far_requests += request != nullptr && request->subject.page == Story::word.page ? 1 : 0;
        far_handoffs += std::holds_alternative<msg::Grant>(message) ? 1 : 0;
      }
      return false;
    });
  }

  /// When the ranks' work of that round ends, however they have left the barrier.
  Time begins(std::uint64_t round) { return ends.try_emplace(round, story.now() + 10 * trip).first->second; }

  std::vector<Host> hosts;
  std::map<std::uint64_t, Time> ends;
  std::vector<NodeId> turns;
  std::ptrdiff_t most_passes = 0;  ///< The most turns that one rank had while another waited.
  std::size_t far_handoffs = 0;
  std::size_t far_requests = 0;
  std::size_t rounds = 0;
  Time began = never;
  Duration adding{};  ///< From each round's first fault to its last store.
  Story story;
  std::mt19937_64 random;
  std::vector<Process*> ranks;
};

void note_turn(Job& job, Process& rank, const Mapped& page, std::size_t turns_before) {
  rank.store(Story::word, word_of(page.bytes, Story::word.word) + 1);
  const auto meanwhile = std::span(job.turns).subspan(turns_before);
  for (const NodeId other : meanwhile)
    job.most_passes = std::max(job.most_passes, std::ranges::count(meanwhile, other));
  job.turns.push_back(rank.machine().id());
}

/// Each adds one, within `skew` of the others. They meet, and the first takes the sum.
/// A script plans the store, unless a wait comes between it and the barrier.
Task add_up(Job& job, Process& rank, Duration skew, bool planned) {
  for (std::uint64_t round = 1;; ++round) {
    co_await rank.call(call::Barrier{.site = 1});
    if (!planned) co_await rank.call(call::Wait{.page = PageId{9}});
    co_await rank.sleep(job.begins(round) - job.story.now() + skew * (job.random() % 100) / 100);
    job.began = std::min(job.began, job.story.now());
    const std::size_t before = job.turns.size();
    note_turn(job, rank, co_await rank.touch(Story::word.page, Access::write), before);
    if (job.turns.size() % job.ranks.size() == 0)
      job.adding += job.story.now() - std::exchange(job.began, never);
    co_await rank.call(call::Barrier{.site = 2});
    if (&rank != job.ranks.front()) continue;
    const Mapped page = co_await rank.touch(Story::word.page, Access::write);
    EXPECT_EQ(word_of(page.bytes, Story::word.word), round * job.ranks.size());
    rank.store({Story::word.page, 1}, round);
    ++job.rounds;
  }
}

class DrawnMachines : public testing::TestWithParam<std::uint64_t> {
 protected:
  static constexpr std::size_t rounds = 8;

  static std::vector<std::uint32_t> draw() {
    std::mt19937_64 random{GetParam()};
    std::vector<std::uint32_t> machines(5 + random() % 8);
    for (std::uint32_t& nodes : machines) nodes = 1 + random() % 4;
    return machines;
  }

  /// Counts those that follow the first few.
  void run_rounds(bool planned) {
    for (Process* rank : job.ranks) rank->start_thread(add_up(job, *rank, trip, planned));
    ASSERT_TRUE(job.story.wait_until([&] { return job.rounds == 3; }, 20s));
    job.far_handoffs = job.far_requests = 0;
    job.adding = {};
    ASSERT_TRUE(job.story.wait_until([&] { return job.rounds == 3 + rounds; }, 20s));
    // It starts at the first rank and returns there, and a late rank may bring it to a machine again.
    EXPECT_LE(job.far_handoffs, rounds * (machines + 3));
    EXPECT_LE(job.adding / trip, rounds * (machines + 4));
    EXPECT_EQ(job.most_passes, 1);
  }

  std::size_t machines = draw().size();
  Job job{draw(), GetParam()};
};

INSTANTIATE_TEST_SUITE_P(Turns, DrawnMachines, testing::Range<std::uint64_t>(1, 7));

TEST_P(DrawnMachines, APageThatAllAddToTakesOneTripAMachine) {
  run_rounds(false);
  EXPECT_LE(job.far_requests, rounds * (5 * machines + 8) / 2);
}

TEST_P(DrawnMachines, APlannedPageTakesOneTripAMachine) {
  run_rounds(true);
  EXPECT_LE(job.far_requests, rounds * 9 * job.ranks.size() / 2);
}

/// It never meets the others, and stays away for up to so long. Unless it `waits`, its node takes tickets.
Task keep_adding(Job& job, Process& rank, Duration longest, bool waits) {
  for (;;) {
    const std::size_t before = job.turns.size();
    note_turn(job, rank, co_await rank.touch(Story::word.page, Access::write), before);
    if (waits) co_await rank.call(call::Wait{.page = PageId{9}});
    co_await rank.sleep(1ms + longest * (job.random() % 100) / 100);
  }
}

void expect_fair_turns(Job& job, Duration away, bool waits) {
  const std::size_t ranks = job.ranks.size();
  for (Process* rank : std::span(job.ranks).subspan(1))
    rank->start_thread(keep_adding(job, *rank, away, waits));
  for (int round = 0; round < 12; ++round) {
    const std::size_t before = job.turns.size();
    ASSERT_TRUE(job.story.load(*job.ranks.front(), 10s));
    EXPECT_LE(job.turns.size() - before, 2 * ranks) << "a load was passed over";
    ASSERT_TRUE(job.story.wait_until([&] { return job.turns.size() > before + 4 * ranks; }, 10s));
    const auto lately = std::span(job.turns).subspan(before);
    EXPECT_EQ(std::set(lately.begin(), lately.end()).size(), ranks - 1);
  }
}

TEST_P(DrawnMachines, NobodyIsLeftOutWhileWritersKeepComingBack) {
  for (const Duration away : {Duration{}, 5 * trip, 40 * trip}) {
    for (const bool waits : {false, true}) {
      Job endless{draw(), GetParam()};
      expect_fair_turns(endless, away, waits);
    }
  }
}

/// Mates take several turns while a request makes one trip, and pass nobody by that. So this counts trips.
bool loads_take_two_trips_a_rank(std::uint64_t seed, bool waits) {
  Job job{{1, 1, 1, 1, 4}, seed};
  const std::size_t ranks = job.ranks.size();
  for (Process* rank : std::span(job.ranks).subspan(1))
    rank->start_thread(keep_adding(job, *rank, {}, waits));
  Duration longest{};
  for (int round = 0; round < 12; ++round) {
    const Time began = job.story.now();
    EXPECT_TRUE(job.story.load(*job.ranks.front()));
    longest = std::max(longest, job.story.now() - began);
    const std::size_t before = job.turns.size();
    job.story.wait(4 * ranks * trip);
    const auto lately = std::span(job.turns).subspan(before);
    EXPECT_EQ(std::set(lately.begin(), lately.end()).size(), ranks - 1);
  }
  return std::cmp_less_equal(longest / trip, 2 * ranks);
}

// About one seed in 25 has a load that takes longer.
TEST(Turns, NorWhenOneMachineHasHalfOfTheWriters) {
  bool prompt = true;
  for (std::uint64_t seed = 1; prompt && seed <= 600; ++seed)
    prompt = loads_take_two_trips_a_rank(seed, false) && loads_take_two_trips_a_rank(seed, true);
  KNOWN_ISSUE("load-trails-uneven-writers", prompt);
}

Task store_now_and_then(Process& process, std::mt19937_64& random, std::set<NodeId>& served) {
  for (;;) {
    co_await process.touch(Story::word.page, Access::write);
    process.store(Story::word, random());
    served.insert(process.machine().id());
    co_await process.sleep(30 * trip * (random() % 100) / 100);
  }
}

Task add_without_pause(Job& job, Process& rank) {
  for (;;) {
    const Mapped page = co_await rank.touch(Story::word.page, Access::write);
    note_turn(job, rank, page, job.turns.size());
    co_await rank.sleep(10us);
  }
}

// So one of them is always in the queue.
TEST(Turns, NoMachineKeepsThePageAmongWritersThatNeverPause) {
  Job job{{1, 1, 1, 1, 4}, 1};
  for (Process* rank : std::span(job.ranks).last(4)) rank->start_thread(add_without_pause(job, *rank));
  for (Process* far : std::span(job.ranks).first(4)) {
    const std::size_t before = job.turns.size();
    ASSERT_TRUE(job.story.wait_until([&] { return job.turns.size() > before + 100; }, 1s));
    const Pending<Mapped> store = job.story.begin(far->touch(Story::word.page, Access::write));
    ASSERT_TRUE(job.story.finish(store, 10 * trip));
  }
}

// Each turn needs a slow save. So whoever asks again has been away too long to go to the end of the queue.
TEST(Turns, AMateOfTheOwnerPassesAFarWriterOnlyOnce) {
  Story story{hosts_of({1, 1, 1, 1, 1, 1, 2}), 1, 1};
  story.steady();
  ASSERT_EQ(story.bystanders().size(), 3);
  Process& far = story.map(NodeId{5});
  Process& one = story.map(NodeId{6});
  Process& other = story.map(NodeId{7});
  for (const NodeId keeper : story.keepers()) story.host(keeper).disk().latency = Story::lease / 5;
  std::uint64_t value = 2;
  for (Process* mate : {&one, &other, &one, &other, &one}) ASSERT_TRUE(story.store(*mate, ++value));

  const Pending<Mapped> waiting = story.begin(far.touch(Story::word.page, Access::write));
  story.wait(Story::lease / 8);
  ASSERT_TRUE(story.store(other, 1));
  ASSERT_FALSE(waiting->has_value());
  story.wait(Story::lease / 8);
  ASSERT_TRUE(story.store(one, 2));
  EXPECT_TRUE(waiting->has_value());
}

/// Stores, and is away for too short a time to ask anybody but the one that has taken the page.
Task add_after_each_loss(Job& job, Process& rank, Duration away) {
  for (;;) {
    const Mapped page = co_await rank.touch(Story::word.page, Access::write);
    note_turn(job, rank, page, job.turns.size());
    co_await rank.call(call::Wait{.page = PageId{9}});
    co_await rank.sleep(away);
  }
}

// The page is on the wire nearly all the time, so whoever follows it finds that it has just left.
TEST(Turns, LoadsAndStoresCatchAPageThatTwoWritersTossToAndFro) {
  Job job{{1, 1, 1, 1, 1, 1, 1, 1}, 1};
  job.story.steady();
  const std::vector<NodeId> others = job.story.bystanders();
  for (const NodeId node : std::span(others).first(2))
    job.ranks[raw(node)]->start_thread(add_after_each_loss(job, *job.ranks[raw(node)], 100us));
  Process& third = *job.ranks[raw(others[2])];
  const auto expect_caught = [&](auto request, int phase) {
    const std::size_t before = job.turns.size();
    ASSERT_TRUE(job.story.wait_until([&] { return job.turns.size() > before + 400; }, 10s));
    job.story.wait(trip * phase / 4);
    ASSERT_TRUE(job.story.finish(job.story.begin(request()), 24 * trip)) << phase;
  };
  for (int phase = 0; phase < 8; ++phase) {
    expect_caught([&] { return third.touch(Story::word.page, Access::read); }, phase);
    expect_caught([&] { return third.touch(Story::word.page, Access::write); }, phase);
  }
  EXPECT_LE(third.machine().engine().counters().most_hops, 20);
}

// The door's own rank has missed a round, so it is not yet in the party that the door knows.
TEST(Turns, AWriterIsNotSentAfterTheLeaderOfTheLastRound) {
  Job job{{1, 1, 1, 1, 1, 1, 1, 1, 2}, 1};
  job.story.steady();
  const auto round = [&](const std::vector<std::size_t>& writers) {
    job.story.wait(Story::lease / 5);
    ASSERT_TRUE(
        job.story.all_call(job.ranks, call::Barrier{.site = static_cast<std::uint32_t>(++job.rounds)}));
    ASSERT_TRUE(job.story.all_call(job.ranks, call::Wait{.page = PageId{9}}));  // So no script plans it.
    std::vector<Pending<Mapped>> stores;
    for (const std::size_t writer : writers) {
      stores.push_back(job.story.begin(job.ranks[writer]->touch(Story::word.page, Access::write)));
      job.story.wait(trip / 20);
    }
    for (const Pending<Mapped>& store : stores) ASSERT_TRUE(job.story.finish(store));
  };
  ASSERT_NE(raw(job.story.view().steward.node) / 2, 4);
  round({4, 5, 8, 9, 6, 7});
  round({9, 5, 6});
  const Counters& counters = job.ranks[8]->machine().engine().counters();
  const std::uint64_t before = counters.hops;
  round({8});
  EXPECT_LE(counters.hops - before, 2);
}

/// Thirty machines of one node. Nearly all store at once, so the page keeps moving for over twenty trips.
class LongLine : public testing::Test {
 protected:
  void SetUp() override {
    job.story.steady();
    // Each becomes a writer of the shard, and learns nothing of where the page is.
    for (Process* rank : job.ranks)
      ASSERT_TRUE(job.story.finish(job.story.begin(rank->touch(PageId{5}, Access::write))));
    ASSERT_TRUE(job.story.store(*job.ranks.back(), 1));
    job.story.wait(Story::lease / 5);
    const auto handoffs = [&] { return job.story.cluster().total(&Counters::handoffs); };
    const std::uint64_t before = handoffs();
    for (Process* rank : job.ranks) {
      if (rank != &late) job.story.begin(rank->touch(Story::word.page, Access::write));
    }
    ASSERT_TRUE(job.story.wait_until([&] { return handoffs() > before + 3; }, 1s));
    hops_before = late.machine().engine().counters().hops;
  }

  std::uint64_t hops() { return late.machine().engine().counters().hops - hops_before; }

  Job job{std::vector<std::uint32_t>(30, 1), 1};
  Process& late = *job.ranks[raw(job.story.bystanders().front())];
  std::uint64_t hops_before = 0;
};

TEST_F(LongLine, ALoadWaitsAtItsEnd) {
  ASSERT_TRUE(job.story.load(late));
  EXPECT_LE(hops(), 4);
}

TEST_F(LongLine, AnAtomicGivesUpTheChase) {
  const Operation addition{.kind = Operation::Kind::fetch_add, .offset = 8, .operand = 1};
  ASSERT_EQ(job.story.outcome(late.call(call::Modify{Story::word.page, addition})), Outcome::ok);
  EXPECT_LE(hops(), 10);
}

Task store_and_rest(Process& process, std::size_t& turns) {
  for (;;) {
    co_await process.touch(Story::word.page, Access::write);
    process.store(Story::word, ++turns);
    co_await process.sleep(Story::lease / 8);
  }
}

// Each turn needs a save, so the line never ends. A load that goes straight to the owner joins the queue, and
// finds a writer waiting at every owner that it comes to.
TEST(Turns, ALoadInTheQueueIsNotPassedByALineForEver) {
  constexpr std::size_t nodes = 28;
  std::size_t turns = 0;
  Story story{hosts_of(std::vector<std::uint32_t>(nodes, 1)), 1, 1};
  story.fabric().conditions.distance = trip;
  story.steady();
  // A keeper learns of later epochs from saves, and would break the line.
  const std::vector<NodeId> bystanders = story.bystanders();
  Process& reader = story.map(bystanders.front());
  for (const NodeId node : std::span(bystanders).subspan(1)) {
    Process& writer = story.map(node);
    writer.start_thread(store_and_rest(writer, turns));
  }
  ASSERT_TRUE(story.wait_until([&] { return turns > 3 * nodes; }, 10s));
  ASSERT_TRUE(story.load(reader));
  // The next owner has invalidated that copy, so the reader knows of it.
  story.wait(3 * trip / 2);
  const std::size_t before = turns;
  ASSERT_TRUE(story.load(reader, 5s));
  EXPECT_GT(turns, before);
  EXPECT_LE(turns - before, nodes);
}

TEST(Turns, NobodyIsStrandedBehindADoorOrALeaderThatDies) {
  std::set<NodeId> served;
  std::mt19937_64 random{1};
  Story story{hosts_of({3, 3, 3, 3, 3, 3, 3, 3}), 1, 1};
  story.fabric().conditions.latency = 10us;
  story.fabric().conditions.distance = trip;
  std::vector<NodeId> writers = story.bystanders();
  for (const NodeId node : writers) {
    Process& process = story.map(node);
    process.start_thread(store_now_and_then(process, random, served));
  }
  for (int deaths = 0; deaths < 8; ++deaths) {
    story.wait(1s);
    story.host(writers.front()).crash();
    story.host(writers.front()).start();
    writers.erase(writers.begin());
    story.wait(Story::bound);
    served.clear();
    EXPECT_TRUE(story.wait_until([&] { return served.size() == writers.size(); }, Story::bound)) << deaths;
  }
}

// The door is alive, but has no part in the next generation, and would refuse the request.
TEST(Turns, NobodyAsksADoorOfAnEarlierGeneration) {
  Story story{hosts_of(std::vector<std::uint32_t>(10, 2)), 1, 1};
  const std::vector<NodeId> nodes = story.bystanders();
  const auto door = std::ranges::adjacent_find(nodes.rbegin(), nodes.rend(), {},
                                               [](NodeId node) { return raw(node) / 2; }) +
                    1;
  Process& mate = story.map(door[-1]);
  ASSERT_TRUE(story.store(story.map(*door), 1));
  ASSERT_TRUE(story.store(mate, 2));
  ASSERT_TRUE(story.store(story.map(nodes.front()), 3));
  const Generation before = story.view().generation;
  story.destroy(nodes.front());
  EXPECT_TRUE(story.store(mate, 4, 2 * Story::bound));
  EXPECT_GT(story.view().generation, before);
}

/// Machines of two nodes. Each node has a process, and writes in the shard.
class StagedLine : public testing::Test {
 protected:
  void SetUp() override {
    story.steady();
    for (std::uint32_t node = 0; node < 12; ++node) {
      processes.push_back(&story.map(static_cast<NodeId>(node)));
      ASSERT_TRUE(story.finish(store(node, PageId{4 + node})));
    }
    steward = raw(story.view().steward.node);
  }

  /// The first node of a machine that is not the steward's.
  [[nodiscard]] std::uint32_t first_of(std::uint32_t machine) const {
    return (steward / 2 + machine) % 6 * 2;
  }

  Pending<Mapped> store(std::uint32_t node, PageId page = Story::word.page) {
    const auto touched = story.begin(processes[node]->touch(page, Access::write));
    story.wait(15ms);
    return touched;
  }

  void hold_requests(std::uint32_t from, const std::set<std::uint32_t>& to) {
    story.lose([=, this](NodeId sender, NodeId receiver, const Batch& batch) {
      const bool holds = raw(sender) == from && to.contains(raw(receiver)) && carries<msg::Request>(batch);
      return held |= holds, holds || (raw(sender) == unheard && carries<msg::Moved>(batch));
    });
  }

  void expect_all_served(const std::vector<Pending<Mapped>>& stores) {
    ASSERT_TRUE(held);
    story.lose_nothing();
    for (const auto& one : stores) EXPECT_TRUE(story.finish(one)) << &one - stores.data();
  }

  Story story{hosts_of({2, 2, 2, 2, 2, 2}), 1, 1};
  std::vector<Process*> processes;
  std::uint32_t steward = 0;
  std::optional<std::uint32_t> unheard;  ///< Its news of handoffs is held too.
  bool held = false;
};

// The steward hears of the turn after the leader's, but not of that. The leader never has the page again.
TEST_F(StagedLine, AFollowerDoesNotWaitAtALeaderThatHasHadItsTurn) {
  const std::uint32_t leader = first_of(1);
  const std::uint32_t owner = first_of(2);
  ASSERT_TRUE(story.finish(store(owner)));
  unheard = owner;
  hold_requests(steward, {owner, leader});
  const Pending<Mapped> leaders_turn = store(leader);
  std::vector waiting{store(first_of(3)), store(first_of(4))};
  hold_requests(steward, {leader});
  ASSERT_TRUE(story.finish(leaders_turn));
  // It asks so soon that it goes straight to the leader.
  ASSERT_TRUE(story.finish(store(owner)));
  waiting.push_back(store(leader + 1));
  expect_all_served(waiting);
}

// Another writer asks while the steward's own request is at the node that has given it its last pages.
TEST_F(StagedLine, AStewardThatGuessesWrongDoesNotWaitForOneThatWaitsForIt) {
  const std::uint32_t usual = first_of(1);
  for (const PageId page : {PageId{2}, PageId{0}, PageId{1}}) {
    ASSERT_TRUE(story.finish(store(usual, page)));
    ASSERT_TRUE(story.finish(store(steward, page)));
  }
  ASSERT_TRUE(story.finish(store(first_of(2))));
  hold_requests(usual, {steward});
  expect_all_served({store(steward), store(first_of(3))});
}

}  // namespace
}  // namespace fdsm::sim::in_turn
