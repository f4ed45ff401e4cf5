// What an fdsm_t points to, for the files that implement the C API.
#pragma once

#include <atomic>
#include <exception>
#include <memory>
#include <mutex>

#include "client/connection.h"
#include "client/process.h"
#include "fdsm.h"

namespace fdsm {

/// This process's place in its job. The job's calls may derive from it to keep more.
struct Place {
  virtual ~Place() = default;
  int rank = 0;
  int ranks = 1;
  bool in_job = false;
  std::atomic<bool> came_during_load = false;  ///< And has not seen that end.
};

/// Called once by fdsm_attach. Reads the job record, raises the era, and joins as a rank if the environment
/// says so. Returns a code of the C API, and sets `place` on success.
[[nodiscard]] int join_job(Connection& connection, bool default_socket, std::unique_ptr<Place>& place);

/// The same for a child of fork, which is a part of its parent's rank whatever its environment says by now.
[[nodiscard]] int join_parents_job(Connection& connection, std::unique_ptr<Place>& place);

/// Refuses a process that attached during a load, until the block is whole. Returns a code of the C API.
[[nodiscard]] int check_loaded(fdsm_t* dsm);

/// Runs the body of a C function, which no exception may leave.
template <class Body>
int without_exceptions(Body&& body) noexcept {
  const Uncancellable whole;
  try {
    return body();
  } catch (const std::exception& error) {
    return fail(Outcome::unknown, error.what());
  }
}

}  // namespace fdsm

/// Lives from fdsm_attach to fdsm_detach.
struct fdsm_handle {
  fdsm::Connection& connection;
  std::unique_ptr<fdsm::Place> place;
  std::atomic<std::uint32_t> timeout_ms{0};

  /// A reduction or a broadcast that timed out goes on from its next piece.
  std::mutex collective_mutex{};
  fdsm::Purpose last_collective{};
  std::size_t pieces_done = 0;

  /// As set by fdsm_set_timeout.
  [[nodiscard]] fdsm::Timeout timeout() const { return fdsm::Timeout{timeout_ms.load()}; }
};
