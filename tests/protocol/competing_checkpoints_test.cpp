// Checkpoints outside a job, from many nodes at once.
#include "job_story.h"

namespace fdsm::sim {
namespace {

struct Competition {
  std::uint64_t taken = 0;
  std::vector<std::uint64_t> began_after;  ///< By competitor, in checkpoints.
  std::uint64_t most_overtakers = 0;
};

Task compete(Process& process, Competition& all, std::size_t index) {
  for (;;) {
    all.began_after[index] = all.taken;
    const Call next = checkpoint(1);
    const Answer answer = co_await process.call(next);
    EXPECT_EQ(answer.outcome, Outcome::ok);
    all.most_overtakers = std::max(all.most_overtakers, all.taken++ - std::ranges::min(all.began_after));
  }
}

TEST(CompetingCheckpoints, NoneOfManyIsOvertakenForLong) {
  constexpr std::uint16_t hosts = 15;
  Competition all{.began_after = std::vector<std::uint64_t>(hosts)};
  JobStory story{hosts};
  ASSERT_EQ(story.call_from_outside(checkpoint(0)).value_or(Answer{Outcome::unknown}).outcome, Outcome::ok);
  for (std::uint16_t host = 0; host < hosts; ++host) {
    Process& process = story.attach(NodeId{host});
    process.start_thread(compete(process, all, host));
  }
  const Time began = story.now();
  ASSERT_TRUE(story.wait_until([&] { return all.taken >= 300; }, 600s));
  EXPECT_LE(all.most_overtakers, 2U * hosts);
}

Task copy_upwards(Process& process) {
  for (std::uint64_t value = 1;; ++value) {
    co_await process.touch(PageId{0}, Access::read);
    co_await process.touch(PageId{1}, Access::write, PageId{0});
    process.store({PageId{1}, 0}, value);
    co_await process.sleep(100us);
  }
}

Task write_below(Process& process) {
  for (std::uint64_t value = 1;; ++value) co_await process.write({PageId{0}, 0}, value);
}

// The store waits for the checkpoint, the checkpoint for the write, and the write for the page that is held.
TEST(CompetingCheckpoints, NoneWaitsLongerForAPageThatIsHeldForAStoreWhichItHoldsBack) {
  JobStory story{5};
  for (Machine& machine : story.cluster().machines()) machine.disk().latency = 5ms;
  Process& copier = story.map(NodeId{0});
  copier.start_thread(copy_upwards(copier));
  Process& writer = story.attach(NodeId{1});
  writer.start_thread(write_below(writer));
  Process& saver = story.attach(NodeId{0});
  for (std::uint64_t step = 0; step < 200; ++step) {
    ASSERT_EQ(story.outcome(saver.call(checkpoint(step)), Story::bound), Outcome::ok) << step;
    story.wait(50ms + step % 10 * 700us);
  }
}

TEST(CompetingRestores, ARowOfThemLetsAnotherNodesReadIn) {
  JobStory story{5};
  Process& restorer = story.attach(NodeId{3});
  Process& reader = story.attach(NodeId{1});
  ASSERT_EQ(story.outcome(restorer.call(checkpoint(1))), Outcome::ok);
  auto read = story.begin(reader.call(call::Read{PageId{0}}));
  int longest = 0;
  for (int round = 0, since = 0; round < 100; ++round) {
    const auto restored = story.begin(restorer.call(restore()));
    do {
      if (read->has_value()) {
        read = story.begin(reader.call(call::Read{PageId{0}}));
        since = round;
      }
      story.wait(1ms);
    } while (!restored->has_value());
    story.wait(50ms);
    longest = std::max(longest, round - since);
  }
  EXPECT_EQ(story.outcome(read), Outcome::ok);
  EXPECT_LE(longest, 2);
}

Task call_for_ever(Process& process, Call call, std::uint64_t& count) {
  for (;; ++count) {
    co_await process.call(call);
    co_await process.sleep(100us);
  }
}

Task load_for_ever(Process& process, std::uint64_t& count) {
  for (;; ++count) {
    co_await process.touch(PageId{1}, Access::read);
    co_await process.sleep(100us);
  }
}

TEST(CompetingRestores, SoDoThoseOfTwoNodesThatNeverPause) {
  std::uint64_t restores = 0;
  std::array<std::uint64_t, 3> served{};
  JobStory story{5};
  ASSERT_EQ(story.outcome(story.attach(NodeId{3}).call(checkpoint(1))), Outcome::ok);
  const auto repeat = [&](NodeId node, const Call& call, std::uint64_t& count) {
    Process& process = story.attach(node);
    process.start_thread(call_for_ever(process, call, count));
  };
  for (const NodeId node : {NodeId{3}, NodeId{4}}) repeat(node, restore(), restores);
  repeat(NodeId{0}, call::Read{PageId{0}}, served[0]);
  repeat(NodeId{1}, call::Modify{PageId{2}, {.kind = Operation::Kind::fetch_add}}, served[1]);
  Process& loader = story.map(NodeId{2});
  loader.start_thread(load_for_ever(loader, served[2]));
  while (restores < 100) {
    const auto before = served;
    ASSERT_TRUE(story.wait_until([&, until = restores + 6] { return restores >= until; }, 60s));
    for (std::size_t kind = 0; kind < served.size(); ++kind) ASSERT_GT(served[kind], before[kind]) << kind;
  }
}

}  // namespace
}  // namespace fdsm::sim
