// A socket of the library's, in a process whose descriptors belong to the program.
#pragma once

#include "client/connection/file_mark.h"
#include "system/fd.h"

namespace fdsm {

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
