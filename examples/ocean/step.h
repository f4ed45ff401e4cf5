// One step of the water and the ice, with the exchanges between ranks. Each layout has its own.
#pragma once

#include <memory>

#include "model/water.h"
#include "report.h"
#include "team.h"

namespace ocean {

class Step {
 public:
  virtual ~Step() = default;
  // Rank 0 has written the forcing. The ranks must meet before the next call.
  virtual void advance(int tracer, std::span<RowSums> sums, Report& report) = 0;
};

std::unique_ptr<Step> packed_step(const Plan& plan, int rank, State& state, Water& water, Team& team);
std::unique_ptr<Step> global_step(const Plan& plan, int rank, State& state, Water& water, Team& team);

}  // namespace ocean
