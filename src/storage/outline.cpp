#include "storage/outline.h"

#include <algorithm>
#include <utility>

#include "storage/entry.h"

namespace fdsm::storage {
namespace {

/// Starts each frame's sketch. One of zeros follows the last.
struct Prefix {
  std::uint64_t checksum = 0;
  std::uint64_t length = 0;  ///< With this.
};

/// Enough for a segment of whole pages.
constexpr std::size_t first_read = 32 << 10;
/// After these no read is tried again, or a file that is unreadable throughout would hold up a start for
/// long.
constexpr std::uint32_t most_failed_reads = 8;

void append(std::vector<std::byte>& to, std::span<const std::byte> bytes) {
  to.insert(to.end(), bytes.begin(), bytes.end());
}

}  // namespace

Outline::Sketch::Sketch(std::span<const std::byte> stored)
    : header(header_of<FrameHeader>(stored.subspan(sizeof(Prefix)))), bytes(stored.begin(), stored.end()) {}

std::span<const std::byte> Outline::Sketch::rest() const {
  return std::span(bytes).subspan(sizeof(Prefix) + sizeof header);
}

bool Outline::Sketch::follows(const Sketch& last) const {
  return header.sequence == last.header.sequence + 1 &&
         header.position == last.header.position + round_up(last.header.length(), block_size);
}

std::size_t Outline::kept_of(std::span<const std::byte> piece) {
  const auto header = header_of<PieceHeader>(piece);
  const bool cut = header.count == 1 && header.size >= version_key_size && is_version(piece[sizeof header]);
  return sizeof header + (cut ? version_key_size : header.size);
}

void Outline::begin(std::uint32_t segment) {
  if (!unstored_.empty()) gaps_.insert(end_ / slot_size());
  end_ = segment * slot_size();
  unstored_.clear();
}

void Outline::add(std::span<const std::byte> frame) {
  if (!device_) return;
  const std::size_t start = unstored_.size();
  sketch(frame, unstored_);
  if (recent_.size() <= most_recent()) append(recent_, std::span(unstored_).subspan(start));
}

std::vector<std::byte> Outline::take_recent() {
  if (recent_.size() > most_recent()) recent_.clear();
  return std::exchange(recent_, {});
}

void Outline::sketch(std::span<const std::byte> frame, std::vector<std::byte>& to) const {
  const auto header = header_of<FrameHeader>(frame);
  const std::size_t start = to.size();
  to.resize(start + sizeof(Prefix));
  append(to, frame.first(sizeof header + header.map_bytes));
  for (auto rest = frame.subspan(sizeof header + header.map_bytes, header.piece_bytes); !rest.empty();) {
    append(to, rest.first(kept_of(rest)));
    rest = rest.subspan(sizeof(PieceHeader) + header_of<PieceHeader>(rest).size);
  }
  const auto bytes = std::span(to).subspan(start);
  const Prefix prefix{.length = bytes.size()};
  std::memcpy(bytes.data(), &prefix, sizeof prefix);
  stamp_checksum(bytes, geometry_.salt);
}

void Outline::write(std::uint64_t offset, std::vector<std::byte> sketches, const AwaitRoom& await_room) {
  sketches.resize(sketches.size() + sizeof(Prefix));
  device_->write_patiently(offset, sketches, await_room);
  unsynced_.insert(offset / slot_size());
}

void Outline::store(const AwaitRoom& await_room) try {
  if (unstored_.empty()) return;
  write(end_, unstored_, await_room);
  end_ += unstored_.size();
  unstored_.clear();
} catch (const std::system_error& error) {
  if (await_room && lacks_room(error)) throw;
}

void Outline::sync() {
  try {
    if (!unsynced_.empty()) device_->sync();
  } catch (const std::system_error& error) {
    for (const std::uint32_t segment : unsynced_) note_gap(segment, error, true);
  }
  unsynced_.clear();
}

bool Outline::cover(std::uint32_t segment, std::span<const std::byte> frames, bool urgent) try {
  if (!device_) return true;
  std::vector<std::byte> wanted;
  for (; !frames.empty();
       frames = frames.subspan(round_up(header_of<FrameHeader>(frames).length(), block_size)))
    sketch(frames, wanted);
  std::vector<std::byte> found(wanted.size());
  const std::uint64_t slot = segment * slot_size();
  if (gaps_.contains(segment) || !attempt([&] { device_->read(slot, found); }) || found != wanted)
    write(slot, std::move(wanted));
  forget_gap(segment);
  return true;
} catch (const std::system_error& error) {
  note_gap(segment, error, urgent);
  return false;
}

void Outline::note_gap(std::uint32_t segment, const std::system_error& error, bool urgent) {
  gaps_.insert(segment);
  if (!lacks_room(error)) {
    urgent_.erase(segment);
  } else if (urgent) {
    urgent_.emplace(segment, error);
  }
}

void Outline::forget_gap(std::uint32_t segment) {
  gaps_.erase(segment);
  urgent_.erase(segment);
}

std::optional<std::uint32_t> Outline::first_gap() const {
  if (needs_room()) return urgent_.begin()->first;
  return gaps_.empty() ? std::nullopt : std::optional{*gaps_.begin()};
}

void Outline::discard(std::uint32_t segment) {
  if (!device_ || device_->punch(segment * slot_size(), slot_size())) return;
  attempt([&] { device_->write(segment * slot_size(), std::array<std::byte, sizeof(Prefix)>{}); });
}

std::uint32_t Outline::segments() {
  std::uint64_t size = 0;
  if (device_) attempt([&] { size = device_->size(); });
  const std::uint64_t in_ring = from_ring_.empty() ? 0 : from_ring_.rbegin()->first + 1;
  return std::max(round_up(size, slot_size()) / slot_size(), in_ring);
}

bool Outline::read_bytes(std::uint64_t offset, std::span<std::byte> bytes) {
  const bool patient = failed_reads_ < most_failed_reads;
  if (attempt([&] { patient ? device_->read_patiently(offset, bytes) : device_->read(offset, bytes); }))
    return true;
  ++failed_reads_;
  return false;
}

std::vector<Outline::Sketch> Outline::read(std::uint32_t segment) {
  std::vector<std::byte> slot;
  const auto read_up_to = [&](std::uint64_t end) {
    const std::size_t known = slot.size();
    if (end <= known) return true;
    if (end > slot_size()) return false;
    slot.resize(std::min(slot_size(), std::max({end, 2 * known, first_read})));
    return read_bytes(segment * slot_size() + known, std::span(slot).subspan(known));
  };
  std::vector<Sketch> sketches;
  for (std::size_t offset = 0; device_ && read_up_to(offset + sizeof(Prefix));) {
    const std::uint64_t length = header_of<Prefix>(std::span(slot).subspan(offset)).length;
    if (length < sizeof(Prefix) + sizeof(FrameHeader) || length > slot_size() || !read_up_to(offset + length))
      break;
    const auto bytes = std::span(slot).subspan(offset, length);
    Sketch next{bytes};
    if (!checksum_holds(bytes, geometry_.salt) ||
        (offset == 0 ? next.header.position != geometry_.start_of(segment)
                     : !next.follows(sketches.back()))) {
      break;
    }
    sketches.push_back(std::move(next));
    offset += length;
  }
  return sketches;
}

FrameHeader Outline::learn(const SketchRing::Record& record) {
  FrameHeader last;
  for (auto rest = std::span(record.sketches); rest.size() >= sizeof(Prefix);) {
    const std::uint64_t length = header_of<Prefix>(rest).length;
    if (length < sizeof(Prefix) + sizeof(FrameHeader) || length > rest.size()) break;
    Sketch next{rest.first(length)};
    last = next.header;
    from_ring_[last.position / geometry_.segment_size].emplace(last.sequence, std::move(next));
    rest = rest.subspan(length);
  }
  return last;
}

// Either may have the sketches of an earlier use of the segment.
std::vector<Outline::Sketch> Outline::read_with_ring(std::uint32_t segment) {
  std::vector<Sketch> sketches = read(segment);
  if (!from_ring_.contains(segment)) return sketches;
  for (const auto& [sequence, next] : from_ring_.at(segment)) {
    if (next.header.position == geometry_.start_of(segment) &&
        (sketches.empty() || sequence > sketches.front().header.sequence)) {
      sketches = {next};
    } else if (!sketches.empty() && next.follows(sketches.back())) {
      sketches.push_back(next);
    }
  }
  return sketches;
}

void Outline::visit(std::uint32_t segment, const std::function<void(const ParsedFrame&)>& visit) {
  for (const Sketch& known : read_with_ring(segment))
    visit({known.header, known.rest().first(known.header.map_bytes),
           known.rest().subspan(known.header.map_bytes)});
}

std::vector<std::byte> Outline::piece_at(std::uint64_t position) {
  std::vector<std::byte> piece;
  visit(position / geometry_.segment_size, [&](const ParsedFrame& frame) {
    std::uint64_t at = frame.header.position + sizeof frame.header + frame.header.map_bytes;
    for (auto rest = frame.pieces; !rest.empty() && at <= position; rest = rest.subspan(kept_of(rest))) {
      if (at == position) append(piece, rest.first(kept_of(rest)));
      at += sizeof(PieceHeader) + header_of<PieceHeader>(rest).size;
    }
  });
  return piece;
}

void Outline::extend(Device& log, std::uint32_t segment, std::uint64_t last_sequence) {
  std::vector<std::byte> slot;
  std::uint64_t end = geometry_.start_of(segment);
  std::uint64_t sequence = 0;
  for (const Sketch& known : read_with_ring(segment)) {
    sequence = known.header.sequence;
    append(slot, known.bytes);
    end += round_up(known.header.length(), block_size);
  }
  // A crash may have let frames through without their sketches.
  AlignedBuffer buffer(geometry_.start_of(segment + 1) - end);
  if (sequence < last_sequence) log.read_patiently(end, buffer.bytes());
  for (std::size_t offset = 0; sequence < last_sequence;) {
    const auto rest = buffer.bytes().subspan(offset);
    const auto frame = parse_frame(rest, end + offset, geometry_.salt);
    // The outline has read otherwise than before, and must not be cut short.
    if (!frame || frame->header.sequence != ++sequence) return;
    sketch(rest, slot);
    offset += round_up(frame->header.length(), block_size);
  }
  try {
    write(segment * slot_size(), std::move(slot));
  } catch (const std::system_error& error) {
    note_gap(segment, error, true);
  }
}

void Outline::follow(Device& log, const Scan& scan, std::uint64_t witnessed) {
  if (!device_) return;
  AlignedBuffer buffer(geometry_.segment_size);
  std::vector<std::uint32_t> unused;
  const std::size_t count = std::max<std::size_t>(segments(), scan.segments.size());
  for (std::uint32_t segment = 0; segment < count; ++segment) {
    const bool in_use = segment < scan.segments.size() && scan.segments[segment].in_use;
    const std::vector<Sketch> sketches = read(segment);
    const std::uint64_t last_checksum = sketches.empty() ? 0 : sketches.back().header.checksum;
    // A process that was killed may have written it, and not synced it.
    if (!sketches.empty()) unsynced_.insert(segment);
    if (last_checksum == (in_use ? scan.segments[segment].last_checksum : 0)) continue;
    if (!in_use) {
      unused.push_back(segment);
      continue;
    }
    // Their frames are known from nowhere else.
    if (scan.segments[segment].rebuilt || scan.segments[segment].unread) {
      extend(log, segment, scan.segments[segment].last_sequence);
      continue;
    }
    const std::uint64_t start = geometry_.start_of(segment);
    log.read_patiently(start, buffer.bytes());
    const auto frames = buffer.bytes().first(end_of_frames(buffer.bytes(), start, geometry_.salt).offset);
    // New frames will take the numbers of those that the log has lost.
    const bool ahead = !sketches.empty() && sketches.back().header.sequence > scan.last_sequence;
    gaps_.insert(segment);
    // The ring is about to be written over.
    const bool urgent =
        ahead || scan.segments[segment].last_sequence > witnessed || from_ring_.contains(segment);
    const bool covered = cover(segment, frames, urgent);
    if (!covered && ahead && !urgent_.contains(segment)) discard(segment);
  }
  // The frame whose map leaves them out may have had no sketch until now.
  sync();
  for (const std::uint32_t segment : unused) {
    discard(segment);
    unsynced_.insert(segment);
  }
  sync();
}

std::vector<FrameHeader> Outline::rebuild(std::uint32_t segment, std::span<std::byte> bytes) {
  std::vector<FrameHeader> rebuilt;
  for (const Sketch& sketch : read_with_ring(segment)) {
    const FrameHeader& header = sketch.header;
    const auto place = bytes.subspan(header.position - geometry_.start_of(segment));
    const auto found = parse_frame(place, header.position, geometry_.salt);
    if (found && found->header.checksum == header.checksum) continue;
    // The sketch is from an earlier use of the segment. An earlier frame is what a lost write leaves.
    if (found && found->header.sequence >= header.sequence) break;
    redraw(sketch, place.first(round_up(header.length(), block_size)));
    rebuilt.push_back(header);
  }
  return rebuilt;
}

void Outline::redraw(const Sketch& sketch, std::span<std::byte> frame) const {
  const FrameHeader& header = sketch.header;
  std::memcpy(frame.data(), &header, sizeof header);
  std::copy_n(sketch.rest().begin(), header.map_bytes, frame.subspan(sizeof header).begin());
  frame = frame.subspan(sizeof header + header.map_bytes);
  for (auto rest = sketch.rest().subspan(header.map_bytes); !rest.empty();) {
    const auto kept = rest.first(kept_of(rest));
    const auto piece = frame.first(sizeof(PieceHeader) + header_of<PieceHeader>(kept).size);
    std::ranges::copy(kept, piece.begin());
    if (!checksum_holds(piece, geometry_.salt)) {
      mark_lost(piece.subspan(sizeof(PieceHeader)));
      stamp_checksum(piece, geometry_.salt);
    }
    rest = rest.subspan(kept.size());
    frame = frame.subspan(piece.size());
  }
  std::ranges::fill(frame, std::byte{0});
}

}  // namespace fdsm::storage
