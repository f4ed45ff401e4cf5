// The unsaved stores of a lending attempt that has ended. The next attempt's restore would erase them, and
// would first wait for their saves. So they are left as they are, for its recall to write off, until there is
// any sign that something else is to happen.
#pragma once

#include "coherence/coherence.h"

namespace fdsm {

class Leftovers {
 public:
  Leftovers(Context& context, Coherence& coherence) : context_(context), coherence_(coherence) {}

  /// Follows the era. True while they are left: no other process has stores here then.
  bool review();
  /// A lending rank has gone, and has asked for nothing to be saved. Its attempt is probably about to end.
  void put_off();
  /// The last attempt that has lent here. Its stores may be here when its ranks no longer are.
  [[nodiscard]] std::uint32_t attempt() const { return lender_; }
  /// Has them saved after all, so that pages can be opened again.
  void save();

 private:
  Context& context_;
  Coherence& coherence_;
  std::uint32_t ended_ = 0;  ///< The last attempt here whose end has been noticed.
  std::uint32_t lender_ = 0;
  std::optional<Time> left_until_;
  Time put_off_until_ = never;
};

}  // namespace fdsm
