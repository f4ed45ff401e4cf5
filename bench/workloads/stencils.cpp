// Stencils as people first write them: one array for all ranks, with rows that straddle pages, and no hints.
#include "workloads/workloads.h"

namespace fdsm::bench {
namespace {

constexpr std::uint64_t row_words = 1000;
constexpr std::uint64_t sweeps_a_checkpoint = 50;

/// A rank's rows of a grid whose top and bottom are joined. Each word says how often it has been updated.
class Grid {
 public:
  Grid(Rank& rank, std::uint64_t first_page, std::uint64_t pages)
      : rank_(rank),
        origin_(first_page * page_words),
        rows_(pages * page_words / row_words / 2 * 2),
        first_row_(rows_ * rank.index / rank.count),
        end_row_(rows_ * (rank.index + 1) / rank.count) {
    if (rows_ == 0) give_up("a grid needs at least 4 pages");
    for (std::uint64_t cell = first_row_ * row_words; cell < end_row_ * row_words; ++cell) set(cell, 0);
  }

  /// Checks that the cells above and below have version `seen` in `from`, and stores `made` here. With a
  /// stride of two it visits only the cells of one colour.
  void sweep(const Grid& from, std::uint64_t seen, std::uint64_t made, std::uint64_t stride,
             std::uint64_t colour) {
    for (std::uint64_t row = first_row_; row < end_row_; ++row) {
      const std::uint64_t above = (row + rows_ - 1) % rows_ * row_words;
      const std::uint64_t below = (row + 1) % rows_ * row_words;
      for (std::uint64_t column = (row + colour) % stride; column < row_words; column += stride) {
        from.expect(above + column, seen);
        from.expect(below + column, seen);
        set(row * row_words + column, made);
      }
    }
  }

 private:
  void set(std::uint64_t cell, std::uint64_t version) {
    rank_.word(origin_ + cell).store(rank_.pattern.word(origin_ + cell, version), std::memory_order_relaxed);
  }
  void expect(std::uint64_t cell, std::uint64_t version) const {
    rank_.pattern.expect(origin_ + cell, rank_.word(origin_ + cell).load(std::memory_order_relaxed), version);
  }

  Rank& rank_;
  std::uint64_t origin_;
  std::uint64_t rows_;
  std::uint64_t first_row_;
  std::uint64_t end_row_;
};

/// `sweep` gets its number, from zero. A wait is a sweep with its barrier.
void time_sweeps(Rank& rank, auto sweep) {
  rank.spoil_on_request(rank.first_page * page_words + 1);
  Tally tally;
  std::uint64_t sweeps = 0;
  rank.start_clock();
  do {
    do {
      timed(tally.waits, [&] {
        sweep(sweeps);
        rank.barrier();
      });
    } while (++sweeps % sweeps_a_checkpoint != 0);
    must(fdsm_checkpoint(rank.handle(), sweeps), "fdsm_checkpoint");
  } while (rank.end_round());
  rank.stop_clock();
  if (rank.leads()) tally.operations = sweeps;
  const Outcome outcome = rank.collect(tally);
  rank.report(
      outcome.figures().add("demand_faults", outcome.work.demand_faults).add("saves", outcome.work.saves));
}

}  // namespace

void stencil(Rank& rank, const Options& options) {
  rank.map();
  std::array grids{Grid{rank, rank.first_page, options.pages},
                   Grid{rank, rank.first_page + options.pages, options.pages}};
  time_sweeps(rank, [&](std::uint64_t done) {
    grids.at(1 - done % 2).sweep(grids.at(done % 2), done, done + 1, 1, 0);
  });
}

void red_black(Rank& rank, const Options& options) {
  rank.map();
  Grid grid{rank, rank.first_page, options.pages};
  time_sweeps(rank, [&](std::uint64_t done) { grid.sweep(grid, done, done + 1, 2, done % 2); });
}

}  // namespace fdsm::bench
