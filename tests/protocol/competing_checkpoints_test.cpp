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

}  // namespace
}  // namespace fdsm::sim
