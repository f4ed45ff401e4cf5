// What a node does for a page that it does not own: ask for it, use a copy, and give the copy up.
#pragma once

#include "coherence/combiner.h"
#include "coherence/invalidation.h"
#include "coherence/local_work.h"
#include "coherence/puller.h"
#include "coherence/router.h"
#include "coherence/stays.h"
#include "coherence/watcher.h"
#include "keeping/saver.h"

namespace fdsm {

class Requester {
 public:
  Requester(Context& context, Links& links, PageTable& table, Frames& frames, Router& router,
            Invalidation& invalidation, LocalWork& local, Stays& stays, Combiner& combiner, Puller& puller,
            const Saver& saver)
      : context_(context),
        links_(links),
        table_(table),
        frames_(frames),
        router_(router),
        invalidation_(invalidation),
        local_(local),
        stays_(stays),
        combiner_(combiner),
        puller_(puller),
        saver_(saver) {}

  /// True if the copy was taken.
  bool on(Page& page, msg::Copy copy);
  /// Answers the invalidations and relay orders that have come, whatever the page's role is by now.
  void answer_others(Page& page, const Tenancy& tenancy);
  void advance(Page& page, const Tenancy& tenancy);
  /// Repeats reads that are late, in case the reader that was to relay them has gone.
  void refuse(const msg::Relay& relay);
  /// Answers all that it has put off. The page must be unmapped before anything is sent.
  void forfeit(Page& page);
  void tick();
  /// How long after a beat the copies that it sets off may take.
  [[nodiscard]] Duration push_patience() const;
  void watch_pages(PageWatcher& watcher) { watcher_ = &watcher; }

 private:
  [[nodiscard]] Gate gate_for(Page& page) const;
  [[nodiscard]] bool passes_by() const;
  /// It is a control page, and this node a spare. Were it here, a slow link would hold up every checkpoint.
  [[nodiscard]] bool only_looks_at(const Page& page) const;
  /// Whether its next read of the page may be answered with unsaved bytes.
  [[nodiscard]] bool borrows(Page& page) const;
  void ship_bundle(Page& page, const Tenancy& tenancy);
  void ask_to_read(Page& page, const Tenancy& tenancy);
  void hasten_read(Page& page, const Tenancy& tenancy);
  void drop_copy(Page& page);

  Context& context_;
  Links& links_;
  PageTable& table_;
  Frames& frames_;
  Router& router_;
  Invalidation& invalidation_;
  LocalWork& local_;
  Stays& stays_;
  Combiner& combiner_;
  Puller& puller_;
  const Saver& saver_;
  PageWatcher* watcher_ = nullptr;
  std::deque<std::pair<Time, PageId>> reads_;
  std::map<PageId, Time> looked_at_;  ///< Such pages, and when each was last asked for.
  Time crawling_until_{};  ///< Copies are coming, but late, so a late read is likely to be in a queue.
};

}  // namespace fdsm
