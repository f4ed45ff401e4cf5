// The step as one would write it for threads. Every field is one array of the whole world, ranks read their
// neighbours' cells where they lie, and nothing is aligned to pages. The ice is cut unlike the water.
#include "model/ice.h"
#include "step.h"

namespace ocean {
namespace {

// Ice costs the same everywhere, so it is cut into equal bands of latitude.
Box ice_tile(const Grid& grid, int rank, int ranks) {
  const int bands = std::min(ranks, grid.ny), band = rank % bands;
  const int place = rank / bands, in_band = (ranks - band + bands - 1) / bands;
  return {grid.nx * place / in_band, grid.nx * (place + 1) / in_band, grid.ny * band / bands,
          grid.ny * (band + 1) / bands};
}

class GlobalStep final : public Step {
 public:
  GlobalStep(const Plan& plan, int rank, State& state, Water& water, Team& team)
      : grid_(plan.grid),
        state_(state),
        water_(water),
        team_(team),
        box_(ice_tile(grid_, rank, plan.setup.ranks)),
        eastward_(shared<double>(0)),
        northward_(shared<double>(1)),
        u_(shared<float>(2)),
        v_(shared<float>(3)),
        old_surface_(box_.grown(1)),
        air_(box_),
        ice_(grid_, box_, state, {old_surface_, air_, eastward_, northward_}, u_, v_) {}

  void advance(int tracer, std::span<RowSums> sums, Report& report) override {
    water_.begin_step(tracer, state_.tile.grown(ocean_halo));
    for_each_column(box_.grown(1), [&](int i, int j) {
      if (grid_.wet_levels(i, j) > 0) old_surface_(i, j) = state_.surface(grid_.wrapped(i), j);
    });
    meet(report, Phase::ocean);

    const Forcing& forcing = team_.forcing();
    water_.take_forcing(forcing);
    water_.advance(sums);
    const Coupling currents = water_.coupling();
    for_each_column(state_.tile, [&](int i, int j) {
      eastward_(i, j) = currents.eastward(i, j);
      northward_(i, j) = currents.northward(i, j);
    });
    wrap(state_.tile, northward_);
    meet(report, Phase::ocean);

    for_each_column(box_,
                    [&](int i, int j) { air_(i, j) = forcing.at(grid_.longitude(i), grid_.latitude(j)); });
    ice_.begin_step(box_);
    publish_drift(report);
    for (int subcycle = 0; subcycle < ice_subcycles; subcycle++) {
      ice_.relax_stress();
      meet(report, Phase::ice);
      ice_.relax_drift();
      publish_drift(report);
    }
    ice_.end_step();
    report.spent(Phase::ice);
  }

 private:
  template <class T>
  Array<T> shared(int index) const {
    return {grid_.world().grown(1), 1, state_.memory + state_.layout.plane(index)};
  }

  // Repeats the first and last longitudes in the rim on the other side.
  template <class T>
  void wrap(const Box& box, Array<T>& array) const {
    for (int j = box.south; j < box.north; j++) {
      if (box.west == 0) array(grid_.nx, j) = array(0, j);
      if (box.east == grid_.nx) array(-1, j) = array(grid_.nx - 1, j);
    }
  }

  void publish_drift(Report& report) {
    wrap(box_, u_);
    wrap(box_, v_);
    meet(report, Phase::ice);
  }

  void meet(Report& report, Phase ended) {
    report.spent(ended);
    team_.barrier();
    report.spent(Phase::waiting);
  }

  const Grid& grid_;
  State& state_;
  Water& water_;
  Team& team_;
  Box box_;  // Of the ice.
  Array<double> eastward_, northward_;
  Array<float> u_, v_;
  Array<Surface> old_surface_;
  Array<Air> air_;
  Ice ice_;
};

}  // namespace

std::unique_ptr<Step> global_step(const Plan& plan, int rank, State& state, Water& water, Team& team) {
  return std::make_unique<GlobalStep>(plan, rank, state, water, team);
}

}  // namespace ocean
