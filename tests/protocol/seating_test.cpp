// A rank that begins to write an empty shard becomes one of its keepers.
#include <numeric>

#include "core/context.h"
#include "story.h"

namespace fdsm::sim {
namespace {

/// Large enough for the shards to be worth it.
constexpr std::uint64_t size = 256 * 256 / 16;
/// The first shard holds the job record.
constexpr Address word_in(std::uint64_t shard) { return {PageId{shard * 256}, 0}; }

struct Job {
  explicit Job(std::size_t hosts, std::size_t domain_size = 1)
      : story(hosts, 1, size, domain_size, Settings{}.resident_limit, {.seat_writers = true}) {}

  std::vector<Process*> start(const std::vector<NodeId>& nodes) {
    std::vector<Process*> ranks = story.start_job(nodes);
    EXPECT_TRUE(story.all_call(ranks, restore(), 10s));
    return ranks;
  }
  [[nodiscard]] Seats seats(std::uint64_t shard) {
    return story.cluster().witness().view(static_cast<ShardId>(shard)).seats;
  }
  [[nodiscard]] bool keeps(NodeId node, std::uint64_t shard) {
    return std::ranges::count(seats(shard), node, &Seat::node) != 0;
  }
  [[nodiscard]] std::uint64_t shard_without(std::initializer_list<NodeId> nodes) {
    std::uint64_t shard = 1;
    while (std::ranges::any_of(nodes, [&](NodeId node) { return keeps(node, shard); })) ++shard;
    return shard;
  }
  void store(Process& rank, std::uint64_t shard, std::uint64_t value) {
    ASSERT_TRUE(story.finish(story.begin(rank.touch(word_in(shard).page, Access::write))));
    rank.store(word_in(shard), value);
    story.wait(50ms);
  }

  Story story;
};

TEST(Seating, FirstWriterKeepsItsOwnPagesWhichSurviveItAndAnotherKeeper) {
  Job job{9};
  const NodeId writer{0};
  const std::uint64_t shard = job.shard_without({writer});
  const std::vector<Process*> ranks = job.start({writer});
  job.store(*ranks[0], shard, 7);
  ASSERT_TRUE(job.keeps(writer, shard));
  const std::uint64_t kept = job.story.host(writer).engine().counters().saves_kept;
  ASSERT_EQ(job.story.outcome(ranks[0]->call(call::Sync{})), Outcome::ok);
  EXPECT_EQ(job.story.host(writer).engine().counters().saves_kept, kept + 1);

  const Seats seats = job.seats(shard);
  job.story.destroy(writer);
  job.story.destroy(seats[0].node);
  const auto answer = job.story.finish(
      job.story.begin(job.story.attach(seats[1].node).call(call::Read{word_in(shard).page})), 10s);
  ASSERT_TRUE(answer);
  EXPECT_EQ(word_of(answer->bytes, 0), 7U);
}

TEST(Seating, ASecondWriterMovesNoSeat) {
  Job job{9};
  const std::uint64_t shard = job.shard_without({NodeId{0}, NodeId{1}});
  const std::vector<Process*> ranks = job.start({NodeId{0}, NodeId{1}});
  job.store(*ranks[0], shard, 7);
  const Seats seats = job.seats(shard);
  job.store(*ranks[1], shard, 8);
  EXPECT_EQ(job.seats(shard), seats);
}

TEST(Seating, ARankThatFillsTheBlockTakesOnlyItsShareAndCrowdsNoDomain) {
  constexpr std::size_t hosts = 20;
  Job job{hosts, 2};
  const NodeId writer{0};
  const std::vector<Process*> ranks = job.start({writer});
  std::size_t kept = 0;
  // With a stride, reading ahead would ask dozens of stewards before any had heard of the others' choices.
  std::vector<std::uint64_t> shards(256);
  std::iota(shards.begin(), shards.end(), 0);
  std::ranges::sort(shards, {}, scramble);
  for (const std::uint64_t shard : shards) {
    job.store(*ranks[0], shard, 1);
    kept += job.keeps(writer, shard) ? 1 : 0;
    std::set<std::uint32_t> domains;
    for (const Seat& seat : job.seats(shard))
      domains.insert(job.story.cluster().hosts()[raw(seat.node)].domain);
    EXPECT_EQ(domains.size(), keeper_count);
  }
  EXPECT_GT(kept, 6 * 256 / hosts);
  EXPECT_LT(kept, 8 * 256 / hosts);
}

}  // namespace
}  // namespace fdsm::sim
