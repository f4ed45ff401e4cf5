// The history file: what a client sent and what it got back. history.py reads the same layout.
#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <new>
#include <string>
#include <system_error>

#include "record_file.h"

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
  escape,
  checkpoint_start,
  checkpoint_wait,
  survey,
  inspect_by_call,
  inspect_by_load,
  meddling,
  collective,
  halo,
  recut,
  named,
  repeated,
  peek,
  detach,
  wait,
  straying,
  unreleased,
  step,
  due,
  chosen,
  declare,
  variables,
  kept_file,
  strips,
  glance
};

constexpr std::uint8_t no_answer = 255;
constexpr std::uint64_t garbage = ~std::uint64_t{0};

struct Record {
  std::uint64_t start_us;
  std::uint64_t value;  // Written, or read, or found by an atomic.
  std::uint32_t wait_us;
  std::uint32_t extra;               // What a swap expected, or what a job's state should be.
  std::uint16_t process, key, node;  // For a rank, the process is its attempt.
  Kind kind;
  std::uint8_t code;
};
static_assert(sizeof(Record) == 32);

// The time of day, which is what several machines can compare.
inline std::uint64_t now_us() { return static_cast<std::uint64_t>(recorder::now_ns(CLOCK_REALTIME)) / 1000; }

// Forked children share it.
class History {
 public:
  History(const std::string& path, std::uint32_t capacity, std::uint16_t node, std::uint16_t process = 0)
      : file_(path, capacity * sizeof(Record)), capacity_(capacity), node_(node), process_(process) {
    void* count = mmap(nullptr, sizeof(*used_), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (count == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "mmap");
    used_ = new (count) std::atomic<std::uint32_t>{0};
  }

  std::uint32_t used() const { return *used_; }
  std::uint32_t capacity() const { return capacity_; }
  std::uint16_t process() const { return process_; }
  std::uint16_t node() const { return node_; }
  void speak_for(std::uint16_t process) { process_ = process; }
  // Never zero, and never given twice, here or on another node.
  std::uint64_t unique_value() {
    return (std::uint64_t{node_} + 1) << 48 | std::uint64_t{process_} << 32 | ++values_;
  }

  Record& begin(Kind kind, unsigned key, std::uint64_t value = 0, std::uint32_t extra = 0) {
    const auto slot = used_->fetch_add(1);
    if (slot >= capacity_) throw std::length_error("the history is full");
    Record& record = file_.as<Record>()[slot];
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
  recorder::RecordFile file_;
  std::atomic<std::uint32_t>* used_;
  std::uint32_t capacity_;
  std::uint32_t values_ = 0;
  std::uint16_t node_;
  std::uint16_t process_;
};

}  // namespace audit
