// Processes outside any job that have a tile open. Their loads and stores cannot follow a new cut.
//
// A control page has a seat for each such tile, which names the array. Its viewer holds the seat's lock until
// it releases the tile, detaches or dies, so a seat whose lock can be had is empty.
#pragma once

#include <map>
#include <mutex>

#include "arrays/tiled.h"
#include "client/connection/node_link.h"

namespace fdsm {

/// One handle's seats. Join and check only under ArrayLocks::keep_out_openings().
class Viewers {
 public:
  /// Waits for those locks as long as a dead viewer's might take. Returns those that it could have.
  using Outlast = std::function<arrays::Checked<std::vector<std::uint32_t>>(std::span<const std::uint32_t>)>;

  /// Does nothing if this handle has a seat for the array.
  [[nodiscard]] arrays::Checked<void> join(NodeLink& link, const arrays::Premises& premises,
                                           const Outlast& outlast);
  /// Refuses if another handle has one.
  [[nodiscard]] arrays::Checked<void> check_alone(NodeLink& link, const arrays::Premises& premises,
                                                  const Outlast& outlast);
  /// Gives up its seat for the array of that number, if it has one.
  void leave(NodeLink& link, std::size_t number);

 private:
  [[nodiscard]] std::optional<std::uint32_t> seat_of(std::size_t number);

  std::mutex mutex_;
  std::map<std::size_t, std::uint32_t> seats_;  ///< By the array's number.
};

}  // namespace fdsm
