// One seed's whole run: a cluster, a workload, some weather, and the checks that follow.
#pragma once

#include "world/world.h"

namespace fdsm::sim {

enum class Weather : std::uint8_t {
  calm,         ///< Nothing fails, so nobody may be fenced or evicted.
  one_failure,  ///< One host fails, and the others' waits must stay within the bound.
  overload,     ///< Nothing fails, but everything is slow and nodes stall. Nobody may be fenced.
  spares_fail,  ///< Hosts without ranks fail again and again, which must end no attempt.
  storm,
  wear,  ///< Disks rot, die and go back in time, and shards move far. No seed chooses it.
};
enum class Load : std::uint8_t { clients, job, lifetime, steps };

/// The seed chooses whatever is left empty.
struct Options {
  std::optional<std::size_t> hosts;
  std::optional<Weather> weather;
  std::optional<Load> load;
  bool trace = false;
};

struct Verdict {
  std::optional<std::string> violation;
  Tally tally;
};

[[nodiscard]] Verdict run_trial(std::uint64_t seed, const Options& options);

}  // namespace fdsm::sim
