// A lock mostly guards the same pages each time. Its holder says which it wrote, and the lock's steward tells
// the next holder, who fetches them while the lock is being saved. All of it is only ever a hint.
#pragma once

#include <map>

#include "core/messages.h"

namespace fdsm {

/// What a steward remembers of the sections under the locks of one table.
class Sections {
 public:
  /// A section that writes more than this is not helped.
  static constexpr std::size_t most_pages = 8;

  void ended(LockName lock, const SectionReport& section);
  /// The pages that each of the last two sections wrote, or the only one so far.
  [[nodiscard]] std::vector<msg::Moved> likely(LockName lock) const;
  /// The last two sections were brief, so the next but one can queue for the pages already.
  [[nodiscard]] bool brisk(LockName lock) const;

 private:
  struct Trail {
    std::vector<PageId> last;
    std::vector<msg::Moved> likely;
    int brief_in_a_row = 0;
  };

  std::map<LockName, Trail> trails_;
};

}  // namespace fdsm
