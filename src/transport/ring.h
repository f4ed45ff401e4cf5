// A pipe in shared memory, with one writer and one reader. Neither ever waits for the other, so either may
// stop or die at any point.
#pragma once

#include <atomic>
#include <cstdint>

#include "channel/region.h"
#include "wire/buffer.h"

namespace fdsm::net {

class Ring {
 public:
  /// For a file of that many bytes, all zeros at first. Both ends map it.
  [[nodiscard]] static Result<Ring> map(int file, std::size_t bytes);

  /// Returns how many of the bytes fitted. If not all did, `release` tells the reader to say when to go on.
  [[nodiscard]] Result<std::size_t> write(wire::Bytes bytes);

  void warm() const { for (int at = 0; at < 640; at += 64) if (at != 64) asm volatile("prefetchw %0" :: "m"(region_.data()[at])); }
  /// The next bytes, which stay in place until they are released. Where the ring wraps, more follow.
  [[nodiscard]] Result<wire::Bytes> peek() const;
  /// True if the writer is waiting for room.
  [[nodiscard]] bool release(std::size_t count);

 private:
  /// Counts are of all bytes ever.
  struct Header {
    alignas(64) std::atomic<std::uint64_t> written;
    /// The count that lies at the start. The writer goes back there whenever the ring is empty, so that light
    /// traffic keeps to one page, which stays in the caches.
    std::atomic<std::uint64_t> origin;
    alignas(64) std::atomic<std::uint64_t> released;
    std::atomic<bool> writer_waits;
  };

  explicit Ring(Region region) : region_(std::move(region)) {}
  [[nodiscard]] Header& header() const { return *reinterpret_cast<Header*>(region_.data()); }
  [[nodiscard]] std::span<std::byte> space() const {
    return std::span{region_.data(), region_.size()}.subspan(sizeof(Header));
  }

  Region region_;
  std::uint64_t count_ = 0;  ///< This end's own, which the other cannot spoil.
};

}  // namespace fdsm::net
