// How launchers know of each other. Each holds a lock while it lives, and answers roll calls in a word of its
// own, so that hundreds can report at once without competing for the job record.
#pragma once

#include "job/record.h"
#include "system/fd.h"
#include "system/result.h"

namespace fdsm::job {

/// In a run that is `unlaunched`, each rank stands for a host.
[[nodiscard]] std::vector<NodeId> stand_ins_for_hosts(std::uint32_t ranks);
/// JobRecord::launchers, with the ranks for which that has no room.
[[nodiscard]] std::vector<NodeId> launchers_of(const JobRecord& record);

/// Held, with all its ranks, by the launcher of the host whose first node is `host`.
[[nodiscard]] LockName presence_lock(std::uint32_t run, NodeId host);

/// That lock is lost with the node that it was taken through, though the launcher lives on. While the result
/// is open, the kernel tells the processes of this machine so. `folder` is the cluster's.
[[nodiscard]] Result<Fd> show_presence_here(const std::filesystem::path& folder, std::uint32_t run);

/// Ends the record's run as abandoned, which fences its ranks and lets other processes write. It changes
/// nothing if a launcher has been at work since that record.
[[nodiscard]] Tried<JobRecord> close_abandoned(Connection& connection, const JobRecord& record,
                                               Timeout timeout);
/// The run is active, and none of its launchers shows its presence here, or holds its lock. One that stays
/// taken for `patience` counts as held.
[[nodiscard]] Tried<bool> is_abandoned(Connection& connection, const JobRecord& record, Timeout patience);
/// Both of those. The `timeout` is for the change.
[[nodiscard]] Tried<JobRecord> close_if_abandoned(Connection& connection, const JobRecord& record,
                                                  Timeout patience, Timeout timeout = {});
/// The record once it has changed, been closed as abandoned, or a launcher's lock has outlasted any dead
/// one's. It is unavailable while no steward says whether those locks are held.
[[nodiscard]] Tried<JobRecord> await_sign_of_life(Connection& connection, const JobRecord& record);
/// The record, after that check. `active()` then says whether a job is running.
[[nodiscard]] Tried<JobRecord> current_job(Connection& connection, Timeout timeout = {});
/// Long enough for the locks of a host that has just failed to pass on.
[[nodiscard]] Timeout lock_patience(const Connection& connection);

/// An answer only ever rises.
enum class Roll : std::uint8_t {
  arrived,  ///< See arrival().
  done,     ///< The last attempt in which all of the host's ranks exited with zero.
  leaving,  ///< How far the host is in leaving which run.
  pulse,    ///< Unlike the others: 32 bits that merely change, and cannot be awaited.
};

/// A host's first answer in a run. It adds one each time that it has to take its lock again.
[[nodiscard]] constexpr std::uint64_t arrival(std::uint32_t run) { return std::uint64_t{run} << 32; }

[[nodiscard]] Tried<> answer_roll(Connection& connection, Roll roll, NodeId host, std::uint64_t value,
                                  Timeout timeout = {});
/// Returns the host's answer once it is at least `value`.
[[nodiscard]] Tried<std::uint64_t> await_answer(Connection& connection, Roll roll, NodeId host,
                                                std::uint64_t value, Timeout timeout = {});
[[nodiscard]] Tried<> read_roll(Connection& connection, Roll roll, std::span<const NodeId> hosts,
                                Timeout timeout, const std::function<void(NodeId, std::uint64_t)>& take);
/// Those of `hosts` whose answer is below `value`. Of hosts that each answer and then look, the last finds
/// none.
[[nodiscard]] Tried<std::vector<NodeId>> yet_to_answer(Connection& connection, Roll roll,
                                                       std::span<const NodeId> hosts, std::uint64_t value,
                                                       Timeout timeout = {});

/// In a run that is `unlaunched`, a rank's arrival names its node.
[[nodiscard]] Tried<> enlist(Connection& connection, std::uint32_t run, std::uint32_t rank, Timeout timeout);
/// Each rank's node in the record's attempt, in a run of either kind.
[[nodiscard]] Tried<std::vector<NodeId>> nodes_of_ranks(Connection& connection, const JobRecord& record,
                                                        Timeout timeout = {});

}  // namespace fdsm::job
