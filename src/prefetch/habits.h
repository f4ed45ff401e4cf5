// Time-stepped programs reread the same pages whenever another node has rewritten them. For such a page the
// reader subscribes to the next version, and gives up its copy just before the writer will want it gone.
//
// A beat is a moment at which programs synchronise: a barrier, or the first of a round of waits. Nodes that
// run the same program count beats alike; where they do not, habits never form.
#pragma once

#include <map>

#include "coherence/coherence.h"

namespace fdsm {

class Habits final : public CopyWatcher {
 public:
  Habits(Context& context, Coherence& coherence) : context_(context), coherence_(coherence) {}

  /// Programs need the page, or probably will.
  void wanted(PageId page, Access access);
  /// Programs have finished with whatever other nodes sent up to their beat `seen`.
  void beat(std::uint64_t seen);
  /// Gives up some of the copies that the last beat made needless, and subscribes to them. True if any.
  bool drop_copies(std::size_t most);
  [[nodiscard]] bool dropping() const { return !dropping_.empty(); }
  /// Copies that the last beat should have set off are still on their way.
  [[nodiscard]] bool expecting();
  void forget();

  bool copy_arrived(Page& page, Arrival arrival) override;
  void copy_invalidated(Page& page, std::uint64_t owner_beat) override;

 private:
  static constexpr std::uint32_t unknown = UINT32_MAX;

  struct Habit {
    /// The owner's beat that the copy belongs to. Until it comes, the one by which it is due.
    std::uint64_t owner_beat = UINT64_MAX;
    std::uint32_t born = unknown;  ///< This node's first beat after the interval that the copy was for.
    std::uint32_t life = unknown;  ///< Beats from there to the last invalidation.
    std::uint32_t drop_at = unknown;
    bool steady = false;   ///< The last two lives were the same.
    bool slipped = false;  ///< It came a beat early, as when a program leaves one loop for another.
    /// A mapped copy gives no sign of being used, so now and then one is left unmapped, ever less often.
    std::uint8_t trust = 0;
    std::uint8_t until_test = 0;
    bool on_trial = false;
    bool resting = false;    ///< This copy brought nothing new.
    std::uint8_t rests = 0;  ///< Such copies, since one was dropped at the right time.
  };

  void adopt(PageId page);
  /// Asks for the version after this one, to come by the owner's first beat after `beat`.
  void subscribe(Page& page, Habit& habit, std::uint64_t beat);
  /// False, and the habit is gone, if the copy that is ending was on trial and went unused.
  bool renew(Page& page, Habit& habit);

  Context& context_;
  Coherence& coherence_;
  std::uint32_t beats_ = 0;
  boost::unordered_flat_map<PageId, Habit> habits_;
  std::vector<PageId> unseen_;

  std::vector<PageId> subscribed_;  ///< Since the last beat, and before it.
  std::vector<PageId> expected_;
  std::map<std::uint32_t, std::vector<PageId>> drops_;
  std::vector<PageId> dropping_;
};

}  // namespace fdsm
