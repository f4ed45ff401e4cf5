// The model's world: a longitude-latitude grid, its levels, its time step and its sea floor.
#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

#include "array.h"
#include "dataset.h"

namespace ocean {

constexpr int ocean_halo = 4;
constexpr int max_levels = 200;
constexpr double west_edge = 20, south_edge = -80, north_edge = 90;  // Degrees. The grid wraps in longitude.
constexpr double deepest_floor = 5000;                               // Metres.

struct Shape {
  int nx = 0, ny = 0, nz = 0;
  bool operator==(const Shape&) const = default;
};

struct Row {
  double dx;        // Width of a cell, in metres.
  double dx_north;  // Width of its north face.
  double coriolis;  // 1/s.
};

// Height above sea level, in metres.
Dataset read_relief(const std::filesystem::path& data);

class Grid : public Shape {
 public:
  Grid(Shape shape, const Dataset& relief);

  Box world() const { return {0, nx, 0, ny}; }
  // These take halo indices too. Beyond the north and south edges all is land.
  int wrapped(int i) const { return (i + nx) % nx; }
  double longitude(int i) const { return west_edge + (wrapped(i) + 0.5) * 360 / nx; }
  double latitude(int j) const { return south_edge + (j + 0.5) * (north_edge - south_edge) / ny; }
  int wet_levels(int i, int j) const { return wet_levels_(i, j); }
  const Row& row(int j) const { return rows_[j + ocean_halo]; }

  double dy;                  // Metres.
  double dt;                  // Seconds a step.
  std::vector<double> dz;     // Thickness of each level.
  std::vector<double> depth;  // Of each level's middle.

 private:
  Array<std::uint8_t> wet_levels_;
  std::vector<Row> rows_;
};

}  // namespace ocean
