#pragma once

#include "core/types.h"

namespace fdsm {

/// One page of a script: what has been learnt about it, and what becomes of it in the replay that is under
/// way.
struct Line {
  /// A loop may be working on this many pages at once.
  static constexpr std::uint16_t usual_span = 8;
  /// Ranks that keep conceding a page to each other stop short of this, or they would pass for a wavefront.
  static constexpr std::uint8_t first_wavefront_level = 32;

  PageId page{};
  Access access = Access::read;
  std::uint16_t span = usual_span;  ///< How many later lines the process begins on before it is done with it.
  std::uint8_t level = 0;           ///< Ranks with a lower one need the page first.
  bool changes = false;             ///< Its stores have been seen to change the page.
  bool silent = false;              ///< They have been seen not to, so only a fault on a store proves it.
  bool brief = false;               ///< Its copy does not outlast the next stretch.
  bool passed_on_last = false;      ///< Another node gets it when the stretch ends, and no sooner.
  bool moves = false;               ///< With its script's drift.
  bool doubtful = false;            ///< Such pages have seldom been needed again.
  bool guessed = false;             ///< It was fetched ahead, and the process has not been seen to need it.
  std::uint8_t trust = 0;
  std::uint8_t rest = 0;  ///< Replays in which it is left out, because it was fought over.
  std::uint8_t idle = 0;  ///< Replays in which it was here anyway.
  std::uint16_t until_test = 0;

  struct Outcome {
    bool fetched = false;
    bool tested = false;  ///< It was not made ready, so the process cannot have used it without a fault.
    bool absent = false;  ///< It was tested, and still is not ready.
    bool used = false;
    bool loaded = false;    ///< A load faulted on it, which may or may not have begun an update.
    bool upgraded = false;  ///< Its load did begin one, so it gives way to a line for the store.
    bool wanted = false;    ///< By another node.
    bool hinted = false;    ///< The program asks for the copy itself.
    std::uint8_t faults = 0;
    std::uint32_t place = 0;
  } now{};

  [[nodiscard]] bool left_out() const { return rest > 0 || doubtful; }
  [[nodiscard]] bool on_trial() const { return until_test == 0; }
  [[nodiscard]] bool needed() const { return !now.upgraded && (now.faults > 0 || now.used); }
  [[nodiscard]] bool refuted() const { return !needed() && (now.absent || now.upgraded); }
  /// It was fetched to be written, and shows no sign of that.
  [[nodiscard]] bool suspect() const {
    return !needed() && now.fetched && access == Access::write && !silent &&
           (changes || trust == 0 || now.tested);
  }
};

}  // namespace fdsm
