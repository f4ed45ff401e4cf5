// Between an owner from before a reset and the steward. These travel on the numbered channel.
#pragma once

#include "core/messages/pages.h"

namespace fdsm::msg {

/// From a writer: it would own these pages again, and has these versions' bytes. A page may have several.
struct Regain {
  Subject subject;  ///< Any page of the shard.
  std::vector<VersionRun> versions;
};

/// A grant of each of these pages, in epoch one, with no bytes, receipts, readers or queue.
struct Regained {
  Subject subject;
  std::vector<VersionRun> versions;
};

using Regains = boost::mp11::mp_list<Regain, Regained>;

}  // namespace fdsm::msg
