#include <gmock/gmock.h>

#include <set>

#include "samples.h"
#include "wire/frame.h"
#include "wire/greeting.h"
#include "wire/packing.h"

namespace fdsm::wire {
namespace {

using samples::bounds;
using samples::encoded;
using samples::random_batch;
using testing::HasSubstr;

std::string refusal(Bytes payload) {
  const auto batch = decode_batch(payload, bounds);
  return batch ? "accepted" : batch.error().message;
}

std::string refusal(Message message) { return refusal(encoded({.casual = {std::move(message)}})); }

TEST(Wire, EveryKindOfMessageComesBackAsItWasSent) {
  std::set<std::size_t> kinds;
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    const auto bytes = encoded(random_batch(seed));
    const auto decoded = decode_batch(bytes, bounds);
    ASSERT_TRUE(decoded) << "seed " << seed << ": " << decoded.error().message;
    ASSERT_EQ(encoded(*decoded), bytes) << "seed " << seed;
    for (const Message& message : decoded->casual) kinds.insert(message.index());
  }
  EXPECT_EQ(kinds.size(), std::variant_size_v<Message>);
}

TEST(Wire, FieldsAreLittleEndianAndUnpadded) {
  Buffer out;
  encode(Receipt{.sender = {NodeId{0x0102}, Incarnation{3}}, .bundle = 4, .results = {5}}, out);
  const std::array<std::uint8_t, 30> expected{2, 1, 3, 0, 0, 0, 0, 0, 0, 0, 4, 0,
                                              0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 5};
  EXPECT_TRUE(std::ranges::equal(out.bytes(), std::as_bytes(std::span{expected})));
}

TEST(Wire, APageKeepsItsBytesAndZerosAtItsEndTakeNoRoom) {
  auto page = std::make_shared<PageBytes>();
  const Batch batch{.numbered = {msg::Copy{.bytes = page}}};
  const auto of_zeros = encoded(batch);
  EXPECT_EQ(std::get<msg::Copy>(decode_batch(of_zeros, bounds)->numbered[0]).bytes, nullptr);

  page->at(100) = std::byte{5};
  EXPECT_EQ(encoded(batch).size(), of_zeros.size() + 128);
  EXPECT_EQ(*std::get<msg::Copy>(decode_batch(encoded(batch), bounds)->numbered[0]).bytes, *page);

  std::vector<std::byte> too_long(1 + 2 * page_size, std::byte{65});
  SharedBytes decoded;
  EXPECT_THAT(Decoder{too_long}.decode(decoded), HasSubstr("too long"));

  page->back() = std::byte{7};
  EXPECT_EQ(encoded(batch).size(), of_zeros.size() + page_size);
  EXPECT_EQ(*std::get<msg::Copy>(decode_batch(encoded(batch), bounds)->numbered[0]).bytes, *page);
}

TEST(Wire, AnExtentKeepsItsBytesAndItsTableMustFitThem) {
  std::vector<std::byte> noise(page_size + 64);
  std::ranges::generate(noise,
                        [random = std::mt19937{}]() mutable { return static_cast<std::byte>(random()); });
  const Extent sound{
      {{.size = page_size}, {.size = 64}}, {{.index = 0}, {.index = 1}}, SharedSpan::copy_of(noise)};
  const auto decoded = decode_batch(encoded({.casual = {msg::Save{.extent = sound}}}), bounds);
  EXPECT_TRUE(std::ranges::equal(std::get<msg::Save>(decoded->casual[0]).extent.bytes.span(), noise));

  const auto after = [&](auto damage) {
    msg::Save save{.extent = sound};
    damage(save.extent);
    return refusal(save);
  };
  const auto refused = HasSubstr("does not fit");
  EXPECT_THAT(after([](Extent& extent) { ++extent.pages[1].size; }), refused);
  EXPECT_THAT(after([](Extent& extent) { --extent.pages[1].size; }), refused);
  EXPECT_THAT(after([](Extent& extent) { extent.pages = {{.size = page_size + 1}, {.size = 63}}; }), refused);
  EXPECT_THAT(after([](Extent& extent) { extent.pages.resize(Extent::most_pages + 1); }), refused);
  EXPECT_THAT(after([](Extent& extent) { extent.receipts[1].index = 0; }), refused);
  EXPECT_THAT(after([](Extent& extent) { extent.receipts[1].index = 2; }), refused);
}

Buffer packed(Bytes plain) {
  Buffer out;
  pack(plain, out);
  return out;
}

std::vector<std::byte> batch_of_pages(std::size_t noise) {
  std::mt19937_64 random{1};
  Batch batch;
  while (batch.numbered.size() < 8) {
    auto page = std::make_shared<PageBytes>();
    std::generate_n(page->rbegin(), noise, [&] { return static_cast<std::byte>(random()); });
    batch.numbered.emplace_back(msg::Copy{.bytes = page});
  }
  return encoded(batch);
}

TEST(Packing, HalfEmptyPagesShrinkAndNoiseGoesAsItIs) {
  const auto half_empty = batch_of_pages(page_size / 2);
  const Buffer small = packed(half_empty);
  EXPECT_LT(small.size(), half_empty.size() * 2 / 3);
  Buffer room;
  EXPECT_TRUE(std::ranges::equal(unpack(small.bytes(), room).value(), half_empty));

  const auto noise = batch_of_pages(page_size);
  EXPECT_TRUE(std::ranges::equal(packed(noise).bytes(), noise));
  EXPECT_TRUE(std::ranges::equal(unpack(noise, room).value(), noise));
}

TEST(Packing, AFrameThatIsCutShortOrLiesAboutItsSizeIsRefused) {
  const auto plain = batch_of_pages(100);
  Buffer frame = packed(plain);
  Buffer room;
  constexpr std::size_t length_at = 2;
  for (std::size_t size = length_at + sizeof(FrameLength); size < frame.size(); ++size)
    ASSERT_FALSE(unpack(frame.bytes().first(size), room)) << size;
  for (const std::size_t claim : {std::size_t{0}, plain.size() - 1, plain.size() + 1, largest_frame + 1}) {
    const auto length = static_cast<FrameLength>(claim);
    std::memcpy(frame.data() + length_at, &length, sizeof length);
    EXPECT_FALSE(unpack(frame.bytes(), room)) << claim;
  }
}

TEST(Wire, ABatchThatIsCutShortOrTooLongIsRefused) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    auto bytes = encoded(random_batch(seed));
    for (std::size_t size = 0; size < bytes.size(); ++size) {
      ASSERT_THAT(refusal(Bytes{bytes}.first(size)), HasSubstr("cut short")) << "seed " << seed;
    }
    bytes.push_back({});
    EXPECT_THAT(refusal(bytes), HasSubstr("after its end"));
  }
}

