// What state the block as a whole is in, and what that lets a process outside the running job do. The job
// record says it, and the era takes it to every node.
#pragma once

#include <compare>
#include <cstdint>
#include <string_view>
#include <tuple>

namespace fdsm {

enum class Block : std::uint8_t {
  settled,
  /// A job that restores is running or has not finished. Its next restore would undo any other write.
  held,
  /// Only in what earlier versions have stored. It is as `settled`.
  obsolete,
  /// Outside any job's attempt. Other uses wait, and end the restore if nobody else does.
  restoring,
  erasing,
  /// Only the holder of `load_lock` may change it, and ends this state with a checkpoint or by going back.
  loading,
  /// A checkpoint is being taken of a settled block. Writes wait, and call it off if it takes too long.
  keeping,
  /// Ranks load a copy from an archive, or were cut short. Their checkpoint makes it `held`.
  filling,
  /// As `settled`, but only ranks have written. Another process's first write waits until it has ended this.
  watched,
};

/// It may hold only part of what is being loaded, so programs get none of it.
[[nodiscard]] constexpr bool is_partly_loaded(Block block) {
  return block == Block::loading || block == Block::filling;
}

struct BlockState {
  std::uint32_t changes = 0;  ///< Rises with each.
  Block now = Block::settled;
  std::uint8_t claim = 0;  ///< Of the checkpoint or restore that has closed the block.
  std::uint16_t unused = 0;

  /// Both are below 16.
  [[nodiscard]] static std::uint8_t claim_of(int tries, int seniority) {
    return static_cast<std::uint8_t>(seniority * 16 + tries);
  }
  /// How often it has been called off. Each time it is waited for twice as long.
  [[nodiscard]] std::uint8_t tries() const { return claim % 16; }
  /// Rises with the checkpoints that have overtaken it.
  [[nodiscard]] std::uint8_t seniority() const { return claim / 16; }

  [[nodiscard]] BlockState followed_by(Block next) const { return {.changes = changes + 1, .now = next}; }
  auto operator<=>(const BlockState& other) const {
    return std::tie(changes, now, claim) <=> std::tie(other.changes, other.now, other.claim);
  }
  bool operator==(const BlockState& other) const { return std::is_eq(*this <=> other); }
};

enum class BlockUse : std::uint8_t { write, checkpoint, restore, copy, job };

/// The reason and the way out, or nothing if that use is allowed.
[[nodiscard]] constexpr std::string_view why_not(BlockUse use, Block block) {
  if (block == Block::held && (use == BlockUse::write || use == BlockUse::checkpoint)) {
    return "a job that restores is running or did not finish, so other processes may only read. Resume it, "
           "or give it up: restore first, with fdsm_restore or `fdsm dump --restore`, or keep the block as "
           "it "
           "stands with `fdsm dump --accept-loss`";
  }
  if (block == Block::erasing && use != BlockUse::job)
    return "`fdsm run --fresh` has begun to erase the block; any job that starts will finish that";
  if (block == Block::loading) {
    return "the block is being loaded, or a load was cut short; load it again, go back to the last "
           "checkpoint "
           "with `fdsm dump --restore`, or erase it with `fdsm run --fresh`";
  }
  if (block == Block::filling) {
    return "a load from an archive is under way, or was cut short. Give its `fdsm run --archive` again, load "
           "an "
           "image, or erase the block with `fdsm run --fresh`";
  }
  return {};
}

}  // namespace fdsm
