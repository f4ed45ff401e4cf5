// What a variable measures, and the units that published files give it in.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "netcdf_file.h"

namespace ocean {

// The model has them in metres upwards, metres from the surface with either sign, degrees Celsius, parts per
// thousand, metres a second and degrees.
enum class Quantity : std::uint8_t {
  height,
  depth,
  air_temperature,
  water_temperature,
  salinity,
  eastward_wind,
  northward_wind,
  longitude,
  latitude,
};

// In lower case, without spaces and other marks that vary: "Deg C" and "deg_c" are both "degc".
std::string plain_spelling(std::string_view text);

class Conversion {
 public:
  // A variable that names no unit is taken to be in the model's. Throws if it names one that is not known,
  // if its standard name is another quantity's, or if that contradicts its `positive`.
  Conversion(const NetcdfFile& file, std::string variable, Quantity quantity);

  // Throws if the Earth has no such value, as when a unit or a fill value is not declared. NaN passes.
  double operator()(double value) const;
  // Takes all the converted values. Throws if together they leave their meaning in doubt.
  void check_whole(std::span<const float> values) const;

 private:
  void read_unit();
  void read_meaning();
  [[nodiscard]] double stored(double converted) const { return (converted - offset_) / scale_; }
  [[nodiscard]] std::optional<float> undeclared_mark(std::span<const float> values) const;

  const NetcdfFile& file_;
  std::string variable_;
  Quantity quantity_;
  double scale_ = 1, offset_ = 0;
  bool has_unit_ = false;
};

}  // namespace ocean
