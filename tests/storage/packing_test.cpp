#include <cmath>
#include <cstring>

#include "packing/wide_residues.h"
#include "samples.h"

namespace fdsm::storage {
namespace {

template <class Element>
Body page_of(auto element_at) {
  auto bytes = std::make_shared<PageBytes>();
  for (std::size_t index = 0; index < page_size / sizeof(Element); ++index) {
    const auto element = static_cast<Element>(element_at(index));
    std::memcpy(&(*bytes)[index * sizeof element], &element, sizeof element);
  }
  return {bytes};
}

TEST(Packing, EachKindOfPageGetsItsShortestForm) {
  const Body field = page_of<double>(
      [](std::size_t at) { return at % 75 > 50 ? 0 : std::cos(1e-3 * static_cast<double>(at)); });
  const Body repeats = page_of<double>([](std::size_t at) { return std::sqrt(at % 7 + 2); });
  for (const auto& [body, packing, most] :
       {std::tuple{field, Packing::residues, 2200},
        {repeats, Packing::lz4, 1000},
        {full_page(1), Packing::plain, 4096},
        {page_of<int>([](std::size_t) { return 0; }), Packing::plain, 0}}) {
    const Extent result = packed(body);
    EXPECT_EQ(result.pages.at(0).packing, packing);
    EXPECT_LE(result.bytes.size, most);
    EXPECT_TRUE(same(unpacked(result), body));
  }
}

TEST(Packing, ResiduesKeepTheirBytes) {
  const std::array<std::uint64_t, 6> start{0x100, 0x200, 0, 0x2ff, 0x3fe, ~std::uint64_t{0} >> 1};
  const Body body =
      page_of<std::uint64_t>([&](std::size_t at) { return at < start.size() ? start.at(at) : 0; });
  std::vector<std::uint8_t> expected{0x02, 0x1f, 0x80};
  expected.resize(residue_lengths_size, 0xff);
  expected.insert(expected.end(), {0x00, 0x02, 0x01, 0x04, 0xf6, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff});
  std::array<std::byte, residues_room> out{};
  const std::size_t length = pack_residues(*body.bytes, out);
  EXPECT_TRUE(std::ranges::equal(std::span{out}.first(length), std::as_bytes(std::span{expected})));
}

TEST(Packing, PagesOfAnyRoughnessComeBackWholeWhileLaterOnesArePacked) {
  std::mt19937_64 random{1};
  Packer packer;
  std::vector<std::pair<Body, Extent>> pages;
  for (unsigned round = 0; round < 2000; ++round) {
    const std::uint64_t start = random();
    const std::uint64_t slope = random();
    const Body body = page_of<std::uint64_t>([&](std::size_t at) {
      return random() % 16 < round % 7 ? 0 : start + at * slope + (random() >> round % 64);
    });
    pages.emplace_back(body, packer.pack({}, body));
  }
  for (const auto& [body, result] : pages) ASSERT_TRUE(same(unpacked(result), body));
}

TEST(Packing, WideAndPortableResiduesAreTheSameBytesAndRefuseTheSameDamage) {
  const ResidueCoder* const wide = wide_residue_coder();
  if (wide == nullptr) GTEST_SKIP() << "this processor has only the portable coder";
  std::mt19937_64 random{2};
  for (unsigned round = 0; round < 5000; ++round) {
    const std::uint64_t slope = random();
    const Body body = page_of<std::uint64_t>([&](std::size_t at) {
      return random() % 16 < round % 17 ? 0 : at * slope + (random() >> round % 64);
    });
    std::array<std::byte, residues_room> expected{};
    std::array<std::byte, residues_room> found{};
    const std::size_t length = portable_residue_coder().pack(*body.bytes, expected.data());
    ASSERT_EQ(wide->pack(*body.bytes, found.data()), length);
    ASSERT_EQ(std::memcmp(found.data(), expected.data(), length), 0) << round;

    if (round % 2 == 1) found.at(random() % 512) = static_cast<std::byte>(random());
    PageBytes one{};
    PageBytes other{};
    const std::size_t claimed = portable_residue_coder().unpack(found.data(), one);
    ASSERT_EQ(wide->unpack(found.data(), other), claimed);
    ASSERT_TRUE(claimed == 0 || one == other) << round;
    ASSERT_TRUE(round % 2 == 1 || one == *body.bytes) << round;
  }
}

TEST(Packing, ResiduesThatAreCutShortTooLongOrImpossibleAreRefused) {
  std::vector<std::byte> bytes(residue_lengths_size + 512, std::byte{0x11});
  EXPECT_TRUE(unpack(Packing::residues, bytes));
  for (std::size_t size = 1; size < bytes.size(); ++size)
    ASSERT_FALSE(unpack(Packing::residues, std::span{bytes}.first(size))) << size;
  for (const std::byte lengths : {std::byte{0x88}, std::byte{0xee}, std::byte{0xff}})
    EXPECT_FALSE(unpack(Packing::residues, std::vector(page_size, lengths)));
}

}  // namespace
}  // namespace fdsm::storage
