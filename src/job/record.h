// The job record: all that launchers and ranks must agree on, in one control page.
#pragma once

#include <bitset>
#include <functional>
#include <tl/expected.hpp>

#include "client/connection.h"

namespace fdsm::job {

/// A value, or how the call failed, with the cause in last_error().
template <class T = void>
using Tried = tl::expected<T, Outcome>;

inline constexpr std::size_t most_nodes = 8192;
inline constexpr std::uint32_t most_ranks = 65535;
using NodeSet = std::bitset<most_nodes>;

/// Indices for Layout::control_page. Those from 64 on hold the names of arrays.
inline constexpr std::uint64_t record_page = 0;
inline constexpr std::uint64_t bell_page = 1;
inline constexpr std::uint64_t first_roll_page = 2;

enum class State : std::uint8_t {
  none,       ///< No job has run on this cluster.
  starting,   ///< Before the first attempt, or between two.
  running,    ///< The ranks of `attempt` may run.
  abandoned,  ///< No launcher was found alive. One that is may take the job up again.
  finished,
  failed,
};

enum class PinState : std::uint8_t { none, wanted, granted };

/// Text of a fixed size. What does not fit is cut off.
template <std::size_t size>
struct Text {
  std::array<char, size> letters{};

  void set(std::string_view text) {
    letters.fill(0);
    text.copy(letters.data(), size - 1);
  }
  [[nodiscard]] std::string get() const { return {letters.begin(), std::ranges::find(letters, '\0')}; }
};

/// The job whose work the block holds. A run changes it only when its job starts.
struct LastJob {
  std::uint64_t command_digest = 0;
  std::uint64_t program_digest = 0;  ///< Zero if unknown.
  std::uint32_t ranks = 0;           ///< Zero if there has been no job.
  bool finished = false;
  std::array<std::uint8_t, 3> unused{};
};

/// What one batch job, as Slurm numbers them, has erased with --fresh.
struct Erasures {
  std::uint64_t batch_job = 0;
  std::uint32_t requeues = 0;  ///< How often it had been requeued at its last --fresh.
  std::uint32_t count = 0;
};

/// So many hosts in a row, with so many nodes each.
struct HostRun {
  std::uint16_t hosts = 0;
  std::uint16_t slots = 0;
};
using HostRuns = std::array<HostRun, 16>;

/// Stored as it lies in memory; a page of zeros is the record of a new cluster. A *run* is one `fdsm run`, on
/// all its hosts. It has one *attempt* for each time that it starts the ranks.
struct JobRecord {
  static constexpr std::uint64_t current_format = 0x3262'6f6a'6d73'6466;  // "fdsmjob2"

  std::uint64_t revision = 0;  ///< The word that every change compares.
  std::uint64_t format = 0;
  std::uint64_t cluster = 0;  ///< Tells a rank's own cluster from another that it attaches to.
  std::uint64_t command_digest = 0;
  std::uint64_t step = 0;  ///< Of the last checkpoint.

  // These never fall, whatever job comes next.
  std::uint32_t run = 0;
  std::uint32_t attempt = 0;
  std::uint32_t checkpoint = 0;
  std::uint32_t restore = 0;
  std::uint32_t exclusive = 0;

  std::uint32_t ranks = 0;
  std::uint32_t homes = 0;     ///< How many nodes the cluster had when the run began.
  std::uint32_t attempts = 0;  ///< Of this run.
  std::uint32_t stalls = 0;    ///< Restarts since the last checkpoint.

  std::uint8_t status = 0;  ///< The exit status of a run that has ended.
  State state = State::none;
  std::uint8_t previous_status = 0;  ///< Of the run before, for a launcher that was slow to see its end.
  State previous_state = State::none;
  bool restores = false;  ///< The job has called fdsm_restore, so it can be started again.
  bool has_checkpoint = false;
  bool wiping = false;  ///< The block must go back to zeros before the first attempt.
  PinState pin = PinState::none;
  bool after_loss = false;  ///< The last attempt was ended by a failure, and not to spread the ranks.
  bool fresh = false;       ///< This run erases the block when its job starts.
  bool begun = false;  ///< This run's job has started. Until then the run has changed nothing that lasts.
  bool unlaunched = false;  ///< The ranks were started by another program, such as mpirun.

