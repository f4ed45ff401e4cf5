// Ranks' calls, and how they differ, in words.
#include <fmt/format.h>

#include "collective/tally.h"

namespace fdsm {

std::string call_of(const Purpose& purpose) {
  static constexpr std::array elements{"byte",    "int8",      "uint8",     "int16",  "uint16",
                                       "int32",   "uint32",    "int64",     "uint64", "float32",
                                       "float64", "complex64", "complex128"};
  static constexpr std::array reductions{"none", "sum", "min", "max"};
  switch (purpose.kind) {
    case Purpose::Kind::barrier:
      return "fdsm_barrier";
    case Purpose::Kind::allreduce:
      return fmt::format("fdsm_allreduce({} of {} {})", reductions.at(raw(purpose.reduction)),
                         purpose.argument, elements.at(raw(purpose.element)));
    case Purpose::Kind::broadcast:
      return fmt::format("fdsm_broadcast({} bytes from rank {})", purpose.argument, purpose.root);
    case Purpose::Kind::checkpoint:
      return fmt::format("fdsm_checkpoint(step {})", purpose.argument);
    case Purpose::Kind::checkpoint_start:
      return fmt::format("fdsm_checkpoint_start(step {})", purpose.argument);
    case Purpose::Kind::restore:
      return "fdsm_restore";
    case Purpose::Kind::exit:
      return "exit";
    case Purpose::Kind::tile_open:
      return "fdsm_tile_open";
    case Purpose::Kind::tile_refresh:
      return "fdsm_tile_refresh";
    case Purpose::Kind::step:
      return fmt::format("fdsm_step(step {})", purpose.argument);
  }
  return {};
}

std::string call_again(const Purpose& purpose) {
  return call_of(purpose) + " timed out; call it again to finish it";
}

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
    second += same_arguments ? " but is at another point of it" : " with another array or tiling";
  }
  return fmt::format(
      "rank {} called {} where rank {} called {}; every rank must make the same collective "
      "calls in the same order",
      tally.first.rank, first, tally.dissent.rank, second);
}

}  // namespace fdsm
