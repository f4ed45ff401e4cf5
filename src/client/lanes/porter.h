// A thread in one of a machine's ranks, which keeps a connection to the porter of each other machine: a
// trunk. One packet there carries all that the machine's ranks have for the other at a beat. Ranks reach
// their porter by rings.
#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "client/lanes/own_socket.h"
#include "direct/lanes.h"
#include "system/tcp_socket.h"

namespace fdsm {

/// What a rank and its porter tell each other. It lies in a ring's record.
struct Slip {
  enum class Kind : std::uint8_t {
    pouch,    ///< Either way. A rank names the other machine's porter, and its own beat.
    through,  ///< From a rank: nothing more of that beat is worth waiting for.
    porter,   ///< The bytes are an address. From a rank: one of its lanes leads there. To one: its own.
    up,       ///< To a rank: the trunk to that porter works, and two lanes or more would share it.
    down,
  };
  Kind kind = Kind::pouch;
  std::uint64_t porter = 0;
  std::uint64_t beat = 0;

  [[nodiscard]] LaneRecord record() const {
    return {.serial = porter, .beat = beat, .gate = {.value = raw(kind)}};
  }
  [[nodiscard]] static Slip of(const LaneRecord& record) {
    return {static_cast<Kind>(record.gate.value), record.serial, record.beat};
  }
};

class Porter {
 public:
  struct Post {
    std::uint64_t name;  ///< Ranks that give the same share a porter.
    HostAddress host;
    const std::atomic<Duration>& distance;  ///< As in the Roster.
  };

  /// Null if another process has that name already, or this one cannot be a porter.
  [[nodiscard]] static std::unique_ptr<Porter> start(const Post& post);
  /// Null if there is none, or it is another user's. The porter is sent the address of the caller's rings,
  /// and answers with that of its own. Either end closes the socket when it goes.
  [[nodiscard]] static std::unique_ptr<OwnSocket> call(std::uint64_t name, const LaneAddress& rings);

  /// Sends what it holds.
  virtual ~Porter() = default;
};

}  // namespace fdsm
