// The counters behind the summary at the end of a run.
#pragma once

#include <map>

#include "config/config.h"
#include "job/record.h"

namespace fdsm::launch {

class Tally {
 public:
  /// Notes where the counters of nodes that ran before the job stand.
  Tally(ClusterFolder folder, const job::NodeSet& adopted)
      : folder_(std::move(folder)), before_(read(adopted)) {}

  /// What these nodes have done since, or since they last started.
  [[nodiscard]] std::string describe(const job::NodeSet& nodes) const;

 private:
  static constexpr auto names = std::to_array<std::string_view>(
      {"demand_faults", "wait_ns", "pages_fetched", "saves", "pages_dropped"});
  struct Reading {
    int pid = 0;
    std::array<std::uint64_t, names.size()> counts{};
  };

  [[nodiscard]] std::map<NodeId, Reading> read(const job::NodeSet& nodes) const;

  ClusterFolder folder_;
  std::map<NodeId, Reading> before_;
};

}  // namespace fdsm::launch
