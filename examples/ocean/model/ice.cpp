#include "ice.h"

#include <cmath>

namespace ocean {
namespace {

constexpr double ice_density = 900;
constexpr double ice_strength = 27'500;  // N/m2.
constexpr double water_drag = 0.6;       // N/m2 for each m/s.
constexpr double thinnest = 1e-4;        // Metres. Less than this has melted.
constexpr float creep = 3e-7F;           // Strain rate, 1/s, below which the ice is viscous.
constexpr float patience = 30;           // A subcycle goes 1/patience of the way to the balance of forces.

}  // namespace

Ice::Ice(const Grid& grid, const Box& tile, State& state, Coupling water, Array<float>& u, Array<float>& v)
    : grid_(grid),
      tile_(tile),
      state_(state),
      water_(water),
      cells_{tile.west, tile.east + 1, tile.south, tile.north + 1},
      u_(u),
      v_(v),
      strength_(cells_),
      stress_xx_(cells_),
      stress_yy_(cells_),
      stress_xy_(cells_),
      push_u_(tile),
      push_v_(tile),
      lightness_(tile),
      keep_(tile),
      turn_(tile) {}

void Ice::begin_step(const Box& box) {
  const Array<Surface>& old = water_.old_surface;
  for_each_column(box, [&](int i, int j) {
    u_(i, j) = old(i, j).ice_u;
    v_(i, j) = old(i, j).ice_v;
  });
  for_each_column(cells_, [&](int i, int j) {
    const double thickness = old(i, j).ice;
    strength_(i, j) = static_cast<float>(ice_strength * thickness * std::min(thickness, 1.0));
    stress_xx_(i, j) = stress_yy_(i, j) = stress_xy_(i, j) = 0;
  });
  for_each_column(tile_, [&](int i, int j) {
    if (std::min({grid_.wet_levels(i, j), grid_.wet_levels(i + 1, j), grid_.wet_levels(i, j + 1),
                  grid_.wet_levels(i + 1, j + 1)}) == 0) {
      return;
    }
    const double thickness =
        (old(i, j).ice + old(i + 1, j).ice + old(i, j + 1).ice + old(i + 1, j + 1).ice) / 4;
    const double lightness = grid_.dt / (ice_density * std::max(thickness, 0.1));
    const double water_u = (water_.eastward(i, j) + water_.eastward(i, j + 1)) / 2;
    const double water_v = (water_.northward(i, j) + water_.northward(i + 1, j)) / 2;
    const Air& air = water_.air(i, j);
    const double hold = patience + 1 + lightness * water_drag, spin = grid_.dt * grid_.row(j).coriolis;
    push_u_(i, j) =
        static_cast<float>(u_(i, j) + lightness * (air.stress_east + water_drag * water_u) - spin * water_v);
    push_v_(i, j) =
        static_cast<float>(v_(i, j) + lightness * (air.stress_north + water_drag * water_v) + spin * water_u);
    lightness_(i, j) = static_cast<float>(lightness);
    keep_(i, j) = static_cast<float>(hold / (hold * hold + spin * spin));
    turn_(i, j) = static_cast<float>(spin / (hold * hold + spin * spin));
  });
}

void Ice::relax_stress() {
  for_each_row(cells_, [&](int j) { relax_stress(j); });
}

void Ice::relax_drift() {
  for_each_row(tile_, [&](int j) { relax_drift(j); });
}

void Ice::relax_stress(int j) {
  const auto per_dx = static_cast<float>(0.5 / grid_.row(j).dx), per_dy = static_cast<float>(0.5 / grid_.dy);
  const int west = cells_.west, width = cells_.east - west;
  const float *u_north = &u_(west, j), *u_south = &u_(west, j - 1);
  const float *v_north = &v_(west, j), *v_south = &v_(west, j - 1), *strength = &strength_(west, j);
  float *xx = &stress_xx_(west, j), *yy = &stress_yy_(west, j), *xy = &stress_xy_(west, j);
#pragma omp simd
  for (int n = 0; n < width; n++) {
    const float du_dx = per_dx * (u_north[n] + u_south[n] - u_north[n - 1] - u_south[n - 1]);
    const float dv_dx = per_dx * (v_north[n] + v_south[n] - v_north[n - 1] - v_south[n - 1]);
    const float du_dy = per_dy * (u_north[n] + u_north[n - 1] - u_south[n] - u_south[n - 1]);
    const float dv_dy = per_dy * (v_north[n] + v_north[n - 1] - v_south[n] - v_south[n - 1]);
    const float divergence = du_dx + dv_dy, tension = du_dx - dv_dy, shear = du_dy + dv_dx;
    const float strain = std::sqrt(divergence * divergence + (tension * tension + shear * shear) / 4);
    const float viscosity = strength[n] / (2 * (strain + creep));
    xx[n] += (viscosity * (divergence - strain + tension / 4) - xx[n]) * (1 / patience);
    yy[n] += (viscosity * (divergence - strain - tension / 4) - yy[n]) * (1 / patience);
    xy[n] += (viscosity * shear / 4 - xy[n]) * (1 / patience);
  }
}

void Ice::relax_drift(int j) {
  const auto per_dx = static_cast<float>(0.5 / grid_.row(j).dx_north),
             per_dy = static_cast<float>(0.5 / grid_.dy);
  const int west = tile_.west, width = tile_.east - west, up = cells_.east - cells_.west;
  const float *xx = &stress_xx_(west, j), *yy = &stress_yy_(west, j), *xy = &stress_xy_(west, j);
  const float *push_u = &push_u_(west, j), *push_v = &push_v_(west, j), *lightness = &lightness_(west, j);
  const float *keep = &keep_(west, j), *turn = &turn_(west, j);
  float *u = &u_(west, j), *v = &v_(west, j);
  const auto d_dx = [=](const float* at) { return per_dx * (at[1] + at[up + 1] - at[0] - at[up]); };
  const auto d_dy = [=](const float* at) { return per_dy * (at[up] + at[up + 1] - at[0] - at[1]); };
#pragma omp simd
  for (int n = 0; n < width; n++) {
    const float east = patience * u[n] + push_u[n] + lightness[n] * (d_dx(xx + n) + d_dy(xy + n));
    const float north = patience * v[n] + push_v[n] + lightness[n] * (d_dx(xy + n) + d_dy(yy + n));
    // Adding zero turns the -0 that a coast can give into the +0 that a neighbour's halo holds for land.
    u[n] = keep[n] * east + turn[n] * north + 0.0F;
    v[n] = keep[n] * north - turn[n] * east + 0.0F;
  }
}

void Ice::end_step() {
  const Array<Surface>& old = water_.old_surface;
  const auto flow_east = [&](int i, int j) {
    const double speed = (u_(i, j) + u_(i, j - 1)) / 2;
    return grid_.dy * speed * old(speed > 0 ? i : i + 1, j).ice;
  };
  const auto flow_north = [&](int i, int j) {
    const double speed = (v_(i, j) + v_(i - 1, j)) / 2;
    return grid_.row(j).dx_north * speed * old(i, speed > 0 ? j : j + 1).ice;
  };
  for_each_column(tile_, [&](int i, int j) {
    if (grid_.wet_levels(i, j) == 0) return;
    Surface& surface = state_.surface(i, j);
    const double inflow = flow_east(i - 1, j) - flow_east(i, j) + flow_north(i, j - 1) - flow_north(i, j);
    surface.ice += grid_.dt * inflow / (grid_.row(j).dx * grid_.dy);
    if (surface.ice < thinnest) surface.ice = 0;
    surface.ice_u = u_(i, j);
    surface.ice_v = v_(i, j);
  });
}

}  // namespace ocean
