// `x += dx` faults twice, for a copy and then for the page. This learns when a load is the start of such an
// update, by page and for the process as a whole, so that the page can be asked for at once.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "coherence/advice.h"

namespace fdsm {

class Updates {
 public:
  explicit Updates(const Advice& advice) : advice_(advice) {}

  /// Each fault comes here first. Returns the page of the last load, if that has turned out to be an update.
  std::optional<PageId> fault(PageId page, Access access);
  /// The same, when the process stops to meet others.
  std::optional<PageId> settle();
  /// A load has faulted, and its page may be asked for to write if this is true.
  bool begins(PageId page);

 private:
  PageId confirm();

  const Advice& advice_;
  std::optional<PageId> loaded_;
  bool foreseen_ = false;
  int streak_ = 0;  ///< Loads in a row that began updates: of the process, and on each page.
  boost::unordered_flat_map<PageId, int> pages_;
};

}  // namespace fdsm
