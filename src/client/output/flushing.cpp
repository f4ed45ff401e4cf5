#include "client/output/flushing.h"

#include <array>
#include <atomic>
#include <csignal>
#include <memory>
#include <string>

#include "client/interpose/loaded_object.h"
#include "client/output/gates.h"
#include "system/environment.h"

// A program that has one of these libraries linked in then exports what a flush needs.
asm(R"(.pushsection .data.rel.ro, "aw"
       .irp name, nc_sync, nc_strerror, nc_inq_format_extended, nc_set_fill, count_NCList, nc_inq_path
         .weak \name; .quad \name
       .endr
       .irp name, nc_enddef, nc_redef
         .weak \name; .quad \name
       .endr
       .irp name, H5Fget_obj_count, H5Fget_obj_ids, H5Fget_name, H5Fget_intent, H5Fstart_swmr_write, H5Fflush
         .weak \name; .quad \name
       .endr
       .irp name, H5Fget_vfd_handle, H5Fget_mpi_atomicity, H5Eget_auto2, H5Eset_auto2, H5is_library_threadsafe
         .weak \name; .quad \name
       .endr
       .popsection)");

namespace fdsm::flushing {
namespace {

struct Kind {
  const char* function;  ///< Whatever defines it is such a runtime.
  Flush (*bind)(Runtime);
};

// Each may write into the buffers of those after it. HDF5's identifiers have had 64 bits since that function.
constexpr std::array kinds{Kind{"nc_sync", netcdf_files}, Kind{"H5Fstart_swmr_write", hdf5_files},
                           Kind{"PySys_GetObject", python_streams}, Kind{"_gfortran_flush_i4", fortran_units},
                           Kind{"_ZNSo5flushEv", cxx_streams}};

struct Found {
  int loads = 0;
  std::vector<Flush> flushes;
};

/// A search by name would miss those that were loaded with RTLD_LOCAL, and a package's own copy.
std::vector<Flush> find_runtimes() {
  std::vector<Flush> flushes;
  for (const Kind& kind : kinds) {
    std::vector<std::string> paths;
    any_loaded_object([&](const LoadedObject& object) {
      if (object.function(kind.function) != nullptr) paths.emplace_back(object.path());
      return false;
    });
    for (const std::string& path : paths) {
      // This also waits for another thread that is still loading it.
      void* const handle = ::dlopen(path.c_str(), RTLD_LAZY | RTLD_NOLOAD);
      if (handle != nullptr) flushes.push_back(kind.bind(Runtime{handle}));
    }
  }
  flushes.emplace_back([](std::size_t) { return flush_c_files(); });
  gates::set_up();
  ::dlerror();  // Or the program would find the last name that was missing.
  return flushes;
}

std::shared_ptr<const Found> latest_found() {
  // Never destroyed, since a checkpoint may be taken while the process exits.
  static auto& latest = *new std::atomic<std::shared_ptr<const Found>>;
  std::shared_ptr<const Found> found = latest;
  if (const int loads = objects_ever_loaded(); found == nullptr || found->loads != loads)
    latest = found = std::make_shared<const Found>(Found{loads, find_runtimes()});
  return found;
}

}  // namespace

Result<> flush_each(const std::vector<Flush>& flushes, std::size_t processes) {
  Result<> result;
  for (const Flush& flush : flushes) {
    if (Result<> flushed = flush(processes); result) result = std::move(flushed);
  }
  return result;
}

Result<bool> may_flush_unguarded(std::string_view what) {
  const std::string_view choice = environment_variable("FDSM_FLUSH");
  if (choice == "all" || choice == "guarded") return choice == "all";
  return fail("cannot flush " + std::string{what} +
              ", which another thread or process may be using. Set FDSM_FLUSH=all if none does during a "
              "checkpoint, or FDSM_FLUSH=guarded if the program flushes that itself");
}

void watch_runtimes() { std::ignore = latest_found(); }

Result<> flush_output(std::size_t processes) {
  // A reader that has gone must not end a program which would not have written yet.
  sigset_t broken_pipe;
  ::sigemptyset(&broken_pipe);
  ::sigaddset(&broken_pipe, SIGPIPE);
  sigset_t before;
  ::pthread_sigmask(SIG_BLOCK, &broken_pipe, &before);
  Result<> result = flush_each(latest_found()->flushes, processes);
  if (::sigismember(&before, SIGPIPE) == 0) {
    const timespec at_once{};
    ::sigtimedwait(&broken_pipe, nullptr, &at_once);
    ::pthread_sigmask(SIG_UNBLOCK, &broken_pipe, nullptr);
  }
  return result;
}

}  // namespace fdsm::flushing
