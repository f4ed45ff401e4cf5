#include "atmosphere.h"

#include <cmath>
#include <stdexcept>

namespace ocean {
namespace {

constexpr int months = 12;
constexpr double first_month = 9;  // Mid October, when both poles have ice.
constexpr double seconds_a_month = 365.0 * 86400 / months;
constexpr double air_drag = 1.2 * 1.5e-3;  // Density times drag coefficient.
constexpr double gust = 4;                 // Metres a second that monthly means leave out.
constexpr double warming_per_watt = 0.005;

}  // namespace

Air Forcing::at(double longitude, double latitude) const {
  const double x = longitude / spacing, y = std::clamp((latitude + 90) / spacing, 0.0, height - 1.0);
  const int i = static_cast<int>(x), j = std::min(static_cast<int>(y), height - 2);
  const auto across = static_cast<float>(x - i), up = static_cast<float>(y - j);
  const auto blend = [&](float Air::* part) {
    const auto along = [&](int row) {
      return std::lerp(air[row][i % width].*part, air[row][(i + 1) % width].*part, across);
    };
    return std::lerp(along(j), along(j + 1), up);
  };
  return {blend(&Air::stress_east), blend(&Air::stress_north), blend(&Air::temperature)};
}

Atmosphere::Atmosphere(const Grid& grid, const std::filesystem::path& data)
    : grid_(grid),
      wind_east_(data / "monthly_navy_winds.cdf", "UWND", Quantity::eastward_wind, Layers::months),
      wind_north_(data / "monthly_navy_winds.cdf", "VWND", Quantity::northward_wind, Layers::months),
      temperature_(data / "coads_climatology.cdf", "AIRT", Quantity::air_temperature, Layers::months),
      wet_columns_(grid.ny) {
  temperature_.fill_polar_gaps(62, -15);  // Ships took these temperatures, and ice keeps ships away.
  for (Dataset* dataset : {&wind_east_, &wind_north_, &temperature_}) dataset->fill_gaps();
  for (int j = 0; j < grid.ny; j++) {
    const double area = grid.row(j).dx * grid.dy;
    for (int i = 0; i < grid.nx; i++) {
      const int levels = grid.wet_levels(i, j);
      if (levels == 0) continue;
      wet_columns_[j]++;
      sea_area_ += area;
      sea_volume_ += area * (grid.depth[levels - 1] + grid.dz[levels - 1] / 2);
    }
  }
  if (sea_area_ == 0) throw std::runtime_error((data / "etopo20.cdf").string() + ": its relief has no sea");
}

Climate Atmosphere::climate(const RowSums* sums) const {
  Climate world;
  for (int j = 0; j < grid_.ny; j++) {
    const double weight = grid_.row(j).dx * grid_.dy * RowSums::unit;
    world.surface_temperature += static_cast<double>(sums[j].temperature) * weight / sea_area_;
    world.ice_volume += static_cast<double>(sums[j].ice) * weight;
    world.salt += static_cast<double>(sums[j].salt) * weight / sea_volume_;
  }
  return world;
}

void Atmosphere::write_forcing(std::uint64_t step, const RowSums* sums, double salt_fix,
                               Forcing& forcing) const {
  std::array<double, Forcing::height> heat_flux{}, columns{};
  for (int j = 0; j < grid_.ny; j++) {
    const long band = std::lround((grid_.latitude(j) + 90) / Forcing::spacing);
    heat_flux[band] += static_cast<double>(sums[j].heat_flux) * RowSums::unit;
    columns[band] += wet_columns_[j];
  }
  const double time = std::fmod(first_month + static_cast<double>(step) * grid_.dt / seconds_a_month, months);
  const int month = static_cast<int>(time);
  for (int j = 0; j < Forcing::height; j++) {
    const double warming = -warming_per_watt * heat_flux[j] / std::max(columns[j], 1.0);
    for (int i = 0; i < Forcing::width; i++) {
      const double longitude = i * Forcing::spacing, latitude = j * Forcing::spacing - 90;
      const auto now = [&](const Dataset& monthly) {
        return std::lerp(monthly.at(longitude, latitude, month),
                         monthly.at(longitude, latitude, (month + 1) % months), time - month);
      };
      const double u = now(wind_east_), v = now(wind_north_);
      const double drag = air_drag * std::sqrt(u * u + v * v + gust * gust);
      forcing.air[j][i] = {static_cast<float>(drag * u), static_cast<float>(drag * v),
                           static_cast<float>(now(temperature_) + warming)};
    }
  }
  forcing.salt_fix = salt_fix;
}

}  // namespace ocean
