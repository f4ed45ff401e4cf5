// Stands in for the prefetcher, and gives the worst advice that its interface allows. Every promise must
// still hold.
#pragma once

#include <map>

#include "coherence/advice.h"
#include "exchange/plan.h"
#include "world/random.h"

namespace fdsm::sim {

class RandomAdvisor final : public Advisor {
 public:
  /// `on_longest_stay` is told how long that is, each time that a page which a program needs has stayed for
  /// as long as advice can keep one.
  RandomAdvisor(Advice& advice, std::uint64_t seed, std::function<void(Duration)> on_longest_stay)
      : advice_(advice), random_(seed), on_longest_stay_(std::move(on_longest_stay)) {}

  void fault(ProcessId /*process*/, PageId page, Access /*access*/, bool may_write) override {
    seen_.at(random_.below(seen_.size())) = page;
    may_write_ = may_write;
    guess();
  }
  void hint(PageId first, std::uint64_t /*pages*/, Access access) override {
    advice_.want(first, access, random_.percent(50));
  }
  void pause(ProcessId /*process*/, bool /*at_meeting*/) override { guess(); }
  void reach_barrier(ProcessId /*process*/, std::uint32_t /*site*/) override { guess(); }
  [[nodiscard]] Time hold_until(ProcessId /*process*/) override {
    return random_.percent(20) ? never : Time{};
  }
  void leave_meeting(ProcessId /*process*/, std::uint64_t /*meeting*/, std::uint32_t /*site*/) override {
    guess();
  }
  [[nodiscard]] const Plan* plan(ProcessId process) override {
    plan_ = {};
    while (random_.percent(70)) {
      const auto offset = static_cast<std::uint16_t>(sizeof(std::uint64_t) * random_.below(3));
      const Gate word{Gate::Kind::word, offset, random_.pick(seen_),
                      random_.next() >> random_.between(50, 63)};
      plan_.fetch.push_back({any_run(), random_.percent(25) ? word : Gate{}, random_.percent(80)});
    }
    while (random_.percent(50)) plan_.drop.push_back(any_run());
    while (random_.percent(50)) {
      const auto below = [&](std::uint64_t limit) {
        return static_cast<std::uint32_t>(random_.below(limit));
      };
      Lesson lesson{.life = 1 + below(2), .cue_count = 3};
      for (std::uint32_t site = 0; site < lesson.cue_count; ++site)
        lesson.cues[site] = {site, below(3), below(2)};
      advice_.import(process, any_run(), {}, lesson);
    }
    return &plan_;
  }
  void forget(ProcessId /*process*/) override {}
  Time advance() override { return never; }

  [[nodiscard]] Urge urge(PageId /*page*/, bool /*needed*/) const override {
    const bool planned = random_.percent(30);
    return {.guess = planned,
            .precedence = planned ? static_cast<std::uint32_t>(1 + random_.below(4)) : 0,
            .meeting = random_.below(4),
            .ticket = random_.below(4)};
  }
  [[nodiscard]] bool keeps_shut(PageId /*page*/) const override { return random_.percent(30); }
  [[nodiscard]] Time keep_until(PageId page, const Rival& rival) override {
    const Time now = advice_.context().now;
    const Duration longest = advice_.context().lease_over(25) / static_cast<int>(rival.waiting);
    if (const auto kept = kept_for_ever_.extract(page); kept && now - kept.mapped().since > longest * 3 / 4)
      on_longest_stay_(std::min(now - kept.mapped().since, kept.mapped().longest));
    static_cast<void>(advice_.digest(random_.pick(seen_)));
    static_cast<void>(advice_.resumed(page));
    if (random_.percent(5)) advice_.reconsider(random_.pick(seen_));
    if (random_.percent(70)) return {};
    if (!random_.percent(10)) return now + random_.scaled(advice_.context().lease_over(100));
    if (!rival.urge.guess || rival.urge.awaited) kept_for_ever_[page] = {now, longest};
    return never;
  }

 private:
  struct Stay {
    Time since{};
    Duration longest{};  ///< As it began. A rival that comes later cannot shorten what is past.
  };

  PageRun any_run() { return {random_.pick(seen_), random_.one_of<std::uint64_t>({1, 1, 2, 5, 40})}; }

  void guess() {
    while (random_.percent(40)) {
      const PageId near{raw(random_.pick(seen_)) + random_.below(3) - 1};
      advice_.want(near, may_write_ && random_.percent(50) ? Access::write : Access::read,
                   random_.percent(10));
    }
    if (random_.percent(10)) {
      const PageId first = random_.pick(seen_);
      const Access access = may_write_ && random_.percent(50) ? Access::write : Access::read;
      for (std::uint64_t left = random_.between(2, 6); left > 0; --left)
        advice_.want(PageId{raw(first) + left - 1}, access, true);
    }
    if (random_.percent(10)) advice_.want_unmapped(random_.pick(seen_));
    if (random_.percent(25)) advice_.pull(any_run());
    if (random_.percent(10)) advice_.withdraw(random_.pick(seen_));
    if (random_.percent(10)) advice_.give_up(random_.pick(seen_));
  }

  Advice& advice_;
  mutable Random random_;
  std::function<void(Duration)> on_longest_stay_;
  std::map<PageId, Stay> kept_for_ever_;
  std::array<PageId, 8> seen_{};
  Plan plan_;
  bool may_write_ = false;
};

}  // namespace fdsm::sim
