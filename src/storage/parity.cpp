#include "storage/parity.h"

#include <algorithm>
#include <utility>

namespace fdsm::storage {
namespace {

#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__)  // The choice is made before that has started.
__attribute__((target_clones("avx2", "default")))
#endif
void mix(std::span<std::byte> into, std::span<const std::byte> block) {
  using Words = std::uint64_t __attribute__((vector_size(32)));
  for (std::size_t at = 0; at < block_size; at += sizeof(Words)) {
    Words sum;
    Words words;
    std::memcpy(&sum, &into[at], sizeof sum);
    std::memcpy(&words, &block[at], sizeof words);
    sum ^= words;
    std::memcpy(&into[at], &sum, sizeof sum);
  }
}

template <class Bytes>
Bytes block_of(Bytes bytes, std::size_t block) {
  return bytes.subspan(block * block_size, block_size);
}

}  // namespace

void Parity::begin(std::uint32_t segment) {
  if (!device_) return;
  segment_ = segment;
  slot_ = std::make_unique<Slot>();
  stored_ = true;
}

void Parity::add(std::span<const std::byte> frame, std::uint64_t checksum) {
  if (!slot_) return;
  for (std::size_t block = 0; block < frame.size() / block_size; ++block)
    mix(slot_->stripe(slot_->blocks++), block_of(frame, block));
  slot_->last_checksum = checksum;
  stored_ = false;
}

void Parity::store(Note note) {
  if (std::exchange(stored_, true)) return;
  slot_->note = note;
  const auto bytes = std::as_writable_bytes(std::span(slot_.get(), 1));
  stamp_checksum(bytes, owner_);
  attempt([&] { device_->write(segment_ * sizeof(Slot), bytes); });
}

void Parity::discard(std::uint32_t segment) {
  if (!device_ || device_->punch(segment * sizeof(Slot), sizeof(Slot))) return;
  attempt([&] { device_->write(segment * sizeof(Slot), std::array<std::byte, sizeof(Note)>{}); });
}

std::uint32_t Parity::slots() {
  std::uint64_t size = 0;
  if (device_) attempt([&] { size = device_->size(); });
  return size / sizeof(Slot);
}

std::unique_ptr<Parity::Slot> Parity::read(std::uint32_t segment) {
  auto slot = std::make_unique<Slot>();
  const auto bytes = std::as_writable_bytes(std::span(slot.get(), 1));
  const bool sound = device_ && attempt([&] { device_->read(segment * sizeof(Slot), bytes); }) &&
                     checksum_holds(bytes, owner_);
  return sound ? std::move(slot) : nullptr;
}

void Parity::follow(Device& log, const Geometry& geometry, const Scan& scan) {
  if (!device_) return;
  bool changed = false;
  AlignedBuffer buffer(geometry.segment_size);
  const std::size_t count = std::max<std::size_t>(slots(), scan.segments.size());
  for (std::uint32_t segment = 0; segment < count; ++segment) {
    const bool in_use = segment < scan.segments.size() && scan.segments[segment].in_use;
    const std::unique_ptr<Slot> slot = read(segment);
    if (in_use ? slot && slot->last_checksum == scan.segments[segment].last_checksum : !slot) continue;
    changed = true;
    if (slot) discard(segment);
    if (!in_use) continue;
    if (!log.read_past_bad_blocks(geometry.start_of(segment), buffer.bytes()).empty()) continue;
    const FramesEnd end = end_of_frames(buffer.bytes(), geometry.start_of(segment), geometry.salt);
    begin(segment);
    add(buffer.bytes().first(end.offset), end.checksum);
    store({geometry.salt, scan.last_sequence});
  }
  if (changed) attempt([&] { device_->sync(); });
}

bool Parity::repair(Device& log, const Geometry& geometry, std::uint32_t segment) {
  const std::unique_ptr<Slot> slot = read(segment);
  if (!slot || slot->blocks > geometry.segment_size / block_size) return false;
  const std::uint64_t start = geometry.start_of(segment);
  AlignedBuffer whole_segment(geometry.segment_size);
  const std::span<std::byte> bytes = whole_segment.bytes().first(slot->blocks * block_size);
  const bool unreadable = log.read_around_errors(start, bytes, stripes);
  const FramesEnd reached = end_of_frames(bytes, start, geometry.salt);
  const std::size_t sound = reached.offset;
  if (sound == bytes.size() && !unreadable) return false;
  // A slot that lags must not put what the segment once held in place of a sound frame.
  const auto whole = [&] {
    return end_of_frames(bytes, start, geometry.salt).checksum == slot->last_checksum &&
           end_of_frames(bytes.first(sound), start, geometry.salt).checksum == reached.checksum;
  };

  // What is left of each sum is the error in one of its blocks. Only the checksums can say which.
  for (std::size_t block = 0; block < slot->blocks; ++block) mix(slot->stripe(block), block_of(bytes, block));
  // The damage may begin in the padding of the last sound frame.
  for (std::size_t first = std::max<std::size_t>(sound / block_size, 1) - 1; first <= slot->blocks; ++first) {
    const auto toggle = [&] {
      for (std::size_t block = first; block < std::min<std::size_t>(first + stripes, slot->blocks); ++block)
        mix(block_of(bytes, block), slot->stripe(block));
    };
    toggle();
    if (!whole()) {
      toggle();
      continue;
    }
    const std::size_t from = unreadable ? 0 : std::min(sound, first * block_size);
    log.write(start + from, bytes.subspan(from));
    log.sync();
    // A disk that has no spare sector cannot mend one, and the rest of the log is none the worse.
    if (!log.read_past_bad_blocks(start, whole_segment.bytes()).empty()) return false;
    if (whole()) return true;
    throw Unreadable{std::system_error(std::make_error_code(std::errc::io_error),
                                       "the log does not read back as it was written")};
  }
  return false;
}

std::optional<Parity::Note> Parity::newest_note() {
  std::optional<Note> newest;
  for (std::uint32_t segment = slots(); segment-- > 0;) {
    const auto slot = std::make_unique<Slot>();
    const auto bytes = std::as_writable_bytes(std::span(slot.get(), 1));
    device_->read_patiently(segment * sizeof(Slot), bytes);
    if (checksum_holds(bytes, owner_) && (!newest || slot->note.durable > newest->durable))
      newest = slot->note;
  }
  return newest;
}

}  // namespace fdsm::storage
