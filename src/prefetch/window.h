// Limits the pages that are on their way ahead of use. More would only queue in front of faults.
#pragma once

#include <deque>

#include "coherence/advice.h"

namespace fdsm {

class Window {
 public:
  explicit Window(Advice& advice) : advice_(advice) {}

  /// Notices answers. True if there is room for a good many more requests, which keeps the batches large.
  bool open();
  [[nodiscard]] bool full() const { return asked_.size() >= width(); }
  /// As Advice::want.
  bool want(PageId page, Access access, bool hinted = false);
  /// For a script. A page `for_trial` only has to come, since the process is meant to fault on it. One that
  /// is asked for `early` waits for the other ranks, which says nothing about the network.
  void plan(PageId page, Access access, bool for_trial, bool early);

 private:
  struct Asked {
    PageId page{};
    Time time{};
    bool for_trial = false;
    bool early = false;
  };

  [[nodiscard]] std::size_t width() const;

  Advice& advice_;
  std::deque<Asked> asked_;
  std::size_t allowance_ = 64;  ///< It doubles each round trip until answers are late.
  std::size_t too_wide_ = SIZE_MAX;
  std::size_t answers_ = 0;
  Time backed_off_at_{};
};

}  // namespace fdsm
