// Bounds the bulk that has left this node and that its receivers have not yet read. Whatever else it sends
// finds at most that much ahead of it: in a socket, on the machine's uplink, or at the receiver's thread.
#pragma once

#include <deque>

#include "core/context.h"

namespace fdsm {

class BulkWindow {
 public:
  static constexpr std::size_t narrow = 128 << 10;
  /// For bulk that waits for lulls. The next exchange may find all of it still on its way.
  static constexpr std::size_t modest = 256 << 10;
  static constexpr std::size_t wide = 2 << 20;

  explicit BulkWindow(Context& context) : context_(context) {}

  /// Someone waits for a message that has just come or gone, so more of those are likely to follow.
  void note_urgent_traffic() { urgent_at_ = context_.now; }
  /// The bytes that may be added now. If none, a turn comes when that changes.
  [[nodiscard]] std::size_t room();
  /// These leave in this turn.
  void add(NodeId to, std::size_t bytes);
  /// That node has read all that left by then.
  void take_echo(NodeId from, Time sent_at);

 private:
  struct Parcel {
    NodeId to{};
    Time sent_at{};
    std::size_t bytes = 0;
  };

  Context& context_;
  std::deque<Parcel> parcels_;
  std::size_t bytes_ = 0;
  Time urgent_at_{};
};

}  // namespace fdsm
