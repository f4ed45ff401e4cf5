// For each page a byte says which of its eight groups of 64 words differ. Each of those has a mask, and then
// the words that the mask names.
#include "client/lanes/changes.h"

#include <bit>

#include "core/roster.h"

namespace fdsm {
namespace {

using Word = std::uint64_t;
constexpr std::size_t group_words = 64;
constexpr std::size_t page_words = page_size / sizeof(Word);
/// Nothing tells a lane that an import has ended.
constexpr std::size_t most_received = 2 * Roster::capacity;

/// Makes `old` equal to `fresh`, and writes down how. False if they were equal. Another thread may be storing
/// to `fresh`, so each of its words is loaded once.
bool take_changes(wire::Bytes fresh, std::span<Word> old, wire::Buffer& out) {
  out.clear(SIZE_MAX);
  for (std::size_t page = 0; page < old.size(); page += page_words) {
    const std::size_t groups_at = out.size();
    wire::Bytes::value_type groups{};
    out.append(&groups, sizeof groups);
    for (std::size_t group = 0; group < page_words / group_words; ++group) {
      std::array<Word, 1 + group_words> found;  // NOLINT(*-member-init): filled next.
      Word* const kept = &old[page + group * group_words];
      std::memcpy(&found[1], &fresh[(page + group * group_words) * sizeof(Word)], group_words * sizeof(Word));
      if (std::memcmp(&found[1], kept, group_words * sizeof(Word)) == 0) continue;
      Word mask = 0;
      std::size_t count = 1;
      for (std::size_t at = 0; at < group_words; ++at) {
        const Word word = found[1 + at];
        const bool differs = std::exchange(kept[at], word) != word;
        found[count] = word;
        count += differs ? 1 : 0;
        mask |= Word{differs} << at;
      }
      found[0] = mask;
      out.append(found.data(), count * sizeof(Word));
      out.data()[groups_at] |= std::byte{1} << group;
    }
  }
  return out.size() > old.size() / page_words;
}

/// False if the bytes are no change of so many words.
bool put_changes(wire::Bytes in, std::span<Word> words) {
  const auto take = [&](auto& to) {
    if (in.size() < sizeof to) return false;
    std::memcpy(&to, in.data(), sizeof to);
    in = in.subspan(sizeof to);
    return true;
  };
  for (std::size_t page = 0; page < words.size(); page += page_words) {
    std::uint8_t groups = 0;
    if (!take(groups)) return false;
    for (; groups != 0; groups &= groups - 1) {
      Word* const group = &words[page + group_words * std::countr_zero(groups)];
      Word mask = 0;
      if (!take(mask)) return false;
      for (; mask != 0; mask &= mask - 1) {
        if (!take(group[std::countr_zero(mask)])) return false;
      }
    }
  }
  return in.empty();
}

}  // namespace

Change SentStrips::change_for(Lanes::Lane lane, std::uint64_t serial, const Lanes::Payload& payload) {
  Strip& strip = strips_[{payload.bytes.data(), payload.bytes.size()}];
  strip.words.resize(payload.bytes.size() / sizeof(Word));
  if (std::exchange(strip.edition, payload.edition) != payload.edition &&
      take_changes(payload.bytes, strip.words, scratch_)) {
    std::swap(strip.change, scratch_);
    strip.base = std::exchange(strip.version, ++versions_);
  }
  const Copy had = std::exchange(strip.copies[lane], {serial, strip.version});
  Change change{payload.bytes.size() / page_size, had.serial == serial ? had.version : 0, strip.version};
  if (change.base == strip.version) return change;
  if (change.base == strip.base) return change.words = strip.change.bytes(), change;
  std::vector<Word> zeros(strip.words.size());
  take_changes(std::as_bytes(std::span{strip.words}), zeros, scratch_);
  return {change.pages, 0, strip.version, scratch_.bytes()};
}

void SentStrips::doubt(Lanes::Lane lane) {
  for (auto& [place, strip] : strips_) strip.copies.erase(lane);
}

wire::Bytes ReceivedStrips::apply(Lanes::Lane lane, std::uint64_t serial, const Change& change) {
  if (change.pages > Change::most_pages) return {};
  Strip& strip = strips_[{lane, serial}];
  const std::size_t words = change.pages * page_words;
  if (std::exchange(strip.used_in, releases_) == releases_) {
    replaced_.push_back(strip.words);
    replaced_.back().swap(strip.words);
  }
  if (change.base == 0) strip.words.assign(words, 0);
  const bool has_base = change.base == 0 || (change.base == strip.version && strip.words.size() == words);
  const bool whole = has_base && (change.base == change.version || put_changes(change.words, strip.words));
  strip.version = whole ? change.version : 0;
  return whole ? std::as_bytes(std::span{strip.words}) : wire::Bytes{};
}

void ReceivedStrips::release() {
  replaced_.clear();
  ++releases_;
  while (strips_.size() > most_received)
    strips_.erase(std::ranges::min_element(strips_, {}, [](const auto& one) { return one.second.used_in; }));
}

}  // namespace fdsm
