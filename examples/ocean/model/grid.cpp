#include "grid.h"

#include <cmath>
#include <numbers>

namespace ocean {
namespace {

constexpr double metres_per_degree = 111'195;
constexpr double earth_rotation = 7.292e-5;
constexpr double narrowest = 0.35;  // Cells stop narrowing near 70 degrees, or the pole would set the step.
constexpr double fastest_signal = 25;  // Metres a second that the time step allows for.
constexpr double longest_step = 3600;
constexpr int relief_points = 1080;  // Round the globe.

// A Taylor series, because the C library's last bit depends on the processor.
double sine(double degrees) {
  const double x = degrees * std::numbers::pi / 180;
  double sum = 0, term = x;
  for (int n = 2; n < 24; n += 2) {
    sum += term;
    term *= -x * x / (n * (n + 1));
  }
  return sum;
}

double narrowing(double latitude) { return std::max(sine(90 - std::abs(latitude)), narrowest); }

// Levels are thin near the surface.
double level_top(int k, int nz) {
  const double share = static_cast<double>(k) / nz;
  return deepest_floor * (0.08 * share + 0.92 * share * share * std::sqrt(share));
}

}  // namespace

Dataset read_relief(const std::filesystem::path& data) {
  Dataset relief(data / "etopo20.cdf", "ROSE", Quantity::height);
  relief.fill_gaps();
  return relief;
}

Grid::Grid(Shape shape, const Dataset& relief) : Shape(shape), wet_levels_(world().grown(ocean_halo)) {
  const double cell_longitude = 360.0 / nx, cell_latitude = (north_edge - south_edge) / ny;
  const double dx = cell_longitude * metres_per_degree;
  dy = cell_latitude * metres_per_degree;
  dt = std::min(std::min(dx * narrowest, dy) / fastest_signal, longest_step);
  for (int j = -ocean_halo; j < ny + ocean_halo; j++) {
    const double middle = std::clamp(latitude(j), -90.0, 90.0);
    rows_.push_back({dx * narrowing(middle), dx * narrowing(middle + cell_latitude / 2),
                     2 * earth_rotation * sine(middle)});
  }
  for (int k = 0; k < nz; k++) {
    dz.push_back(level_top(k + 1, nz) - level_top(k, nz));
    depth.push_back(level_top(k, nz) + dz[k] / 2);
  }

  const int samples = std::clamp(relief_points / nx, 1, 4);
  for_each_column({-ocean_halo, nx + ocean_halo, 0, ny}, [&](int i, int j) {
    double floor = 0;
    for (int y = 0; y < samples; y++) {
      for (int x = 0; x < samples; x++) {
        floor -= relief.at(longitude(i) + ((x + 0.5) / samples - 0.5) * cell_longitude,
                           latitude(j) + ((y + 0.5) / samples - 0.5) * cell_latitude);
      }
    }
    floor /= samples * samples;
    const auto levels = std::ranges::lower_bound(depth, floor) - depth.begin();
    wet_levels_(i, j) = floor > 0 ? static_cast<std::uint8_t>(std::max<std::ptrdiff_t>(levels, 2)) : 0;
  });
}

}  // namespace ocean
