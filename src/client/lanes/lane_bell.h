// Wakes a rank that sleeps on its sockets, for news in its rings. No one call waits for both a futex and a
// socket. A ring of the bell says nothing, so one that is lost or false costs only time.
#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include <cstdint>
#include <string>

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

  /// Takes one ring away.
  void hear() const {
    if (char none = 0; socket_.intact()) ::recv(fd(), &none, sizeof none, 0);
  }

 private:
  static sockaddr_un place_of(std::uint64_t name) {
    sockaddr_un place{.sun_family = AF_UNIX};
    ("fdsm-bell-" + std::to_string(name)).copy(&place.sun_path[1], sizeof place.sun_path - 1);
    return place;
  }

  OwnSocket socket_{Fd{::socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)}};
};

}  // namespace fdsm
