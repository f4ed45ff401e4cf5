// Pins what five paths of a job cost, so that a change of protocol shows as a change of text.
#include "job_story.h"
#include "transcript.h"
#include "world/direct.h"

namespace fdsm::sim {
namespace {

Random steady(std::uint64_t seed) {
  Random random{seed};
  random.steady = true;
  return random;
}

/// A job of three ranks, on hosts that keep no shard. Every hop and every sync takes the same time.
/// Its meetings stay a tree, since other shapes are tried in a random order.
struct Telling {
  Telling(std::uint64_t seed, MemoryPolicy memory)
      : story({.block_pages = 16, .founders = 9, .meetings_a_lap = 1000}, steady(seed)) {
    story.memory_policy = memory;
    EXPECT_TRUE(story.resume({hosts[0], hosts[1], hosts[2]}));
    for (Process* rank : story.ranks) directs.emplace_back(story.cluster().world(), *rank, lanes, false);
  }

  /// The keepers are k0 to k4, and the ranks' hosts r0 to r2.
  Transcript& record() {
    std::map<NodeId, std::string> names{{hosts[3], "spare"}};
    for (std::size_t rank = 0; rank < 3; ++rank) names[hosts[rank]] = fmt::format("r{}", rank);
    for (std::size_t seat = 0; const NodeId keeper : story.keepers())
      names[keeper] = fmt::format("k{}", seat++);
    return transcript.emplace(story, std::move(names));
  }
  /// Lets the last path's messages die down.
  void rest() { story.wait(2 * Story::lease); }

  void barrier(std::uint32_t site) {
    bool for_node = false;
    for (FakeDirect& direct : directs) direct.arrive(site, for_node).handle().resume();
    EXPECT_TRUE(story.all_call(story.ranks, call::Barrier{.site = site}));
    for (int turn = 0; turn < 3; ++turn) {
      story.wait(2ms);
      for (FakeDirect& direct : directs) direct.pump().handle().resume();
    }
  }
  /// Rank 0 writes a page, and the others read it.
  void step() {
    EXPECT_TRUE(story.store(*story.ranks[0], ++steps));
    barrier(1);
    EXPECT_EQ(story.load(*story.ranks[1]), steps);
    EXPECT_EQ(story.load(*story.ranks[2]), steps);
    barrier(2);
  }
  void learn_the_steps() {
    while (steps < 12) step();
  }
  void take_checkpoint() { EXPECT_TRUE(story.all_call(story.ranks, checkpoint(steps))); }

  JobStory story;
  const std::vector<NodeId> hosts = story.bystanders();
  std::vector<FakeDirect*> lanes;
  std::deque<FakeDirect> directs;
  std::uint64_t steps = 0;
  std::optional<Transcript> transcript;
};

/// Under several seeds, none of which may show.
void pin(const std::string& name, const std::function<void(Telling&)>& tell, MemoryPolicy memory = {}) {
  std::vector<std::string> tellings;
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Telling job{seed, memory};
    tell(job);
    job.story.wait(10ms);
    tellings.push_back(job.transcript->text());
  }
  expect_pinned(name, tellings);
}

TEST(Transcript, OfAFault) {
  pin("fault", [](Telling& job) {
    const auto& ranks = job.story.ranks;
    // A node's first store in a shard costs a registration too.
    EXPECT_TRUE(job.story.store_at(*ranks[1], JobStory::other_word, 1));
    EXPECT_TRUE(job.story.store(*ranks[0], 1));
    EXPECT_EQ(job.story.load(*ranks[2]), 1U);
    job.rest();
    job.record().remark("Rank 1 stores to a page that rank 0 has written, and rank 2 has read.");
    EXPECT_TRUE(job.story.store(*ranks[1], 2));
    job.transcript->remark("The store has been made. Rank 2 loads it.");
    EXPECT_EQ(job.story.load(*ranks[2]), 2U);
    job.transcript->remark("The load has been made.");
  });
}

TEST(Transcript, OfASteadyExchange) {
  pin("exchange", [](Telling& job) {
    job.learn_the_steps();
    Cluster& cluster = job.story.cluster();
    const std::uint64_t imported = cluster.total(&Counters::pages_imported);
    const std::uint64_t faults = cluster.total(&Counters::demand_faults);
    job.record().remark(
        "As in every step: rank 0 writes a page, all meet, the others read it, and all meet.");
    job.step();
    job.transcript->remark(
        fmt::format("{} pages went from rank to rank, and {} faults waited for another node.",
                    cluster.total(&Counters::pages_imported) - imported,
                    cluster.total(&Counters::demand_faults) - faults));
  });
}

TEST(Transcript, OfACheckpoint) {
  pin("checkpoint", [](Telling& job) {
    job.learn_the_steps();
    job.take_checkpoint();
    job.step();
    job.record().remark(
        "The ranks take their second checkpoint. Rank 0 has written one page since the first.");
    job.take_checkpoint();
    job.transcript->remark("Every rank has returned.");
  });
}

TEST(Transcript, OfARestart) {
  pin("restart", [](Telling& job) {
    job.learn_the_steps();
    job.take_checkpoint();
    const std::uint64_t saved = job.steps;
    job.step();
    job.record().remark(
        "A step after a checkpoint, r0 is lost. Rank 0 starts again on the spare, and all restore.");
    job.story.destroy(job.hosts[0]);
    EXPECT_EQ(job.story.resume({job.hosts[3], job.hosts[1], job.hosts[2]}), saved);
    job.transcript->remark("Every rank has returned. Rank 0 loads its page.");
    EXPECT_EQ(job.story.load(*job.story.ranks[0]), saved);
  });
}

TEST(Transcript, OfARestartFromMemory) {
  const auto tell = [](Telling& job) {
    job.learn_the_steps();
    job.take_checkpoint();
    job.step();
    const call::Checkpoint in_memory{
        .purpose = {.kind = Purpose::Kind::checkpoint_start, .argument = job.steps},
        .occasion = call::Checkpoint::Occasion::step,
        .may_be_in_memory = true};
    EXPECT_TRUE(job.story.all_call(job.story.ranks, in_memory));
    job.story.wait(100ms);
    job.record().remark(
        "After a memory checkpoint, r0 is lost. Rank 0 starts again on the spare, and all restore.");
    job.story.destroy(job.hosts[0]);
    EXPECT_EQ(job.story.resume({job.hosts[3], job.hosts[1], job.hosts[2]}), job.steps);
    job.transcript->remark("Every rank has returned. Rank 0 loads its page.");
    EXPECT_EQ(job.story.load(*job.story.ranks[0]), job.steps);
  };
  pin("restart_from_memory", tell, MemoryPolicy::every_step);
}

}  // namespace
}  // namespace fdsm::sim
