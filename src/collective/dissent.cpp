// How ranks' calls differ, in words.
#include <fmt/format.h>

#include "collective/tally.h"

namespace fdsm {

std::string describe_dissent(const Tally& tally) {
  for (const auto& [one, other] : {std::pair{tally.first, tally.dissent}, {tally.dissent, tally.first}}) {
    if (one.purpose.kind == Purpose::Kind::exit) {
      return fmt::format("rank {} exited with status 0, but rank {} waits for it in {}", one.rank, other.rank,
                         call_of(other.purpose));
    }
  }
  const std::string first = call_of(tally.first.purpose);
  std::string second = call_of(tally.dissent.purpose);
  if (first == second) {
    const bool same_arguments = tally.first.purpose.argument == tally.dissent.purpose.argument;
    second += tally.first.purpose.root != tally.dissent.purpose.root
                  ? " but has given fdsm_step other numbers before"
              : same_arguments ? " but is at another point of it"
                               : " with another array or tiling";
  }
  return fmt::format(
      "rank {} called {} where rank {} called {}; every rank must make the same collective "
      "calls in the same order",
      tally.first.rank, first, tally.dissent.rank, second);
}

}  // namespace fdsm
