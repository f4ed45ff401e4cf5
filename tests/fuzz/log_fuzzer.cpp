// The log reader on arbitrary files. The input is made into frames whose checksums hold, because a fuzzer
// would never get past those. A log must be refused as damaged, or else work: take a write, and open again.
#include <algorithm>

#include "../storage/simulated_disk.h"
#include "core/invariant.h"

namespace fdsm::storage {
namespace {

class Input {
 public:
  explicit Input(std::span<const std::byte> bytes) : rest_(bytes) {}
  [[nodiscard]] bool empty() const { return rest_.empty(); }
  std::span<const std::byte> bytes(std::size_t most) {
    const auto taken = rest_.first(std::min(most, rest_.size()));
    rest_ = rest_.subspan(taken.size());
    return taken;
  }
  std::uint8_t below(unsigned limit) {
    return empty() ? 0 : std::to_integer<unsigned>(bytes(1).front()) % limit;
  }

 private:
  std::span<const std::byte> rest_;
};

void append(Image& image, std::span<const std::byte> bytes) { write_into(image, image.size(), bytes); }

Image make_piece(Input& input, std::uint64_t salt) {
  PieceHeader header{.entry = input.below(8), .index = input.below(3), .count = input.below(3)};
  const auto payload = input.bytes(input.below(256));
  header.size = payload.size() + (input.below(16) == 1 ? input.below(256) : 0);
  Image piece;
  append(piece, std::as_bytes(std::span(&header, 1)));
  append(piece, payload);
  stamp_checksum(piece, salt);
  return piece;
}

Image make_log(Input& input, std::uint64_t salt) {
  Image image;
  std::array<std::uint64_t, 4> last_checksums{};
  while (!input.empty()) {
    const std::size_t segment = input.below(last_checksums.size());
    FrameHeader header{.position = segment * test_segment_size + input.below(16) * block_size,
                       .sequence = input.below(16),
                       .durable = input.below(16),
                       .map_bytes = input.below(2)};
    Image frame(sizeof header);
    if (header.map_bytes != 0) {
      const unsigned map = input.below(256);
      frame.push_back(static_cast<std::byte>(map));
      for (std::size_t other = 0; other < last_checksums.size(); ++other) {
        if (other != segment && (map >> other & 1) != 0) header.digest += last_checksums[other];
      }
    }
    for (unsigned pieces = input.below(4); pieces > 0; --pieces) append(frame, make_piece(input, salt));
    header.piece_bytes = frame.size() - sizeof header - header.map_bytes;
    std::memcpy(frame.data(), &header, sizeof header);
    last_checksums[segment] = stamp_checksum(frame, salt);
    if (input.below(16) == 1) frame[input.below(std::min<std::size_t>(frame.size(), 256))] ^= std::byte{0x80};
    write_into(image, header.position, frame);
  }
  return image;
}

void open_and_use(Input input) {
  SimulatedFolder folder;
  folder.log.remember = false;
  folder.log.image = make_log(input, Witness(std::make_unique<SimulatedDevice>(folder.witness), 0).salt());
  Catalogue catalogue = folder.catalogue();
  try {
    for (const StoredVersion& stored : catalogue.recover().versions)
      catalogue.apply(request::Load{0, stored.handle});
    std::ignore = catalogue.load();
  } catch (const Damage&) {
    return;
  }
  const Seal seal{ShardId{~0U}, Generation{42}};
  catalogue.apply(seal);
  catalogue.sync();
  INVARIANT(folder.catalogue().recover().shards.back().sealed == seal.sealed, "a synced write was lost");
}

}  // namespace
}  // namespace fdsm::storage

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  fdsm::storage::open_and_use(fdsm::storage::Input(std::as_bytes(std::span(data, size))));
  return 0;
}
