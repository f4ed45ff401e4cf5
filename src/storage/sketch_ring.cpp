#include "storage/sketch_ring.h"

#include <algorithm>
#include <utility>

namespace fdsm::storage {
namespace {

struct RecordHeader {
  std::uint64_t checksum = 0;
  std::uint64_t mark = UINT64_MAX;  ///< Where a frame has its position.
  std::uint64_t length = 0;         ///< With this.
};

}  // namespace

std::vector<SketchRing::Record> SketchRing::read(Device& log, const Geometry& geometry) {
  std::vector<Record> records;
  AlignedBuffer buffer(std::min<std::uint64_t>(geometry.segment_size, round_up(log.size(), block_size)));
  if (buffer.bytes().empty()) return records;
  log.read_past_bad_blocks(0, buffer.bytes());
  for (std::size_t position = 0; position < buffer.bytes().size(); position += block_size) {
    const auto rest = buffer.bytes().subspan(position);
    const auto header = header_of<RecordHeader>(rest);
    if (header.mark != RecordHeader{}.mark || header.length < sizeof header || header.length > rest.size() ||
        !checksum_holds(rest.first(header.length), geometry.salt)) {
      continue;
    }
    const auto sketches = rest.first(header.length).subspan(sizeof header);
    records.push_back({position, {sketches.begin(), sketches.end()}});
  }
  return records;
}

void SketchRing::open() {
  if (open_) return;
  AlignedBuffer zeros(geometry_.segment_size);
  std::ranges::fill(zeros.bytes(), std::byte{0});
  open_ = attempt([&] {
    mirror_->write(0, zeros.bytes());
    mirror_->sync();
  });
  if (!open_) attempt([&] { mirror_->punch(0, geometry_.segment_size); });
}

bool SketchRing::write(std::span<const std::byte> sketches) {
  const RecordHeader header{.length = sizeof header + sketches.size()};
  const std::uint64_t length = round_up(header.length, block_size);
  if (!open_ || end_ + length > geometry_.segment_size) return false;
  record_.assign(length, std::byte{0});
  std::memcpy(record_.data(), &header, sizeof header);
  std::copy_n(sketches.data(), sketches.size(), &record_[sizeof header]);
  stamp_checksum(std::span(record_).first(header.length), geometry_.salt);
  const std::uint64_t position = std::exchange(end_, end_ + length);
  open_ = attempt([&] { mirror_->start_writing(position, record_); });
  return open_ && attempt([&] { log_->start_writing(position, record_); });
}

bool SketchRing::finish() {
  open_ = attempt([&] { mirror_->sync_with(*log_); });
  return open_;
}

}  // namespace fdsm::storage
