// The block of the racing job. Each cell has one writer in a step, and holds a stamp that says when it was
// written, so anyone may read it at any time and the order of all reads can be judged. See stamps.py.
#pragma once

#include "rank.h"

namespace audit::race {

constexpr unsigned ranks = 5, ticks = 16, ticks_a_lock = 4, lock = 7;
// A cell for each rank: on a page of its own, on a page that all store to, and on one that a lock guards.
constexpr unsigned own = 0, shared = ranks, guarded = 2 * ranks;
// Cells that calls write: two on a page that nobody stores to, and one beside the shared cells.
constexpr unsigned called_first = 3 * ranks, called_last = called_first + 1, called_shared = called_first + 2;
constexpr unsigned cells = called_first + 3;

constexpr std::uint64_t word_of(unsigned cell) {
  if (cell < shared) return (1 + cell) * page_words;
  if (cell < guarded || cell == called_shared) return 10 * page_words + cell;
  return (cell < called_first ? 12 : 14) * page_words + cell;
}

constexpr std::uint64_t last_step = 0, entries = 12 * page_words;
// Pages that every step rewrites, so that saving a checkpoint takes a while. A dump comes to them late.
constexpr std::uint64_t bulk = 3600 * page_words, bulk_pages = 400;

constexpr std::uint64_t final_tick = 255;  // Of a cell's last value in a step.
constexpr std::uint64_t stamp(std::uint64_t attempt, std::uint64_t step, std::uint64_t tick) {
  return step == 0 ? 0 : attempt << 48 | step << 8 | tick;
}

// How many words of the block are not what one attempt left at the end of that step.
std::uint64_t wrong_words(const std::uint64_t* words, std::uint64_t step);
// By a load, or by a call if `words` is null.
int read_cell(History& history, fdsm_t* dsm, std::uint64_t* words, unsigned cell);

}  // namespace audit::race
