// One variable of a NetCDF file, on a regular grid that covers the globe.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "axes.h"
#include "units.h"

namespace ocean {

class Dataset {
 public:
  // Reads a variable, in the model's units. Throws, naming the file and the cause, if the file is missing or
  // unsuitable.
  Dataset(const std::filesystem::path& file, const std::string& variable, Quantity quantity,
          Layers layers = Layers::none);

  // Gives `value` to the gaps poleward of a latitude.
  void fill_polar_gaps(double latitude, float value);
  // Gives every gap the mean of its neighbours, working inwards from the measurements.
  void fill_gaps();

  // Bilinear, in degrees. Gaps must have been filled.
  double at(double longitude, double latitude, int layer = 0) const;
  // The depth or month of each layer, rising.
  const std::vector<double>& layers() const { return layers_; }

 private:
  void fill_layer(float* values) const;

  std::vector<double> layers_;
  std::vector<float> values_;  // NaN in gaps.
  int width_ = 0, height_ = 0;
  int period_ = 0;  // Columns in 360 degrees; a file may repeat its first.
  double west_ = 0, south_ = 0, longitude_step_ = 0, latitude_step_ = 0;
};

}  // namespace ocean
