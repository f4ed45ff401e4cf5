// NetCDF and HDF5 are not thread-safe, and a program's own locks know nothing of a checkpoint's flush. So the
// program's calls to them pass a gate, which the flush can close.
#pragma once

#include <cstdint>
#include <string_view>

namespace fdsm::gates {

/// For the functions with that prefix in the object that has `function`, as other objects call them.
void set_up(std::uintptr_t function, std::string_view prefix);

/// Waits for other threads' calls to return, and lets no new one begin while it lives.
class Closed {
 public:
  Closed();
  Closed(const Closed&) = delete;
  Closed& operator=(const Closed&) = delete;
  ~Closed();
};

}  // namespace fdsm::gates