  NodeSet launchers;  ///< The hosts that take part, each named by its first node.
  NodeSet usable;     ///< The nodes that could take ranks now.
  NodeSet placed;     ///< Those that could when the attempt began. See placement.h.
  Text<512> command;  ///< Of `last_job`.
  Text<256> reason;   ///< Why the last attempt ended.

  // Format 1 ends here.
  std::uint64_t program_digest = 0;
  LastJob last_job;
  Erasures erasures;
  HostRuns host_runs{};      ///< Which of the first `homes` nodes share a machine. See placement.h.
  std::uint32_t lender = 0;  ///< These three are as in Era.
  std::uint32_t settled = 0;
  fdsm::Pin pinned;
  bool strict = false;  ///< This run's job saves each store before another node sees it.
  std::array<std::uint8_t, 3> unused{};
  std::array<std::uint32_t, 9> spare{};  ///< Zeros, for fields whose zero means what older records did.

  [[nodiscard]] bool active() const { return state == State::starting || state == State::running; }
  [[nodiscard]] bool runs(std::uint32_t which) const { return state == State::running && attempt == which; }
  /// Stores that other nodes have seen may be on no keeper.
  [[nodiscard]] bool unsettled() const { return settled < lender; }
  /// Says that no attempt so far has left anything out of the block.
  void settle() { settled = attempt; }
  [[nodiscard]] Era era() const;
  void set_exclusive(bool wanted);
  /// Ends the run, and lets other processes write again.
  void close(State final_state, int exit_status, std::string_view why);
};
static_assert(sizeof(JobRecord) == page_size, "another layout needs another current_format");
static_assert(std::has_unique_object_representations_v<JobRecord>);

/// In a cluster's life. Stored versions have 32 bits for the number, and after a wrap a restore would choose
/// the wrong ones. The margin is for handles whose record is out of date.
inline constexpr std::uint32_t most_checkpoints = 4'290'000'000;

/// The record that a page holds, in this format or an earlier one.
[[nodiscard]] Tried<JobRecord> decode_record(std::span<const std::byte, page_size> page);

/// Both tell the node the era of what they return.
[[nodiscard]] Tried<JobRecord> read_record(Connection& connection, Timeout timeout = {});
/// Applies `edit` to `known`, and again to the newer record if that was out of date. `edit` returns false to
/// change nothing. Returns the record as it then stands. Wakes the launchers if the change concerns them.
[[nodiscard]] Tried<JobRecord> change_record(Connection& connection, JobRecord known,
                                             const std::function<bool(JobRecord&)>& edit,
                                             Timeout timeout = {});

/// Launchers sleep on a word of its own, so that a checkpoint wakes none of them. Returns the number of
/// rings, once it is above `heard`.
[[nodiscard]] Tried<std::uint64_t> await_bell(Connection& connection, std::uint64_t heard,
                                              Timeout timeout = {});
[[nodiscard]] Tried<> ring_bell(Connection& connection, Timeout timeout = {});

/// Makes a call, and treats a lock from a dead holder like any other success.
[[nodiscard]] Tried<Answer> ask(Connection& connection, const Call& call, Timeout timeout = {});
[[nodiscard]] tl::unexpected<Outcome> refuse(std::string_view cause);

template <class T>
[[nodiscard]] std::vector<std::byte> bytes_of(const T& value) {
  const auto bytes = std::as_bytes(std::span{&value, 1});
  return {bytes.begin(), bytes.end()};
}

}  // namespace fdsm::job

/// Returns the outcome of a failed Tried from the enclosing function.
#define JOB_TRY(...)                                                                            \
  do {                                                                                          \
    if (auto&& job_tried = (__VA_ARGS__); !job_tried) return tl::unexpected{job_tried.error()}; \
  } while (false)
