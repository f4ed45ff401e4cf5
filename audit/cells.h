// What the race and the rumour share: words of the block, called cells, that have one writer at a time. Each
// holds a stamp that says when it was written, so anyone may read it at any time and the order of all reads
// can be judged. See stamps.py.
#pragma once

#include "rank.h"

namespace audit {

constexpr std::uint64_t final_tick = 255;  // Of a cell's last value in a step.
constexpr std::uint64_t stamp(std::uint64_t attempt, std::uint64_t step, std::uint64_t tick) {
  return step == 0 ? 0 : attempt << 48 | step << 8 | tick;
}

constexpr int failure_status = 3;  // Of the rank that finds the file `fail`.

struct Cells {
  unsigned count;
  std::uint64_t (*word_of)(unsigned cell);
  unsigned pace_us;  // Outsiders pause for 1 to 16 times this long at most.

  // A node's ranks often use the cell in fashion there, and its outsiders the one before. So an outsider
  // meets pages that its node has just borrowed.
  unsigned in_fashion(const History& history, unsigned seasons_ago) const {
    constexpr std::uint64_t season_us = 10'000;
    return mix(history.node(), now_us() / season_us - seasons_ago) % count;
  }

  int load(History& history, std::uint64_t* words, unsigned cell, Kind kind = Kind::load) const {
    return history.call(kind, cell, 0, [&](Record& record) {
      record.value = std::atomic_ref(words[word_of(cell)]).load();
      return FDSM_OK;
    });
  }

  int read(History& history, fdsm_t* dsm, unsigned cell, std::uint64_t& value, Kind kind = Kind::read) const {
    return history.call(kind, cell, 0, [&](Record& record) {
      const int code = fdsm_read(dsm, word_of(cell) * 8, &value, sizeof(value));
      record.value = value;
      return code;
    });
  }

  void store(History& history, std::uint64_t* words, unsigned cell, std::uint64_t value) const {
    Record& record = history.begin(Kind::store, cell, value);
    std::atomic_ref(words[word_of(cell)]).store(value);
    History::end(record, FDSM_OK);
  }

  int write(History& history, fdsm_t* dsm, unsigned cell, std::uint64_t value) const {
    return history.call(Kind::write, cell, value,
                        [&](Record&) { return fdsm_write(dsm, word_of(cell) * 8, &value, sizeof(value)); });
  }
};

extern const Cells race_cells, rumour_cells;

// How many words of the block are not what one attempt of that job left at the end of that step.
std::uint64_t wrong_in_race(const std::uint64_t* words, std::uint64_t step);
std::uint64_t wrong_in_rumour(const std::uint64_t* words, std::uint64_t step);

}  // namespace audit
