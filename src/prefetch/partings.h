// Pages that leave a process when it meets the others. It unmaps them itself on its way into the meeting,
// which costs a fraction of a punched hole, and copies go back unasked, which spares their writers a round
// trip.
#pragma once

#include <deque>

#include "coherence/advice.h"

namespace fdsm {

class Partings {
 public:
  Partings(ProcessId process, Advice& advice) : process_(process), advice_(advice) {}

  /// The page, which may still be on its way here, will go at the next meeting.
  void expect(PageId page) { expected_.push_back(page); }
  /// The process has come to that meeting, and has no more use for these copies.
  void meet(std::vector<PageId> copies);
  /// It is unmapping pages. Any that left now would need a hole after all.
  [[nodiscard]] bool unmapping() const { return unmapping_since_ != never; }
  [[nodiscard]] bool busy() const { return unmapping() || !copies_.empty(); }
  Time advance();

 private:
  ProcessId process_;
  Advice& advice_;
  std::deque<PageId> expected_;
  std::vector<PageId> copies_;
  std::size_t listed_ = 0;  ///< For the process to unmap at its next meeting.
  Time unmapping_since_ = never;
  Time last_turn_{};
};

}  // namespace fdsm
