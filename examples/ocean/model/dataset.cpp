#include "dataset.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

namespace ocean {
namespace {

constexpr std::size_t most_values = 1'000'000'000;

double even_step(const NetcdfFile& file, const std::vector<double>& points) {
  const double step = (points.back() - points.front()) / static_cast<double>(points.size() - 1);
  for (std::size_t n = 1; n < points.size(); n++) {
    if (!(std::abs(points[n] - points[n - 1] - step) < 0.01 * step))
      file.refuse("its grid is not evenly spaced");
  }
  return step;
}

}  // namespace

Dataset::Dataset(const std::filesystem::path& path, const std::string& name, Quantity quantity,
                 Layers layers) {
  const NetcdfFile file(path);
  const auto [longitude, latitude, layer] = Axes(file, name, layers);
  layers_ = layer ? layer->points : std::vector{0.0};
  width_ = static_cast<int>(longitude.points.size());
  height_ = static_cast<int>(latitude.points.size());
  west_ = longitude.points.front();
  south_ = latitude.points.front();
  longitude_step_ = even_step(file, longitude.points);
  latitude_step_ = even_step(file, latitude.points);
  const double period = std::round(360 / longitude_step_);
  if (period < 2 || period > width_ || south_ > -75 || latitude.points.back() < 75) {
    file.refuse(name + " does not cover the globe");
  }
  period_ = static_cast<int>(period);
  const std::size_t area = static_cast<std::size_t>(width_) * height_;
  if (area * layers_.size() > most_values)
    file.refuse(fmt::format("{} has more than {} values", name, most_values));

  const Conversion convert(file, name, quantity);
  std::vector<std::size_t> start(file.dimensions(name).size()), count(start.size(), 1);
  count[longitude.dimension] = width_;
  count[latitude.dimension] = height_;
  const bool by_rows = latitude.dimension < longitude.dimension;
  values_.reserve(area * layers_.size());
  for (std::size_t n = 0; n < layers_.size(); n++) {
    if (layer) start[layer->dimension] = layer->indices[n];
    const std::vector<double> stored = file.read(name, start, count);
    if (std::ranges::all_of(stored, [](double value) { return std::isnan(value); })) {
      // Atlases have levels below the deepest measurement.
      if (layers != Layers::depths || n < 2)
        file.refuse(fmt::format("{} has no values in layer {}", name, n));
      layers_.resize(n);
      break;
    }
    for (const std::size_t j : latitude.indices) {
      for (const std::size_t i : longitude.indices)
        values_.push_back(static_cast<float>(convert(stored[by_rows ? j * width_ + i : i * height_ + j])));
    }
  }
  convert.check_whole(values_);
}

void Dataset::fill_polar_gaps(double latitude, float value) {
  for (std::size_t n = 0; n < values_.size(); n++) {
    const int row = static_cast<int>(n / width_ % height_);
    if (std::isnan(values_[n]) && std::abs(south_ + row * latitude_step_) > latitude) values_[n] = value;
  }
}

void Dataset::fill_gaps() {
  for (std::size_t layer = 0; layer < layers_.size(); layer++) fill_layer(&values_[layer * width_ * height_]);
}

void Dataset::fill_layer(float* values) const {
  const auto neighbours = [&](int n) {
    const int i = n % width_, j = n / width_;
    return std::array{j * width_ + (i + 1) % width_, j * width_ + (i + width_ - 1) % width_,
                      std::min(j + 1, height_ - 1) * width_ + i, std::max(j - 1, 0) * width_ + i};
  };
  std::vector<int> queue;
  std::vector<bool> queued(static_cast<std::size_t>(width_) * height_);
  const auto queue_gaps_beside = [&](int n) {
    for (const int next : neighbours(n)) {
      if (!std::isnan(values[next]) || queued[next]) continue;
      queued[next] = true;
      queue.push_back(next);
    }
  };
  for (int n = 0; n < width_ * height_; n++) {
    if (!std::isnan(values[n])) queue_gaps_beside(n);
  }
  for (std::size_t done = 0; done < queue.size(); done++) {
    const int gap = queue[done];
    float sum = 0, count = 0;
    for (const int next : neighbours(gap)) {
      if (std::isnan(values[next])) continue;
      sum += values[next];
      count++;
    }
    values[gap] = sum / count;
    queue_gaps_beside(gap);
  }
}

double Dataset::at(double longitude, double latitude, int layer) const {
  const double x = (longitude - west_) / longitude_step_, left = std::floor(x);
  const double y = std::clamp((latitude - south_) / latitude_step_, 0.0, height_ - 1.0);
  const int i = (static_cast<int>(left) % period_ + period_) % period_, next = (i + 1) % period_;
  const int j = std::min(static_cast<int>(y), height_ - 2);
  const float* south = &values_[(static_cast<std::size_t>(layer) * height_ + j) * width_];
  const float* north = south + width_;
  return std::lerp(std::lerp(double{south[i]}, double{south[next]}, x - left),
                   std::lerp(double{north[i]}, double{north[next]}, x - left), y - j);
}

}  // namespace ocean
