// Stands in for an input that a rank must not read. The kernel kills the process group that owns the wire
// from within the first read, and a program that does not read is not affected.
#pragma once

#include <cstdint>

#include "system/fd.h"
#include "system/result.h"

namespace fdsm::launch {

class Trap {
 public:
  /// For a program that asks for the size first. What the wire misses, the library catches: see
  /// job/refused_inputs.h.
  [[nodiscard]] static Result<Trap> like_file(std::uint64_t size);
  [[nodiscard]] static Result<Trap> like_pipe();

  /// What the rank gets.
  [[nodiscard]] int bait() const { return bait_.get(); }
  /// For Command::wires. A file has none if the user has no watches left.
  [[nodiscard]] int wire() const { return wire_.get(); }
  [[nodiscard]] bool touched() const;

 private:
  Trap(Fd bait, Fd wire, bool is_file) : bait_(std::move(bait)), wire_(std::move(wire)), is_file_(is_file) {}

  Fd bait_;
  Fd wire_;
  bool is_file_;
};

}  // namespace fdsm::launch
