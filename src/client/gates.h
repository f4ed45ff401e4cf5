// NetCDF and HDF5 are not thread-safe, and a program's own locks know nothing of a checkpoint's flush. So the
// program's calls to them pass a gate, which the flush can close.
#pragma once

namespace fdsm::gates {

/// For the calls that the loaded objects make to each other.
void set_up();
/// For an object that is being loaded, before its code runs. Does nothing before the first set_up.
void follow_loading();

/// Waits for other threads' calls to return, and lets no new one begin while it lives.
class Closed {
 public:
  Closed();
  Closed(const Closed&) = delete;
  Closed& operator=(const Closed&) = delete;
  ~Closed();
};

}  // namespace fdsm::gates
