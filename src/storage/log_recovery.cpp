// How a log starts, and checks later what a quick start has not read.
#include <algorithm>
#include <ranges>

#include "storage/entry.h"
#include "storage/log.h"
#include "storage/repair.h"

namespace fdsm::storage {
namespace {

/// Each record's last frame, by its position.
using RingRecords = std::map<std::uint64_t, FrameHeader>;

RingRecords learn_ring(Device& device, const Geometry& geometry, Outline& outline) {
  RingRecords records;
  for (const SketchRing::Record& record : SketchRing::read(device, geometry))
    records[record.position] = outline.learn(record);
  return records;
}

std::vector<std::uint64_t> records_beyond(std::uint64_t sequence, const RingRecords& records) {
  std::vector<std::uint64_t> positions;
  for (const auto& [position, last] : records) {
    if (last.sequence > sequence) positions.push_back(position);
  }
  return positions;
}

}  // namespace

std::vector<Log::Found> Log::recover(std::uint64_t witnessed, Broken broken) {
  // A process that was killed may have left frames that can be read and are not durable.
  if (device_->size() != 0) device_->sync();
  const RingRecords in_ring = learn_ring(*device_, geometry_, outline_);
  RingRecords in_mirror;
  if (mirror_) attempt([&] { in_mirror = learn_ring(*mirror_, geometry_, outline_); });
  Known known{witnessed, !in_ring.empty()};
  for (const RingRecords* records : {&in_ring, &std::as_const(in_mirror)}) {
    for (const auto& [position, last] : *records) known.durable = std::max(known.durable, last.durable);
  }
  Scan scan = broken == Broken::find_later
                  ? skim_log(*device_, geometry_, known, outline_)
                  : scan_log(*device_, geometry_, known, broken == Broken::rebuild ? &outline_ : nullptr);
  parity_.follow(*device_, geometry_, scan);
  outline_.follow(*device_, scan, witnessed);
  for (std::uint32_t segment = 0; segment < scan.segments.size(); ++segment) {
    if (scan.segments[segment].rebuilt) write_rebuilt(segment, scan.segments[segment]);
  }
  outline_.forget_ring();

  // New frames will take the orphans' sequence numbers, and must not lead on to them, or to their sketches.
  device_->wipe(scan.orphans);
  device_->wipe(records_beyond(scan.last_sequence, in_ring));
  if (mirror_) attempt([&] { mirror_->wipe(records_beyond(scan.last_sequence, in_mirror)); });

  durable_ = scan.last_sequence;
  frame_.sequence = durable_ + 1;
  if (mirror_ && known.has_ring && !scan.segments[SketchRing::segment].in_use) {
    ring_.emplace(geometry_, *device_, *mirror_);
    if (!outline_.needs_room()) ring_->open();
  }
  for (const ScannedSegment& segment : scan.segments) {
    segments_.push_back({segment});
    disk_bytes_ += segment.allocated;
    if (!segment.in_use) make_free(segments_.size() - 1);
  }
  return assemble(std::move(scan.pieces));
}

// The pieces are then sound, and the frames are not. Until rescue() has moved them, each start does this
// again.
AlignedBuffer Log::write_rebuilt(std::uint32_t segment, ScannedSegment& scanned) {
  parity_.discard(segment);
  AlignedBuffer buffer(geometry_.segment_size);
  const std::uint64_t start = geometry_.start_of(segment);
  device_->read_patiently(start, buffer.bytes());
  for (const FrameHeader& frame : outline_.rebuild(segment, buffer.bytes())) {
    const std::uint64_t offset = frame.position - start;
    const std::uint64_t length = round_up(frame.length(), block_size);
    device_->write(frame.position, buffer.bytes().subspan(offset, length));
    scanned.allocated = std::max<std::uint32_t>(scanned.allocated, offset + length);
  }
  device_->sync();
  damaged_.insert(segment);
  return buffer;
}

// An entry that lacks a piece was erased, or cut short by a crash.
std::vector<Log::Found> Log::assemble(std::vector<ScannedPiece> pieces) {
  const auto name = [](const ScannedPiece& piece) {
    return std::pair(piece.header.entry, piece.header.index);
  };
  // Of a piece that was moved, a sound copy sorts before a stand-in.
  std::ranges::sort(pieces, {},
                    [&](const ScannedPiece& piece) { return std::pair(name(piece), piece.head.front()); });
  pieces.erase(std::ranges::unique(pieces, {}, name).begin(), pieces.end());

  std::vector<Found> found;
  for (auto first = pieces.begin(); first != pieces.end();) {
    last_entry_ = first->header.entry;
    const auto end = std::find_if(first, pieces.end(),
                                  [&](const auto& piece) { return piece.header.entry != last_entry_; });
    if (end - first == first->header.count) {
      std::uint32_t next = 0;
      for (const ScannedPiece& piece : std::span(first, end) | std::views::reverse) {
        const std::uint32_t slot = slots_.take();
        occupy(slot, piece.position, sizeof(PieceHeader) + piece.header.size);
        places_[slot].next = std::exchange(next, slot);
        places_[slot].stamp = static_cast<std::uint32_t>(piece.header.checksum);
      }
      found.push_back({EntryId{next}, first->head});
    }
    first = end;
  }
  return found;
}

std::vector<std::byte> Log::read_or_recall(EntryId id) {
  std::vector<std::byte> entry = std::move(read({&id, 1}).front());
  if (!entry.empty()) return entry;
  for (auto slot = static_cast<std::uint32_t>(id); slot != 0; slot = places_[slot].next) {
    const std::vector<std::byte> piece = outline_.piece_at(places_[slot].position);
    if (piece.empty() || !holds(slot, piece)) {
      // It would pass for damage, for which the whole log can be given up.
      if (std::ranges::any_of(segments_, &Segment::has_bad_blocks))
        throw Unreadable{std::system_error(EIO, std::generic_category(), "cannot read a record of the log")};
      return {};
    }
    entry.insert(entry.end(), piece.begin() + sizeof(PieceHeader), piece.end());
  }
  return entry;
}

bool Log::check_one() {
  const auto next = std::ranges::find(segments_, true, &Segment::unread);
  if (next == segments_.end()) return false;
  check(next - segments_.begin());
  return true;
}

void Log::check(std::uint32_t segment) {
  Segment& state = segments_[segment];
  state.unread = false;
  const std::uint64_t start = geometry_.start_of(segment);
  AlignedBuffer buffer(geometry_.segment_size);
  if (!state.in_use) {
    const std::vector<std::uint64_t> bad = device_->read_what_is_left(start, buffer.bytes());
    if (state.pieces_aside == 0) device_->wipe(bad);
    return device_->wipe(frames_from(frame_.sequence, buffer.bytes(), start, geometry_.salt));
  }
  const auto sound = [&] {
    return end_of_frames(buffer.bytes(), start, geometry_.salt).checksum == state.last_checksum;
  };
  if (read_blocks(start, buffer.bytes()) && sound()) return;
  note_damage(segment);
  repair(segment);
  // The error may pass, so nothing is written over those pieces.
  if (!read_blocks(start, buffer.bytes())) return;
  if (failed_corrections_ < most_failed_corrections && correct_segment(*device_, geometry_, segment).failed)
    ++failed_corrections_;
  if (!read_blocks(start, buffer.bytes()) || sound()) return;
  disk_bytes_ -= state.allocated;
  buffer = write_rebuilt(segment, state);
  disk_bytes_ += state.allocated;
  for (const std::uint32_t slot : live_slots_in(segment)) {
    Place& place = places_[slot];
    const auto piece = buffer.bytes().subspan(place.position - start, place.length);
    const auto stamp = header_of<std::uint32_t>(piece);
    if (stamp == place.stamp || !checksum_holds(piece, geometry_.salt) ||
        !is_lost(piece[sizeof(PieceHeader)]))
      continue;
    place.stamp = stamp;
    lost_.insert(EntryId{slot});
  }
}

}  // namespace fdsm::storage
