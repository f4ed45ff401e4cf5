// Between the nodes of a job. These may be lost, repeated or overtaken.
#pragma once

#include <boost/mp11/list.hpp>

#include "core/purpose.h"

namespace fdsm::msg {

/// For the sender's ranks and all that it has heard of at this meeting.
struct Arrive {
  std::uint32_t attempt = 0;
  Lane lane{};
  std::uint64_t number = 0;
  Tally tally;
};

struct Depart {
  std::uint32_t attempt = 0;
  Lane lane{};
  std::uint64_t number = 0;
  Tally whole;
};

/// To the roll call for the LaneTicket with that serial.
struct Summons {
  std::uint32_t attempt = 0;
  std::uint64_t serial = 0;
};

using Meetings = boost::mp11::mp_list<Arrive, Depart, Summons>;

}  // namespace fdsm::msg
