// The job record as the bytes of its page. docs/storage-format.md has the layout.
#pragma once

#include <optional>

#include "record/record.h"

namespace fdsm::job {

[[nodiscard]] std::array<std::byte, page_size> encode(const JobRecord& record);
/// The record that a page holds, in this format or an earlier one. Empty if it is of a later one, or damaged.
[[nodiscard]] std::optional<JobRecord> decode(std::span<const std::byte, page_size> page);

/// The call that stores what apply() has given, unless another record has come first. Its answer is the
/// revision that it found, which is one less than this record's if it has stored it.
[[nodiscard]] call::Modify swap_in(const JobRecord& record, const Layout& layout);
/// The call that wakes the launchers.
[[nodiscard]] call::Modify bell_ring(const Layout& layout);

}  // namespace fdsm::job
