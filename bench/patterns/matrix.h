// What the patterns have in common: a matrix in the block, shares of it, and timed rounds.
#pragma once

#include "harness/rank.h"

namespace fdsm::bench::patterns {

struct Range {
  std::uint64_t first = 0;
  std::uint64_t end = 0;
};

inline Range share(std::uint64_t whole, std::uint64_t part, std::uint64_t parts) {
  return {whole * part / parts, whole * (part + 1) / parts};
}

/// A cell's value tells its place and its version, and adding one makes the next version.
class Matrix {
 public:
  /// The matrices of one shape lie end to end, and this is number `index`.
  Matrix(Rank& rank, const Options& options, std::uint64_t index = 0)
      : rows(options.rows),
        columns(options.columns),
        place(rank.first_page * page_words + index * rows * columns),
        words_(rank.page(0) + place),
        key_(scramble(rank.seed)) {}

  const std::uint64_t rows;
  const std::uint64_t columns;
  const std::uint64_t place;

  std::uint64_t* operator[](std::uint64_t row) const { return words_ + row * columns; }
  [[nodiscard]] std::uint64_t value(std::uint64_t row, std::uint64_t column, std::uint64_t version) const {
    return key_ + ((row * columns + column) << 32) + version;
  }

  void fill(Range down, Range across, std::uint64_t version) const {
    for (std::uint64_t row = down.first; row < down.end; ++row) {
      for (std::uint64_t column = across.first; column < across.end; ++column)
        (*this)[row][column] = value(row, column, version);
    }
  }
  void advance(Range down, Range across) const {
    for (std::uint64_t row = down.first; row < down.end; ++row) {
      for (std::uint64_t column = across.first; column < across.end; ++column) ++(*this)[row][column];
    }
  }
  void expect(std::uint64_t row, std::uint64_t column, std::uint64_t version) const {
    expect_equal("a cell's version", (*this)[row][column] - value(row, column, 0), version);
  }
  void expect(Range down, Range across, std::uint64_t version) const {
    for (std::uint64_t row = down.first; row < down.end; ++row) {
      for (std::uint64_t column = across.first; column < across.end; ++column) expect(row, column, version);
    }
  }

 private:
  std::uint64_t* words_;
  std::uint64_t key_;
};

/// Times `round`, which gets its number from zero, with a barrier after each. `check` gets how many there
/// were. With --spoil, the word at `fragile` is damaged before that.
void time_rounds(Rank& rank, std::uint64_t fragile, auto round, auto check) {
  Tally tally;
  std::uint64_t rounds = 0;
  rank.start_clock();
  while (timed(tally.waits, [&] {
    round(rounds++);
    return rank.end_round();
  })) {
  }
  rank.stop_clock();
  rank.spoil_on_request(fragile);
  check(rounds);
  if (rank.leads()) tally.operations = rounds;
  const Outcome outcome = rank.collect(tally);
  rank.report(outcome.figures()
                  .add("demand_faults", outcome.work.demand_faults)
                  .add("pages_fetched", outcome.work.pages_fetched)
                  .add("prefetches", outcome.work.prefetches)
                  .add("saves", outcome.work.saves));
}

}  // namespace fdsm::bench::patterns
