// A file of records. It is mapped, so a call is on record even if its process is killed inside.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <ctime>
#include <string>
#include <system_error>

namespace recorder {

/// No access to the block moves across the reading of the clock.
inline std::int64_t now_ns(clockid_t clock) {
  timespec time{};
  std::atomic_thread_fence(std::memory_order_seq_cst);
  ::clock_gettime(clock, &time);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

/// Starts as zeros, and is shared with forked children. Throws if the file exists or cannot be written.
class RecordFile {
 public:
  RecordFile(std::string path, std::size_t bytes)
      : path_(std::move(path)),
        bytes_(bytes),
        file_(::open(path_.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0644)) {
    require(file_ >= 0 && ::ftruncate(file_, static_cast<off_t>(bytes)) == 0);
    memory_ = ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file_, 0);
    require(memory_ != MAP_FAILED);
    ::madvise(memory_, bytes, MADV_RANDOM);
  }
  ~RecordFile() {
    ::munmap(memory_, bytes_);
    ::close(file_);
  }
  RecordFile(const RecordFile&) = delete;
  RecordFile& operator=(const RecordFile&) = delete;

  template <class Contents>
  [[nodiscard]] Contents* as() const {
    return static_cast<Contents*>(memory_);
  }

  /// For a power cut: the first makes the file's name durable too.
  void sync_all() const { require(::syncfs(file_) == 0); }
  void sync_records() const { require(::msync(memory_, bytes_, MS_SYNC) == 0); }

 private:
  void require(bool fine) const {
    if (!fine) throw std::system_error{errno, std::generic_category(), path_};
  }

  std::string path_;
  std::size_t bytes_;
  int file_;
  void* memory_ = nullptr;
};

}  // namespace recorder
