#include "launch/host_loss.h"

#include <gtest/gtest.h>

#include <random>

#include "launch/verdict.h"

namespace fdsm::launch {
namespace {

using namespace std::chrono_literals;
using Nodes = HostSigns::Nodes;

constexpr Duration lease = 1s;

/// A launcher that lives, and whose nodes are silent for a while. It then answers the roll.
struct Stall {
  Duration nodes_silent;
  Duration answers_after;
};

/// The watcher looks at uneven times, until it has a verdict.
std::pair<HostIs, Duration> watch(const std::function<HostSigns(Duration)>& signs_at, std::mt19937& random) {
  for (Duration now{};; now += 1ms * (1 + random() % 500)) {
    HostSigns signs = signs_at(now);
    signs.waited = now;
    if (const HostIs verdict = judge_host(signs, lease); verdict != HostIs::in_doubt) return {verdict, now};
  }
}

TEST(HostLoss, AHostWithRanksOutlastsAnyStallOfUnderALeaseAndItsLauncherOneOfUnderFour) {
  for (unsigned seed = 0; seed < 2000; ++seed) {
    std::mt19937 random{seed};
    const Stall stall{.nodes_silent = 1ms * (random() % 1000), .answers_after = 1ms * (random() % 4000)};
    const auto signs = [&](Duration now) {
      return HostSigns{.has_answered_roll = now >= stall.answers_after,
                       .nodes = now < stall.nodes_silent ? Nodes::silent : Nodes::with_launcher,
                       .costs_attempt = true};
    };
    ASSERT_EQ(watch(signs, random).first, HostIs::there) << "seed " << seed;
  }
}

TEST(HostLoss, OneThatNeverAnswersIsLostInBoundedTimeWhateverItsNodesSay) {
  for (unsigned seed = 0; seed < 2000; ++seed) {
    std::mt19937 random{seed};
    const auto signs = [&](Duration) {
      return HostSigns{.nodes = random() % 8 == 0 ? Nodes::silent : Nodes::with_launcher,
                       .costs_attempt = random() % 8 != 0};
    };
    const auto [verdict, after] = watch(signs, random);
    ASSERT_EQ(verdict, HostIs::lost) << "seed " << seed;
    ASSERT_LE(after, 4 * lease + 500ms) << "seed " << seed;
  }
}

TEST(HostLoss, NoRestartWaitsForAHostThatIsKnownToBeGoneOrIsNotNeeded) {
  EXPECT_EQ(judge_host({.nodes = Nodes::without_launcher, .costs_attempt = true}, lease), HostIs::lost);
  EXPECT_EQ(judge_host({.nodes = Nodes::silent, .costs_attempt = false}, lease), HostIs::lost);
}

std::optional<Casualty::Cause> cause_of(Exit exit, const RankReport& report) {
  const auto casualty = judge_rank(0, exit, report, true);
  return casualty ? std::optional{casualty->cause} : std::nullopt;
}

TEST(HostLoss, OnlyAKillThatCameBeforeTheFenceIsNoBystanders) {
  const RankReport fenced{.attached = true, .bystander = true};
  const RankReport first{.attached = true, .bystander = true, .died_unfenced = true};
  EXPECT_EQ(cause_of({.signal = SIGKILL}, fenced), Casualty::Cause::bystander);
  EXPECT_EQ(cause_of({.signal = SIGKILL}, first), Casualty::Cause::loss);
  // A loss elsewhere can make any rank crash.
  EXPECT_EQ(cause_of({.signal = SIGPIPE}, first), Casualty::Cause::bystander);
}

}  // namespace
}  // namespace fdsm::launch
