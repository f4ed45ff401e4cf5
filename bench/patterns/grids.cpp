// One grid, cut in four ways.
#include "patterns/matrix.h"
#include "patterns/patterns.h"

namespace fdsm::bench::patterns {

void split_rows(Rank& rank, const Options& options) {
  const Matrix grid{rank, options};
  const Range down{0, grid.rows};
  const Range across = share(grid.columns, rank.index, rank.count);
  grid.fill(down, across, 0);
  time_rounds(
      rank, grid.place, [&](std::uint64_t /*round*/) { grid.advance(down, across); },
      [&](std::uint64_t rounds) { grid.expect(down, across, rounds); });
}

void row_halo(Rank& rank, const Options& options) {
  constexpr std::uint64_t halo = 2;
  const std::array fields{Matrix{rank, options, 0}, Matrix{rank, options, 1}, Matrix{rank, options, 2},
                          Matrix{rank, options, 3}};
  const Range down = share(options.rows, rank.index, rank.count);
  const Range seen{down.first - std::min(down.first, halo), std::min(down.end + halo, options.rows)};
  const Range across{0, options.columns};
  const auto look = [&](std::uint64_t version) {
    for (const Matrix& field : fields) field.expect(seen, across, version);
  };
  for (const Matrix& field : fields) field.fill(down, across, 0);
  const auto round = [&](std::uint64_t done) {
    look(done);
    rank.barrier();
    for (const Matrix& field : fields) field.advance(down, across);
  };
  time_rounds(rank, fields[0].place, round, look);
}

void column_halo(Rank& rank, const Options& options) {
  const Matrix tiles{rank, options};
  const Range own = share(tiles.rows, rank.index, rank.count);
  const Range left = share(tiles.rows, (rank.index + rank.count - 1) % rank.count, rank.count);
  const Range across{0, tiles.columns};
  tiles.fill(own, across, 0);
  const auto round = [&](std::uint64_t done) {
    tiles.expect(left, {tiles.columns - 1, tiles.columns}, done);
    rank.barrier();
    tiles.advance(own, across);
  };
  time_rounds(rank, tiles.place, round, [&](std::uint64_t rounds) { tiles.expect(own, across, rounds); });
}

void tiles(Rank& rank, const Options& options) {
  auto bands = static_cast<std::uint64_t>(std::sqrt(rank.count));
  while (rank.count % bands != 0) --bands;
  const std::uint64_t in_band = rank.count / bands;
  const std::array grids{Matrix{rank, options, 0}, Matrix{rank, options, 1}};
  const Range down = share(options.rows, rank.index / in_band, bands);
  const Range across = share(options.columns, rank.index % in_band, in_band);
  for (const Matrix& grid : grids) grid.fill(down, across, 0);
  const auto round = [&](std::uint64_t done) {
    const Matrix& from = grids.at(done % 2);
    const Matrix& to = grids.at(1 - done % 2);
    for (std::uint64_t row = down.first; row < down.end; ++row) {
      for (std::uint64_t column = across.first; column < across.end; ++column) {
        if (row > 0) from.expect(row - 1, column, done);
        if (column > 0) from.expect(row, column - 1, done);
        if (column + 1 < from.columns) from.expect(row, column + 1, done);
        if (row + 1 < from.rows) from.expect(row + 1, column, done);
        to[row][column] = from[row][column] + 1;
      }
    }
  };
  time_rounds(rank, grids[0].place, round, [&](std::uint64_t rounds) {
    grids.at(rounds % 2).expect(down, across, rounds);
    grids.at(1 - rounds % 2).expect(down, across, rounds - 1);
  });
}

}  // namespace fdsm::bench::patterns
