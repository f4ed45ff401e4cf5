#include "water.h"

#include <array>
#include <cmath>

namespace ocean {
namespace {

constexpr double water_density = 1025, heat_capacity = 4.1e6;   // kg/m3, J/m3/K.
constexpr double freezing_point = -1.8, ice_latent_heat = 3e8;  // Celsius, J/m3.
constexpr double air_conductance = 40, ice_conductivity = 2;    // W/m2/K, W/m/K.
constexpr double bottom_drag = 1e-3;                            // m/s.
constexpr double top_speed = 2.5;                               // m/s.
constexpr double level_of_no_motion = 1500;                     // Metres.

using Column = std::array<double, max_levels + 1>;

// The upward force on a kilogram. Cold water hardly expands.
double buoyancy(double celsius, double salt) {
  return 9.81 * ((5.5e-5 + 5e-6 * celsius) * celsius - 7.8e-4 * (salt - 35));
}

double at_depth(const Dataset& dataset, double longitude, double latitude, double depth) {
  const std::vector<double>& depths = dataset.layers();
  const int below =
      static_cast<int>(std::lower_bound(depths.begin() + 1, depths.end() - 1, depth) - depths.begin());
  const double share =
      std::clamp((depth - depths[below - 1]) / (depths[below] - depths[below - 1]), 0.0, 1.0);
  return std::lerp(dataset.at(longitude, latitude, below - 1), dataset.at(longitude, latitude, below), share);
}

// Each tracer is a dye that enters the sea around a latitude of its own.
double dye(int field, double latitude) {
  const double distance = (latitude - (field * 37 % 150 - 75)) / 10;
  return 1 / (1 + distance * distance);
}

// The largest rate at which a signal may cross this row's cells, squared.
double grid_frequency(const Grid& grid, int j) {
  return 1 / (grid.row(j).dx * grid.row(j).dx) + 1 / (grid.dy * grid.dy);
}

std::int64_t fixed(double value) { return static_cast<std::int64_t>(value / RowSums::unit); }

Array<double> with_halo(const Grid& grid, const Tile& tile) {
  return Array<double>(tile.box.grown(ocean_halo), grid.nz);
}

}  // namespace

Water::Water(const Grid& grid, const Tile& tile, State& state)
    : grid_(grid),
      tile_(tile),
      state_(state),
      surface_(tile.box.grown(ocean_halo)),
      air_(tile.box.grown(ocean_halo)),
      u_(with_halo(grid, tile)),
      v_(with_halo(grid, tile)),
      temperature_(with_halo(grid, tile)),
      salinity_(with_halo(grid, tile)),
      tracer_(with_halo(grid, tile)),
      pressure_(with_halo(grid, tile)),
      new_u_(with_halo(grid, tile)),
      new_v_(with_halo(grid, tile)),
      friction_(mixing(2e-2)),
      stirring_(mixing(1e-4)),
      convection_(mixing(1)) {}

Water::Mixing Water::mixing(double diffusivity) const {
  Mixing shares{std::vector<double>(grid_.nz), std::vector<double>(grid_.nz)};
  for (int k = 0; k + 1 < grid_.nz; k++) {
    const double metres =
        std::min(diffusivity * grid_.dt / (grid_.depth[k + 1] - grid_.depth[k]), 0.2 * grid_.dz[k]);
    shares.below[k] = metres / grid_.dz[k];
    shares.above[k + 1] = metres / grid_.dz[k + 1];
  }
  return shares;
}

void Water::start(const std::filesystem::path& data, const Forcing& forcing) {
  Dataset measured_temperature(data / "levitus_climatology.cdf", "TEMP", Quantity::water_temperature,
                               Layers::depths);
  Dataset measured_salinity(data / "levitus_climatology.cdf", "SALT", Quantity::salinity, Layers::depths);
  measured_temperature.fill_gaps();
  measured_salinity.fill_gaps();
  for_each_column(tile_.box, [&](int i, int j) {
    const int levels = grid_.wet_levels(i, j);
    if (levels == 0) return;
    const double longitude = grid_.longitude(i), latitude = grid_.latitude(j);
    Surface surface{};
    for (int k = 0; k < grid_.nz; k++) {
      const double celsius = at_depth(measured_temperature, longitude, latitude, grid_.depth[k]);
      const double salt = at_depth(measured_salinity, longitude, latitude, grid_.depth[k]);
      // The surface starts at the height that leaves no force in the deep.
      if (grid_.depth[k] < level_of_no_motion) surface.pressure += buoyancy(celsius, salt) * grid_.dz[k];
      if (k >= levels) continue;
      state_.fields[temperature].column(i, j)[k] = celsius;
      state_.fields[salinity].column(i, j)[k] = salt;
    }
    double& top = state_.fields[temperature](i, j);
    const double frost = -forcing.at(longitude, latitude).temperature;
    surface.ice = std::clamp(frost / 8, 0.0, 2.0) * std::clamp(-top, 0.0, 1.0);
    top = std::lerp(top, freezing_point, std::min(surface.ice, 1.0));
    surface.temperature = top;
    state_.surface(i, j) = surface;
  });
  for (int field = first_tracer; field < std::ssize(state_.fields); field++) {
    for_each_column(tile_.box, [&](int i, int j) {
      double* column = state_.fields[field].column(i, j);
      const double at_surface = dye(field, grid_.latitude(j));
      for (int k = 0; k < grid_.wet_levels(i, j); k++) column[k] = at_surface * 100 / (100 + grid_.depth[k]);
    });
  }
}

void Water::begin_step(int tracer, const Box& box) {
  tracer_field_ = tracer;
  for_each_column(box, [&](int i, int j) {
    const int levels = grid_.wet_levels(i, j), from = grid_.wrapped(i);
    if (levels == 0) return;
    surface_(i, j) = state_.surface(from, j);
    std::copy_n(state_.fields[eastward].column(from, j), levels, u_.column(i, j));
    std::copy_n(state_.fields[northward].column(from, j), levels, v_.column(i, j));
    std::copy_n(state_.fields[temperature].column(from, j), levels, temperature_.column(i, j));
    std::copy_n(state_.fields[salinity].column(from, j), levels, salinity_.column(i, j));
    std::copy_n(state_.fields[tracer].column(from, j), levels, tracer_.column(i, j));
  });
}

void Water::write_edges(std::byte* strip) const {
  write_strip(grid_, tile_.ocean, strip, surface_, u_, v_, temperature_, salinity_, tracer_);
}

void Water::take_halo(Inbox inbox) {
  fill_halo(grid_, tile_.ocean, inbox, surface_, u_, v_, temperature_, salinity_, tracer_);
}

void Water::take_forcing(const Forcing& forcing) {
  for_each_column(tile_.box.grown(2),
                  [&](int i, int j) { air_(i, j) = forcing.at(grid_.longitude(i), grid_.latitude(j)); });
  salt_fix_ = forcing.salt_fix;
}

// Each stage needs the one before it a cell further out. Repeating a little of the neighbours' work in the
// halo spares an exchange between stages.
void Water::advance(std::span<RowSums> sums) {
  for_each_column(tile_.box.grown(3), [&](int i, int j) { find_pressure(i, j); });
  for_each_column(tile_.box.grown(2), [&](int i, int j) {
    const Face east{u_, 1, 0, grid_.row(j).dx, grid_.row(j).coriolis, air_(i, j).stress_east};
    accelerate(i, j, east, v_, new_u_.column(i, j));
  });
  for_each_column(tile_.box.grown(1), [&](int i, int j) {
    const double coriolis = (grid_.row(j).coriolis + grid_.row(j + 1).coriolis) / 2;
    const Face north{v_, 0, 1, grid_.dy, -coriolis, air_(i, j).stress_north};
    accelerate(i, j, north, new_u_, new_v_.column(i, j));
  });
  for_each_column(tile_.box, [&](int i, int j) {
    if (grid_.wet_levels(i, j) == 0) return;
    transport(i, j);
    meet_air(i, j, sums[j - tile_.box.south]);
  });
}

void Water::find_pressure(int i, int j) {
  const double *celsius = temperature_.column(i, j), *salt = salinity_.column(i, j);
  double* pressure = pressure_.column(i, j);
  double above = surface_(i, j).pressure;
  for (int k = 0, levels = grid_.wet_levels(i, j); k < levels; k++) {
    const double lift = buoyancy(celsius[k], salt[k]) * grid_.dz[k];
    pressure[k] = above - lift / 2;
    above -= lift;
  }
}

// Pressure, the Earth's turning, friction and wind, on the current through one face.
void Water::accelerate(int i, int j, const Face& face, const Array<double>& crossing, double* next) const {
  const int far_i = i + face.east, far_j = j + face.north;
  const int levels = std::min(grid_.wet_levels(i, j), grid_.wet_levels(far_i, far_j));
  if (levels == 0) return;
  const double dt = grid_.dt, dx = grid_.row(j).dx;
  const double viscosity = 0.02 / grid_frequency(grid_, j);
  const double rub_x = viscosity / (dx * dx), rub_y = viscosity / (grid_.dy * grid_.dy);
  const double push = dt / face.length, turn = dt * face.coriolis / 4;

  const double *here = face.old.column(i, j), *near = pressure_.column(i, j),
               *far = pressure_.column(far_i, far_j);
  const double *west = face.old.column(i - 1, j), *east = face.old.column(i + 1, j);
  const double *south = face.old.column(i, j - 1), *north = face.old.column(i, j + 1);
  const std::array across{crossing.column(i, j), crossing.column(far_i, far_j),
                          crossing.column(i - face.north, j - face.east),
                          crossing.column(far_i - face.north, far_j - face.east)};
  Column change;
  for (int k = 0; k < levels; k++) {
    change[k] = push * (near[k] - far[k]) +
                turn * (across[0][k] + across[1][k] + across[2][k] + across[3][k]) +
                rub_x * (west[k] + east[k] - 2 * here[k]) + rub_y * (south[k] + north[k] - 2 * here[k]);
  }
  for (int k = 1; k < levels; k++) change[k] += friction_.above[k] * (here[k - 1] - here[k]);
  for (int k = 0; k + 1 < levels; k++) change[k] += friction_.below[k] * (here[k + 1] - here[k]);
  change[0] += dt * face.wind_stress / (water_density * grid_.dz[0]);
  change[levels - 1] -= std::min(dt * bottom_drag / grid_.dz[levels - 1], 0.2) * here[levels - 1];
  for (int k = 0; k < levels; k++) next[k] = std::min(std::max(here[k] + change[k], -top_speed), top_speed);
}

// Stores the new currents, and lets them carry heat, salt and the step's tracer.
void Water::transport(int i, int j) {
  const int levels = grid_.wet_levels(i, j);
  const double dt = grid_.dt, dx = grid_.row(j).dx;
  const double *u_east = new_u_.column(i, j), *u_west = new_u_.column(i - 1, j);
  const double *v_north = new_v_.column(i, j), *v_south = new_v_.column(i, j - 1);
  const double per_dx = 1 / dx, per_north = grid_.row(j).dx_north / (dx * grid_.dy),
               per_south = grid_.row(j - 1).dx_north / (dx * grid_.dy);

  Column w;  // Through the top of each level: what the sides let in must rise.
  w[levels] = 0;
  for (int k = levels - 1; k >= 0; k--) {
    w[k] = w[k + 1] +
           grid_.dz[k] * (per_dx * (u_west[k] - u_east[k]) + per_south * v_south[k] - per_north * v_north[k]);
  }
  std::copy_n(u_east, levels, state_.fields[eastward].column(i, j));
  std::copy_n(v_north, levels, state_.fields[northward].column(i, j));
  std::copy_n(w.begin(), levels, state_.fields[upward].column(i, j));
  // Gravity is weakened for the surface alone, until its waves are slow enough for the time step.
  const double gravity = 0.35 / (dt * dt * grid_frequency(grid_, j) * deepest_floor);
  state_.surface(i, j).pressure = surface_(i, j).pressure + dt * gravity * w[0];

  // The share of each cell that each of its six neighbours replaces.
  Column from_west, from_east, from_south, from_north, from_above, from_below, inflow;
  for (int k = 0; k < levels; k++) {
    from_west[k] = dt * per_dx * std::max(u_west[k], 0.0);
    from_east[k] = dt * per_dx * std::max(-u_east[k], 0.0);
    from_south[k] = dt * per_south * std::max(v_south[k], 0.0);
    from_north[k] = dt * per_north * std::max(-v_north[k], 0.0);
  }
  const double *celsius = temperature_.column(i, j), *salt = salinity_.column(i, j);
  from_above[0] = from_below[levels - 1] = 0;
  for (int k = 1; k < levels; k++) {
    const bool top_heavy = buoyancy(celsius[k - 1], salt[k - 1]) < buoyancy(celsius[k], salt[k]);
    const Mixing& mixed = top_heavy ? convection_ : stirring_;
    from_above[k] = mixed.above[k] + dt * std::max(-w[k], 0.0) / grid_.dz[k];
    from_below[k - 1] = mixed.below[k - 1] + dt * std::max(w[k], 0.0) / grid_.dz[k - 1];
  }
  for (int k = 0; k < levels; k++) {
    inflow[k] = from_west[k] + from_east[k] + from_south[k] + from_north[k] + from_above[k] + from_below[k];
  }

  // No more than the whole cell is replaced, so no value ever leaves the range of its neighbours.
  const auto carry = [&](const Array<double>& old, int field, double steps, double source) {
    const double *here = old.column(i, j), *west = old.column(i - 1, j), *east = old.column(i + 1, j);
    const double *south = old.column(i, j - 1), *north = old.column(i, j + 1);
    Column gain;
    for (int k = 0; k < levels; k++) {
      gain[k] = from_west[k] * west[k] + from_east[k] * east[k] + from_south[k] * south[k] +
                from_north[k] * north[k] - inflow[k] * here[k];
    }
    for (int k = 1; k < levels; k++) gain[k] += from_above[k] * here[k - 1];
    for (int k = 0; k + 1 < levels; k++) gain[k] += from_below[k] * here[k + 1];
    double* next = state_.fields[field].column(i, j);
    for (int k = 0; k < levels; k++) next[k] = here[k] + gain[k] / std::max(inflow[k], 1 / steps) + source;
  };
  carry(temperature_, temperature, 1, 0);
  carry(salinity_, salinity, 1, salt_fix_);
  carry(tracer_, tracer_field_, static_cast<double>(state_.fields.size() - first_tracer), 0);
}

// Heat passes through the ice, if any, and the top level freezes or melts it.
void Water::meet_air(int i, int j, RowSums& sums) {
  Surface& surface = state_.surface(i, j);
  double& celsius = state_.fields[temperature](i, j);
  double* salt = state_.fields[salinity].column(i, j);
  const double joules_per_degree = heat_capacity * grid_.dz[0];

  const double air = air_(i, j).temperature;
  const double insulation = air < freezing_point ? surface.ice / ice_conductivity : 0;
  const double heat_flux = (air - celsius) / (1 / air_conductance + insulation);
  celsius += grid_.dt * heat_flux / joules_per_degree;
  const double to_freeze = (freezing_point - celsius) * joules_per_degree / ice_latent_heat;
  const double growth = to_freeze > 0 ? to_freeze : std::max(to_freeze * grid_.dt / 86400, -surface.ice);
  surface.ice += growth;
  celsius += growth * ice_latent_heat / joules_per_degree;
  salt[0] += 0.8 * salt[0] * growth / grid_.dz[0];
  double& tracer = state_.fields[tracer_field_](i, j);
  tracer += 0.1 * (dye(tracer_field_, grid_.latitude(j)) - tracer);

  surface.temperature = celsius;
  surface.u = static_cast<float>((new_u_(i - 1, j) + new_u_(i, j)) / 2);
  surface.v = static_cast<float>((new_v_(i, j - 1) + new_v_(i, j)) / 2);

  double column_salt = 0;
  for (int k = 0; k < grid_.wet_levels(i, j); k++) column_salt += (salt[k] - 35) * grid_.dz[k];
  sums.heat_flux += fixed(heat_flux);
  sums.salt += fixed(column_salt);
  sums.temperature += fixed(celsius);
  sums.ice += fixed(surface.ice);
}

}  // namespace ocean
