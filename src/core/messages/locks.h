// Between tenants, about locks. These travel on the numbered channel.
#pragma once

#include <boost/mp11/list.hpp>

#include "core/layout.h"
#include "core/messages/pages.h"

namespace fdsm {

/// What a holder did under its lock. Only a hint.
struct SectionReport {
  std::vector<msg::Moved> changed;  ///< The pages that it wrote.
  bool brief = false;               ///< It could have kept them from the next holder throughout.
};

namespace msg {

struct LockRequest {
  /// `park` is a `cancel` that keeps the place in line, until the same ticket acquires again.
  enum class Kind : std::uint8_t { acquire, reclaim, release, cancel, abandon, park };
  Generation generation{};
  Kind kind = Kind::acquire;
  LockName name;
  std::uint64_t ticket = 0;
  Duration waited{};           ///< Keeps a waiter's place in line across a reset.
  SectionReport section;       ///< With a release.
  bool yields = false;         ///< It waits for those who are parked ahead of it.
  std::uint32_t interval = 0;  ///< The sender's. The steward may not know that a checkpoint has begun.
  bool tries = false;          ///< As in call::Lock.
};

/// The receiver is about to get the lock, and will probably write these pages. Only a hint.
struct Upcoming {
  std::uint64_t ticket = 0;
  std::vector<Moved> pages;
  bool early = false;     ///< Another has only just got it, and keeps the pages until it unlocks.
  bool followed = false;  ///< The receiver is that other.
};

struct LockReply {
  enum class Kind : std::uint8_t { held, held_after_death, lost, released, parked, taken };
  Generation generation{};
  Kind kind = Kind::held;
  LockName name;
  std::uint64_t ticket = 0;
};

using Locks = boost::mp11::mp_list<LockRequest, Upcoming, LockReply>;

}  // namespace msg
}  // namespace fdsm
