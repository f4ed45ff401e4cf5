// Between the nodes of a job. These may be lost, repeated or overtaken.
#pragma once

#include <boost/mp11/list.hpp>

#include "core/types.h"

namespace fdsm::msg {

struct Arrive {
  std::uint32_t attempt = 0;
  std::uint64_t barrier = 0;
};

struct Depart {
  std::uint32_t attempt = 0;
  std::uint64_t barrier = 0;
};

using Meetings = boost::mp11::mp_list<Arrive, Depart>;

}  // namespace fdsm::msg
