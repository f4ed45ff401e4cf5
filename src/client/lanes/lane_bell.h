// Wakes a rank that sleeps on its sockets, for news in its rings. No one call waits for both a futex and a
// socket. A ring of the bell says nothing, so one that is lost or false costs only time.
#pragma once

#include <sys/socket.h>

#include <cstdint>

#include "client/lanes/own_socket.h"

namespace fdsm {

class LaneBell {
 public:
  /// Named as the rank's rings are.
  explicit LaneBell(std::uint64_t name) {
    const sockaddr_un place = place_of(name);
    std::ignore = ::bind(fd(), reinterpret_cast<const sockaddr*>(&place), sizeof place);
  }

  [[nodiscard]] int fd() const { return socket_.fd(); }

  void ring(std::uint64_t other) const {
    const sockaddr_un place = place_of(other);
    if (socket_.intact())
      ::sendto(fd(), "", 0, MSG_NOSIGNAL, reinterpret_cast<const sockaddr*>(&place), sizeof place);
  }

  /// Takes one ring away. False if the program has closed the bell.
  bool hear() const {  // NOLINT(modernize-use-nodiscard)
    char none = 0;
    return socket_.intact() && (::recv(fd(), &none, sizeof none, 0), true);
  }

 private:
  static sockaddr_un place_of(std::uint64_t name) { return abstract_place("fdsm-bell-", name); }

  OwnSocket socket_{Fd{::socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)}};
};

}  // namespace fdsm
