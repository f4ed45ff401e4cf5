// NetCDF and HDF5 are not thread-safe, and a program's own locks know nothing of a checkpoint's flush. So the
// program's calls to them pass a gate, which the flush can close.
#pragma once

#include <string_view>

namespace fdsm::gates {

/// For the calls that the loaded objects make to each other. It is cheap unless one has been loaded since.
void set_up();

/// Whether this process, since it was forked, has written through a gate to the file that the library knows
/// by this name. Call it while the gates are closed.
[[nodiscard]] bool has_written_since_fork(std::string_view name);
/// A flush fixes a new NetCDF variable's chunks and fill value. So this lets other threads through the closed
/// gates until those that have defined something have gone on to other calls, have ended, or have slept for
/// long.
void await_definitions();

/// Waits for other threads' calls to return, and lets no new one begin while it lives.
class Closed {
 public:
  Closed();
  Closed(const Closed&) = delete;
  Closed& operator=(const Closed&) = delete;
  ~Closed();
};

}  // namespace fdsm::gates
