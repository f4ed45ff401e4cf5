// Counts each time that one rank's strips go through its node, and remembers from which writers they keep
// doing so.
#pragma once

#include <map>

#include "core/counters.h"
#include "core/fallback.h"
#include "exchange/learner.h"

namespace fdsm {

class Fallbacks {
 public:
  explicit Fallbacks(Counters& counters) : counters_(counters) {}

  /// Pages of one writer count once at each beat. Those that nobody has rewritten do not count.
  void note(const Learner& learner, PageId page, Fallback reason);
  /// Empty if all that fell back has long been cured.
  [[nodiscard]] std::optional<SlowEdge> worst(const Learner& learner, std::uint32_t rank) const;

 private:
  struct Edge {
    PageId page{};
    Fallback reason{};
    std::uint64_t lead = 0;  ///< Of that reason over the others.
    std::uint64_t beat = 0;
    std::array<std::uint64_t, 2> times{};  ///< Since the last power of two beats, and since the one before.

    [[nodiscard]] std::array<std::uint64_t, 2> times_at(std::uint64_t now) const;
  };

  Counters& counters_;
  std::map<Learner::Writer, Edge> edges_;
};

}  // namespace fdsm
