#include "storage/log.h"

#include <algorithm>
#include <limits>
#include <numeric>
#include <ranges>
#include <utility>

namespace fdsm::storage {
namespace {

/// Compaction starts when occupied segments exceed the live data by this much.
constexpr double space_factor = 1.35;
constexpr std::uint64_t slack_segments = 6;
/// A segment with less than this part of it live is worth emptying, whatever the leeway.
constexpr std::uint32_t nearly_empty = 16;
/// A start takes time and memory for every piece, however small, so the dead may be only so many times the
/// live.
constexpr std::int64_t piece_factor = 4;
/// A disk that has lost more is not worth mending.
constexpr std::size_t most_spoilt = 1024;
/// Reading over a gap of this size is cheaper than a second read.
constexpr std::uint64_t widest_gap = 64 << 10;
/// A log that writes only shorter frames would waste a huge page.
constexpr std::uint64_t long_frame = 128 << 10;

// With g++ 12, std::ranges::copy of a span goes a byte at a time.
void copy_bytes(std::span<const std::byte> from, std::byte* to) { std::copy_n(from.data(), from.size(), to); }

std::span<const std::byte> take_front(std::span<const std::byte>& bytes, std::size_t most) {
  const auto front = bytes.first(std::min(bytes.size(), most));
  bytes = bytes.subspan(front.size());
  return front;
}

}  // namespace

Log::Log(std::unique_ptr<Device> device, Geometry geometry, Parity parity, Outline outline,
         std::unique_ptr<Device> mirror)
    : device_(std::move(device)),
      geometry_(geometry),
      parity_(std::move(parity)),
      outline_(std::move(outline)),
      mirror_(std::move(mirror)),
      buffer_(geometry.segment_size) {}

EntryId Log::append(std::span<const std::byte> head, std::span<const std::byte> tail) {
  const std::size_t longest = geometry_.longest_piece();
  const std::size_t count = std::max<std::size_t>(1, round_up(head.size() + tail.size(), longest) / longest);
  if (count > std::numeric_limits<std::uint16_t>::max())
    throw std::length_error("an entry is too long to store");
  ++last_entry_;
  const std::uint32_t first = slots_.take();
  for (std::uint32_t index = 0, slot = first; index < count; ++index) {
    const auto of_head = take_front(head, longest);
    const auto of_tail = take_front(tail, longest - of_head.size());
    const PieceHeader header{.entry = last_entry_,
                             .size = static_cast<std::uint32_t>(of_head.size() + of_tail.size()),
                             .index = static_cast<std::uint16_t>(index),
                             .count = static_cast<std::uint16_t>(count)};
    const auto room = make_room(slot, sizeof header + header.size);
    std::memcpy(room.data(), &header, sizeof header);
    copy_bytes(of_head, room.data() + sizeof header);
    copy_bytes(of_tail, room.data() + sizeof header + of_head.size());
    places_[slot].stamp = static_cast<std::uint32_t>(stamp_checksum(room, geometry_.salt));
    const std::uint32_t next = index + 1 == count ? 0 : slots_.take();
    places_[slot].next = next;
    slot = next;
  }
  return EntryId{first};
}

void Log::erase(EntryId id) {
  lost_.erase(id);
  for (auto slot = static_cast<std::uint32_t>(id); slot != 0; slot = places_[slot].next) {
    vacate(slot);
    spoilt_.erase(slot);
    slots_.give_back(slot);
  }
}

std::vector<std::vector<std::byte>> Log::read(std::span<const EntryId> ids) {
  std::vector<std::vector<std::byte>> entries(ids.size());
  std::vector<std::uint32_t> slots;
  std::vector<std::byte*> targets;
  for (std::size_t index = 0; index < ids.size(); ++index) {
    const std::size_t first = slots.size();
    std::size_t size = 0;
    for (auto slot = static_cast<std::uint32_t>(ids[index]); slot != 0; slot = places_[slot].next) {
      slots.push_back(slot);
      size += places_[slot].length - sizeof(PieceHeader);
    }
    entries[index].resize(size);
    std::byte* target = entries[index].data();
    for (const std::uint32_t slot : std::span(slots).subspan(first)) {
      targets.push_back(target);
      target += places_[slot].length - sizeof(PieceHeader);
    }
  }
  visit_pieces(slots, [&](std::size_t index, std::span<const std::byte> piece) {
    copy_bytes(piece.subspan(sizeof(PieceHeader)), targets[index]);
  });
  for (std::size_t index = 0; any_spoilt() && index < ids.size(); ++index) {
    if (spoilt(ids[index])) entries[index].clear();
  }
  return entries;
}

void Log::visit_pieces(std::span<const std::uint32_t> slots,
                       const std::function<void(std::size_t, std::span<const std::byte>)>& visit) {
  const auto start_of = [&](std::size_t index) { return std::uint64_t{places_[slots[index]].position}; };
  const auto end_of = [&](std::size_t index) { return start_of(index) + places_[slots[index]].length; };
  std::vector<std::size_t> order(slots.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, start_of);
  if (std::ranges::any_of(order, [&](std::size_t index) {
        return start_of(index) >= frame_.position && start_of(index) < head_end_;
      })) {
    write_frame();
  }

  for (auto first = order.begin(); first != order.end();) {
    const std::uint64_t start = start_of(*first) / block_size * block_size;
    auto end = std::next(first);
    while (end != order.end() && start_of(*end) <= end_of(end[-1]) + widest_gap &&
           end_of(*end) <= start + geometry_.segment_size) {
      ++end;
    }
    AlignedBuffer buffer(round_up(end_of(end[-1]) - start, block_size));
    if (!attempt([&] { device_->read(start, buffer.bytes()); })) {
      for (const std::size_t index : {*first, end[-1]}) {
        if (segment_at(start_of(index)).unread) check(start_of(index) / geometry_.segment_size);
      }
      read_blocks(start, buffer.bytes());
    }
    for (; first != end; ++first) {
      const auto piece = buffer.bytes().subspan(start_of(*first) - start, places_[slots[*first]].length);
      if (segment_at(start_of(*first)).unread && !holds(slots[*first], piece)) {
        check(start_of(*first) / geometry_.segment_size);
        read_blocks(start, buffer.bytes());
      }
      if (check_piece(slots[*first], piece)) visit(*first, piece);
    }
  }
}

bool Log::gives_nothing() {
  constexpr std::size_t probes = 8;
  const std::size_t stride = segments_in_use() / probes + 1;
  AlignedBuffer block(block_size);
  for (std::uint32_t segment = 0, count = 0; segment < segments_.size(); ++segment) {
    if (!segments_[segment].in_use || count++ % stride != 0) continue;
    for (const std::uint64_t offset :
         {std::uint64_t{0}, segments_[segment].allocated / 2 / block_size * block_size}) {
      if (attempt([&] { device_->read(geometry_.start_of(segment) + offset, block.bytes()); })) return false;
    }
  }
  return true;
}

bool Log::read_once_it_answers(std::uint64_t start, std::span<std::byte> bytes) {
  for (;;) {
    try {
      device_->read(start, bytes);
      return true;
    } catch (const std::system_error& error) {
      if (!await_room_ || !gives_nothing()) return false;
      if (!await_room_(error)) throw;
    }
  }
}

bool Log::read_blocks(std::uint64_t start, std::span<std::byte> bytes) {
  if (read_once_it_answers(start, bytes)) return true;
  const std::vector<std::uint64_t> unreadable = device_->read_what_is_left(start, bytes);
  // The whole disk may have gone or come back meanwhile.
  if (AlignedBuffer again(bytes.size()); read_once_it_answers(start, again.bytes())) {
    copy_bytes(again.bytes(), bytes.data());
    return true;
  }
  for (const std::uint64_t position : unreadable) {
    segment_at(position).has_bad_blocks = true;
    if (segment_at(position).in_use) note_damage(position / geometry_.segment_size);
  }
  return unreadable.empty();
}

void Log::note_damage(std::uint32_t segment) {
  news_of_damage_ = damaged_.insert(segment).second || news_of_damage_;
}

void Log::repair(std::uint32_t segment) try {
  parity_.repair(*device_, geometry_, segment);
} catch (const Unreadable&) {
  segments_[segment].has_bad_blocks = true;
}

bool Log::holds(std::uint32_t slot, std::span<const std::byte> piece) const {
  return header_of<std::uint32_t>(piece) == places_[slot].stamp && checksum_holds(piece, geometry_.salt);
}

bool Log::check_piece(std::uint32_t slot, std::span<const std::byte> piece) {
  const Place& place = places_[slot];
  if (holds(slot, piece)) {
    spoilt_.erase(slot);
    return true;
  }
  damaged_.insert(place.position / geometry_.segment_size);
  news_of_damage_ = spoilt_.insert(slot).second || news_of_damage_;
  if (spoilt_.size() > most_spoilt)
    throw Damage("the log fails its checksums in many places, as at byte " + std::to_string(place.position));
  return false;
}

bool Log::spoilt(EntryId id) const {
  for (auto slot = static_cast<std::uint32_t>(id); slot != 0; slot = places_[slot].next) {
    if (spoilt_.contains(slot)) return true;
  }
  return false;
}

std::size_t Log::segments_in_use() const { return std::ranges::count(segments_, true, &Segment::in_use); }

void Log::doubt_all() {
  for (std::uint32_t segment = 0; segment < segments_.size(); ++segment) {
    if (segments_[segment].in_use) in_doubt_.insert(segment);
  }
}

void Log::scrub_one() {
  for (std::size_t step = 0; step < segments_.size(); ++step) {
    scrubbed_ = (scrubbed_ + 1) % segments_.size();
    in_doubt_.erase(scrubbed_);
    if (!segments_[scrubbed_].in_use) continue;
    scrub(scrubbed_);
    return;
  }
}

bool Log::scrub(std::uint32_t segment) {
  if (segments_[segment].unread) check(segment);
  if (segment == head_) write_frame();
  AlignedBuffer buffer(geometry_.segment_size);
  const std::uint64_t start = geometry_.start_of(segment);
  const bool readable = read_blocks(start, buffer.bytes());
  const FramesEnd end = end_of_frames(buffer.bytes(), start, geometry_.salt);
  if (readable && end.checksum == segments_[segment].last_checksum)
    return outline_.cover(segment, buffer.bytes().first(end.offset));
  note_damage(segment);
  return true;
}

bool Log::fill_outline() {
  const auto gap = outline_.first_gap();
  if (!gap) return false;
  if (*gap < segments_.size() && segments_[*gap].in_use && !scrub(*gap)) return false;
  outline_.forget_gap(*gap);
  return true;
}

void Log::rescue() {
  if (damaged_.contains(head_)) start_segment();
  std::uint32_t moved = 0;
  for (const std::uint32_t segment : std::vector(damaged_.begin(), damaged_.end())) {
    if (!damaged_.contains(segment)) continue;
    if (segments_[segment].in_use) repair(segment);
    move_pieces_from(segment);
    // The disk need not have room for a second copy of them all.
    if (++moved % slack_segments == 0) settle();
  }
  settle();
}

std::optional<Log::Spot> Log::spot_of(EntryId id) const {
  const Place& place = places_[static_cast<std::uint32_t>(id)];
  if (place.next != 0) return std::nullopt;
  return Spot{place.position, static_cast<std::uint32_t>(place.length), place.stamp};
}

void Log::set_aside(EntryId id) {
  const auto slot = static_cast<std::uint32_t>(id);
  if (aside_.insert(slot).second) ++segment_at(places_[slot].position).pieces_aside;
}

EntryId Log::take_up(const Spot& spot) {
  const std::uint64_t segment = spot.position / geometry_.segment_size;
  if (segment >= segments_.size() || segments_[segment].in_use) return {};
  if (ring_ && segment == SketchRing::segment) return {};
  if (spot.length < sizeof(PieceHeader) ||
      spot.position % geometry_.segment_size + spot.length > geometry_.segment_size) {
    throw Damage("an entry of the log names an impossible place");
  }
  std::erase(spare_, segment);
  std::erase(holes_, segment);
  const std::uint32_t slot = slots_.take();
  occupy(slot, spot.position, spot.length);
  places_[slot].next = 0;
  places_[slot].stamp = spot.stamp;
  damaged_.insert(segment);
  spoilt_.insert(slot);
  news_of_damage_ = true;
  set_aside(EntryId{slot});
  if (segments_[segment].unread) check(segment);
  return EntryId{slot};
}

// The next frame will say that those before it are durable, and then only their sketches can make up for
// them.
void Log::sync() {
  const std::uint64_t position = frame_.position;
  const auto frame = close_frame();
  const std::vector<std::byte> sketches = outline_.take_recent();
  const bool unsynced = durable_ + 1 != frame_.sequence;
  bool ring_has_all =
      ring_ && !outline_.needs_room() && (!unsynced || (!sketches.empty() && ring_->write(sketches)));
  if (!frame.empty()) device_->write_patiently(position, frame, await_room_);
  if (unsynced) {
    ring_has_all = ring_has_all && ring_ && ring_->finish();
    device_->sync();
    durable_ = frame_.sequence - 1;
    for (const std::uint32_t segment : std::exchange(released_, {})) make_free(segment);
  }
  if (!ring_has_all) sync_outline();
}

void Log::make_ring() {
  constexpr std::uint32_t first = SketchRing::segment;
  if (ring_) return ring_->open();
  if (!mirror_ || !outline_.is_kept() || segments_.empty() || damaged_.contains(first)) return;
  if (head_ == first) start_segment();
  move_pieces_from(first);
  settle();
  if (std::erase(spare_, first) + std::erase(holes_, first) == 0) return;
  // A write that needs new space would also wait for the file system's journal.
  AlignedBuffer zeros(geometry_.segment_size);
  std::ranges::fill(zeros.bytes(), std::byte{0});
  if (!attempt([&] { device_->write(geometry_.start_of(first), zeros.bytes()); })) return make_free(first);
  parity_.discard(first);
  outline_.discard(first);
  disk_bytes_ += geometry_.segment_size - std::exchange(segments_[first].allocated, geometry_.segment_size);
  ring_.emplace(geometry_, *device_, *mirror_).open();
}

void Log::store_side_files() {
  parity_.store({geometry_.salt, durable_});
  outline_.store(await_room_);
}

void Log::sync_outline() {
  outline_.store(await_room_);
  outline_.sync();
  while (outline_.needs_room()) {
    while (outline_.needs_room() && fill_outline()) {
    }
    outline_.sync();
    if (outline_.needs_room() && !(await_room_ && await_room_(outline_.lack_of_room())))
      throw outline_.lack_of_room();
  }
  if (ring_) ring_->rewind();
}

std::optional<std::uint32_t> Log::cheapest(auto cost) const {
  std::optional<std::uint32_t> best;
  for (std::uint32_t index = 0; index < segments_.size(); ++index) {
    if (index == head_ || segments_[index].live_bytes == 0 || damaged_.contains(index)) continue;
    if (!best || cost(segments_[index]) < cost(segments_[*best])) best = index;
  }
  return best;
}

bool Log::compact_one(std::uint64_t leeway) {
  const auto wastes = [&](std::uint64_t extra) {
    const double allowed = space_factor * static_cast<double>(live_bytes_) + static_cast<double>(extra);
    return static_cast<double>(occupied_segments_ - std::min(occupied_segments_, damaged_.size())) >
           allowed / geometry_.segment_size + slack_segments;
  };
  std::optional<std::uint32_t> victim;
  if (wastes(0)) victim = cheapest([](const Segment& segment) { return segment.live_bytes; });
  if (victim && segments_[*victim].live_bytes > geometry_.segment_size / nearly_empty && !wastes(leeway))
    victim.reset();
  if (!victim && pieces_ > piece_factor * live_pieces_ + geometry_.segment_size / 4) {
    const auto cost = [](const Segment& segment) {
      return piece_factor * segment.live_pieces - std::ssize(segment.slots);
    };
    victim = cheapest(cost);
    if (victim && cost(segments_[*victim]) >= 0) victim.reset();
  }
  if (victim) move_pieces_from(*victim);
  return victim.has_value();
}

std::vector<std::uint32_t> Log::live_slots_in(std::uint32_t segment) const {
  std::vector<std::uint32_t> slots = segments_[segment].slots;
  std::erase_if(slots, [&](std::uint32_t slot) {
    return places_[slot].length == 0 || places_[slot].position / geometry_.segment_size != segment;
  });
  std::ranges::sort(slots);
  slots.erase(std::ranges::unique(slots).begin(), slots.end());
  return slots;
}

void Log::move_pieces_from(std::uint32_t segment) {
  const std::vector<std::uint32_t> slots = live_slots_in(segment);
  visit_pieces(slots, [&](std::size_t index, std::span<const std::byte> piece) {
    copy_bytes(piece, make_room(slots[index], piece.size()).data());
  });
}

void Log::settle() {
  sync();
  // The second round is for the segment that held the last durable frame during the first.
  for (int round = 0; round < 2; ++round) {
    const auto all = std::views::iota(0U, static_cast<std::uint32_t>(segments_.size()));
    if (std::ranges::none_of(all, [&](std::uint32_t segment) { return can_release(segment); })) return;
    if (frame_.position + sizeof frame_ + segments_.size() / 8 + 1 > head_end_) {
      start_segment();
    } else {
      start_frame_with_map();
    }
    sync();
  }
}

std::size_t Log::trim(std::size_t most) {
  std::size_t trimmed = 0;
  for (; trimmed < most && !spare_.empty(); ++trimmed) {
    const std::uint32_t segment = spare_.back();
    if (!device_->punch(geometry_.start_of(segment), geometry_.segment_size)) break;
    spare_.pop_back();
    parity_.discard(segment);
    outline_.discard(segment);
    disk_bytes_ -= std::exchange(segments_[segment].allocated, 0);
    holes_.push_back(segment);
  }
  return trimmed;
}

Log::Segment& Log::segment_at(std::uint64_t position) { return segments_[position / geometry_.segment_size]; }

void Log::occupy(std::uint32_t slot, std::uint64_t position, std::size_t length) {
  Place& place = at_slot(places_, slot);
  if (place.length != 0) vacate(slot);
  place.position = position;
  place.length = static_cast<std::uint32_t>(length);
  Segment& segment = segment_at(position);
  if (segment.live_bytes == 0) {
    ++occupied_segments_;
    pieces_ += segment.slots.size();
  }
  segment.live_bytes += place.length;
  ++segment.live_pieces;
  ++live_pieces_;
  ++pieces_;
  segment.slots.push_back(slot);
  live_bytes_ += length;
}

void Log::vacate(std::uint32_t slot) {
  Place& place = places_[slot];
  Segment& segment = segment_at(place.position);
  segment.live_bytes -= place.length;
  --segment.live_pieces;
  --live_pieces_;
  if (segment.live_bytes == 0) {
    --occupied_segments_;
    pieces_ -= segment.slots.size();
  }
  segment.pieces_aside -= aside_.erase(slot);
  if (!segment.in_use && segment.live_pieces == 0) release(place.position / geometry_.segment_size);
  live_bytes_ -= place.length;
  place.length = 0;
}

// A piece that is being moved keeps its old place until here, so that a map written first still has it.
std::span<std::byte> Log::make_room(std::uint32_t slot, std::size_t length) {
  if (frame_.position + frame_.length() + length > head_end_) start_segment();
  const std::uint64_t offset = frame_.length();
  frame_.piece_bytes += length;
  occupy(slot, frame_.position + offset, length);
  return buffer_.bytes().subspan(offset, length);
}

void Log::start_segment() {
  write_frame();
  store_side_files();
  if (longest_frame_ >= long_frame && !std::exchange(contiguous_, true))
    buffer_ = AlignedBuffer::contiguous(geometry_.segment_size);
  if (std::vector<std::uint32_t>& pool = spare_.empty() ? holes_ : spare_; !pool.empty()) {
    head_ = pool.back();
    pool.pop_back();
  } else {
    if (segments_.size() / 8 >= geometry_.segment_size / 4)
      throw std::length_error("the log is at its largest size");
    head_ = segments_.size();
    segments_.emplace_back();
  }
  if (segments_[head_].unread) check(head_);
  segments_[head_].in_use = true;
  parity_.begin(head_);
  outline_.begin(head_);
  frame_.position = geometry_.start_of(head_);
  head_end_ = frame_.position + geometry_.segment_size;
  start_frame_with_map();
}

void Log::start_frame_with_map() {
  frame_.map_bytes = round_up(segments_.size(), 8) / 8;
  const auto map = buffer_.bytes().subspan(sizeof frame_, frame_.map_bytes);
  std::ranges::fill(map, std::byte{0});
  for (std::uint32_t index = 0; index < segments_.size(); ++index) {
    Segment& segment = segments_[index];
    if (can_release(index)) {
      segment.in_use = segment.unread = false;
      if (segment.live_pieces == 0) release(index);
    }
    if (!segment.in_use) continue;
    map[index / 8] |= std::byte{1} << (index % 8);
    if (index != head_) frame_.digest += segment.last_checksum;
  }
}

// Recovery starts from the last frame that is known to be durable, so its segment and all later ones stay.
bool Log::can_release(std::uint32_t segment) const {
  const Segment& state = segments_[segment];
  return state.in_use && segment != head_ && state.live_pieces == state.pieces_aside &&
         state.last_sequence < durable_;
}

void Log::release(std::uint32_t segment) {
  segments_[segment].slots = std::vector<std::uint32_t>{};
  released_.push_back(segment);
  damaged_.erase(segment);
}

void Log::make_free(std::uint32_t segment) {
  if (ring_ && segment == SketchRing::segment) return;
  (segments_[segment].allocated != 0 ? spare_ : holes_).push_back(segment);
  // A start reads free segments too.
  if (std::exchange(segments_[segment].has_bad_blocks, false)) trim(1);
}

void Log::write_frame() {
  const std::uint64_t position = frame_.position;
  if (const auto frame = close_frame(); !frame.empty())
    device_->write_patiently(position, frame, await_room_);
}

// All that reads the frame comes before its write, after which it is seldom in the processor's cache.
std::span<const std::byte> Log::close_frame() {
  if (frame_.length() == sizeof frame_) return {};
  Segment& segment = segments_[head_];
  const std::uint64_t offset = frame_.position - geometry_.start_of(head_);
  const std::uint64_t length = round_up(frame_.length(), block_size);
  // A write that needs new space also waits for the file system's journal. Zeros written ahead spare the
  // frames that follow, if many of those will fit in them.
  const std::uint64_t end = offset + length <= segment.allocated || length > geometry_.segment_size / 32
                                ? offset + length
                                : round_up(offset + length, geometry_.segment_size / 4);
  const auto bytes = buffer_.bytes().first(end - offset);

  frame_.durable = durable_;
  std::memcpy(bytes.data(), &frame_, sizeof frame_);
  std::ranges::fill(bytes.subspan(frame_.length()), std::byte{0});
  segment.last_checksum = stamp_checksum(bytes.first(frame_.length()), geometry_.salt);
  segment.last_sequence = frame_.sequence;
  parity_.add(bytes.first(length), segment.last_checksum);
  outline_.add(bytes);

  if (end > segment.allocated) disk_bytes_ += end - std::exchange(segment.allocated, end);
  frame_ = {.position = frame_.position + length, .sequence = frame_.sequence + 1};
  longest_frame_ = std::max(longest_frame_, length);
  return bytes;
}

}  // namespace fdsm::storage