TEST(Wire, AHugeCountIsRefusedBeforeAnythingIsAllocated) {
  auto bytes = encoded({});
  std::fill(bytes.end() - 4, bytes.end(), std::byte{0xff});
  EXPECT_THAT(refusal(bytes), HasSubstr("cut short"));
}

TEST(Wire, KindsAndFlagsOutOfRangeAreRefused) {
  static_assert(detail::choices<Access>() == 3 && detail::choices<PageId>() == 0);
  const std::array two{std::byte{2}};
  bool flag = false;
  EXPECT_THAT(Decoder{two}.decode(flag), HasSubstr("out of range"));
  EXPECT_THAT(refusal(msg::Request{.kind = static_cast<msg::Request::Kind>(200)}), HasSubstr("out of range"));

  auto bytes = encoded({.casual = {msg::Arrive{}}});
  *std::ranges::mismatch(bytes, encoded({.casual = {msg::Fetch{}}})).in1 =
      std::byte{std::variant_size_v<Message>};
  EXPECT_THAT(refusal(bytes), HasSubstr("unknown kind of message"));
}

TEST(Wire, IdsThatTheClusterLacksAreRefused) {
  EXPECT_EQ(refusal(msg::Fetch{.page = PageId{bounds.pages - 1}}), "accepted");
  EXPECT_THAT(refusal(msg::Fetch{.page = PageId{bounds.pages}}), HasSubstr("a page beyond"));
  EXPECT_THAT(refusal(msg::Vacate{.shard = ShardId{bounds.shards}}), HasSubstr("a shard beyond"));
  EXPECT_EQ(refusal(msg::Accept{.versions = {{PageId{bounds.pages - 2}, 2}}}), "accepted");
  EXPECT_THAT(refusal(msg::Accept{.versions = {{PageId{bounds.pages - 2}, 3}}}), HasSubstr("too long a run"));
}

