// Lists of hosts, as Open MPI, MPICH, Slurm, LSF, PBS and Grid Engine write them.
#pragma once

#include "config/config.h"

namespace fdsm::launch {

struct ListedHost {
  std::string name;
  unsigned slots = 0;  ///< One node each.
  std::string domain;  ///< See HostConfig.
  bool operator==(const ListedHost&) const = default;
};
/// In the order of first mention. A repeated name adds to that host's slots.
using HostList = std::vector<ListedHost>;

/// Takes `name`, `name slots=4 domain=rack1`, `name:4`, `name 4`, `a,b` and `n[001-400,405]`. A host without
/// a count gets `default_slots`, and at least one. `origin` names the text in errors, which also give the
/// line.
[[nodiscard]] Result<HostList> parse_host_list(std::string_view text, const std::string& origin,
                                               unsigned default_slots);

/// A node for each slot, and more in turn until there are five. A host's nodes take the ports after
/// `base_port`.
[[nodiscard]] Result<std::vector<HostConfig>> nodes_for(const HostList& hosts, const std::string& suffix,
                                                        std::uint16_t base_port);

}  // namespace fdsm::launch
