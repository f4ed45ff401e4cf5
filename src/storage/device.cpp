#include "storage/device.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <algorithm>
#include <optional>
#include <system_error>
#include <thread>
#include <utility>

#include "system/fd.h"
#include "system/huge_page.h"

namespace fdsm::storage {
namespace {

/// The disk under a file, if its file system overwrites in place, and flushes that whole disk at any sync.
std::optional<dev_t> plain_disk_of(const Fd& file) {
  struct statfs system{};
  struct stat status{};
  if (::fstatfs(file.get(), &system) != 0 || ::fstat(file.get(), &status) != 0) return std::nullopt;
  if (system.f_type != EXT4_SUPER_MAGIC && system.f_type != XFS_SUPER_MAGIC) return std::nullopt;
  return status.st_dev;
}

class File final : public Device {
 public:
  File(std::filesystem::path path, Caching caching)
      : path_(std::move(path)), file_(::open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)) {
    if (file_.get() < 0) fail("open");
    plain_disk_ = plain_disk_of(file_);
    // A file system that refuses this is slower, and as safe.
    direct_ = caching == Caching::direct && ::fcntl(file_.get(), F_SETFL, O_DIRECT) == 0;
    if (caching == Caching::direct && !direct_) empty_cache();
    if (direct_) cached_ = std::make_unique<File>(path_, Caching::buffered);
  }

  std::uint64_t size() override {
    const off_t end = ::lseek(file_.get(), 0, SEEK_END);
    if (end < 0) fail("measure");
    return end;
  }

  std::uint64_t next_hole(std::uint64_t offset) override {
    const off_t hole = ::lseek(file_.get(), static_cast<off_t>(offset), SEEK_HOLE);
    return hole < 0 ? std::max(offset, size()) : hole;
  }

  void read(std::uint64_t offset, std::span<std::byte> bytes) override {
    while (!bytes.empty()) {
      const ssize_t done = ::pread(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
      if (done < 0 && may_try_again()) continue;
      if (done < 0) fail("read");
      bytes = bytes.subspan(done);
      offset += done;
      if (!bytes.empty() && (done == 0 || offset >= size())) break;
    }
    std::ranges::fill(bytes, std::byte{0});
  }

  void write(std::uint64_t offset, std::span<const std::byte> bytes) override {
    while (!bytes.empty()) {
      const ssize_t done = ::pwrite(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
      if (done < 0 && may_try_again()) continue;
      if (done < 0) fail("write");
      bytes = bytes.subspan(done);
      offset += done;
    }
  }

  // Through the cache, which no container refuses, as many do asynchronous I/O. If the kernel does not start
  // on it now, the sync does.
  void start_writing(std::uint64_t offset, std::span<const std::byte> bytes) override {
    if (!direct_) return write(offset, bytes);
    cached_->write(offset, bytes);
    ::sync_file_range(file_.get(), static_cast<off_t>(offset), std::ssize(bytes), SYNC_FILE_RANGE_WRITE);
  }

  // Never tried twice: Linux reports a lost write once, and a second call would succeed without it.
  void sync() override {
    if (::fdatasync(file_.get()) == 0) return;
    const int error = errno;
    empty_cache();
    errno = error;
    fail("sync");
  }

  void sync_with(const Device& other) override {
    const auto* file = dynamic_cast<const File*>(&other);
    if (!direct_ || !plain_disk_ || file == nullptr || file->plain_disk_ != plain_disk_) return sync();
    constexpr unsigned all = SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
    if (::sync_file_range(file_.get(), 0, 0, all) == 0) return;
    if (errno != ENOSYS && errno != EPERM) fail("sync");
    sync();
  }

  bool punch(std::uint64_t offset, std::uint64_t bytes) override {
    return ::fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
                       static_cast<off_t>(bytes)) == 0;
  }

  void check_name() override {
    struct stat named{};
    struct stat own{};
    if (::stat(path_.c_str(), &named) != 0 || ::fstat(file_.get(), &own) != 0) fail("find");
    if (named.st_dev != own.st_dev || named.st_ino != own.st_ino)
      throw std::system_error(ESTALE, std::generic_category(), path_.string() + " has been replaced");
  }

 private:
  // After a failed write-back the cache can hold clean pages that the disk lacks.
  void empty_cache() const { ::posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED); }

