// Ordered ways between two ranks' processes, on which they pass pages without their nodes.
#pragma once

#include <span>
#include <vector>

#include "core/lane_address.h"
#include "core/messages/pages.h"

namespace fdsm {

struct LaneRecord {
  enum class Kind : std::uint8_t {
    want,     ///< Send the pages at that beat or gate, as for msg::Pull.
    data,     ///< Here they are. They stay as they are until `done`.
    done,     ///< The reader has unmapped them.
    meeting,  ///< Its bytes are a LaneNote.
  };
  Kind kind = Kind::want;
  std::uint64_t serial = 0;  ///< Of the reader's import.
  std::uint64_t beat = 0;
  Gate gate{};
};

/// One thread at a time calls it, and no call waits. A lane delivers in order, at most once, and only to the
/// process with that address. One that fails loses records, perhaps for good, and the nodes make up for
/// those.
class Lanes {
 public:
  enum class Lane : std::uint32_t {};
  struct Arrival {
    Lane lane{};
    LaneRecord record;
    std::span<const std::byte> bytes;  ///< Valid until the next receive().
  };
  struct Payload {
    std::span<const std::byte> bytes;  ///< In the block's mapping, so only plain loads may read them.
    /// Bytes at the same place are the same if their editions are, and for any reader that is not done.
    std::uint64_t edition = 0;
  };

  virtual ~Lanes() = default;
  /// Nodes pass it to the other end, over their own connections.
  [[nodiscard]] virtual LaneAddress address() const = 0;
  /// Both ends call it, in any order, and may send at once. The same address gives the same lane.
  [[nodiscard]] virtual Lane open(const LaneAddress& other) = 0;
  virtual void send(Lane lane, const LaneRecord& record, const Payload& payload) = 0;
  /// Nobody will be sent those bytes again, or is still reading them.
  virtual void forget(std::span<const std::byte> /*bytes*/) {}
  /// Small records on that lane may stay until a meeting's note joins them, or until hold_none().
  virtual void hold(Lane /*lane*/) {}
  virtual void hold_none() {}
  /// Lets go what has been sent.
  virtual void flush() = 0;
  /// Appends what has come on open lanes, and goes on with what flush() could not finish.
  virtual void receive(std::vector<Arrival>& arrivals) = 0;
  /// Some of what was sent leaves only by further calls of receive().
  [[nodiscard]] virtual bool sending() const { return false; }
  /// The one call that waits: until something may have come, or for that long.
  virtual void sleep(Duration most) = 0;
};

}  // namespace fdsm
