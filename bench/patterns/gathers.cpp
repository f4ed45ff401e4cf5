// Each rank writes its own part, and then reads parts that are far away.
#include <bit>

#include "patterns/matrix.h"
#include "patterns/patterns.h"

namespace fdsm::bench::patterns {

void allgather(Rank& rank, const Options& options) {
  const Matrix vector{rank, options};
  const std::uint64_t length = vector.rows * vector.columns;
  const Range own = share(length, rank.index, rank.count);
  const auto read_all = [&](std::uint64_t version) {
    constexpr std::uint64_t prime = 2'654'435'761;
    for (std::uint64_t count = 0; count < length; ++count)
      vector.expect(0, (count * prime + rank.index) % length, version);
  };
  const auto round = [&](std::uint64_t done) {
    vector.fill({0, 1}, own, done + 1);
    rank.barrier();
    read_all(done + 1);
  };
  time_rounds(rank, vector.place, round, read_all);
}

// A page a rank, and two sets of them in turn, so that one barrier a sum is enough.
void slot_sum(Rank& rank, const Options& /*options*/) {
  const auto slot = [&](std::uint64_t round, std::uint64_t of) {
    return (rank.first_page + round % 2 * rank.count + of) * page_words;
  };
  const auto add_up = [&](std::uint64_t round) {
    std::uint64_t sum = 0;
    for (std::uint64_t of = 0; of < rank.count; ++of) sum += rank.page(0)[slot(round, of)];
    expect_equal("the sum", sum, rank.count * (rank.seed + round));
  };
  const auto put = [&](std::uint64_t round) { rank.page(0)[slot(round, rank.index)] = rank.seed + round; };
  put(0);
  const auto round = [&](std::uint64_t done) {
    add_up(done);
    put(done + 1);
  };
  time_rounds(rank, slot(0, 0), round, [&](std::uint64_t rounds) {
    add_up(rounds - 1);
    add_up(rounds);
  });
}

// As in a fast Fourier transform: each round pairs rows that are twice as far apart as in the last.
void butterfly(Rank& rank, const Options& options) {
  const std::array grids{Matrix{rank, options, 0}, Matrix{rank, options, 1}};
  const Range down = share(options.rows, rank.index, rank.count);
  const Range across{0, options.columns};
  const auto stages = static_cast<std::uint64_t>(std::bit_width(options.rows));
  for (const Matrix& grid : grids) grid.fill(down, across, 0);
  const auto round = [&](std::uint64_t done) {
    const Matrix& from = grids.at(done % 2);
    for (std::uint64_t row = down.first; row < down.end; ++row) {
      const std::uint64_t partner = (row ^ (std::uint64_t{1} << done % stages)) % from.rows;
      from.expect({row, row + 1}, across, done);
      from.expect({partner, partner + 1}, across, done);
      grids.at(1 - done % 2).fill({row, row + 1}, across, done + 1);
    }
  };
  time_rounds(rank, grids[0].place, round, [&](std::uint64_t rounds) {
    grids.at(rounds % 2).expect(down, across, rounds);
    grids.at(1 - rounds % 2).expect(down, across, rounds - 1);
  });
}

}  // namespace fdsm::bench::patterns
