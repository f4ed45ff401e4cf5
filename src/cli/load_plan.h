// What a load will do, worked out from its file before anything changes.
#pragma once

#include "cli/data.h"

namespace fdsm::cli {

struct LoadOptions : DataOptions {
  std::optional<std::uint64_t> step;
  bool replace = false;
};

struct Plan {
  dump::Extent copy;
  dump::Source source;                    ///< Only if the file's bytes are not copied as they are.
  std::optional<std::uint64_t> checksum;  ///< Of what is copied, if the file has one.
  dump::Extent erase;
  bool forget_names = false;
  std::vector<arrays::Array> names;   ///< To create, if they are missing.
  std::optional<std::uint64_t> step;  ///< Of the checkpoint that it ends with.
  std::vector<std::uint32_t> broken_locks{};
};

/// What a plan is made from.
struct Situation {
  const LoadOptions& options;
  const dump::InputFile& file;
  std::span<const arrays::Array> arrays;
  std::uint64_t block_bytes;
};

/// Checks the whole file.
[[nodiscard]] Result<Plan> plan_load(Format format, const Situation& now);

}  // namespace fdsm::cli
