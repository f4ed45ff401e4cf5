#include "plan.h"

#include <fmt/format.h>

#include <cmath>
#include <numeric>
#include <stdexcept>

namespace ocean {
namespace {

// Land is cheaper than sea, though not free, so tiles with much land are larger.
double work(const Grid& grid, const Box& box) {
  long total = 0;
  for (int j = box.south; j < box.north; j++) {
    for (int i = box.west; i < box.east; i++) total += grid.nz + 2 * grid.wet_levels(i, j);
  }
  return static_cast<double>(total);
}

// Cuts a line of costs into runs in proportion to `shares`, none empty. Returns the ends of the runs.
std::vector<int> cut(std::vector<double> costs, const std::vector<int>& shares) {
  std::partial_sum(costs.begin(), costs.end(), costs.begin());
  const int all = std::reduce(shares.begin(), shares.end());
  std::vector<int> cuts{0};
  int given = 0, runs_left = static_cast<int>(shares.size());
  for (const int share : shares) {
    given += share;
    const auto end = std::ranges::upper_bound(costs, costs.back() * given / all) - costs.begin();
    cuts.push_back(
        std::clamp(static_cast<int>(end), cuts.back() + 1, static_cast<int>(costs.size()) - --runs_left));
  }
  return cuts;
}

// Bands of latitude, each cut into tiles of about equal work. This suits any number of ranks.
std::vector<Tile> cut_tiles(const Grid& grid, int ranks) {
  constexpr double tile_aspect = 4.0 / 3;
  const int wanted = static_cast<int>(std::lround(std::sqrt(tile_aspect * ranks * grid.ny / grid.nx)));
  const int bands = std::clamp(wanted, 1, std::min(ranks, grid.ny));
  if (ranks > bands * grid.nx) {
    throw std::runtime_error(fmt::format("a {}x{} grid is too small for {} ranks", grid.nx, grid.ny, ranks));
  }
  std::vector<int> ranks_in_band(bands);
  for (int band = 0; band < bands; band++) ranks_in_band[band] = (ranks + band) / bands;
  std::vector<double> row_costs(grid.ny), column_costs(grid.nx);
  for (int j = 0; j < grid.ny; j++) row_costs[j] = work(grid, {0, grid.nx, j, j + 1});
  const std::vector<int> rows = cut(row_costs, ranks_in_band);

  std::vector<Tile> tiles;
  for (int band = 0; band < bands; band++) {
    const int south = rows[band], north = rows[band + 1];
    for (int i = 0; i < grid.nx; i++) column_costs[i] = work(grid, {i, i + 1, south, north});
    const std::vector<int> columns = cut(column_costs, std::vector(ranks_in_band[band], 1));
    for (int n = 0; n < ranks_in_band[band]; n++)
      tiles.push_back({{columns[n], columns[n + 1], south, north}});
  }
  return tiles;
}

struct HaloKind {
  Halo Tile::* halo;
  int width;
  std::size_t bytes_per_column, bytes_per_level;
};

Edge find_edge(const Grid& grid, const std::vector<Tile>& tiles, const HaloKind& kind, int from, int to) {
  Edge edge{from, to};
  for (const int shift : {-grid.nx, 0, grid.nx}) {
    const Box box = tiles[to].box.grown(kind.width).moved_east(-shift).within(tiles[from].box);
    if (box.empty() || (from == to && shift == 0)) continue;
    edge.patches.push_back({box, shift});
    for (int j = box.south; j < box.north; j++) {
      for (int i = box.west; i < box.east; i++) {
        const int levels = grid.wet_levels(i, j);
        if (levels > 0) edge.bytes += kind.bytes_per_column + levels * kind.bytes_per_level;
      }
    }
  }
  return edge;
}

void connect(const Grid& grid, std::vector<Tile>& tiles, const HaloKind& kind) {
  const auto add = [&](Edge edge) {
    Halo& sender = tiles[edge.from].*kind.halo;
    edge.offset = sender.strip_bytes;
    sender.strip_bytes += edge.bytes;
    sender.out.push_back(edge);
    (tiles[edge.to].*kind.halo).in.push_back(edge);
  };
  for (int a = 0; a < std::ssize(tiles); a++) {
    (tiles[a].*kind.halo).own = find_edge(grid, tiles, kind, a, a).patches;
    for (int b = a + 1; b < std::ssize(tiles); b++) {
      const Edge there = find_edge(grid, tiles, kind, a, b), back = find_edge(grid, tiles, kind, b, a);
      if (there.bytes + back.bytes == 0) continue;
      add(there);
      add(back);
    }
  }
}

}  // namespace

Plan::Plan(const Grid& grid, int fields, int ranks, Layout layout)
    : grid(grid), setup{grid, fields, ranks, layout}, tiles(cut_tiles(grid, ranks)) {
  if (layout == Layout::global) return;
  connect(grid, tiles, {&Tile::ocean, ocean_halo, sizeof(Surface), ocean_halo_fields * sizeof(double)});
  connect(grid, tiles, {&Tile::ice, 1, 2 * sizeof(float), 0});
}

}  // namespace ocean
