#include "storage/entry.h"

#include <algorithm>
#include <cstring>

#include "packing/packer.h"
#include "storage/device.h"

namespace fdsm::storage {
namespace {

enum class Kind : std::uint8_t {
  version = 1,
  seal = 2,
  record = 3,
  lz4_version = 4,
  residue_version = 5,
  aside = 6,
  lost_version = 7
};

/// By Packing.
constexpr std::array version_kinds{Kind::version, Kind::lz4_version, Kind::residue_version};

// The stored order of each type's fields, for writing and reading alike. The bindings name every member, so
// a type that gains one stops this from compiling: that is a change of format. A change of a member's width
// or place fails the test of the stored bytes.
template <class Value, class Type>
concept Is = std::is_same_v<std::remove_const_t<Value>, Type>;

/// Formats 3 and 4 may have it set in a serial.
constexpr std::uint64_t mark_bit = std::uint64_t{1} << 63;

void fields(auto& archive, const Version& value) {
  const auto& [generation, serial, interval] = value;
  archive(generation, serial, interval);
}
void fields(auto& archive, Version& value) {
  auto& [generation, serial, interval] = value;
  archive(generation, serial, interval);
  serial &= ~mark_bit;
}
void fields(auto& archive, Is<PageVersion> auto& value) {
  auto& [page, version] = value;
  archive(page, version);
}
void fields(auto& archive, Is<Peer> auto& value) {
  auto& [node, incarnation] = value;
  archive(node, incarnation);
}
void fields(auto& archive, Is<Receipt> auto& value) {
  auto& [sender, bundle, results] = value;
  archive(sender, bundle, results);
}
void fields(auto& archive, Is<Seat> auto& value) {
  auto& [node, since] = value;
  archive(node, since);
}
void fields(auto& archive, Is<Seats> auto& seats) {
  for (auto& seat : seats) archive(seat);
}
void fields(auto& archive, Is<Rewind> auto& value) {
  [[maybe_unused]] auto& [number, checkpoint, attempt_is_in_the_tail, changes_end_a_record] = value;
  archive(number, checkpoint);
}
void fields(auto& archive, Is<View> auto& value) {
  [[maybe_unused]] auto& [generation, steward, seats, rewind, opened_is_not_stored, unanimous_ends_a_record,
                          writer_too, unaware_too] = value;
  archive(generation, steward, seats, rewind);
}
void fields(auto& archive, Is<Moves> auto& value) {
  auto& [opened, last, movers] = value;
  archive(opened, last, movers);
}
void fields(auto& archive, Is<Era> auto& value) {
  [[maybe_unused]] auto& [ended, checkpoint, exclusive, informed, started_is_in_seals, lender_is_in_the_tail,
                          settled_too, pin_too, block_ends_a_seal, arrangement_is_not_stored, nor_is_rewound,
                          nor_is_stopping, skipped_follows_the_starts] = value;
  archive(ended, checkpoint, exclusive, informed);
}
void fields(auto& archive, Is<Record> auto& value) {
  auto& [view, era, versions] = value;
  archive(view, era, versions);
}
void fields(auto& archive, Is<Aside> auto& value) {
  auto& [key, spot] = value;
  archive(key, spot.position, spot.length, spot.stamp);
}

/// What follows a record's versions. Formats 1 and 2 have none, which reads as zeros.
void tail(auto& archive, Is<Record> auto& record) {
  auto& era = record.era;
  archive(record.view.rewind.attempt, era.lender, era.settled, era.pin.number, era.pin.checkpoint);
}

/// And what follows a seal's generation.
void tail(auto& archive, Is<Seal> auto& seal) {
  auto& era = seal.era;
  archive(era, era.started, era.lender, era.settled, era.pin.number, era.pin.checkpoint);
}

/// Format 3 ends a seal before this.
void fields(auto& archive, Is<BlockState> auto& block) { archive(block.changes, block.now); }

/// Of a record that does not say. Earlier versions gave a writer the last seat.
NodeId presumed_writer(const View& view) {
  return view.seats.back().since != Generation{} ? view.seats.back().node : no_writer;
}

template <class Value>
concept List = requires(Value list) { list.emplace_back(); };

class Writer {
 public:
  explicit Writer(std::vector<std::byte>& entry) : entry_(entry) { entry_.clear(); }
  void operator()(const auto&... values) { (write(values), ...); }
  void append(std::span<const std::byte> bytes) { entry_.insert(entry_.end(), bytes.begin(), bytes.end()); }

 private:
  template <class Value>
  void write(const Value& value) {
    if constexpr (std::is_scalar_v<Value>) {
      append(std::as_bytes(std::span(&value, 1)));
    } else {
      fields(*this, value);
    }
  }
  template <class Items>
    requires List<Items> || Is<Items, std::span<const Receipt>>
  void write(const Items& items) {
    write(static_cast<std::uint32_t>(items.size()));
    for (const auto& item : items) write(item);
  }

