// A stream of bytes, cut into frames: a 32-bit length, then that many bytes.
#pragma once

#include <cstdint>

#include "system/result.h"
#include "wire/splitter.h"

namespace fdsm::wire {

using FrameLength = std::uint32_t;
/// The longest messages list one shard's versions. This is room for thousands of each page of the largest.
inline constexpr std::size_t largest_frame = std::size_t{15} << 28;

inline void begin_frame(Buffer& out) {
  const FrameLength unknown = 0;
  out.append(&unknown, sizeof unknown);
}

/// `start` is the size that `out` had before the frame began.
inline void end_frame(Buffer& out, std::size_t start) {
  const auto length = static_cast<FrameLength>(out.size() - start - sizeof(FrameLength));
  std::memcpy(out.data() + start, &length, sizeof length);
}

/// Appends one frame, whose payload `fill` appends.
template <class Fill>
void append_frame(Buffer& out, Fill&& fill) {
  const std::size_t start = out.size();
  begin_frame(out);
  fill(out);
  end_frame(out, start);
}

/// For a Splitter: with its length.
[[nodiscard]] inline Result<std::size_t> frame_size(Bytes start) {
  FrameLength length = 0;
  if (start.size() >= sizeof length) std::memcpy(&length, start.data(), sizeof length);
  if (length > largest_frame) {
    return fail("it sent an oversized frame of " + std::to_string(length) + " bytes; the limit is " +
                std::to_string(largest_frame));
  }
  return sizeof length + length;
}

[[nodiscard]] inline Bytes payload_of(Bytes frame) { return frame.subspan(sizeof(FrameLength)); }

}  // namespace fdsm::wire
