// Processes outside any job that have a tile open. Their loads and stores cannot follow a new cut.
//
// A control page has a seat for each such tile, which names the array. Its viewer holds the seat's lock until
// it detaches or dies, so a seat whose lock can be had is empty.
#pragma once

#include <map>

#include "arrays/tiled.h"
#include "client/node_link.h"

namespace fdsm {

/// One handle's seats. Use it only under ArrayLocks::keep_out_openings().
class Viewers {
 public:
  /// Waits for those locks as long as a dead viewer's might take. Returns those that it could have.
  using Outlast = std::function<arrays::Checked<std::vector<std::uint32_t>>(std::span<const std::uint32_t>)>;

  /// Does nothing if this handle has a seat for the array.
  [[nodiscard]] arrays::Checked<void> join(NodeLink& link, const arrays::Premises& premises,
                                           const Outlast& outlast);
  /// Refuses if another handle has one.
  [[nodiscard]] arrays::Checked<void> check_alone(NodeLink& link, const arrays::Premises& premises,
                                                  const Outlast& outlast) const;

 private:
  std::map<std::size_t, std::uint32_t> seats_;  ///< By the array's number.
};

}  // namespace fdsm
