#include "storage/log_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <utility>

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

  /// `kept_of(pieces)` is how much of the first of those is there.
  void add(const ParsedFrame& frame, auto kept_of) {
    if (first == 0) first = frame.header.sequence;
    last = frame.header.sequence;
    last_checksum = frame.header.checksum;
    if (!frame.map.empty()) {
      map.assign(frame.map.begin(), frame.map.end());
      digest = frame.header.digest;
    }
    std::uint64_t position = frame.header.position + sizeof frame.header + frame.header.map_bytes;
    for (auto rest = frame.pieces; !rest.empty();) {
      const auto payload = rest.first(kept_of(rest)).subspan(sizeof(PieceHeader));
      ScannedPiece& found = pieces.emplace_back(ScannedPiece{header_of<PieceHeader>(rest), position});
      std::copy_n(payload.data(), std::min(payload.size(), found.head.size()), found.head.data());
      position += sizeof(PieceHeader) + found.header.size;
      rest = rest.subspan(sizeof(PieceHeader) + payload.size());
    }
  }
};

class Scanner {
 public:
  Scanner(const Geometry& geometry, Known known)
      : geometry_(geometry), durable_(known.durable), has_ring_(known.has_ring) {}

  Scan scan(Device& device, Outline* outline) {
    measure(device);
    for (std::uint32_t segment = 0; segment < runs_.size(); ++segment) read_run(device, segment);
    if (outline != nullptr) rebuild(device, *outline, buffer_.bytes());
    return finish();
  }

  Scan skim(Device& device, Outline& outline) {
    measure(device);
    skims_ = true;
    const std::uint64_t known = durable_;
    for (std::uint32_t segment = 0; segment < runs_.size(); ++segment) {
      std::uint64_t end = 0;
      outline.visit(segment, [&](const ParsedFrame& sketch) {
        runs_[segment].add(sketch, Outline::kept_of);
        end = sketch.header.position + sketch.header.length();
      });
      if (runs_[segment].last >= known || end > size_) read_run(device, segment);
    }
    // The outline may lack the last frames. Those that began a segment took one that was free.
    for (bool longer = true; std::exchange(longer, false);) {
      const Run* const last = find_head();
      const Run head{.map = last != nullptr ? last->map : std::vector<std::byte>{}};
      for (std::uint32_t segment = 0; segment < runs_.size(); ++segment) {
        if (head.maps(segment) || !scan_.segments[segment].unread) continue;
        const auto block = buffer_.bytes().first(block_size);
        read(device, geometry_.start_of(segment), block);
        const auto first = header_of<FrameHeader>(block);
        if (first.position != geometry_.start_of(segment) || first.sequence <= known) continue;
        read_run(device, segment);
        longer = true;
      }
    }
    return finish();
  }

 private:
  void measure(Device& device) {
    size_ = device.size();
    for (std::uint64_t start = 0, hole = 0; start < size_; start += geometry_.segment_size) {
      if (hole <= start) hole = device.next_hole(start);
      scan_.segments.push_back(
          {.allocated = static_cast<std::uint32_t>(std::min(length_at(start), hole - start)),
           .unread = true});
    }
    runs_.resize(scan_.segments.size());
  }

  [[nodiscard]] std::uint64_t length_at(std::uint64_t start) const {
    return std::min<std::uint64_t>(geometry_.segment_size, round_up(size_ - start, block_size));
  }

  void read_run(Device& device, std::uint32_t segment) {
    const std::uint64_t start = geometry_.start_of(segment);
    const auto bytes = buffer_.bytes().first(length_at(start));
    const bool readable = read(device, start, bytes);
    Run run = scan_segment(start, bytes);
    // The outline's word stands for what cannot be read.
    if (readable || run.last > runs_[segment].last) runs_[segment] = std::move(run);
    scan_.segments[segment].unread = !readable;
  }

  Scan finish() {
    if (const Run* head = find_head()) keep_mapped_segments(*head);
    for (const auto& [sequence, position] : frames_) {
      if (sequence > scan_.last_sequence) scan_.orphans.push_back(position);
    }
    return std::move(scan_);
  }

  /// False if it has passed over blocks that may hold frames.
  bool read(Device& device, std::uint64_t start, std::span<std::byte> bytes) const {
    if (has_ring_ && start == geometry_.start_of(SketchRing::segment)) {
      device.read_around_errors(start, bytes, bytes.size());
    } else if (skims_) {
      return device.read_past_bad_blocks(start, bytes).empty();
    } else {
      device.read_patiently(start, bytes);
    }
    return true;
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
      if (unbroken)
        run.add(*frame, [](auto pieces) { return sizeof(PieceHeader) + parse_piece(pieces).payload.size(); });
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
    std::size_t pieces = 0;
    for (const Run& run : runs_) pieces += run.pieces.size();
    scan_.pieces.reserve(pieces);
    std::uint64_t sum = 0;
    for (std::size_t index = 0; index < runs_.size(); ++index) {
      Run& run = runs_[index];
      if (!head.maps(index)) continue;
      if (&run != &head && run.last >= head.first) throw Damage("segments of the log overlap");
      sum += run.last_checksum;
      ScannedSegment& segment = scan_.segments[index];
      segment = {true, segment.allocated, run.last, run.last_checksum, run.rebuilt, segment.unread};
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
  bool skims_ = false;
  std::uint64_t size_ = 0;
  AlignedBuffer buffer_{geometry_.segment_size};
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

std::vector<std::uint64_t> frames_from(std::uint64_t sequence, std::span<const std::byte> segment,
                                       std::uint64_t start, std::uint64_t salt) {
  std::vector<std::uint64_t> positions;
  for (std::size_t offset = 0; offset < segment.size(); offset += block_size) {
    const auto rest = segment.subspan(offset);
    if (header_of<FrameHeader>(rest).sequence >= sequence && parse_frame(rest, start + offset, salt))
      positions.push_back(start + offset);
  }
  return positions;
}

Scan skim_log(Device& device, const Geometry& geometry, Known known, Outline& outline) {
  return Scanner(geometry, known).skim(device, outline);
}

Scan scan_log(Device& device, const Geometry& geometry, Known known, Outline* outline) {
  return Scanner(geometry, known).scan(device, outline);
}

}  // namespace fdsm::storage
