// The ways in which ordinary parallel programs share memory, written as for threads: plain loads and stores,
// no hints, and nothing aligned to pages. Each works on --rows times --columns words, with any number of
// ranks.
#pragma once

#include "harness/rank.h"

namespace fdsm::bench::patterns {

void split_rows(Rank& rank, const Options& options);
void row_halo(Rank& rank, const Options& options);
void column_halo(Rank& rank, const Options& options);
void tiles(Rank& rank, const Options& options);

void pipeline(Rank& rank, const Options& options);
void elimination(Rank& rank, const Options& options);

void allgather(Rank& rank, const Options& options);
void slot_sum(Rank& rank, const Options& options);
void butterfly(Rank& rank, const Options& options);

void scatter(Rank& rank, const Options& options);
void histogram(Rank& rank, const Options& options);

/// Enough for any of them.
inline std::uint64_t pages_needed(const Options& options) {
  return (4 * options.rows * options.columns + 8 * options.rows * options.ranks) / page_words +
         2 * options.ranks + 1;
}

}  // namespace fdsm::bench::patterns
