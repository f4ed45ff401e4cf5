// What the audit's jobs share: a rank that maps the block, and ends if a call fails.
#pragma once

#include <fdsm.h>

#include <stdexcept>

#include "history.h"

namespace audit {

constexpr std::uint64_t page_words = FDSM_PAGE_SIZE / 8;

inline std::uint64_t mix(std::uint64_t one, std::uint64_t other) {
  std::uint64_t bits = (one + 1) * 0xd1342543de82ef95 + other;
  for (int i = 0; i < 2; i++) bits = (bits ^ bits >> 31) * 0xaf251af3b0f025b5;
  return bits ^ bits >> 29;
}

struct Rank {
  explicit Rank(History& history) : history(history) { attach(); }

  void attach() {
    void* base = nullptr;
    if (fdsm_attach(nullptr, &dsm) != FDSM_OK || fdsm_map(dsm, &base) != FDSM_OK) {
      throw std::runtime_error(fdsm_last_error());
    }
    words = static_cast<std::uint64_t*>(base);
    number = fdsm_rank(dsm);
    ranks = fdsm_ranks(dsm);
  }

  template <class Action>
  std::uint64_t call(Kind kind, std::uint64_t value, Action action) const {
    Record& record = history.begin(kind, number, value, ranks);
    if (History::end(record, action(record)) != FDSM_OK) throw std::runtime_error(fdsm_last_error());
    return record.value;
  }

  // For calls that are too many to record unless they fail.
  void require(Kind kind, int code) const {
    if (code != FDSM_OK) call(kind, 0, [&](Record&) { return code; });
  }

  std::uint64_t restore() const {
    return call(Kind::restore, 0, [&](Record& record) { return fdsm_restore(dsm, &record.value); });
  }
  void checkpoint(std::uint64_t step) const {
    call(Kind::checkpoint, step, [&](Record&) { return fdsm_checkpoint(dsm, step); });
  }
  void start_checkpoint(std::uint64_t step) const {
    call(Kind::checkpoint_start, step, [&](Record&) { return fdsm_checkpoint_start(dsm, step); });
  }
  void await_checkpoint(std::uint64_t step) const {
    call(Kind::checkpoint_wait, step, [&](Record&) { return fdsm_checkpoint_wait(dsm); });
  }
  std::uint64_t attempt() const { return history.process(); }

  History& history;
  fdsm_t* dsm = nullptr;
  std::uint64_t* words = nullptr;
  unsigned number = 0, ranks = 0;
};

}  // namespace audit
