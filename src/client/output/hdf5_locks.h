// HDF5 locks each file that it opens, and a silent host's lock outlasts its attempt. So a rank also locks one
// byte, far past the file's end, whose place says which attempt of which cluster holds the file.
#pragma once

namespace fdsm::hdf5_locks {

/// In place of a flock() that does not wait. An earlier attempt's lock is no obstacle.
[[nodiscard]] int lock(int descriptor, int how);
/// A host that is cut off may still send the writes that it has cached, until the server has dropped its
/// locks. Waits for that, within a bound.
void await_earlier_writers(int descriptor);

}  // namespace fdsm::hdf5_locks
