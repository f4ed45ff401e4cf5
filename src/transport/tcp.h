// IP addresses and sockets.
#pragma once

#include <sys/socket.h>

#include <memory>
#include <optional>
#include <vector>

#include "system/fd.h"
#include "system/result.h"
#include "system/tcp_socket.h"

namespace fdsm::net {

class Address {
 public:
  Address() = default;
  Address(const sockaddr* address, std::uint16_t port);
  /// Empty unless `text` is an IPv4 or IPv6 address in numbers.
  [[nodiscard]] static std::optional<Address> numeric(const std::string& text, std::uint16_t port);

  [[nodiscard]] const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage_); }
  [[nodiscard]] socklen_t size() const;
  [[nodiscard]] int family() const { return storage_.ss_family; }
  [[nodiscard]] bool is_loopback() const;
  /// Without the port.
  [[nodiscard]] std::string host() const;

 private:
  sockaddr_storage storage_{};
};

/// Finds the addresses of a name in the background. IPv4 addresses come first.
class Lookup {
 public:
  Lookup(const std::string& name, std::uint16_t port);
  ~Lookup();
  Lookup(const Lookup&) = delete;
  Lookup& operator=(const Lookup&) = delete;

  [[nodiscard]] bool done() const;
  /// Blocks unless it is done.
  [[nodiscard]] Result<std::vector<Address>> get() const;

 private:
  struct Request;
  std::unique_ptr<Request> request_;
};

/// The address of a network interface, such as "ib0", or else of a name or number. May block.
[[nodiscard]] Result<Address> local_address(const std::string& text, std::uint16_t port);

[[nodiscard]] Result<Fd> listen_on(const Address& address, std::uint16_t port);
/// A UDP socket, and the only kind that blocks.
[[nodiscard]] Result<Fd> bind_datagrams(const Address& address, std::uint16_t port);
/// Starts to connect, from `source` if that is given and of the same family.
[[nodiscard]] Result<Fd> dial(const Address& target, const std::optional<Address>& source);
/// The address at the other end, or "an unknown address".
[[nodiscard]] std::string remote_host(int socket);

/// Of what was written, whether it has been sent or not.
[[nodiscard]] std::size_t unacknowledged_bytes(int socket);
[[nodiscard]] std::size_t segment_size(int socket);

}  // namespace fdsm::net
