// Keeping a running job's checkpoint readable for as long as a dump takes, while the job goes on.
#pragma once

#include <functional>

#include "job/record.h"

namespace fdsm::job {

inline constexpr LockName pin_lock{LockSpace::control, 0};

struct Pinned {
  Pin pin;  ///< For call::ReadPinned.
  std::uint64_t step = 0;
  std::uint32_t changes = 0;  ///< As in Rewind.
};

/// Pins the running job's last checkpoint, or waits for its first. Empty, with nothing held, if no job is
/// running or it ends first. Others who would pin wait until unpin(), or until this process dies. After a
/// failure, detach. `waiting` is called once if this process has to wait for another. The timeout is for
/// neither of those waits, but for a cluster that does not serve.
[[nodiscard]] Tried<std::optional<Pinned>> pin(Connection& connection, Timeout timeout,
                                               const std::function<void()>& waiting);
/// False if another job has taken the pin away meanwhile: what was read is then no checkpoint.
[[nodiscard]] Tried<bool> unpin(Connection& connection, const Pinned& held, Timeout timeout);

}  // namespace fdsm::job
