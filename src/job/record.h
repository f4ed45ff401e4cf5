// Reading and changing the job record through a node.
#pragma once

#include <functional>
#include <tl/expected.hpp>

#include "client/connection/connection.h"
#include "record/events.h"

namespace fdsm::job {

/// A value, or how the call failed, with the cause in last_error().
template <class T = void>
using Tried = tl::expected<T, Outcome>;

/// Both tell the node the era of what they return.
[[nodiscard]] Tried<JobRecord> read_record(Connection& connection, Timeout timeout = {});
/// Applies the event to `known`, and again to the newer record if that was out of date. Wakes the launchers
/// if the change concerns them. `on_stored` is called once the change stands, whatever fails after that.
[[nodiscard]] Tried<Submitted> submit(
    Connection& connection, JobRecord known, const Event& event, Timeout timeout = {},
    const std::function<void()>& on_stored = [] {});
/// The same, for a caller that needs only the record as it then stands.
[[nodiscard]] Tried<JobRecord> change_record(Connection& connection, const JobRecord& known,
                                             const Event& event, Timeout timeout = {});

/// Finishes the restore that `record` shows to be under way, if any. Returns the record as it then stands.
[[nodiscard]] Tried<JobRecord> finish_restore(Connection& connection, const JobRecord& record,
                                              Timeout timeout = {});

/// Launchers sleep on a word of its own, so that a checkpoint wakes none of them. Returns the number of
/// rings, once it is above `heard`.
[[nodiscard]] Tried<std::uint64_t> await_bell(Connection& connection, std::uint64_t heard,
                                              Timeout timeout = {});
[[nodiscard]] Tried<> ring_bell(Connection& connection, Timeout timeout = {});

/// Makes a call, and treats a lock from a dead holder like any other success.
[[nodiscard]] Tried<Answer> ask(Connection& connection, const Call& call, Timeout timeout = {});
[[nodiscard]] tl::unexpected<Outcome> refuse(std::string_view cause);

}  // namespace fdsm::job

/// Returns the outcome of a failed Tried from the enclosing function.
#define JOB_TRY(...)                                                                            \
  do {                                                                                          \
    if (auto&& job_tried = (__VA_ARGS__); !job_tried) return tl::unexpected{job_tried.error()}; \
  } while (false)
