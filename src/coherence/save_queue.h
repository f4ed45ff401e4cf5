// Takes up the dirty pages that a sync, a recall or the dirty limit wants saved, only as fast as their saves
// go. So gigabytes of them hold up no other request. Runs go to the Cutter, and other pages take their steps.
#pragma once

#include "coherence/cutter.h"

namespace fdsm {

class SaveQueue {
 public:
  SaveQueue(Context& context, PageTable& table, Frames& frames, LocalWork& local, const Release& release,
            Cutter& cutter)
      : context_(context),
        table_(table),
        frames_(frames),
        local_(local),
        release_(release),
        cutter_(cutter) {}

  /// For a dirty run of a shard that is being given up. Those go first.
  void recall(const Page& run);
  void forfeit(ShardId shard);

  void begin_turn();
  /// Not amid page steps. True if it did anything.
  bool advance();

 private:
  struct Recall {
    ShardId shard{};
    std::deque<PageRun> runs;
  };

  /// False if the record must wait for a later turn.
  bool take(Page& page, std::vector<Page*>& lot);
  /// False if it has none left, or the next must wait.
  bool take_next(Recall& recall, std::vector<Page*>& lot);
  bool take_recalled();
  bool take_oldest();
  void cut(std::vector<Page*>& lot, bool recalled);
  /// Joins dirty pages that were opened one by one, while there are too many to go through in a turn.
  void gather();

  Context& context_;
  PageTable& table_;
  Frames& frames_;
  LocalWork& local_;
  const Release& release_;
  Cutter& cutter_;
  std::vector<Recall> recalls_;      ///< The newest last.
  std::uint64_t taken_through_ = 0;  ///< Both are places in the order of dirty pages.
  std::uint64_t gathered_through_ = 0;
  std::size_t wakes_left_ = 0;  ///< In this turn,
  std::size_t pages_cut_ = 0;   ///< like these.
};

}  // namespace fdsm
