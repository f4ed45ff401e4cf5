// What a keeper writes in its log: page versions, seals and records.
#pragma once

#include <span>
#include <variant>
#include <vector>

#include "core/extent.h"
#include "storage/log.h"

namespace fdsm::storage {

struct Seal {
  ShardId shard{};
  Generation sealed{};
  Era era;
  Starts starts;
  Moves moves{};
};

/// Stands for a version that reads wrong, and may read right again.
struct Aside {
  PageVersion key;
  Log::Spot spot;
};

struct AsideKey {};
struct SealKey {
  ShardId shard{};
};
struct RecordKey {
  ShardId shard{};
};
/// What an entry's first bytes say.
using EntryKey = std::variant<PageVersion, SealKey, RecordKey, AsideKey>;

/// Each replaces the contents of `entry`. A version's packed bytes follow its head.
void encode_version_head(const ExtentPage& page, std::span<const Receipt> receipts,
                         std::vector<std::byte>& entry);
void encode_seal(const Seal& seal, std::vector<std::byte>& entry);
void encode_record(ShardId shard, const Record& record, std::vector<std::byte>& entry);
void encode_aside(const Aside& aside, std::vector<std::byte>& entry);

/// A version's kind, page and version.
inline constexpr std::size_t version_key_size = 29;
/// By an entry's first byte. A lost version is one too.
[[nodiscard]] bool is_version(std::byte first);
[[nodiscard]] bool is_lost(std::byte first);
/// Makes it a stand-in of the same length, which names the version and has no page.
void mark_lost(std::span<std::byte> version);

/// These throw Damage.
[[nodiscard]] EntryKey decode_key(std::span<const std::byte> entry);
[[nodiscard]] Body decode_body(std::span<const std::byte> entry);
[[nodiscard]] Seal decode_seal(std::span<const std::byte> entry);
[[nodiscard]] Record decode_record(std::span<const std::byte> entry);
[[nodiscard]] Aside decode_aside(std::span<const std::byte> entry);

}  // namespace fdsm::storage
