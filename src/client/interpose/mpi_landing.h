// Ordinary memory in which MPI receives what is meant for the block.
#pragma once

#include <memory>

#include "client/interpose/bounce.h"
#include "client/interpose/mpi_library.h"

namespace fdsm {

/// It has the layout of the program's buffer, so a call needs only another address. The gaps of a datatype
/// may be other ranks', and are neither loaded nor stored.
class MpiLanding {
 public:
  struct Part {
    std::int64_t offset = 0;  ///< In bytes, from the buffer's address.
    std::int64_t count = 0;
    std::uintptr_t type = 0;
  };
  using Parts = std::vector<Part>;

  /// For a call that reads `read`, and stores to `written`. Null if none of that is in the block. It ends the
  /// process if there is no memory. The program may free the datatypes afterwards.
  [[nodiscard]] static std::unique_ptr<MpiLanding> make(const MpiLibrary& mpi, std::uintptr_t buffer,
                                                        Parts read, Parts written);
  MpiLanding(const MpiLanding&) = delete;
  MpiLanding& operator=(const MpiLanding&) = delete;
  ~MpiLanding();

  /// To give MPI in place of the buffer's.
  [[nodiscard]] std::uintptr_t address() const { return address_; }
  /// Loads what the call reads. make() has done so once.
  void load() const;
  /// Stores all the parts.
  void deliver() const;
  /// Stores as much as the message with that status has filled.
  void deliver(std::uintptr_t status) const;

 private:
  MpiLanding(const MpiLibrary& mpi, std::uintptr_t buffer, std::uintptr_t first, std::size_t bytes);
  void copy(const Part& part, std::uintptr_t from, std::uintptr_t to, std::int64_t most_bytes) const;

  const MpiLibrary& mpi_;
  std::uintptr_t buffer_;
  Scratch scratch_;
  std::uintptr_t address_;
  Parts read_;  ///< Both have datatypes of their own.
  Parts written_;
};

}  // namespace fdsm
