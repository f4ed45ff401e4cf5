// The files that NetCDF and HDF5 have open for writing.
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstdint>
#include <cstdlib>
#include <set>

#include "client/flushing.h"
#include "client/gates.h"
#include "client/process.h"
#include "client/thread_list.h"

namespace fdsm::flushing {
namespace {

using Inode = std::pair<dev_t, ino_t>;

void for_each_open_file(const std::function<void(Inode)>& visit) {
  for_each_descriptor([&](int descriptor) {
    if (struct stat file{}; (::fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_RDWR &&
                            ::fstat(descriptor, &file) == 0 && S_ISREG(file.st_mode))
      visit({file.st_dev, file.st_ino});
  });
}

// A child of fork has an old copy of what these libraries have yet to write, which would undo the parent's
// work.
constinit std::array<Inode, 1024> inherited{};
constinit std::size_t inherited_count = 0;

void note_inherited() {
  inherited_count = 0;
  for_each_open_file([](Inode file) {
    if (inherited_count < inherited.size()) inherited[inherited_count++] = file;
  });
}

[[maybe_unused]] const bool knows_inherited = [] {
  if (has_forked_without_exec()) note_inherited();
  return run_in_children(note_inherited);
}();

/// This process has it from a fork, and has not opened it again.
bool is_parents(const char* path) {
  struct stat status{};
  if (inherited_count == 0 || ::stat(path, &status) != 0) return false;
  const Inode file{status.st_dev, status.st_ino};
  auto unopened = std::count(inherited.begin(), inherited.begin() + inherited_count, file);
  if (unopened == 0) return false;
  for_each_open_file([&](Inode other) { unopened -= other == file ? 1 : 0; });
  return unopened >= 0;
}

/// The flush of a file that is open through MPI returns only once all who share it have begun theirs.
bool all_of_mpi_flush(std::size_t processes) {
  for (const char* name : {"OMPI_COMM_WORLD_SIZE", "PMI_SIZE", "SLURM_STEP_NUM_TASKS"}) {
    if (const char* const size = std::getenv(name)) return std::strtoul(size, nullptr, 10) <= processes;
  }
  return true;
}

using Path = std::array<char, PATH_MAX>;

}  // namespace

Flush netcdf_files(Runtime runtime) {
  auto* const sync = runtime.find<int(int)>("nc_sync");
  auto* const describe = runtime.find<const char*(int)>("nc_strerror");
  auto* const inquire = runtime.find<int(int, int*, int*)>("nc_inq_format_extended");
  auto* const set_fill = runtime.find<int(int, int, int*)>("nc_set_fill");
  auto* const path_of = runtime.find<int(int, std::size_t*, char*)>("nc_inq_path");
  auto* const count_open = runtime.find<int()>("count_NCList");
  // nc_sync would take a NetCDF-4 file out of define mode, and the program's nc_enddef would then fail.
  const bool leaves_hdf5 = runtime.find<void()>("H5Fstart_swmr_write") != nullptr;
  return [=](std::size_t processes) -> Result<> {
    constexpr int read_only = -37;
    constexpr int hdf5_format = 2;
    constexpr int parallel_format = 4;
    constexpr int in_define_mode = -39;
    constexpr unsigned slots = 1 << 16;
    if (inquire == nullptr || describe == nullptr || set_fill == nullptr || path_of == nullptr) return {};
    const gates::Closed to_other_threads;
    int failure = 0;
    // A file's id is its slot in the upper half. It gets the lowest that is free.
    int unseen = count_open != nullptr ? count_open() : int{slots};
    for (unsigned slot = 1; slot < slots && unseen > 0; ++slot) {
      const auto file = static_cast<int>(slot * slots);
      int format = 0;
      int mode = 0;
      if (inquire(file, &format, &mode) != 0) continue;
      --unseen;
      if ((format == hdf5_format && leaves_hdf5) ||
          (format == parallel_format && !all_of_mpi_flush(processes)))
        continue;
      Path path{};
      if (std::size_t length = 0; path_of(file, &length, nullptr) == 0 && length < path.size())
        path_of(file, nullptr, path.data());
      // The mode of a new file does not say that it is writable. A fill mode of -1 changes nothing.
      if (is_parents(path.data()) || set_fill(file, -1, &mode) == read_only) continue;
      if (const int code = sync(file); code != 0 && code != in_define_mode) failure = code;
    }
    if (failure != 0) return fail(std::string{"cannot flush a NetCDF file: "} + describe(failure));
    return {};
  };
}

Flush hdf5_files(Runtime runtime) {
  using Id = std::int64_t;
  auto* const count_open = runtime.find<long(Id, unsigned)>("H5Fget_obj_count");
  auto* const list_open = runtime.find<long(Id, unsigned, std::size_t, Id*)>("H5Fget_obj_ids");
  auto* const name_of = runtime.find<long(Id, char*, std::size_t)>("H5Fget_name");
  auto* const flush = runtime.find<int(Id, int)>("H5Fflush");
  auto* const handle_of = runtime.find<int(Id, Id, void**)>("H5Fget_vfd_handle");
  auto* const ask_mpi = runtime.find<int(Id, unsigned*)>("H5Fget_mpi_atomicity");
  auto* const get_reporter = runtime.find<int(Id, void**, void**)>("H5Eget_auto2");
  auto* const set_reporter = runtime.find<int(Id, void*, void*)>("H5Eset_auto2");
  // A driver with no handle is the program's own, such as h5py's for a Python object. It may need a lock that
  // a thread holds at a gate.
  const auto is_left_alone = [=](Id file, std::size_t processes) {
    std::array<void*, 2> reporter{};
    const bool hushed =
        get_reporter(0, reporter.data(), &reporter[1]) >= 0 && set_reporter(0, nullptr, nullptr) >= 0;
    void* handle = nullptr;
    unsigned atomic = 0;
    const bool left = handle_of(file, 0, &handle) < 0 ||
                      (ask_mpi != nullptr && !all_of_mpi_flush(processes) && ask_mpi(file, &atomic) >= 0);
    if (hushed) set_reporter(0, reporter[0], reporter[1]);
    return left;
  };
  const auto open_objects = [=](unsigned kinds) {
    constexpr Id in_all_files = 0x1f;
    std::vector<Id> ids(static_cast<std::size_t>(std::max(count_open(in_all_files, kinds), 0L)));
    if (!ids.empty()) list_open(in_all_files, kinds, ids.size(), ids.data());
    return ids;
  };
  return [=](std::size_t processes) -> Result<> {
    constexpr unsigned files = 1;
    constexpr unsigned datasets_and_groups = 2 | 4;
    const gates::Closed to_other_threads;
    Result<> result;
    std::set<std::string> flushed;
    // A file that the program has closed stays open for as long as something in it does.
    for (const unsigned kinds : {files, datasets_and_groups}) {
      for (const Id id : open_objects(kinds)) {
        Path name;  // NOLINT(*-member-init): filled next.
        if (name_of(id, name.data(), name.size()) < 0) continue;
        const bool is_due = flushed.emplace(name.data()).second || kinds == files;
        if (!is_due || is_parents(name.data()) || (kinds == files && is_left_alone(id, processes))) continue;
        if (flush(id, 0) < 0) result = fail(std::string{"cannot flush "} + name.data());
      }
    }
    return result;
  };
}

}  // namespace fdsm::flushing
