#include "prefetch/drift.h"

#include <algorithm>
#include <utility>

namespace fdsm {
namespace {

constexpr std::size_t fewest_pages = 8;
constexpr std::size_t anchors = 9;
constexpr std::size_t first_probes = 4;
constexpr std::size_t later_probes = 24;
constexpr std::size_t most_candidates = 768;
constexpr std::size_t most_jumps = 256;

}  // namespace

std::optional<std::int64_t> distance_between(std::span<const std::int64_t> old,
                                             std::span<const std::int64_t> fresh) {
  if (old.size() > fresh.size()) {
    const auto back = distance_between(fresh, old);
    return back ? std::optional{-*back} : std::nullopt;
  }
  if (old.size() < fewest_pages) return std::nullopt;
  const auto matches = [&](std::int64_t distance, std::size_t probes) {
    std::size_t count = 0;
    for (std::size_t probe = 0; probe < probes; ++probe)
      count += std::ranges::binary_search(fresh, old[(2 * probe + 1) * old.size() / (2 * probes)] + distance)
                   ? 1
                   : 0;
    return count;
  };
  std::optional<std::int64_t> best;
  std::size_t most = std::max(fewest_pages, old.size() / 3) - 1;
  for (std::size_t anchor = 1; anchor <= anchors; ++anchor) {
    const std::int64_t from = old[old.size() * anchor / (anchors + 1)];
    // Its match is about as far down the other list.
    const std::size_t middle = fresh.size() * anchor / (anchors + 1);
    const std::size_t first = middle - std::min(middle, most_candidates / 2);
    for (const std::int64_t to : fresh.subspan(first, std::min(most_candidates, fresh.size() - first))) {
      const std::int64_t distance = to - from;
      if (distance == 0 || distance == best || matches(distance, first_probes) == 0 ||
          3 * matches(distance, later_probes) * old.size() < 2 * most * later_probes)
        continue;
      if (const std::size_t count = matches(distance, old.size()); count > most) {
        most = count;
        best = distance;
      }
    }
  }
  return best;
}

void Drift::correct(std::int64_t error) {
  at_ += error;
  const std::int64_t step = at_ - before_;
  if (std::exchange(last_jump_, step) == step || stride_ == 0) stride_ = step;
  if (jumps_.size() >= most_jumps) jumps_.clear();
  jumps_[before_] = step;
}

std::int64_t Drift::next_step() {
  const auto jump = jumps_.find(at_);
  const std::int64_t step = jump != jumps_.end() ? jump->second : stride_;
  before_ = std::exchange(at_, at_ + step);
  return step;
}

}  // namespace fdsm
