// A userfaultfd acts on whatever its process has at an address, even on a later mapping that another one
// watches. Every mapping of a block is at the same address, so a node must be shut out before one is given
// up.
#pragma once

#include <sys/stat.h>

#include <atomic>
#include <cstdint>

namespace fdsm {

class Reach {
 public:
  /// The same in each process that has the userfaultfd.
  [[nodiscard]] static std::uint64_t name_of(int userfault) {
    struct stat file{};
    ::fstat(userfault, &file);
    return file.st_ino + 1;
  }

  /// For the process, before it sends its userfaultfd.
  void grant(int userfault) { granted_ = name_of(userfault); }
  /// For the process, once it cannot touch the mapping. Returns when the node has finished what it had begun,
  /// or when `wait`, which lets some time pass, returns false.
  template <class Wait>
  void revoke(Wait&& wait) {
    granted_ = 0;
    while (in_use_ && wait()) {
    }
  }

  /// For the node. Runs `act` unless the mapping has been given up.
  template <class Act>
  void use(std::uint64_t name, Act&& act) {
    in_use_ = true;
    if (granted_ == name) act();
    in_use_.store(false, std::memory_order_release);
  }

 private:
  std::atomic<std::uint64_t> granted_;
  std::atomic<bool> in_use_;
};

}  // namespace fdsm
