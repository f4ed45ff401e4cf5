// The library's part in fdsm_checkpoint_due.
#pragma once

#include "world/process.h"

namespace fdsm::sim {

/// `make(call)` is a Task that leaves the answer's value in `result`.
template <class Make>
Task decide_step(Process& process, Make make, const std::uint64_t& result, bool& due,
                 bool may_be_in_memory = false) {
  for (due = false; !due && !process.spend_credit();) {
    const Call ask = call::Step{may_be_in_memory};
    co_await make(ask);
    due = result == call::Step::due;
    const Call meeting = call::Barrier{{.kind = Purpose::Kind::step}};
    if (result == call::Step::first) co_await make(meeting);
  }
}

}  // namespace fdsm::sim
