// Which steps a work's archive has copies of, as its writer has last said. Ranks keep their files' copies for
// those, and never look at the archive, which may be away or hang.
#pragma once

#include <span>

#include "job/record.h"

namespace fdsm::job {

/// The stored form.
struct ArchivedSteps {
  static constexpr std::size_t most = 380;

  std::uint64_t serial =
      0;  ///< Rises with each list, so a writer that was paused cannot replace a later one.
  std::uint64_t lineage = 0;
  std::uint32_t run = 0;
  std::uint32_t count = 0;  ///< If it is more than `most`, only the highest are listed.
  std::array<std::uint64_t, most> steps{};

  [[nodiscard]] std::span<const std::uint64_t> listed() const {
    return std::span{steps}.first(std::min<std::size_t>(count, most));
  }
  /// Whether it may have copies up to that step which are not listed.
  [[nodiscard]] bool may_omit(std::uint64_t step) const { return count > most && step <= steps.back(); }
};

[[nodiscard]] Tried<ArchivedSteps> read_archived_steps(Connection& connection, Timeout timeout = {});
/// `known` was read before the archive was listed. It is refused if another writer has come since.
[[nodiscard]] Tried<> post_archived_steps(Connection& connection, const ArchivedSteps& known,
                                          const JobRecord& record, std::vector<std::uint64_t> steps,
                                          Timeout timeout);

}  // namespace fdsm::job
