// The history file: what a process asked and what it was told. fdsm_faults/history.py reads it.
#pragma once

#include <atomic>
#include <cstdint>
#include <ctime>
#include <string>

#include "record_file.h"

namespace fdsm::faults {

enum class Kind : std::uint8_t {
  read = 1,
  load,
  write,
  store,
  compare_swap,
  exchange,       ///< A CPU atomic on the mapping.
  guarded_write,  ///< A read and a write under a lock, which must act as one step.
  guarded_store,
  add,
  sync,
  lock,
  unlock,
};

enum class Family : std::uint8_t { none, word, page, counter, lock };

struct Object {
  Family family = Family::none;
  std::uint64_t place = 0;  ///< An offset in the block, or a lock's id.
};

/// Beside the C API's codes.
inline constexpr int code_torn = 254;
inline constexpr int code_pending = 255;

struct Record {
  std::int64_t start;
  std::int64_t end;
  std::uint64_t place;
  std::uint64_t seen;
  std::uint64_t wrote;
  Family family;
  std::atomic<std::uint8_t> code;
  std::atomic<Kind> kind;  ///< Zero until the record is whole.
};
static_assert(sizeof(Record) == 48);

struct HistoryOptions {
  std::string file;
  std::string node;  ///< Processes with the same one share unsaved stores.
  std::uint32_t client = 0;
  bool wall_clock = false;
  bool synced = false;  ///< The file survives a power cut.
};

/// Thread-safe. Throws if the file exists or cannot be written.
class History {
 public:
  explicit History(const HistoryOptions& options);

  [[nodiscard]] std::int64_t now() const;
  [[nodiscard]] bool nearly_full() const;
  /// No other call, in any process with another client number, gives the same.
  [[nodiscard]] std::uint64_t unique_value();

  /// `since`: when it started, if that was earlier than now.
  Record& begin(Kind kind, Object object, std::uint64_t seen, std::uint64_t wrote, std::int64_t since = 0);
  void end(Record& record, int code, std::uint64_t seen);

 private:
  struct File;
  void make_durable() const;

  clockid_t clock_;
  bool synced_;
  std::atomic<std::uint64_t> last_value_;
  recorder::RecordFile mapping_;
  File* file_;
};

}  // namespace fdsm::faults
