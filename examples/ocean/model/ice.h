// Sea ice: a viscous-plastic sheet, whose drift is found by many cheap subcycles (modified EVP, on a B grid).
#pragma once

#include "state.h"
#include "water.h"

namespace ocean {

constexpr int ice_subcycles = 120;

class Ice {
 public:
  // `u` and `v` are for the drift, and reach a cell beyond the tile.
  Ice(const Grid& grid, const Box& tile, State& state, Coupling water, Array<float>& u, Array<float>& v);

  // Sets the drift within `box` to that of the old surface.
  void begin_step(const Box& box);
  // A subcycle is these two. The first reads the neighbours' drift, and the second changes the tile's.
  void relax_stress();
  void relax_drift();
  // Lets the drift carry the ice.
  void end_step();

 private:
  void relax_stress(int j);
  void relax_drift(int j);

  const Grid& grid_;
  Box tile_;
  State& state_;
  Coupling water_;
  Box cells_;  // Those around the tile's corners.
  Array<float>&u_, &v_;
  Array<float> strength_, stress_xx_, stress_yy_, stress_xy_;
  // Constant within a step: the change of speed from wind and water, and from a unit of stress, and the
  // inverse of the implicit drag and Coriolis terms, which is zero on a coast.
  Array<float> push_u_, push_v_, lightness_, keep_, turn_;
};

}  // namespace ocean