  // Some file systems take the flag for direct I/O, and then want more alignment than a block's.
  bool may_try_again() {
    if (errno != EINVAL || !std::exchange(direct_, false)) return errno == EINTR;
    if (::fcntl(file_.get(), F_SETFL, 0) != 0) return false;
    empty_cache();
    return true;
  }

  [[noreturn]] void fail(const char* verb) const {
    const int error = errno;
    throw std::system_error(error, std::generic_category(),
                            std::string("cannot ") + verb + " " + path_.string());
  }

  std::filesystem::path path_;
  Fd file_;
  bool direct_ = false;
  std::optional<dev_t> plain_disk_;
  std::unique_ptr<File> cached_;  ///< The same file.
};

}  // namespace

void Device::read_patiently(std::uint64_t offset, std::span<std::byte> bytes) {
  constexpr int most_tries = 4;
  for (int tries = 1;; ++tries) {
    try {
      return read(offset, bytes);
    } catch (const std::system_error& error) {
      // Direct reads give the block layer's own codes, such as ENODATA for a bad sector.
      if (error.code() == std::errc::not_enough_memory) throw;
      if (tries == most_tries) throw Unreadable{error};
    }
    std::this_thread::sleep_for(tries * std::chrono::milliseconds{50});
  }
}

bool Device::read_around_errors(std::uint64_t offset, std::span<std::byte> bytes, std::size_t most) {
  if (attempt([&] { read(offset, bytes); })) return false;
  std::size_t unreadable = 0;
  for (std::size_t at = 0; at < bytes.size(); at += block_size) {
    try {
      read_patiently(offset + at, bytes.subspan(at, block_size));
    } catch (const Unreadable&) {
      if (++unreadable > most) throw;
      std::ranges::fill(bytes.subspan(at, block_size), std::byte{0});
    }
  }
  return unreadable != 0;
}

std::vector<std::uint64_t> Device::read_what_is_left(std::uint64_t offset, std::span<std::byte> bytes) {
  std::vector<std::uint64_t> unreadable;
  try {
    read_patiently(offset, bytes);
  } catch (const Unreadable&) {
    for (std::size_t at = 0; at < bytes.size(); at += block_size) {
      const auto block = bytes.subspan(at, block_size);
      if (attempt([&] { read(offset + at, block); })) continue;
      std::ranges::fill(block, std::byte{0});
      unreadable.push_back(offset + at);
    }
  }
  return unreadable;
}

std::vector<std::uint64_t> Device::read_past_bad_blocks(std::uint64_t offset, std::span<std::byte> bytes) {
  std::vector<std::uint64_t> bad = read_what_is_left(offset, bytes);
  const bool few = bad.size() == 1 || 2 * bad.size() * block_size <= bytes.size();
  if (bad.empty() || (few && bad == read_what_is_left(offset, bytes))) return bad;
  read_patiently(offset, bytes);
  return {};
}

void Device::wipe(std::span<const std::uint64_t> blocks) {
  if (blocks.empty()) return;
  AlignedBuffer zeros(block_size);
  std::ranges::fill(zeros.bytes(), std::byte{0});
  for (const std::uint64_t offset : blocks) write(offset, zeros.bytes());
  sync();
}

bool lacks_room(const std::system_error& error) {
  const int code = error.code().value();
  return code == ENOSPC || code == EDQUOT || code == EFBIG;
}

void Device::write_patiently(std::uint64_t offset, std::span<const std::byte> bytes,
                             const AwaitRoom& await_room) {
  for (;;) {
    try {
      return write(offset, bytes);
    } catch (const std::system_error& error) {
      if (!lacks_room(error) || !await_room || !await_room(error)) throw;
    }
  }
}

// The size is not rounded up, so the heap can use the rest of a huge page.
AlignedBuffer::AlignedBuffer(std::size_t size, std::size_t alignment) : size_(size) {
  void* bytes = nullptr;
  if (::posix_memalign(&bytes, alignment, std::max<std::size_t>(size, 1)) != 0) throw std::bad_alloc();
  bytes_.reset(static_cast<std::byte*>(bytes));
}

AlignedBuffer AlignedBuffer::contiguous(std::size_t size) {
  if (size < huge_page / 4) return AlignedBuffer(size);
  AlignedBuffer buffer(size, huge_page);
  ::madvise(buffer.bytes_.get(), round_up(size, huge_page), MADV_HUGEPAGE);
  return buffer;
}

std::unique_ptr<Device> open_file(const std::filesystem::path& path, Caching caching) {
  return std::make_unique<File>(path, caching);
}

}  // namespace fdsm::storage