TEST(Wire, OperationsMustLieInsideTheirPage) {
  const auto of = [](Operation operation) {
    return refusal(msg::Request{.operations = {std::move(operation)}});
  };
  EXPECT_EQ(of({.offset = 1, .data = std::vector<std::byte>(page_size - 1)}), "accepted");
  EXPECT_THAT(of({.offset = 1, .data = std::vector<std::byte>(page_size)}), HasSubstr("leaves its page"));
  const auto masked = [&](std::uint16_t offset, std::uint64_t length, std::size_t bytes) {
    return of({Operation::Kind::masked_write, offset, length, std::vector<std::byte>(bytes)});
  };
  EXPECT_EQ(masked(0, page_size, page_size + page_size / 8), "accepted");
  EXPECT_THAT(masked(1, page_size, page_size + page_size / 8), HasSubstr("leaves its page"));
  EXPECT_THAT(masked(0, 9, 10), HasSubstr("leaves its page"));
  EXPECT_THAT(of({.kind = Operation::Kind::fetch_add, .offset = 4}), HasSubstr("misplaced word"));
  EXPECT_THAT(of({.kind = Operation::Kind::fetch_add, .offset = page_size}), HasSubstr("misplaced word"));
}

TEST(Frames, OnlyWholeFramesAreTakenAndOversizedOnesAreRefusedAtTheirHeader) {
  Buffer out;
  append_frame(out, [](Buffer& payload) { payload.append("ice", 3); });
  Bytes most = out.bytes().first(out.size() - 1);
  Splitter frames;
  EXPECT_FALSE(frames.next(most, frame_size)->has_value());
  Bytes all = out.bytes();
  Bytes last = all.last(1);
  EXPECT_TRUE(std::ranges::equal(frames.next(last, frame_size)->value(), all));
  EXPECT_EQ(payload_of(frames.next(all, frame_size)->value()).size(), 3);
  EXPECT_TRUE(all.empty());

  const std::array<FrameLength, 1> length{largest_frame + 1};
  Bytes header = std::as_bytes(std::span{length});
  EXPECT_THAT(frames.next(header, frame_size).error().message, HasSubstr("oversized"));
}

TEST(Greetings, EachMismatchIsNamed) {
  const Greeting ours{.from = NodeId{1}, .cluster = 7, .to = NodeId{2}};
  const auto cause = [&](auto change) {
    Greeting theirs{.from = NodeId{2}, .cluster = 7, .to = NodeId{1}};
    change(theirs);
    const auto checked = check_greeting(ours, theirs);
    return checked ? "accepted" : checked.error().message;
  };
  EXPECT_EQ(cause([](Greeting&) {}), "accepted");
  EXPECT_THAT(cause([](Greeting& g) { g.magic = 0; }), HasSubstr("does not speak"));
  EXPECT_THAT(cause([](Greeting& g) { g.version = 99; }), HasSubstr("protocol version 99"));
  EXPECT_THAT(cause([](Greeting& g) { g.fingerprint = 1; }), HasSubstr("same fdsm"));
  EXPECT_THAT(cause([](Greeting& g) { g.cluster = 1; }), HasSubstr("belongs to cluster"));
  EXPECT_THAT(cause([](Greeting& g) { g.cluster = any_cluster; }), HasSubstr("belongs to cluster"));
  EXPECT_THAT(cause([](Greeting& g) { g.pages = 1; }), HasSubstr("different size"));
  EXPECT_THAT(cause([](Greeting& g) { g.move = 1; }), HasSubstr("a copy of this cluster"));
  EXPECT_THAT(cause([](Greeting& g) { g.lease = Duration{1}; }), HasSubstr("different lease"));
  EXPECT_THAT(cause([](Greeting& g) { g.to = NodeId{3}; }), HasSubstr("different host list"));
}

}  // namespace
}  // namespace fdsm::wire
