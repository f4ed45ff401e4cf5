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
  /// Does nothing if this handle has a seat for the array.
  [[nodiscard]] arrays::Checked<void> join(NodeLink& link, const arrays::Premises& premises);
  /// Refuses if another handle has one. That takes as long as a dead viewer's lock might.
  [[nodiscard]] arrays::Checked<void> check_alone(NodeLink& link, const arrays::Premises& premises) const;

 private:
  std::map<std::size_t, std::uint32_t> seats_;  ///< By the array's number.
};

}  // namespace fdsm
