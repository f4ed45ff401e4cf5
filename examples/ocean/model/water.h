// The layered ocean: hydrostatic, on a C grid, with upwind transport. Eastward and northward currents lie on
// a cell's east and north faces.
#pragma once

#include <filesystem>
#include <span>

#include "atmosphere.h"
#include "halo.h"
#include "state.h"

namespace ocean {

// What the ice needs, a cell beyond its tile too: the surface before the step, the weather, and the currents
// after it.
struct Coupling {
  const Array<Surface>& old_surface;
  const Array<Air>& air;
  const Array<double>&eastward, &northward;
};

class Water {
 public:
  Water(const Grid& grid, const Tile& tile, State& state);

  // Fills the state with a sea at rest, at its measured temperatures and salinities.
  void start(const std::filesystem::path& data, const Forcing& forcing);

  // A step is these in order. Since a tile reads only copies of the old fields, it updates the state in
  // place. The first copies `box` from the state. If that leaves out the halo, the next two bring it in
  // strips.
  void begin_step(int tracer, const Box& box);
  void write_edges(std::byte* strip) const;
  void take_halo(Inbox inbox);
  void take_forcing(const Forcing& forcing);
  void advance(std::span<RowSums> sums);  // One for each of the tile's rows.

  Coupling coupling() const { return {surface_, air_, new_u_, new_v_}; }

 private:
  struct Face {
    const Array<double>& old;
    int east, north;  // Towards the cell across the face.
    double length;    // From middle to middle of the two cells.
    double coriolis;
    double wind_stress;
  };
  void find_pressure(int i, int j);
  void accelerate(int i, int j, const Face& face, const Array<double>& crossing, double* next) const;
  void transport(int i, int j);
  void meet_air(int i, int j, RowSums& sums);

  const Grid& grid_;
  const Tile& tile_;
  State& state_;
  int tracer_field_ = first_tracer;
  double salt_fix_ = 0;
  Array<Surface> surface_;
  Array<Air> air_;
  Array<double> u_, v_, temperature_, salinity_, tracer_, pressure_, new_u_, new_v_;
  // Shares of a level that are swapped with the level above, and below, in one step.
  struct Mixing {
    std::vector<double> above, below;
  };
  Mixing mixing(double diffusivity) const;
  Mixing friction_, stirring_, convection_;
};

}  // namespace ocean