  std::vector<std::byte>& entry_;
};

class Reader {
 public:
  explicit Reader(std::span<const std::byte> entry) : rest_(entry) {}
  void operator()(auto&... values) { (read(values), ...); }
  template <class Value>
  Value next() {
    Value value{};
    read(value);
    return value;
  }
  void expect(Kind kind) {
    if (next<Kind>() != kind) throw Damage("an entry of the log is of the wrong kind");
  }
  [[nodiscard]] std::span<const std::byte> rest() const { return rest_; }

 private:
  template <class Value>
  void read(Value& value) {
    if constexpr (std::is_scalar_v<Value>) {
      if (rest_.size() < sizeof value) throw Damage("an entry of the log is cut short");
      std::memcpy(&value, rest_.data(), sizeof value);
      rest_ = rest_.subspan(sizeof value);
    } else {
      fields(*this, value);
    }
  }
  void read(bool& value) { value = next<std::uint8_t>() != 0; }
  template <List Items>
  void read(Items& items) {
    for (auto count = next<std::uint32_t>(); count > 0; --count)
      items.push_back(next<typename Items::value_type>());
  }

  std::span<const std::byte> rest_;
};

}  // namespace

void encode_version_head(const ExtentPage& page, std::span<const Receipt> receipts,
                         std::vector<std::byte>& entry) {
  Writer{entry}(version_kinds.at(raw(page.packing)), page.page, page.version, receipts);
}

void encode_seal(const Seal& seal, std::vector<std::byte>& entry) {
  Writer writer(entry);
  writer(Kind::seal, seal.shard, seal.sealed);
  tail(writer, seal);
  writer(seal.era.block);
  const Rewind& skipped = seal.era.skipped;
  const bool moves = seal.moves != Moves{};
  if (!seal.starts.empty() || skipped.number != 0 || moves) writer(seal.starts);
  if (skipped.number != 0 || moves) writer(skipped, skipped.changes);
  if (moves) writer(seal.moves);
}

void encode_record(ShardId shard, const Record& record, std::vector<std::byte>& entry) {
  Writer writer(entry);
  writer(Kind::record, shard, record);
  tail(writer, record);
  writer(record.view.unanimous, record.view.rewind.changes);
  const bool unaware = record.view.unaware != no_seat;
  if (record.view.writer != presumed_writer(record.view) || unaware) writer(record.view.writer);
  if (unaware) writer(record.view.unaware);
}

void encode_aside(const Aside& aside, std::vector<std::byte>& entry) { Writer{entry}(Kind::aside, aside); }

bool is_version(std::byte first) {
  return std::ranges::count(version_kinds, static_cast<Kind>(first)) != 0 || is_lost(first);
}

bool is_lost(std::byte first) { return static_cast<Kind>(first) == Kind::lost_version; }

void mark_lost(std::span<std::byte> version) {
  version.front() = static_cast<std::byte>(Kind::lost_version);
  std::ranges::fill(version.subspan(version_key_size), std::byte{0});
}

EntryKey decode_key(std::span<const std::byte> entry) {
  Reader reader(entry);
  switch (reader.next<Kind>()) {
    case Kind::version:
    case Kind::lz4_version:
    case Kind::residue_version:
    case Kind::lost_version:
      return reader.next<PageVersion>();
    case Kind::seal:
      return SealKey{reader.next<ShardId>()};
    case Kind::record:
      return RecordKey{reader.next<ShardId>()};
    case Kind::aside:
      return AsideKey{};
  }
  throw Damage("an entry of the log is of an unknown kind");
}

Body decode_body(std::span<const std::byte> entry) {
  Reader reader(entry);
  const auto* const kind = std::ranges::find(version_kinds, reader.next<Kind>());
  if (kind == version_kinds.end()) throw Damage("an entry of the log is not a page");
  PageVersion key;
  Body body;
  reader(key, body.receipts);
  auto bytes = unpack(static_cast<Packing>(kind - version_kinds.begin()), reader.rest());
  if (!bytes) throw Damage("a page in the log cannot be unpacked");
  body.bytes = std::move(*bytes);
  return body;
}

Seal decode_seal(std::span<const std::byte> entry) {
  Reader reader(entry);
  reader.expect(Kind::seal);
  Seal seal;
  reader(seal.shard, seal.sealed);
  if (!reader.rest().empty()) tail(reader, seal);
  if (!reader.rest().empty()) reader(seal.era.block);
  if (!reader.rest().empty()) reader(seal.starts);
  if (!reader.rest().empty()) reader(seal.era.skipped, seal.era.skipped.changes);
  if (!reader.rest().empty()) reader(seal.moves);
  return seal;
}

Record decode_record(std::span<const std::byte> entry) {
  Reader reader(entry);
  reader.expect(Kind::record);
  ShardId shard{};
  Record record;
  reader(shard, record);
  if (!reader.rest().empty()) tail(reader, record);
  if (!reader.rest().empty()) reader(record.view.unanimous, record.view.rewind.changes);
  record.view.writer = reader.rest().empty() ? presumed_writer(record.view) : reader.next<NodeId>();
  if (!reader.rest().empty()) reader(record.view.unaware);
  return record;
}

Aside decode_aside(std::span<const std::byte> entry) {
  Reader reader(entry);
  reader.expect(Kind::aside);
  return reader.next<Aside>();
}

}  // namespace fdsm::storage
