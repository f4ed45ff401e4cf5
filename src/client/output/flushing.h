// Writes out what the process has buffered. A restart kills healthy ranks too, and does not repeat the steps
// before its checkpoint.
#pragma once

#include <dlfcn.h>

#include <chrono>
#include <functional>
#include <vector>

#include "client/output/shut_sections.h"
#include "system/result.h"

namespace fdsm {
class KeptPath;
}

namespace fdsm::flushing {

/// Hands it all to the kernel, however long that takes, but for files that are shared through MPI.
[[nodiscard]] Result<> flush_output();
/// Those, for which each process waits for the others. So many take the checkpoint together.
[[nodiscard]] Result<> flush_shared_files(std::size_t processes);
/// Only what can write to a kept file, so nothing of NetCDF or HDF5.
[[nodiscard]] Result<> flush_streams();
/// Makes the process's writers of a file go on from its new end, with no failure in mind. Flush first.
[[nodiscard]] Result<> return_to_end(KeptPath& file);
/// Whether the program has the Fortran binding from a compiler other than gfortran.
[[nodiscard]] bool has_foreign_units();
/// A flush waits only for those calls of other threads that began after this, or after an earlier flush.
void watch_runtimes();

/// With no `processes`, it waits for no other.
using Flush = std::function<Result<>(std::size_t processes)>;
/// Goes on after a failure, and returns the first.
[[nodiscard]] Result<> flush_each(const std::vector<Flush>& flushes, std::size_t processes);

/// Output that is closed, or whose reader has gone, is wanted by nobody.
[[nodiscard]] inline bool is_loss(int error) {
  return error != 0 && error != EBADF && error != EPIPE && error != ECONNRESET;
}
[[nodiscard]] inline Result<> outcome_for(std::string_view stream, int error) {
  return is_loss(error) ? fail_errno("cannot flush " + std::string{stream}, error) : Result<>{};
}

/// Among the virtual functions of a basic_streambuf of any letter.
inline constexpr std::size_t place_of_sync = 6;

/// Between two looks at a stream that another thread is writing to.
inline constexpr std::chrono::microseconds busy_stream_nap{200};

/// A loaded object that keeps buffers. It stays loaded.
class Runtime {
 public:
  explicit Runtime(void* handle) : handle_(handle) {}

  /// As that object finds it. Null if there is none.
  template <class Symbol>
  [[nodiscard]] Symbol* find(const char* name) const {
    return reinterpret_cast<Symbol*>(::dlsym(handle_, name));
  }

 private:
  void* handle_;
};

[[nodiscard]] inline Runtime libc() { return Runtime{::dlopen("libc.so.6", RTLD_LAZY | RTLD_NOLOAD)}; }

/// For buffers that have neither a lock nor a gate, and that another thread or process may be using: whether
/// the program has said that they can be flushed. It fails if the program has said nothing.
[[nodiscard]] Result<bool> may_flush_unguarded(std::string_view what);
/// For output that no flush can save. It fails unless the program has said that it sees to that itself.
[[nodiscard]] Result<> leave_to_program(std::string_view what, std::string_view remedy);

// One for each kind of runtime.
[[nodiscard]] Flush netcdf_files(Runtime runtime);
[[nodiscard]] Flush pnetcdf_files(Runtime runtime);
[[nodiscard]] Flush hdf5_files(Runtime runtime);
[[nodiscard]] Flush python_streams(Runtime runtime);
[[nodiscard]] Flush fortran_units(Runtime runtime);
[[nodiscard]] Flush foreign_units(Runtime runtime);
[[nodiscard]] Flush cxx_streams(Runtime runtime);
[[nodiscard]] Result<> flush_c_files();

// For return_to_end(). The first comes before the descriptor is moved, unless sections are shut, and the
// second after.
void reset_c_files(MovedDescriptor moved);
[[nodiscard]] Result<> reset_fortran_units(Runtime runtime, KeptPath& file);

[[nodiscard]] Result<std::vector<int>> open_descriptors();
/// Those of them through which that file can be written.
[[nodiscard]] Result<std::vector<int>> writers_of(const KeptPath& file);

}  // namespace fdsm::flushing
