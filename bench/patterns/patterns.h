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

/// These three send messages of up to that many words, through buffers that begin on a page.
void mailboxes(Rank& rank, const Options& options);
void puts(Rank& rank, const Options& options);
void shifting(Rank& rank, const Options& options);

constexpr std::uint64_t buffers_a_rank = 4;
inline std::uint64_t buffer_pages(const Options& options) {
  return options.rows * options.columns / page_words + 1;
}
inline std::uint64_t pages_for_messages(const Options& options) {
  return options.ranks * buffers_a_rank * buffer_pages(options);
}

/// Enough for any of the others.
inline std::uint64_t pages_needed(const Options& options) {
  return (4 * options.rows * options.columns + 8 * options.rows * options.ranks) / page_words +
         2 * options.ranks + 1;
}

}  // namespace fdsm::bench::patterns
