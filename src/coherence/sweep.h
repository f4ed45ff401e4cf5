// Most pages of a checkpoint are their rank's own, and nobody else has asked for them. A sweep takes those to
// the Cutter in order, and leaves any other page to its steps.
//
// It may take pages before the cut too. Those stay shut until the thaw, so a later store makes them dirty
// again.
#pragma once

#include "coherence/cutter.h"
#include "coherence/early_saves.h"
#include "coherence/local_work.h"

namespace fdsm {

class Sweep {
 public:
  Sweep(Context& context, const Tenancies& tenancies, PageTable& table, Frames& frames, Debts& debts,
        LocalWork& local, Cutter& cutter)
      : context_(context),
        tenancies_(tenancies),
        table_(table),
        frames_(frames),
        debts_(debts),
        local_(local),
        cutter_(cutter) {}

  /// Which debts are paid at once, while their bytes are still in the cache.
  using Pays = Cutter::Pays;
  /// For a frozen node that lends. Makes debts of its dirty pages, and opens them again after the thaw.
  void begin(Pays pays);
  /// The same while this node's ranks wait for their cut.
  void begin_early();
  [[nodiscard]] bool done() const { return ahead_.empty(); }

  void begin_turn() { took_lot_ = false; }
  /// Call it when no page is due a look. True if it did anything.
  bool advance();

 private:
  /// It is this node's and resident, and nothing else goes on with it.
  [[nodiscard]] bool undisturbed(const Page& page) const;
  [[nodiscard]] bool takes(Page& page);
  [[nodiscard]] Pays pays() const;
  void line_up_dirty_pages(Pays pays);
  [[nodiscard]] bool has_work();
  void shut(Page& page);
  void shut_ahead();
  void take_lot();
  void reopen();

  Context& context_;
  const Tenancies& tenancies_;
  PageTable& table_;
  Frames& frames_;
  Debts& debts_;
  LocalWork& local_;
  Cutter& cutter_;
  EarlySaves early_saves_{context_, table_, frames_};
  std::vector<PageRun> ahead_;  ///< The lowest last.
  std::size_t open_ahead_ = 0;  ///< So many of them, from the highest, have yet to be shut.
  std::vector<PageRun> to_reopen_;
  std::vector<PageRun> reopening_;  ///< Since the thaw. The lowest last.
  std::vector<PageRun> watched_;    ///< Those of them that are open again, and may be saved early.
  Pays pays_ = Pays::none;
  bool cutting_ = false;  ///< Until the thaw.
  bool took_lot_ = false;
};

}  // namespace fdsm
