#include "client/lanes/pouch.h"

namespace fdsm {
namespace {

using Form = Pouch::Item::Form;

/// Seven bits in a byte, the lowest first. The top bit says that more follow.
void put(wire::Buffer& out, std::initializer_list<std::uint64_t> numbers) {
  constexpr std::size_t longest = 10;
  std::byte* const start = out.room(longest * numbers.size());
  std::byte* next = start;
  for (std::uint64_t number : numbers) {
    for (; number >= 0x80; number >>= 7) *next++ = static_cast<std::byte>(number | 0x80);
    *next++ = static_cast<std::byte>(number);
  }
  out.extend(static_cast<std::size_t>(next - start));
}

struct Input {
  wire::Bytes rest;
  bool sound = true;

  std::uint64_t number() {
    std::uint64_t value = 0;
    for (int shift = 0; shift < 64 && !rest.empty(); shift += 7) {
      const auto next = std::to_integer<std::uint64_t>(bytes(1)[0]);
      value |= (next & 0x7f) << shift;
      if (next < 0x80) return value;
    }
    return refuse();
  }
  std::uint64_t below(std::uint64_t limit) {
    const std::uint64_t value = number();
    return value < limit ? value : refuse();
  }
  wire::Bytes bytes(std::uint64_t count) {
    if (count > rest.size()) count = refuse();
    return std::exchange(rest, rest.subspan(count)).first(count);
  }
  std::uint64_t refuse() {
    sound = false;
    rest = {};
    return 0;
  }
};

}  // namespace

wire::Bytes Pouch::encode(wire::Buffer& out) const {
  out.clear(SIZE_MAX);
  put(out, {from, to.size()});
  for (const Addressee& one : to) put(out, {one.name, one.number, one.turns});
  wire::Bytes follows;
  for (auto item = items.begin(); item != items.end(); ++item) {
    out.append(std::exchange(follows, {}));
    const auto& [form, record, change, addressee] = *item;
    put(out, {addressee, raw(form), raw(record.kind), record.serial, record.beat, record.gate != Gate{}});
    if (const Gate& gate = record.gate; gate != Gate{})
      put(out, {raw(gate.kind), gate.offset, raw(gate.page), gate.value});
    if (form == Form::change) put(out, {change.pages, change.base, change.version});
    const wire::Bytes bytes = change.words;
    const auto same = std::find_if(items.begin(), item, [&](const Item& earlier) {
      return !bytes.empty() && earlier.to != item->to && earlier.change.words.size() == bytes.size() &&
             std::memcmp(earlier.change.words.data(), bytes.data(), bytes.size()) == 0;
    });
    put(out, {same == item ? 2 * bytes.size() : 2 * static_cast<std::size_t>(same - items.begin()) + 1});
    if (same == item) follows = bytes;
  }
  return follows;
}

bool Pouch::decode(wire::Bytes bytes) {
  Input in{bytes};
  from = in.number();
  to.resize(in.below(bytes.size()));
  for (Addressee& one : to) one = {in.number(), in.number(), in.below(2) != 0};
  items.clear();
  while (!in.rest.empty()) {
    Item item{.to = in.below(to.size())};
    item.form = static_cast<Form>(in.below(raw(Form::porter) + 1));
    item.record = {static_cast<LaneRecord::Kind>(in.below(UINT8_MAX)), in.number(), in.number()};
    if (in.below(2) != 0) {
      item.record.gate = {static_cast<Gate::Kind>(in.below(UINT8_MAX)),
                          static_cast<std::uint16_t>(in.below(page_size)), PageId{in.number()}, in.number()};
    }
    if (item.form == Form::change) item.change = {in.number(), in.number(), in.number()};
    const std::uint64_t place = in.number();
    if (place % 2 != 0 && place / 2 >= items.size()) return false;
    item.change.words = place % 2 != 0 ? items[place / 2].change.words : in.bytes(place / 2);
    items.push_back(item);
  }
  return in.sound && !to.empty();
}

}  // namespace fdsm
