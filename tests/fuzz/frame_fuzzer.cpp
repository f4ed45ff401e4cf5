// Any bytes, as a stream of frames and as damage to a valid batch: the decoder refuses them or understands
// them.
#include "../wire/samples.h"
#include "core/invariant.h"
#include "wire/frame.h"
#include "wire/packing.h"

namespace {

using namespace fdsm::wire;

void check(Bytes frame) {
  Buffer room;
  const auto plain = unpack(frame, room);
  if (!plain) return;
  const Bytes payload = *plain;
  const auto batch = decode_batch(payload, samples::bounds);
  if (!batch) return;
  // Not the payload itself, since a page of zeros may have been spelled out.
  const auto canonical = samples::encoded(*batch);
  INVARIANT(canonical.size() <= payload.size(), "a batch holds more than its frame did");
  const auto again = decode_batch(canonical, samples::bounds);
  INVARIANT(again && samples::encoded(*again) == canonical,
            "an accepted batch does not survive a round trip");
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  Bytes stream = std::as_bytes(std::span{data, size});
  check(stream);
  Splitter frames;
  for (auto frame = frames.next(stream, frame_size); frame && *frame; frame = frames.next(stream, frame_size))
    check(payload_of(**frame));

  if (size < 2) return 0;
  auto damaged = samples::encoded(samples::random_batch(data[0] << 8 | data[1]));
  for (std::size_t i = 2; i + 2 < size; i += 3)
    damaged[(data[i] << 8 | data[i + 1]) % damaged.size()] = std::byte{data[i + 2]};
  check(damaged);
  return 0;
}
