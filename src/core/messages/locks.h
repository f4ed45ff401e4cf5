// Between tenants, about locks. These travel on the numbered channel.
#pragma once

#include <boost/mp11/list.hpp>

#include "core/layout.h"
#include "core/messages/pages.h"

namespace fdsm::msg {

struct LockRequest {
  enum class Kind : std::uint8_t { acquire, reclaim, release, cancel, abandon };
  Generation generation{};
  Kind kind = Kind::acquire;
  LockName name;
  std::uint64_t ticket = 0;
  Duration waited{};           ///< Keeps a waiter's place in line across a reset.
  std::vector<Moved> changed;  ///< With a release: the pages that the section wrote. Only a hint.
};

/// The receiver is about to get the lock, and will probably write these pages. Only a hint.
struct Upcoming {
  std::uint64_t ticket = 0;
  std::vector<Moved> pages;
};

struct LockReply {
  enum class Kind : std::uint8_t { held, held_after_death, lost, released };
  Generation generation{};
  Kind kind = Kind::held;
  LockName name;
  std::uint64_t ticket = 0;
};

using Locks = boost::mp11::mp_list<LockRequest, Upcoming, LockReply>;

}  // namespace fdsm::msg
