// When a keeper starts a sync. Saves that come during one must wait for it and then for their own, so it pays
// to hold a sync for those that are about to come. Only timing depends on this.
#pragma once

#include <boost/container/flat_map.hpp>

#include "core/context.h"
#include "core/messages.h"

namespace fdsm {

class GroupCommit {
 public:
  explicit GroupCommit(Context& context) : context_(context) {}

  /// Something other than a save waits for the next sync.
  void hurry() { due_ = {}; }
  void note(NodeId sender, const msg::Save& save);
  /// True if the sync should start now. Otherwise it asks for a turn at the time when it should.
  [[nodiscard]] bool begin();
  void finished();

 private:
  /// A node that saves at regular beats.
  struct Regular {
    std::uint64_t beat = 0;
    std::uint64_t period = 0;
  };

  Context& context_;
  boost::container::flat_map<NodeId, Regular> regulars_;
  Time due_ = never;
  Time began_ = never;  ///< The oldest sync that is under way.
  Duration usual_sync_{};
  std::uint64_t gathering_ = 0;  ///< The beat whose saves have begun to come, and since when.
  Time gathering_since_{};
  Duration spread_{};  ///< From a beat's first save to its last.
};

}  // namespace fdsm
