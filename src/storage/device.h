// The file under a log. Tests put a disk that crashes and fails in its place.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <filesystem>
#include <functional>
#include <memory>
#include <span>
#include <stdexcept>
#include <system_error>
#include <vector>

namespace fdsm::storage {

/// The unit of direct I/O. A write never shares a block with bytes that are already durable.
inline constexpr std::size_t block_size = 4096;

[[nodiscard]] constexpr std::uint64_t round_up(std::uint64_t bytes, std::uint64_t unit) {
  return (bytes + unit - 1) / unit * unit;
}

/// Stored bytes are not what was written.
struct Damage : std::runtime_error {
  using std::runtime_error::runtime_error;
};

[[nodiscard]] bool lacks_room(const std::system_error& error);

/// Told why a write found no room, or why nothing can be read. Returns true when it is time to try again, and
/// false to give up.
using AwaitRoom = std::function<bool(const std::system_error&)>;

/// Every call blocks, and throws std::system_error if it fails.
class Device {
 public:
  virtual ~Device() = default;
  [[nodiscard]] virtual std::uint64_t size() = 0;
  /// The first offset from `offset` on that has no space on the disk.
  [[nodiscard]] virtual std::uint64_t next_hole(std::uint64_t offset) = 0;
  /// Holes, and whatever is past the end, read as zeros.
  virtual void read(std::uint64_t offset, std::span<std::byte> bytes) = 0;
  virtual void write(std::uint64_t offset, std::span<const std::byte> bytes) = 0;
  /// As write, but it may return while the disk is still at work. The next sync waits for that.
  virtual void start_writing(std::uint64_t offset, std::span<const std::byte> bytes) { write(offset, bytes); }
  virtual void sync() = 0;
  /// Makes writes over space that was written and synced before durable, at the latest by the next sync of
  /// `other`.
  virtual void sync_with(const Device& /*other*/) { sync(); }
  /// Gives space back to the file system. False if it does not take it.
  virtual bool punch(std::uint64_t offset, std::uint64_t bytes) = 0;
  /// Throws unless its path still leads to it, so that a start would find it.
  virtual void check_name() {}

  /// A read spoils nothing, so one that fails is tried a few more times.
  void read_patiently(std::uint64_t offset, std::span<std::byte> bytes);
  /// Up to `most` blocks that cannot be read come back as zeros. True if any did.
  bool read_around_errors(std::uint64_t offset, std::span<std::byte> bytes, std::size_t most);
  /// The same for any number of blocks, so it is patient only once. Gives their offsets.
  std::vector<std::uint64_t> read_what_is_left(std::uint64_t offset, std::span<std::byte> bytes);
  /// The same, but it throws Unreadable at an outage: most of several blocks fail, or others each time.
  std::vector<std::uint64_t> read_past_bad_blocks(std::uint64_t offset, std::span<std::byte> bytes);
  /// Writes zeros over the blocks at those offsets, durably.
  void wipe(std::span<const std::uint64_t> blocks);
  /// A write that was refused for want of room has spoilt nothing, so it alone may be tried again.
  void write_patiently(std::uint64_t offset, std::span<const std::byte> bytes, const AwaitRoom& await_room);
};

/// From read_patiently(). Unlike a failed write or sync, it has spoilt nothing.
struct Unreadable : std::system_error {
  explicit Unreadable(const std::system_error& cause) : std::system_error(cause) {}
};

/// False if the file failed.
bool attempt(auto action) try {
  action();
  return true;
} catch (const std::system_error&) {
  return false;
}

enum class Caching : std::uint8_t {
  buffered,
  direct,  ///< Where the file system has it. Offsets, lengths and buffers must be aligned to blocks.
};

/// Creates the file, private to its user, if it is missing.
[[nodiscard]] std::unique_ptr<Device> open_file(const std::filesystem::path& path, Caching caching);

/// Memory that direct I/O accepts. It is not cleared, so it costs nothing until it is used.
class AlignedBuffer {
 public:
  explicit AlignedBuffer(std::size_t size) : AlignedBuffer(size, block_size) {}
  /// In huge pages where the kernel has them. A device pays for each physically separate piece of a request.
  [[nodiscard]] static AlignedBuffer contiguous(std::size_t size);
  [[nodiscard]] std::span<std::byte> bytes() { return {bytes_.get(), size_}; }

 private:
  AlignedBuffer(std::size_t size, std::size_t alignment);

  struct Free {
    void operator()(std::byte* bytes) const { std::free(bytes); }  // NOLINT(*-no-malloc, *-owning-memory)
  };
  std::unique_ptr<std::byte, Free> bytes_;
  std::size_t size_;
};

}  // namespace fdsm::storage
