// The bytes that docs/storage-format.md promises. They must not follow a change in the core's types.
#include "storage/entry.h"

#include "samples.h"
#include "storage/device.h"

namespace fdsm::storage {
namespace {

/// Little-endian numbers, each with its width.
std::vector<std::byte> stored(std::initializer_list<std::pair<std::uint64_t, int>> fields) {
  std::vector<std::byte> bytes;
  for (const auto& [value, width] : fields) {
    for (int at = 0; at < width; ++at) bytes.push_back(static_cast<std::byte>(value >> 8 * at));
  }
  return bytes;
}

TEST(StoredRecord, NamesItsWriterUnlessThatHasTakenTheLastSeat) {
  for (const NodeId writer : {NodeId{14}, NodeId{3}, no_writer}) {
    for (const Generation since : {Generation{}, Generation{24}}) {
      Record record;
      record.view.seats.back() = {NodeId{14}, since};
      record.view.writer = writer;
      std::vector<std::byte> entry;
      encode_record(ShardId{4}, record, entry);
      EXPECT_EQ(decode_record(entry).view.writer, writer);
      EXPECT_EQ(entry.size(), writer == (since == Generation{} ? no_writer : NodeId{14}) ? 130 : 132);
      record.view.unaware = 2;
      encode_record(ShardId{4}, record, entry);
      EXPECT_EQ(decode_record(entry).view.writer, writer);
      EXPECT_EQ(decode_record(entry).view.unaware, 2);
    }
  }
}

TEST(Entries, VersionsAndSealsKeepTheirBytes) {
  std::vector<std::byte> entry;
  const Receipt receipt{
      .sender = {.node = NodeId{6}, .incarnation = Incarnation{7}}, .bundle = 8, .results = {9}};
  encode_version_head(
      {.page = PageId{2}, .version = {.generation = Generation{3}, .serial = 4, .interval = 5}},
      {&receipt, 1}, entry);
  EXPECT_EQ(entry,
            stored({{1, 1}, {2, 8}, {3, 8}, {4, 8}, {5, 4}, {1, 4}, {6, 2}, {7, 8}, {8, 8}, {1, 4}, {9, 8}}));
  Era era{5, 6, 7, true, 8, 9, 10, {11, 12}};
  std::vector<std::byte> bytes = stored(
      {{2, 1}, {3, 4}, {4, 8}, {5, 4}, {6, 4}, {7, 4}, {1, 1}, {8, 4}, {9, 4}, {10, 4}, {11, 4}, {12, 4}});
  EXPECT_EQ(decode_seal(bytes).era, era) << "format 3";
  era.block = {.changes = 13, .now = Block::held};
  std::ranges::copy(stored({{13, 4}, {1, 1}}), std::back_inserter(bytes));
  encode_seal({ShardId{3}, Generation{4}, era}, entry);
  EXPECT_EQ(entry, bytes);
  EXPECT_EQ(decode_seal(entry).era, era);
  std::ranges::copy(stored({{1, 4}, {14, 8}}), std::back_inserter(bytes));
  encode_seal({ShardId{3}, Generation{4}, era, {Generation{14}}}, entry);
  EXPECT_EQ(entry, bytes);
  const Seal of_format_2 = decode_seal(stored({{2, 1}, {3, 4}, {4, 8}}));
  EXPECT_EQ(of_format_2.sealed, Generation{4});
  EXPECT_EQ(of_format_2.era, Era{});
}

TEST(Entries, TheTopBitOfAnOlderFormatsSerialIsIgnored) {
  const PageVersion key{PageId{2}, {Generation{3}, 4, 5}};
  std::vector<std::byte> entry;
  encode_version_head({key.page, key.version}, {}, entry);
  EXPECT_EQ(entry, stored({{1, 1}, {2, 8}, {3, 8}, {4, 8}, {5, 4}, {0, 4}}));
  entry = stored({{1, 1}, {2, 8}, {3, 8}, {0x8000'0000'0000'0004, 8}, {5, 4}, {0, 4}});
  EXPECT_EQ(std::get<PageVersion>(decode_key(entry)), key);
}

TEST(Entries, APageIsPackedOnlyIfThatIsShorterAndComesBackWhole) {
  auto sparse = std::make_shared<PageBytes>(*full_page(1).bytes);
  std::fill_n(sparse->begin() + 500, 2000, std::byte{0});
  std::fill(sparse->end() - 700, sparse->end(), std::byte{0});
  std::vector<std::byte> entry;
  const auto encode = [&](const Extent& one) {
    encode_version_head(one.pages.at(0), {}, entry);
    std::ranges::copy(one.bytes.span(), std::back_inserter(entry));
  };
  encode(packed({sparse}));
  EXPECT_LT(entry.size(), 1600);
  EXPECT_TRUE(same(decode_body(entry), {sparse}));
  entry.pop_back();
  EXPECT_THROW(std::ignore = decode_body(entry), Damage);

  encode(packed(full_page(1)));
  EXPECT_EQ(entry.front(), std::byte{1});
  EXPECT_TRUE(same(decode_body(entry), full_page(1)));
}

TEST(Entries, ARecordKeepsItsBytesAndLeavesOutWhatARestartMustForget) {
  Record record = record_of(50, 0);
  record.view.rewind = {.number = 5, .checkpoint = 6, .attempt = 31};
  record.view.opened = true;
  record.era = {.ended = 7,
                .checkpoint = 8,
                .exclusive = 9,
                .informed = true,
                .started = 99,
                .lender = 32,
                .settled = 33,
                .pin = {34, 35}};
  record.view.unanimous = Generation{36};
  record.view.rewind.changes = 37;
  std::vector<std::byte> entry;
  encode_record(ShardId{4}, record, entry);
  // clang-format off
  EXPECT_EQ(entry, stored({{3, 1}, {4, 4}, {50, 8}, {2, 2}, {77, 8},
                           {10, 2}, {20, 8}, {11, 2}, {21, 8}, {12, 2}, {22, 8}, {13, 2}, {23, 8}, {14, 2}, {24, 8},
                           {5, 4}, {6, 4}, {7, 4}, {8, 4}, {9, 4}, {1, 1}, {0, 4},
                           {31, 4}, {32, 4}, {33, 4}, {34, 4}, {35, 4}, {36, 8}, {37, 4}}));
  // clang-format on
  const Record read = decode_record(entry);
  EXPECT_FALSE(read.view.opened);
  EXPECT_EQ(read.era.started, 0);
  EXPECT_EQ(read.view.rewind, record.view.rewind);
  EXPECT_EQ(read.era.pin, record.era.pin);
  EXPECT_EQ(read.view.unanimous, Generation{36});
  EXPECT_EQ(decode_record(std::span{entry}.first(entry.size() - 12)).era.pin, record.era.pin) << "format 3";
  const Record of_format_2 = decode_record(std::span{entry}.first(entry.size() - 32));
  EXPECT_EQ(of_format_2.view.rewind, (Rewind{5, 6, 0}));
  EXPECT_EQ(of_format_2.era, (Era{7, 8, 9, true}));
}

}  // namespace
}  // namespace fdsm::storage
