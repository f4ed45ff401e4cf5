// Guesses which pages the ranks have finished with until the next checkpoint, so that the disks can work
// while the ranks do. It watches the first and last page of each extent's worth, and needs no beats. A wrong
// guess costs a fault and a save. See journal/early-saves.md.
#pragma once

#include <boost/container/flat_set.hpp>

#include "coherence/frames.h"

namespace fdsm {

class EarlySaves {
 public:
  EarlySaves(Context& context, PageTable& table, Frames& frames)
      : context_(context), table_(table), frames_(frames) {}

  /// Before a cut takes any page. The ranks wait for one that `blocks` to be saved.
  void note_cut(bool blocks);
  /// It is over, and these pages, in order, are open again.
  void note_thaw(std::span<const PageRun> reopened);
  /// Whether some pages seem finished. It asks for the turns that it needs.
  [[nodiscard]] bool any_finished();
  /// At most an extent's worth, in order. The caller shuts them at once.
  [[nodiscard]] std::span<const PageRun> take_finished();

 private:
  using Runs = boost::container::small_vector<PageRun, 1>;
  struct Stripe {
    enum class State : std::uint8_t {
      watched,
      on_trial,  ///< It seems finished, and the cut will show whether it was.
      finished,
      taken,
    };
    Runs runs;
    State state = State::watched;
    std::array<Fingerprint, 2> ends{};  ///< At the last look.
    int changes = 0;

    [[nodiscard]] PageId first() const { return runs.front().first; }
    [[nodiscard]] PageId last() const { return PageId{raw(runs.back().end()) - 1}; }
  };

  [[nodiscard]] std::uint64_t stripe_of(PageId page) const {
    return raw(page) / context_.settings.extent_pages;
  }
  /// Empty unless it is open, and differs from its last version.
  [[nodiscard]] std::optional<Fingerprint> change_in(PageId id);
  /// True if both ends have changed, but not since the last look.
  bool rests(Stripe& stripe);
  void look();

  Context& context_;
  PageTable& table_;
  Frames& frames_;
  std::vector<Stripe> stripes_;
  std::deque<Stripe*> finished_;
  boost::container::flat_set<std::uint64_t> trusted_;  ///< Their last guess was right.
  boost::container::flat_set<PageId> late_;            ///< They were written after an early save.
  std::uint64_t cuts_ = 0;
  bool blocks_ = false;
  Time thawed_at_{};
  Time cut_at_{};
  Time first_save_at_ = never;
  Time next_look_ = never;
  Duration gap_{};  ///< From the thaw before last to the last cut.
};

}  // namespace fdsm
