// What a variable measures, and the units that published files give it in.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "netcdf_file.h"

namespace ocean {

// The model has them in metres upwards, metres downwards, degrees Celsius, parts per thousand and metres a
// second.
enum class Quantity : std::uint8_t { height, depth, temperature, salinity, speed };

// In lower case, without spaces and other marks that vary: "Deg C" and "deg_c" are both "degc".
std::string plain_spelling(std::string_view text);

class Conversion {
 public:
  // A variable that names no unit is taken to be in the model's. Throws if it names one that is not known.
  Conversion(const NetcdfFile& file, std::string variable, Quantity quantity);

  // Throws if the Earth has no such value, as when a unit or a fill value is not declared. NaN passes.
  double operator()(double value) const;

 private:
  const NetcdfFile& file_;
  std::string variable_;
  Quantity quantity_;
  double scale_ = 1, offset_ = 0;
};

}  // namespace ocean
