// A socket of the library's, in a process whose descriptors belong to the program.
#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include <string>

#include "client/connection/file_mark.h"
#include "system/fd.h"

namespace fdsm {

/// A Unix socket's name that no file stands for.
[[nodiscard]] inline sockaddr_un abstract_place(const char* kind, std::uint64_t name) {
  sockaddr_un place{.sun_family = AF_UNIX};
  (kind + std::to_string(name)).copy(&place.sun_path[1], sizeof place.sun_path - 1);
  return place;
}

/// No child of fork keeps it, and it is not closed if the number has become the program's.
class OwnSocket {
 public:
  explicit OwnSocket(Fd socket) : mark_(socket.release()) {}
  OwnSocket(const OwnSocket&) = delete;
  OwnSocket& operator=(const OwnSocket&) = delete;
  ~OwnSocket() {
    if (intact()) ::close(fd());
  }
  [[nodiscard]] int fd() const { return mark_.fd(); }
  [[nodiscard]] bool intact() const { return mark_.intact(); }

 private:
  FileMark mark_;
  KeptFromChildren only_here_{mark_.fd()};
};

}  // namespace fdsm
