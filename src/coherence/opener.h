// Opens private pages for a rank's stores by the run, and spares them their steps: those of a PrivateRun that
// is shut, and the never-written ones ahead of a rank that is filling its memory. The steward grants those as
// it does after a reset. If that is too many, whoever wants one asks for it as for any page.
#pragma once

#include <boost/container/flat_set.hpp>

#include "coherence/local_work.h"
#include "coherence/reloader.h"

namespace fdsm {

class Opener {
 public:
  struct Store {
    ProcessId process{};
    PageId page{};
  };

  Opener(Context& context, Links& links, Tenancies& tenancies, PageTable& table, Frames& frames,
         LocalWork& local, Reloader& reloader)
      : context_(context),
        links_(links),
        tenancies_(tenancies),
        table_(table),
        frames_(frames),
        local_(local),
        reloader_(reloader) {}

  /// For a store's fault by a rank that borrows. True if it sees to the pages after that one, so that no
  /// other guess is needed. The page itself takes its usual way.
  [[nodiscard]] bool follows_fill(ProcessId process, PageId page);
  /// True if the page is in a run, which advance() will try to open. `faulter` waits for that, if anyone
  /// does.
  [[nodiscard]] bool opens_run(PageId page, ProcessId faulter = {});
  /// For blank pages. Returns those that it could not open, which this node owns all the same.
  [[nodiscard]] msg::Regained take(const msg::Regained& answer);
  /// Not amid page steps. Returns the faults that must take the usual way after all.
  [[nodiscard]] std::vector<Store> advance();
  void forfeit(ShardId shard);

 private:
  struct Wish {
    ProcessId process{};
    PageRun run;
    bool asked = false;
  };

  /// How many pages just before this one have been filled since they were blank, up to as many as matter.
  [[nodiscard]] std::uint64_t filled_before(PageId page);
  [[nodiscard]] std::uint64_t room() const;
  void ask(Wish& wish);

  Context& context_;
  Links& links_;
  Tenancies& tenancies_;
  PageTable& table_;
  Frames& frames_;
  LocalWork& local_;
  Reloader& reloader_;
  std::vector<Wish> wishes_;
  std::vector<Store> to_open_;
  boost::container::flat_set<PageId> refused_;  ///< The first pages of stripes.
};

}  // namespace fdsm
