// Between an owner from before a reset and the steward. These travel on the numbered channel.
#pragma once

#include "core/messages/pages.h"

namespace fdsm::msg {

/// From a writer: it would own these pages again, and has these versions' bytes. A page may have several.
struct Regain {
  Subject subject;  ///< Any page of the shard.
  std::vector<VersionRun> versions;
};

/// From a writer: it would own the stored pages from this one on, as far as nobody has come for them.
struct Adopt {
  Subject subject;
  std::uint64_t most = 0;
  bool blank = false;               ///< The never-written ones instead, up to the first that is not.
  std::vector<VersionRun> named{};  ///< Or just these, in any version, of those that nobody has come for.
};

/// A grant of each of these pages, in epoch one, with no bytes, receipts, readers or queue.
struct Regained {
  enum class Kind : std::uint8_t { named, adopted, adopted_to_the_end, blank, claimed };
  Subject subject;
  std::vector<VersionRun> versions;
  Kind kind = Kind::named;
};

using Regains = boost::mp11::mp_list<Regain, Regained, Adopt>;

}  // namespace fdsm::msg
