// Adding up what ranks bring to a meeting. The result depends neither on the order of their arrival nor on
// where they run: a floating-point sum always pairs ranks 0 and 1, 2 and 3, then those pairs, and so on.
#pragma once

#include <string>

#include "core/purpose.h"

namespace fdsm {

[[nodiscard]] Tally tally_of(std::uint32_t rank, const Purpose& purpose, std::vector<std::byte> values = {});

/// The two must be of different ranks, of a job that has `ranks` in all. Values are dropped at a dissent.
void merge(Tally& into, Tally other, std::uint32_t ranks);

/// As the program wrote it, such as "fdsm_checkpoint(step 3)".
[[nodiscard]] std::string call_of(const Purpose& purpose);
/// For a rank that has left that call unfinished, and makes another.
[[nodiscard]] std::string call_again(const Purpose& purpose);
/// Names two ranks that differ, and their calls.
[[nodiscard]] std::string describe_dissent(const Tally& tally);

}  // namespace fdsm
