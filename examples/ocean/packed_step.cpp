// Each rank has its tile in pages of its own, and packs its edges into strips for its neighbours.
#include "model/ice.h"
#include "step.h"

namespace ocean {
namespace {

class PackedStep final : public Step {
 public:
  PackedStep(const Plan& plan, int rank, State& state, Water& water, Team& team)
      : grid_(plan.grid),
        tile_(plan.tiles[rank]),
        state_(state),
        water_(water),
        team_(team),
        u_(tile_.box.grown(1)),
        v_(tile_.box.grown(1)),
        ice_(grid_, tile_.box, state, water.coupling(), u_, v_) {}

  void advance(int tracer, std::span<RowSums> sums, Report& report) override {
    water_.begin_step(tracer, tile_.box);
    water_.write_edges(team_.ocean_strip());
    report.spent(Phase::ocean);
    water_.take_halo(team_.exchange_ocean());
    water_.take_forcing(team_.forcing());
    report.spent(Phase::waiting);
    water_.advance(sums);
    report.spent(Phase::ocean);

    ice_.begin_step(tile_.box.grown(1));
    const std::uint64_t before = state_.header.step * ice_subcycles;
    for (std::uint64_t subcycle = before + 1; subcycle <= before + ice_subcycles; subcycle++) {
      ice_.relax_stress();
      ice_.relax_drift();
      report.spent(Phase::ice);
      write_strip(grid_, tile_.ice, team_.ice_strip(subcycle), u_, v_);
      fill_halo(grid_, tile_.ice, team_.exchange_ice(subcycle), u_, v_);
      report.spent(Phase::waiting);
    }
    ice_.end_step();
    report.spent(Phase::ice);
  }

 private:
  const Grid& grid_;
  const Tile& tile_;
  State& state_;
  Water& water_;
  Team& team_;
  Array<float> u_, v_;
  Ice ice_;
};

}  // namespace

std::unique_ptr<Step> packed_step(const Plan& plan, int rank, State& state, Water& water, Team& team) {
  return std::make_unique<PackedStep>(plan, rank, state, water, team);
}

}  // namespace ocean
