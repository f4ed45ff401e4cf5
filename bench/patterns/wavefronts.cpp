// Work that passes from rank to rank.
#include "patterns/matrix.h"
#include "patterns/patterns.h"

namespace fdsm::bench::patterns {

void pipeline(Rank& rank, const Options& options) {
  constexpr std::uint64_t flag_words = 8;  // A cache line, as on one machine.
  const Matrix grid{rank, options};
  const Range across = share(grid.columns, rank.index, rank.count);
  const auto flag = [&](std::uint64_t row, std::uint64_t of) {
    return rank.word(grid.place + grid.rows * grid.columns + (row * rank.count + of) * flag_words);
  };
  grid.fill({0, grid.rows}, across, 0);
  for (std::uint64_t row = 0; row < grid.rows; ++row) flag(row, rank.index) = 0;
  const auto round = [&](std::uint64_t done) {
    for (std::uint64_t row = 0; row < grid.rows; ++row) {
      while (!rank.leads() && flag(row, rank.index - 1).load(std::memory_order_acquire) <= done) {
      }
      if (across.first > 0) grid.expect(row, across.first - 1, done + 1);
      if (row > 0) grid.expect({row - 1, row}, across, done + 1);
      grid.fill({row, row + 1}, across, done + 1);
      flag(row, rank.index).store(done + 1, std::memory_order_release);
    }
  };
  time_rounds(rank, grid.place, round,
              [&](std::uint64_t rounds) { grid.expect({0, grid.rows}, across, rounds); });
}

// As in Gaussian elimination: rows are dealt out in turn, and each round all read one row and update those
// below it.
void elimination(Rank& rank, const Options& options) {
  const Matrix matrix{rank, options};
  const Range across{0, matrix.columns};
  const auto version = [&](std::uint64_t row, std::uint64_t rounds) {
    return rounds / matrix.rows * row + std::min(rounds % matrix.rows, row);
  };
  for (std::uint64_t row = rank.index; row < matrix.rows; row += rank.count)
    matrix.fill({row, row + 1}, across, 0);
  const auto round = [&](std::uint64_t done) {
    const std::uint64_t pivot = done % matrix.rows;
    matrix.expect({pivot, pivot + 1}, across, version(pivot, done));
    for (std::uint64_t row = rank.index; row < matrix.rows; row += rank.count) {
      if (row > pivot) matrix.advance({row, row + 1}, across);
    }
  };
  time_rounds(rank, matrix.place, round, [&](std::uint64_t rounds) {
    for (std::uint64_t row = rank.index; row < matrix.rows; row += rank.count)
      matrix.expect({row, row + 1}, across, version(row, rounds));
  });
}

}  // namespace fdsm::bench::patterns
