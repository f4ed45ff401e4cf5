// A table of locks as it is stored.
#pragma once

#include <cstring>

#include "core/invariant.h"
#include "core/messages.h"

namespace fdsm::lock_page {

struct Entry {
  std::uint32_t id;
  std::uint16_t node;
  std::uint8_t used;
  std::uint8_t flags;
  std::uint64_t incarnation;
  std::uint64_t ticket;
};
static_assert(sizeof(Entry) == 24 && std::endian::native == std::endian::little);
inline constexpr std::uint8_t after_death_flag = 1;
inline constexpr std::uint8_t cuttable_flag = 2;
inline constexpr std::uint8_t repaired_flag = 4;
/// Further ones go in the version's receipts, which a lock page has no other use for.
inline constexpr std::size_t entries_per_page = page_size / sizeof(Entry);
inline constexpr std::size_t deaths_offset = entries_per_page * sizeof(Entry);

struct Stamp {
  std::uint32_t restore = 0;
  std::uint32_t block_changes = 0;
};

/// Calls `visit(id, peer, ticket, flags)` for each entry.
Stamp read(const Body& body, const auto& visit) {
  for (std::size_t index = 0; body.bytes && index < entries_per_page; ++index) {
    Entry entry{};
    std::memcpy(&entry, body.bytes->data() + index * sizeof entry, sizeof entry);
    if (entry.used == 0) break;
    visit(entry.id, Peer{NodeId{entry.node}, Incarnation{entry.incarnation}}, entry.ticket, entry.flags);
  }
  Stamp stamp;
  for (const auto& [peer, ticket, words] : body.receipts) {
    if (words.empty()) {
      stamp = {static_cast<std::uint32_t>(ticket), static_cast<std::uint32_t>(ticket >> 32)};
      continue;
    }
    INVARIANT(words.size() == 2, "a lock page has a receipt that is no holder");
    visit(static_cast<std::uint32_t>(words[0]), peer, ticket, words[1]);
  }
  return stamp;
}

}  // namespace fdsm::lock_page
