// TCP sockets as both nodes and ranks want them.
#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>
#include <cstdint>
#include <cstring>
#include <string_view>

#include "system/fd.h"

namespace fdsm {

/// An IPv6 address, or an IPv4 one mapped into that. All zeros is none in particular.
using HostAddress = std::array<std::uint8_t, 16>;

struct Endpoint {
  HostAddress host{};
  in_port_t port = 0;  ///< In the network's byte order.
};

inline constexpr std::array<std::uint8_t, 12> ipv4_prefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

[[nodiscard]] inline HostAddress host_address(const sockaddr& address) {
  HostAddress host{};
  if (address.sa_family == AF_INET6)
    std::memcpy(host.data(), &reinterpret_cast<const sockaddr_in6&>(address).sin6_addr, host.size());
  if (address.sa_family != AF_INET) return host;
  in_addr four{};
  std::memcpy(&four, &reinterpret_cast<const sockaddr_in&>(address).sin_addr, sizeof four);
  if (four.s_addr == INADDR_ANY) return host;
  std::memcpy(host.data(), ipv4_prefix.data(), ipv4_prefix.size());
  std::memcpy(&host[ipv4_prefix.size()], &four, sizeof four);
  return host;
}

/// An Endpoint as system calls take it.
union SocketAddress {
  explicit SocketAddress(const Endpoint& end) : six{.sin6_family = AF_INET6, .sin6_port = end.port} {
    std::memcpy(&six.sin6_addr, end.host.data(), end.host.size());
    if (std::memcmp(end.host.data(), ipv4_prefix.data(), ipv4_prefix.size()) != 0) return;
    four = {.sin_family = AF_INET, .sin_port = end.port};
    std::memcpy(&four.sin_addr, &end.host[ipv4_prefix.size()], sizeof four.sin_addr);
  }

  sockaddr any;
  sockaddr_in four;
  sockaddr_in6 six;
};

[[nodiscard]] inline Endpoint own_end(int socket) {
  SocketAddress address{Endpoint{}};
  socklen_t size = sizeof address;
  if (::getsockname(socket, &address.any, &size) != 0) return {};
  return {host_address(address.any), address.six.sin6_port};
}

/// It never blocks. BBR paces a burst by the trickle that went before it, which held halos up for 0.1 to 0.4
/// s. Any user may ask for Reno, and an accepted socket has its listener's.
[[nodiscard]] inline Fd tcp_socket(int family) {
  Fd socket{::socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  std::array<char, 17> usual{};
  socklen_t size = usual.size() - 1;
  constexpr std::string_view reno = "reno";
  if (socket && ::getsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, usual.data(), &size) == 0 &&
      std::string_view{usual.data()}.starts_with("bbr"))
    ::setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, reno.data(), reno.size());
  return socket;
}

/// Linux starts with a window of about 50 KB, and leaves it there on a connection that mostly carries small
/// batches. Where a segment is larger than that, every burst waits 200 ms for a probe. SO_RCVBUF would end
/// the kernel's own tuning, but a high mark for reading widens the window for good and leaves the tuning on.
inline void widen_window(int socket) {
  constexpr int least_window = 512 << 10;
  for (const int mark : {least_window, 1}) ::setsockopt(socket, SOL_SOCKET, SO_RCVLOWAT, &mark, sizeof mark);
}

}  // namespace fdsm
