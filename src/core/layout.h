// How pages are numbered and cut into shards. Fixed when a cluster is formatted, so part of the stored
// format.
#pragma once

#include <algorithm>
#include <bit>

#include "core/types.h"

namespace fdsm {

/// Programs' locks, which a restore frees, and the launchers' own, which it leaves alone.
enum class LockSpace : std::uint8_t { program, control };

struct LockName {
  LockSpace space = LockSpace::program;
  std::uint32_t id = 0;
  auto operator<=>(const LockName&) const = default;
};

/// See Block::loading.
inline constexpr LockName load_lock{LockSpace::control, 1};

/// Pages run: the block, programs' lock tables, launchers' lock tables, control pages. Control pages hold
/// the job record and the names of arrays; they cannot be mapped, and no restore changes them.
class Layout {
 public:
  static constexpr std::uint64_t max_block_bytes = std::uint64_t{1} << 40;
  static constexpr std::uint64_t most_shard_pages = 16384;
  static constexpr std::uint64_t program_lock_pages = 4096;
  static constexpr std::uint64_t control_lock_pages = 64;
  static constexpr std::uint64_t control_pages = 840;

  /// `founders` is the number of hosts at formatting.
  constexpr Layout(std::uint64_t block_pages, std::size_t founders)
      : block_pages_(block_pages), shard_pages_(pick_shard_pages(block_pages, founders)) {}

  [[nodiscard]] constexpr std::uint64_t block_pages() const { return block_pages_; }
  [[nodiscard]] constexpr std::uint64_t pages() const { return first_control_page() + control_pages; }
  [[nodiscard]] constexpr std::uint64_t shard_pages() const { return shard_pages_; }
  [[nodiscard]] constexpr std::uint32_t shards() const {
    return static_cast<std::uint32_t>((block_pages_ + shard_pages_ - 1) / shard_pages_);
  }

  [[nodiscard]] constexpr bool in_block(PageId page) const { return raw(page) < block_pages_; }
  [[nodiscard]] constexpr bool holds_program_locks(PageId page) const {
    return !in_block(page) && raw(page) < block_pages_ + program_lock_pages;
  }
  [[nodiscard]] constexpr PageId control_page(std::uint64_t index) const {
    return PageId{first_control_page() + index};
  }
  [[nodiscard]] constexpr PageId lock_page(LockName name) const {
    if (name.space == LockSpace::control) {
      return PageId{block_pages_ + program_lock_pages + name.id % control_lock_pages};
    }
    const std::uint64_t mixed = (name.id * std::uint64_t{0x9e3779b97f4a7c15}) >> 32;
    return PageId{block_pages_ + mixed % program_lock_pages};
  }

  /// Control pages all share shard zero, so that a job depends on as few keepers as possible.
  [[nodiscard]] constexpr ShardId shard_of(PageId page) const {
    if (in_block(page)) return ShardId{static_cast<std::uint32_t>(raw(page) / shard_pages_)};
    if (raw(page) >= first_control_page()) return ShardId{0};
    return ShardId{static_cast<std::uint32_t>((raw(page) - block_pages_) % shards())};
  }

 private:
  [[nodiscard]] constexpr std::uint64_t first_control_page() const {
    return block_pages_ + program_lock_pages + control_lock_pages;
  }

  // About sixteen shards a host: enough to even out the load, few enough to reset them all in a moment.
  static constexpr std::uint64_t pick_shard_pages(std::uint64_t block_pages, std::size_t founders) {
    const std::uint64_t wanted_shards = std::max<std::uint64_t>(256, 16 * founders);
    return std::clamp<std::uint64_t>(std::bit_ceil(block_pages / wanted_shards), 16, most_shard_pages);
  }

  std::uint64_t block_pages_;
  std::uint64_t shard_pages_;
};

}  // namespace fdsm
