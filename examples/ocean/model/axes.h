// Finds a variable's axes, whatever their order and direction in the file.
#pragma once

#include <cstdint>
#include <optional>

#include "netcdf_file.h"

namespace ocean {

enum class Layers : std::uint8_t {
  none,
  months,  // January to December, from the file's first twelve times.
  depths,  // In metres, from the surface down.
};

struct Axis {
  std::size_t dimension = 0;         // Which of the variable's it is.
  std::vector<double> points;        // Rising.
  std::vector<std::size_t> indices;  // Of each point in the file.
};

struct Axes {
  // Throws if the variable has others, except those of one point.
  Axes(const NetcdfFile& file, const std::string& variable, Layers wanted);

  Axis longitude, latitude;
  std::optional<Axis> layer;
};

}  // namespace ocean
