// What --archive and --from ask for, and so whether a job starts from its folder or from a copy.
#pragma once

#include "archive/copy.h"
#include "record/record.h"

namespace fdsm::launch {

struct Order;

struct ArchiveOptions {
  std::string folder;  ///< The job's own, to which it writes. It may have none.
  Duration every = std::chrono::hours{1};
  std::uint32_t keep = 5;
  std::optional<std::uint64_t> from;  ///< The step at which it begins.
  std::string source;                 ///< Where that copy is.
};

/// What a host has found in those two.
struct ArchiveFindings {
  std::optional<archive::Copy> newest;  ///< That looks whole, in the job's own.
  std::string doubt;                    ///< Why there may be work there all the same.
  std::string rival;                    ///< Why the job must not write there.
  Result<archive::Copy> origin = fail("");
  std::vector<std::string> damage;
};

/// Reads every byte of a copy before it trusts it, if its distance is over `verify_after`. It may hang.
[[nodiscard]] ArchiveFindings look_into(
    const ArchiveOptions& options, std::uint64_t verify_after = UINT64_MAX,
    const std::function<void()>& progress = [] {});

/// The order allows going on from that copy of its own archive.
[[nodiscard]] Result<> check_may_load(const archive::Copy& copy, const Order& order);
[[nodiscard]] bool can_go_on_from_archive(const Order& order);
/// Null if the job starts on what the cluster holds. Otherwise one of the order's findings.
[[nodiscard]] Result<const archive::Copy*> copy_to_start_from(const job::JobRecord& record,
                                                              const Order& order);
/// For JobRecord::origin.
[[nodiscard]] std::uint64_t origin_of(const ArchiveOptions& options);

}  // namespace fdsm::launch
