// The way between two nodes of one address: a Unix socket for the handshake and for news of the other's end,
// and a ring each way for frames. Only processes of one user and one network namespace can take it.
#pragma once

#include <optional>

#include "config/config.h"
#include "transport/bell.h"
#include "transport/ring.h"

namespace fdsm::net {

[[nodiscard]] Result<Fd> listen_for_shortcuts(const HostConfig& host);
/// Connected at once, or not at all.
[[nodiscard]] Result<Fd> dial_shortcut(const HostConfig& host);

/// The size of each ring of a node that shares its address with that many.
[[nodiscard]] std::size_t ring_size(std::size_t neighbours);

class Shortcut {
 public:
  /// The bell must outlive it.
  [[nodiscard]] static Result<std::unique_ptr<Shortcut>> create(std::size_t ring_bytes, Bell& bell,
                                                                Bell::Listener& listener);
  ~Shortcut() { bell_.remove(own_rope_); }
  Shortcut(const Shortcut&) = delete;
  Shortcut& operator=(const Shortcut&) = delete;

  /// Sends the other end the ring that it is to write, and a rope of the bell. Until it takes them, the
  /// kernel counts these files against every process of this user that passes files.
  [[nodiscard]] Result<> offer(int socket);
  /// Takes the other end's offer, which is the first thing to come on the socket.
  [[nodiscard]] Result<> join(int socket);
  [[nodiscard]] bool joined() const { return rope_.has_value(); }

  /// These need it to be joined. If not all the bytes fit, the bell rings when there is room.
  [[nodiscard]] Result<std::size_t> write(wire::Bytes bytes);
  [[nodiscard]] Result<wire::Bytes> peek() const { return in_.peek(); }
  void release(std::size_t count);

 private:
  Shortcut(Fd file, Ring in, Bell& bell, std::uint32_t rope)
      : file_(std::move(file)), in_(std::move(in)), bell_(bell), own_rope_(rope) {}

  Fd file_;  ///< Of the incoming ring, until it has been offered.
  Ring in_;
  std::optional<Ring> out_;
  std::optional<Rope> rope_;
  Bell& bell_;
  std::uint32_t own_rope_;
};

}  // namespace fdsm::net
