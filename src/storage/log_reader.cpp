#include "storage/log_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "storage/outline.h"

namespace fdsm::storage {
namespace {

/// The unbroken frames at the start of a segment.
struct Run {
  std::uint64_t first = 0;  ///< Zero if there are none.
  std::uint64_t last = 0;
  std::uint64_t last_checksum = 0;
  std::vector<std::byte> map;
  std::uint64_t digest = 0;
  std::vector<ScannedPiece> pieces;
  bool rebuilt = false;

  [[nodiscard]] bool maps(std::size_t segment) const {
    return segment / 8 < map.size() && (map[segment / 8] >> (segment % 8) & std::byte{1}) != std::byte{0};
  }

  void add(const ParsedFrame& frame) {
    if (first == 0) first = frame.header.sequence;
    last = frame.header.sequence;
    last_checksum = frame.header.checksum;
    if (!frame.map.empty()) {
      map.assign(frame.map.begin(), frame.map.end());
      digest = frame.header.digest;
    }
    for (auto rest = frame.pieces; !rest.empty();) {
      const Piece piece = parse_piece(rest);
      ScannedPiece& found = pieces.emplace_back(
          ScannedPiece{piece.header, frame.header.position + frame.header.length() - rest.size()});
      std::copy_n(piece.payload.begin(), std::min(piece.payload.size(), found.head.size()),
                  found.head.begin());
      rest = rest.subspan(sizeof(PieceHeader) + piece.payload.size());
    }
  }
};

class Scanner {
 public:
  Scanner(const Geometry& geometry, Known known)
      : geometry_(geometry), durable_(known.durable), has_ring_(known.has_ring) {}

  Scan scan(Device& device, Outline* outline) {
    const std::uint64_t size = device.size();
    AlignedBuffer buffer(geometry_.segment_size);
    for (std::uint64_t start = 0, hole = 0; start < size; start += geometry_.segment_size) {
      if (hole <= start) hole = device.next_hole(start);
      const auto bytes =
          buffer.bytes().first(std::min(buffer.bytes().size(), round_up(size - start, block_size)));
      read(device, start, bytes);
      runs_.push_back(scan_segment(start, bytes));
      scan_.segments.push_back(
          {.allocated = static_cast<std::uint32_t>(std::min(bytes.size(), hole - start))});
    }
    if (outline != nullptr) rebuild(device, *outline, buffer.bytes());
    if (const Run* head = find_head()) keep_mapped_segments(*head);
    for (const auto& [sequence, position] : frames_) {
      if (sequence > scan_.last_sequence) scan_.orphans.push_back(position);
    }
    return std::move(scan_);
  }

 private:
  void read(Device& device, std::uint64_t start, std::span<std::byte> bytes) const {
    if (has_ring_ && start == geometry_.start_of(SketchRing::segment)) {
      device.read_around_errors(start, bytes, bytes.size());
    } else {
      device.read_patiently(start, bytes);
    }
  }

  // What the log's own frames have shown to be synced stands, whatever the outline makes of them.
  void rebuild(Device& device, Outline& outline, std::span<std::byte> bytes) {
    runs_.resize(std::max<std::size_t>(runs_.size(), outline.segments()));
    scan_.segments.resize(runs_.size());
    for (std::uint32_t segment = 0; segment < runs_.size(); ++segment) {
      read(device, geometry_.start_of(segment), bytes);
      const std::vector<FrameHeader> rebuilt = outline.rebuild(segment, bytes);
      if (!rebuilt.empty()) runs_[segment] = scan_segment(geometry_.start_of(segment), bytes, rebuilt);
    }
  }

  // Looks beyond a bad frame too: a later one may prove that the bad one had been synced.
  Run scan_segment(std::uint64_t start, std::span<const std::byte> bytes,
                   std::span<const FrameHeader> rebuilt = {}) {
    Run run{.rebuilt = !rebuilt.empty()};
    bool unbroken = true;
    for (std::size_t offset = 0; offset < bytes.size();) {
      const bool vouched = std::ranges::binary_search(rebuilt, start + offset, {}, &FrameHeader::position);
      const auto frame = vouched ? split_frame(bytes.subspan(offset))
                                 : parse_frame(bytes.subspan(offset), start + offset, geometry_.salt);
      unbroken = unbroken && frame && (offset == 0 || frame->header.sequence == run.last + 1);
      if (unbroken) run.add(*frame);
      if (frame) {
        durable_ = std::max(durable_, frame->header.durable);
        frames_.emplace_back(frame->header.sequence, start + offset);
      }
      offset += frame ? round_up(frame->header.length(), block_size) : block_size;
    }
    return run;
  }

  // The log runs from the last frame known to be durable to the first gap. Null if it is empty.
  [[nodiscard]] const Run* find_head() const {
    std::map<std::uint64_t, const Run*> by_first;
    for (const Run& run : runs_) {
      if (run.first != 0) by_first[run.first] = &run;
    }
    auto next = by_first.upper_bound(durable_);
    const Run* head = next == by_first.begin() ? nullptr : std::prev(next)->second;
    std::uint64_t last = head != nullptr ? head->last : 0;
    if (last < durable_) throw Damage(fmt::format("the log has lost frame {}, which was synced", last + 1));
    for (; next != by_first.end() && next->first == last + 1; ++next) {
      head = next->second;
      last = head->last;
    }
    return head;
  }

  void keep_mapped_segments(const Run& head) {
    scan_.last_sequence = head.last;
    std::uint64_t sum = 0;
    for (std::size_t index = 0; index < runs_.size(); ++index) {
      Run& run = runs_[index];
      if (!head.maps(index)) continue;
      if (&run != &head && run.last >= head.first) throw Damage("segments of the log overlap");
      sum += run.last_checksum;
      scan_.segments[index] = {true, scan_.segments[index].allocated, run.last, run.last_checksum,
                               run.rebuilt};
      scan_.pieces.insert(scan_.pieces.end(), run.pieces.begin(), run.pieces.end());
      run.pieces = {};
    }
    if (sum != head.digest + head.last_checksum) {
      throw Damage("a segment of the log is missing or fails its checksums");
    }
  }

  Geometry geometry_;
  std::uint64_t durable_;
  bool has_ring_;
  std::vector<Run> runs_;
  std::vector<std::pair<std::uint64_t, std::uint64_t>> frames_;  ///< Sequence and position.
  Scan scan_;
};

}  // namespace

FramesEnd end_of_frames(std::span<const std::byte> segment, std::uint64_t start, std::uint64_t salt) {
  FrameHeader last;
  std::size_t offset = 0;
  for (; offset < segment.size(); offset += round_up(last.length(), block_size)) {
    const auto frame = parse_frame(segment.subspan(offset), start + offset, salt);
    if (!frame || (offset != 0 && frame->header.sequence != last.sequence + 1)) break;
    last = frame->header;
  }
  return {offset, last.checksum};
}

Scan scan_log(Device& device, const Geometry& geometry, Known known, Outline* outline) {
  return Scanner(geometry, known).scan(device, outline);
}

}  // namespace fdsm::storage
