// The one decision of which state a job starts from: its folder's, a copy's, or none. It does no I/O.
// Ancestry decides, and a folder is erased only if what it holds lives on in the copy, or is this job's and
// behind it.
#pragma once

#include "launch/order.h"

namespace fdsm::launch {

enum class Look : std::uint8_t {
  first,  ///< Any host's, before it joins a run. It refuses only what the last would refuse too.
  last,   ///< The leader's, which has heard the other hosts and has checked the copies.
};

/// Null if the job starts on what the cluster holds. Otherwise one of the order's findings.
[[nodiscard]] Result<const archive::Copy*> choose_start(const job::JobRecord& record, const Order& order,
                                                        Look look);
/// For a job that starts on what the cluster holds. See Order::block_is_written.
[[nodiscard]] bool must_look_for_later_writes(const job::JobRecord& record, const Order& order);
/// On a blank cluster.
[[nodiscard]] bool can_go_on_from_archive(const Order& order);
/// By an option or a requeue, so it may mean work that is elsewhere.
[[nodiscard]] bool may_mean_to_go_on(const Order& order);
/// For JobRecord::origin.
[[nodiscard]] std::uint64_t origin_of(const ArchiveOptions& options);
/// Why blank hosts could not go on from the newest copy. Empty if they could, or there is none.
[[nodiscard]] std::string archives_refusal(const Order& order);
/// The block is a finished job's copy, and this run's job has yet to start on it.
[[nodiscard]] bool has_loaded_a_result(const job::JobRecord& record, const Order& order);

}  // namespace fdsm::launch
