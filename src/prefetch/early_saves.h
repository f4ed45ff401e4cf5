// A time-stepped program writes most of its pages early in a step. Those are saved in the lulls that follow,
// while it computes or waits long for others, so that the checkpoint finds them clean. They are ordinary
// saves: a wrong guess costs a fault and a second save.
#pragma once

#include <deque>

#include "coherence/coherence.h"

namespace fdsm {

class EarlySaves {
 public:
  EarlySaves(Context& context, Coherence& coherence, const Saver& saver)
      : context_(context), coherence_(coherence), saver_(saver) {}

  /// Looks for pages that have stopped changing.
  void beat();
  /// True if it started any saves.
  bool advance();
  /// A checkpoint is over, and programs may store again.
  void checkpointed();
  void forget();

 private:
  struct Planned {
    std::uint64_t from_beat = 0;
    PageId page{};
    auto operator<=>(const Planned&) const = default;
  };
  struct Watched {
    PageId page{};
    Fingerprint fingerprint;
    std::uint64_t beat = 0;
  };
  struct Saved {
    PageId page{};
    std::uint64_t serial = 0;  ///< The one that the early save makes.
    std::uint64_t beat = 0;
  };

  [[nodiscard]] Page* candidate(PageId id);
  void plan();

  Context& context_;
  Coherence& coherence_;
  const Saver& saver_;
  Time last_lot_at_{};
  std::uint64_t beats_ = 0;     ///< Since the last checkpoint, as are all beats here.
  std::uint64_t expected_ = 0;  ///< Between the last two.
  std::deque<Planned> planned_;
  std::deque<Watched> watched_;
  std::vector<Saved> saved_;
  /// Pages that were written after their early saves, and the beat to wait for next time.
  boost::unordered_flat_map<PageId, std::uint64_t> late_;
};

}  // namespace fdsm
