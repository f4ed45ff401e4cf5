// Sealed TCP connections, which carry whole messages in order. Each address has a secret, and a connection's
// keys come from the two. docs/wire-format.md describes the bytes.
#pragma once

#include <poll.h>

#include <memory>

#include "direct/lanes.h"
#include "system/tcp_socket.h"
#include "wire/buffer.h"

namespace fdsm {

/// One thread at a time calls it, and only sleep() waits. A connection that fails loses messages, and is made
/// again.
class Sockets {
 public:
  using Lane = Lanes::Lane;
  struct Message {
    Lane lane{};
    wire::Bytes bytes;  ///< Valid until the next receive().
  };
  struct Condition {
    std::uint64_t connection = 0;  ///< Zero while there is none. Each has another number.
    bool answered = false;         ///< A message has come on it.
    Duration round_trip{};         ///< The least that the kernel has seen. Zero until then.
  };

  /// On a port of the kernel's choice. Null if it cannot, or has no cipher. Its address is `base`, with `way`
  /// filled in from the third word on.
  [[nodiscard]] static std::unique_ptr<Sockets> listen(const HostAddress& host, LaneAddress base);

  virtual ~Sockets() = default;
  [[nodiscard]] virtual LaneAddress address() const = 0;
  /// As for Lanes. They are numbered from zero.
  [[nodiscard]] virtual Lane open(const LaneAddress& other) = 0;
  /// One message of both parts. It may stay until flush().
  virtual void send(Lane lane, wire::Bytes head, wire::Bytes body = {}) = 0;
  virtual void flush(Lane lane) = 0;
  /// Appends what has come, and goes on with what flush() could not finish.
  virtual void receive(std::vector<Message>& messages) = 0;
  [[nodiscard]] virtual bool sending() const = 0;
  [[nodiscard]] virtual Condition condition(Lane lane) const = 0;
  /// Until something may have come, here or on `also`, or for that long.
  virtual void sleep(Duration most, std::span<pollfd> also) = 0;
};

}  // namespace fdsm
