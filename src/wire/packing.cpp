#include "wire/packing.h"

#include <lz4.h>

#include "wire/frame.h"

namespace fdsm::wire {
namespace {

/// In the place where a batch names its sender. No node has this number.
constexpr std::uint16_t packed_mark = 0xffff;
constexpr std::size_t head_size = sizeof packed_mark + sizeof(FrameLength);
/// Anything smaller fits one packet as it is.
constexpr std::size_t least_packed = 1400;
/// The receiver sets this much aside on the sender's word. Anything longer goes as it is.
constexpr std::size_t most_packed = std::size_t{64} << 20;
/// LZ4 skips ahead this fast where it finds no repeats, so that noise costs it little more than a copy.
constexpr int acceleration = 8;

}  // namespace

void pack(Bytes plain, Buffer& out) {
  if (plain.size() < least_packed || plain.size() > most_packed) return out.append(plain);
  const auto length = static_cast<FrameLength>(plain.size());
  std::byte* room = out.room(length);
  const int packed = LZ4_compress_fast(reinterpret_cast<const char*>(plain.data()),
                                       reinterpret_cast<char*>(room + head_size), static_cast<int>(length),
                                       static_cast<int>(length - length / 16), acceleration);
  if (packed == 0) return out.append(plain);
  std::memcpy(room, &packed_mark, sizeof packed_mark);
  std::memcpy(room + sizeof packed_mark, &length, sizeof length);
  out.extend(head_size + static_cast<std::size_t>(packed));
}

Result<Bytes> unpack(Bytes payload, Buffer& room) {
  if (payload.size() < head_size || std::memcmp(payload.data(), &packed_mark, sizeof packed_mark) != 0)
    return payload;
  FrameLength length = 0;
  std::memcpy(&length, payload.data() + sizeof packed_mark, sizeof length);
  const Bytes packed = payload.subspan(head_size);
  if (length == 0 || length > most_packed) return fail("it sent a compressed frame of an impossible size");
  std::byte* plain = room.room(length);
  if (LZ4_decompress_safe(reinterpret_cast<const char*>(packed.data()), reinterpret_cast<char*>(plain),
                          static_cast<int>(packed.size()),
                          static_cast<int>(length)) != static_cast<int>(length))
    return fail("it sent a compressed frame that is damaged");
  return Bytes{plain, length};
}

}  // namespace fdsm::wire
