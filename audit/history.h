// The history file: what a client sent and what it got back. history.py reads the same layout.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <new>
#include <string>
#include <system_error>

namespace audit {

enum class Kind : std::uint8_t {
  none,
  read,
  load,
  write,
  store,
  add,
  swap,
  processor_add,
  sync,
  lock,
  unlock,
  quit,
  ended,
  sweep,
  barrier,
  checkpoint,
  restore,
  state,
  intrusion,
  round,
  image,
  inherited,
  escape
};

constexpr std::uint8_t no_answer = 255;
constexpr std::uint64_t garbage = ~std::uint64_t{0};

struct Record {
  std::uint64_t start_us;
  std::uint64_t value;  // Written, or read, or found by an atomic.
  std::uint32_t wait_us;
  std::uint32_t extra;  // What a swap expected, or what a job's state should be.
  std::uint16_t process, key, node;
  Kind kind;
  std::uint8_t code;
};
static_assert(sizeof(Record) == 32);

// The time of day, which is what several machines can compare.
inline std::uint64_t now_us() {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  std::atomic_thread_fence(std::memory_order_seq_cst);
  return std::chrono::duration_cast<std::chrono::microseconds>(now).count();
}

// A mapped file, so that a call is on record even if its process is killed inside. Forked children share it.
class History {
 public:
  History(const std::string& path, std::uint32_t capacity, std::uint16_t node)
      : capacity_(capacity), node_(node) {
    const auto bytes = capacity * sizeof(Record);
    const int file = open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0644);
    if (file < 0 || ftruncate(file, static_cast<off_t>(bytes)) != 0) {
      throw std::system_error(errno, std::generic_category(), path);
    }
    records_ = static_cast<Record*>(share(bytes, MAP_SHARED, file));
    used_ = new (share(sizeof(*used_), MAP_SHARED | MAP_ANONYMOUS, -1)) std::atomic<std::uint32_t>{0};
    close(file);
  }

  std::uint32_t used() const { return *used_; }
  std::uint32_t capacity() const { return capacity_; }
  void speak_for(std::uint16_t process) { process_ = process; }
  // Never zero, and never given twice, here or on another node.
  std::uint64_t unique_value() {
    return (std::uint64_t{node_} + 1) << 48 | std::uint64_t{process_} << 32 | ++values_;
  }

  Record& begin(Kind kind, unsigned key, std::uint64_t value = 0, std::uint32_t extra = 0) {
    const auto slot = used_->fetch_add(1);
    if (slot >= capacity_) throw std::length_error("the history is full");
    Record& record = records_[slot];
    record = {now_us(), value,      0,        extra, process_, static_cast<std::uint16_t>(key),
              node_,    Kind::none, no_answer};
    std::atomic_ref(record.kind).store(kind);
    return record;
  }

  static int end(Record& record, int code) {
    record.wait_us = static_cast<std::uint32_t>(std::max(now_us(), record.start_us) - record.start_us);
    std::atomic_ref(record.code).store(static_cast<std::uint8_t>(code));
    return code;
  }

  // Runs `action(record)`, which returns an fdsm code, and records it.
  template <class Action>
  int call(Kind kind, unsigned key, std::uint64_t value, Action action) {
    Record& record = begin(kind, key, value);
    return end(record, action(record));
  }

 private:
  static void* share(std::size_t bytes, int flags, int file) {
    void* memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, flags, file, 0);
    if (memory == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "mmap");
    return memory;
  }

  Record* records_;
  std::atomic<std::uint32_t>* used_;
  std::uint32_t capacity_;
  std::uint32_t values_ = 0;
  std::uint16_t node_;
  std::uint16_t process_ = 0;
};

}  // namespace audit
