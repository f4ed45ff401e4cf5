// A save goes to three keepers of five, and not always the same three. The others would keep the version that
// it replaces until the shard's next reset, so they are told, with a heartbeat that is going there anyway.
#pragma once

#include <map>

#include "link/links.h"

namespace fdsm {

class PassedOver {
 public:
  PassedOver(const Context& context, Links& links) : context_(context), links_(links) {}

  /// Three other keepers have stored it.
  void add(NodeId keeper, const msg::Save& save) {
    std::vector<PageVersion>& list = untold_[keeper];
    for (const ExtentPage& saved : save.extent.pages) {
      // A page that is saved again and again needs only its last version of an interval.
      if (!list.empty() && list.back().page == saved.page && list.back().version < saved.version &&
          list.back().version.interval == saved.version.interval) {
        list.pop_back();
      }
      // The first replaces nothing.
      if (saved.version.serial > 1) list.push_back({saved.page, saved.version});
    }
    if (list.size() >= most_untold) tell(keeper, list);
  }

  void tick() {
    if (context_.now - told_at_ < context_.timing.heartbeat) return;
    told_at_ = context_.now;
    for (auto& [keeper, list] : std::exchange(untold_, {})) tell(keeper, list);
  }

 private:
  /// Each costs the keeper about as much as a look in its index.
  static constexpr std::size_t most_untold = 4096;

  void tell(NodeId keeper, std::vector<PageVersion>& list) {
    msg::SavedElsewhere news;
    for (const auto& [page, version] : std::exchange(list, {})) append(news.versions, page, version);
    if (!news.versions.empty() && links_.can_keep(keeper))
      links_.post_with_heartbeat(keeper, std::move(news));
  }

  const Context& context_;
  Links& links_;
  std::map<NodeId, std::vector<PageVersion>> untold_;
  Time told_at_{};
};

}  // namespace fdsm
