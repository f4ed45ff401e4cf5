// What --archive and --from ask for, and what a host finds there.
#pragma once

#include "archive/copy.h"
#include "archive/place.h"

namespace fdsm::launch {

struct ArchiveOptions {
  std::string folder;  ///< The job's own, to which it writes. It may have none.
  Duration every = std::chrono::hours{1};
  std::uint32_t keep = 5;
  std::optional<std::uint64_t> from;  ///< The step at which it begins.
  std::string source;                 ///< Where that copy is.
  archive::Path mount_note;

  [[nodiscard]] archive::Place place() const { return {folder, mount_note}; }
};

/// What a host has found in those two.
struct ArchiveFindings {
  std::optional<archive::Copy> newest;  ///< That looks whole, in the job's own.
  std::string doubt;                    ///< Why there may be other work there.
  Result<> in_reach;
  bool others_see_more =
      false;          ///< Another host sees a copy that the cluster's checkpoint has not come from.
  std::string rival;  ///< Why the job must not write there.
  Result<archive::Copy> origin = fail("");
  std::vector<std::string> damage;
};

/// Reads every byte of a copy before it trusts it, if that could replace or bar the checkpoint of `folder`.
/// It may hang.
[[nodiscard]] ArchiveFindings look_into(
    const ArchiveOptions& options, const job::JobRecord& folder = {},
    const std::function<void()>& progress = [] {});

}  // namespace fdsm::launch
