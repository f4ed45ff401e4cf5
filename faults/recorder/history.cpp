#include "history.h"

#include <array>
#include <fstream>

namespace fdsm::faults {
namespace {
constexpr std::uint64_t capacity = 1 << 22;
constexpr std::uint64_t reserve = 1 << 16;
constexpr std::string_view magic = "fdsmhis1";
}  // namespace

struct History::File {
  std::array<char, 8> magic;
  std::atomic<std::uint64_t> count;
  std::uint64_t client;
  std::array<char, 40> clock;  ///< "wall", or the id of the boot whose clock it is.
  std::array<char, 448> node;
  std::array<Record, capacity> records;
};

History::History(const HistoryOptions& options)
    : clock_(options.wall_clock ? CLOCK_REALTIME : CLOCK_MONOTONIC),
      synced_(options.synced),
      last_value_(std::uint64_t{options.client} << 32),
      mapping_(options.file, sizeof(File)),
      file_(mapping_.as<File>()) {
  file_->client = options.client;
  std::string clock = "wall";
  if (!options.wall_clock) std::getline(std::ifstream{"/proc/sys/kernel/random/boot_id"}, clock);
  clock.copy(file_->clock.data(), file_->clock.size());
  options.node.copy(file_->node.data(), file_->node.size());
  magic.copy(file_->magic.data(), magic.size());
  if (synced_) mapping_.sync_all();
}

std::int64_t History::now() const { return recorder::now_ns(clock_); }

bool History::nearly_full() const { return file_->count > capacity - reserve; }

std::uint64_t History::unique_value() { return ++last_value_; }

Record& History::begin(Kind kind, Object object, std::uint64_t seen, std::uint64_t wrote,
                       std::int64_t since) {
  Record& record = file_->records.at(file_->count++);
  record.place = object.place;
  record.family = object.family;
  record.seen = seen;
  record.wrote = wrote;
  record.code = code_pending;
  record.start = since != 0 ? since : now();
  record.kind = kind;
  make_durable();
  return record;
}

void History::end(Record& record, int code, std::uint64_t seen) {
  record.end = now();
  record.seen = seen;
  record.code = static_cast<std::uint8_t>(code);
  make_durable();
}

void History::make_durable() const {
  if (synced_) mapping_.sync_records();
}

}  // namespace fdsm::faults
