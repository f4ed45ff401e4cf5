// Most pages of a checkpoint are their rank's own, and nobody else has asked for them. A sweep takes those in
// order, and makes one packed debt of each run. It leaves any other page to its steps.
//
// It may take pages before the cut too. Those stay shut until the thaw, so a later store makes them dirty
// again.
#pragma once

#include "coherence/early_saves.h"
#include "coherence/local_work.h"
#include "coherence/release.h"

namespace fdsm {

class Sweep {
 public:
  Sweep(Context& context, const Tenancies& tenancies, const Saver& saver, PageTable& table, Frames& frames,
        Debts& debts, Snapshots& snapshots, LocalWork& local, Release& release)
      : context_(context),
        tenancies_(tenancies),
        saver_(saver),
        table_(table),
        frames_(frames),
        debts_(debts),
        snapshots_(snapshots),
        local_(local),
        release_(release) {}

  /// Which debts are paid at once, while their bytes are still in the cache.
  enum class Pays : std::uint8_t {
    none,
    what_fits,
    all,  ///< It keeps pace with the saves.
  };
  /// For a frozen node that lends. Makes debts of its dirty pages, and opens them again after the thaw.
  void begin(Pays pays);
  /// The same while this node's ranks wait for their cut.
  void begin_early();
  [[nodiscard]] bool done() const { return ahead_.empty(); }

  void begin_turn() { took_run_ = false; }
  /// Call it when no page is due a look. True if it did anything.
  bool advance();

 private:
  /// Null unless the page is this node's and resident, and nothing else goes on with it.
  [[nodiscard]] Page* undisturbed(PageId id);
  [[nodiscard]] bool pays_now() const;
  void line_up_dirty_pages(Pays pays);
  [[nodiscard]] bool has_work();
  void take_run();
  void take(Page& page);
  void close_extent();
  void reopen();

  Context& context_;
  const Tenancies& tenancies_;
  const Saver& saver_;
  PageTable& table_;
  Frames& frames_;
  Debts& debts_;
  Snapshots& snapshots_;
  LocalWork& local_;
  Release& release_;
  EarlySaves early_saves_{context_, table_, frames_};
  Packer packer_;
  std::uint64_t place_ = UINT64_MAX;  ///< The lowest of its pages' places in the order of dirty pages.
  std::vector<PageId> ahead_;         ///< The lowest last.
  std::vector<PageId> to_reopen_;
  Pays pays_ = Pays::none;
  bool cutting_ = false;  ///< Until the thaw.
  bool took_run_ = false;
};

}  // namespace fdsm
