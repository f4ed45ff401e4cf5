// Any bytes, as a packed page and as a page to pack: the first is refused or understood, and the second comes
// back whole.
#include <vector>

#include "core/invariant.h"
#include "packing/packer.h"
#include "packing/residues.h"

namespace fdsm {
namespace {

void check_round_trip(const SharedBytes& page) {
  static constexpr PageBytes zeros{};
  const Extent one = Packer{}.pack({}, {page});
  const auto again = unpack(one.pages[0].packing, one.bytes.span(), {});
  INVARIANT(again && (again->bytes ? *again->bytes : zeros) == (page ? *page : zeros),
            "a page does not survive its packing");
}

void check(Packing packing, std::span<const std::byte> packed) {
  if (const auto page = unpack(packing, packed)) check_round_trip(*page);
}

/// Lengths that add up to the size, which a fuzzer would seldom find, and then the input as the residues.
std::vector<std::byte> as_residues(std::span<const std::byte> input) {
  std::vector<std::byte> packed(residue_lengths_size);
  for (std::size_t index = 0; index < residue_lengths_size; ++index) {
    packed[index] = input[index % input.size()];
    const auto lengths = std::to_integer<unsigned>(packed[index]);
    for (const unsigned length : {lengths % 16, lengths / 16}) {
      for (unsigned byte = 0; length <= sizeof(std::uint64_t) && byte < length; ++byte)
        packed.push_back(input[packed.size() % input.size()]);
    }
  }
  return packed;
}

}  // namespace
}  // namespace fdsm

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using fdsm::Packing;
  const auto input = std::as_bytes(std::span{data, size});
  for (const Packing packing : {Packing::plain, Packing::lz4, Packing::residues}) fdsm::check(packing, input);
  if (!input.empty()) fdsm::check(Packing::residues, fdsm::as_residues(input));
  return 0;
}
