// The renamings by which ranks have rotated a kept file, in .NAME.fdsm-moves. They belong to their steps, so
// a restore takes them back.
#pragma once

#include <filesystem>
#include <functional>

#include "system/result.h"

namespace fdsm::rotations {

/// Puts the library in front of `rename`.
void watch();

/// Changes with each rotation, and in a copy of the folder.
[[nodiscard]] std::uint64_t mark_of(const std::filesystem::path& kept);
[[nodiscard]] bool has_any_since(const std::filesystem::path& kept, std::uint64_t mark);

/// A process that keeps the file exits with 0. That holds until the next rotation.
void note_good_exit(const std::filesystem::path& kept);
[[nodiscard]] bool has_good_exit(const std::filesystem::path& kept);

/// Moves or copies that file to the place of the kept one.
using BringBack = std::function<Result<>(const std::filesystem::path& rotated)>;
/// The latest first, with the older files that had made way. False if one is not where it was put.
[[nodiscard]] Result<bool> take_back(const std::filesystem::path& kept, std::uint64_t mark,
                                     const BringBack& bring_back);
/// None of those so far will be taken back, and the mark changes.
[[nodiscard]] Result<> forget(const std::filesystem::path& kept);
/// One that is not noted. It is durable.
[[nodiscard]] Result<> move(const std::filesystem::path& from, const std::filesystem::path& to);

}  // namespace fdsm::rotations
