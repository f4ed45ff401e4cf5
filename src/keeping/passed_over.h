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
    Untold& list = untold_[keeper];
    save.extent.for_each_run([&](const VersionRun& run) {
      // The first replaces nothing.
      if (run.version.serial <= 1) return;
      VersionRun* const last = list.runs.empty() ? nullptr : &list.runs.back();
      // A page that is saved again and again needs only its last version of an interval.
      if (last != nullptr && last->first == run.first && last->pages == run.pages &&
          last->version < run.version && last->version.interval == run.version.interval)
        return void(*last = run);
      list.runs.push_back(run);
      list.pages += run.pages;
    });
    if (list.pages >= most_untold) tell(keeper, list);
  }

  void tick() {
    if (context_.now - told_at_ < context_.timing.heartbeat) return;
    told_at_ = context_.now;
    for (auto& [keeper, list] : std::exchange(untold_, {})) tell(keeper, list);
  }

 private:
  /// Each costs the keeper about as much as a look in its index.
  static constexpr std::size_t most_untold = 4096;

  struct Untold {
    std::vector<VersionRun> runs;
    std::size_t pages = 0;
  };

  void tell(NodeId keeper, Untold& list) {
    msg::SavedElsewhere news{std::exchange(list, {}).runs};
    if (!news.versions.empty() && links_.can_keep(keeper))
      links_.post_with_heartbeat(keeper, std::move(news));
  }

  const Context& context_;
  Links& links_;
  std::map<NodeId, Untold> untold_;
  Time told_at_{};
};

}  // namespace fdsm
