// Between a tenant and a keeper, about versions. These may be lost, repeated or overtaken.
#pragma once

#include <boost/mp11/list.hpp>

#include "core/extent.h"
#include "core/version_runs.h"

namespace fdsm::msg {

/// A keeper takes or refuses it whole.
struct Save {
  std::uint64_t number = 0;
  Extent extent;
  bool background = false;  ///< Nobody waits for it, so it is not worth a sync of its own.
};

struct Saved {
  Incarnation saver{};  ///< Its successor counts from the start again.
  std::uint64_t number = 0;
};

/// Some save is stuck, so the sender's batches no longer say which later ones have reached three keepers.
struct Unsettled {
  std::uint64_t below = 0;             ///< Its saves with lower numbers have,
  std::vector<std::uint64_t> numbers;  ///< but for these, which are in order.
};

/// Versions that are on three other keepers, so that the receiver can drop those which they replace.
struct SavedElsewhere {
  std::vector<VersionRun> versions;
};

struct Fetch {
  PageId page{};
  Version version;
  bool to_mend = false;
};

struct Fetched {
  enum class Kind : std::uint8_t { found, absent, superseded };
  PageId page{};
  Version version;
  bool to_mend = false;
  Kind kind = Kind::absent;
  Body body;
};

using Saves = boost::mp11::mp_list<Save, Saved, Unsettled, SavedElsewhere, Fetch, Fetched>;

}  // namespace fdsm::msg
