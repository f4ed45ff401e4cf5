// A firm read gets a saved version that is at least as new as the page was when it began, and holds nobody
// up. The owner makes a debt of the page as it stands, and answers with those very bytes once that is paid.
// Ranks use and move the page meanwhile.
#pragma once

#include <map>

#include "coherence/release.h"
#include "coherence/router.h"

namespace fdsm {

class FirmReads {
 public:
  FirmReads(Context& context, Links& links, Tenancies& tenancies, PageTable& table, Frames& frames,
            Borrowed& borrowed, Router& router, LocalWork& local, Release& release)
      : context_(context),
        links_(links),
        tenancies_(tenancies),
        table_(table),
        frames_(frames),
        borrowed_(borrowed),
        router_(router),
        local_(local),
        release_(release) {}

  /// Takes over the explicit reads of a page that may be lent, and asks for those and for confirmations. A
  /// node has one firm read of a page under way at a time.
  void ask(Page& page, const Tenancy& tenancy);
  void on(Page& page, const msg::Firm& answer);

  /// At the owner, of a loaded page. False if the page must stay as it is until it is woken.
  bool serve(Page& page);
  void forfeit(ShardId shard);

 private:
  [[nodiscard]] bool may_be_lent(Page& page) const;
  void reply(const msg::Request& request, msg::Firm answer);

  Context& context_;
  Links& links_;
  Tenancies& tenancies_;
  PageTable& table_;
  Frames& frames_;
  Borrowed& borrowed_;
  Router& router_;
  LocalWork& local_;
  Release& release_;
  std::map<PageVersion, std::vector<msg::Request>> saving_;  ///< Those that wait for each version.
};

}  // namespace fdsm
