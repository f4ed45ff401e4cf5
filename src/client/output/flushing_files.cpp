// The files that NetCDF and HDF5 have open for writing.
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstdint>
#include <cstdlib>
#include <set>

#include "client/connection/process.h"
#include "client/guard/program_threads.h"
#include "client/guard/thread_list.h"
#include "client/interpose/interposed.h"
#include "client/output/flushing.h"
#include "client/output/gates.h"

namespace fdsm::flushing {
namespace {

using Inode = std::pair<dev_t, ino_t>;

void for_each_open_file(const std::function<void(Inode, int)>& visit) {
  for_each_descriptor([&](int descriptor) {
    if (struct stat file{}; (::fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_RDWR &&
                            ::fstat(descriptor, &file) == 0 && S_ISREG(file.st_mode))
      visit({file.st_dev, file.st_ino}, descriptor);
  });
}

// A child of fork has an old copy of what these libraries have yet to write, which would undo the parent's
// work.
constinit std::array<Inode, 1024> inherited{};
constinit std::size_t inherited_count = 0;

void note_inherited() {
  inherited_count = 0;
  for_each_open_file([](Inode file, int) {
    if (inherited_count < inherited.size()) inherited[inherited_count++] = file;
  });
}

[[maybe_unused]] const bool knows_inherited = [] {
  if (has_forked_without_exec()) note_inherited();
  return run_in_children(note_inherited);
}();

/// This process has it from a fork, has not opened it again, and has written to it through no gate.
bool may_be_parents(const char* path) {
  struct stat status{};
  if (inherited_count == 0 || gates::has_written_since_fork(path)) return false;
  if (::stat(path, &status) != 0) return true;  // As after a chdir.
  const Inode file{status.st_dev, status.st_ino};
  auto unopened = std::count(inherited.begin(), inherited.begin() + inherited_count, file);
  if (unopened == 0) return false;
  for_each_open_file([&](Inode other, int) { unopened -= other == file ? 1 : 0; });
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

bool is_linked_in(std::uintptr_t function, std::string_view library) {
  Dl_info home{};
  if (::dladdr(at<void>(function), &home) == 0) return true;
  const std::string_view path = home.dli_fname;
  return !path.substr(path.rfind('/') + 1).starts_with(library);
}

/// A gate can show a write, but not that there was none: a call through a pointer from dlsym passes no gate,
/// and nor does one to a library that is linked in, or has just been loaded.
Result<bool> is_own(const char* path) {
  if (!may_be_parents(path)) return true;
  return may_flush_unguarded(std::string{path} + " (inherited through fork)");
}

/// By its signature, and with no call to the library.
bool has_hdf5_file_open() {
  bool found = false;
  for_each_open_file([&](Inode, int descriptor) {
    std::array<char, 4> head{};
    for (off_t at = 0; !found && ::pread(descriptor, head.data(), head.size(), at) > 0;
         at = std::max<off_t>(2 * at, 512))
      found = std::string_view{head.data(), head.size()} == "\x89HDF";
  });
  return found;
}

class Hdf5 {
 public:
  explicit Hdf5(Runtime runtime) : runtime_(runtime) {
    if (auto* const ask = runtime.find<int(unsigned*)>("H5is_library_threadsafe")) ask(&is_thread_safe_);
  }

  Result<> operator()(std::size_t processes) const {
    if (linked_in_ && is_thread_safe_ == 0 && other_threads_may_run(word(flush_))) {
      const Result<bool> may = has_hdf5_file_open() ? may_flush_unguarded("a static HDF5") : false;
      if (!may || !*may) return may.map([](bool) {});
    }
    const gates::Closed to_other_threads;
    Result<> result;
    std::set<std::string> flushed;
    // A file that the program has closed stays open for as long as something in it does.
    for (const unsigned kinds : {files, datasets_and_groups}) {
      for (const Id id : open_objects(kinds)) {
        Path name;  // NOLINT(*-member-init): filled next.
        if (name_of_(id, name.data(), name.size()) < 0) continue;
        const bool is_due = flushed.emplace(name.data()).second || kinds == files;
        if (!is_due || (kinds == files && (is_read_only(id) || is_left_alone(id, processes)))) continue;
        const Result<bool> own = is_own(name.data());
        if (!own) result = own.map([](bool) {});
        if (own.value_or(false) && flush_(id, 0) < 0)
          result = fail(std::string{"cannot flush "} + name.data());
      }
    }
    return result;
  }

  [[nodiscard]] bool is_shared_with_outsiders(std::string_view path, std::size_t processes) const {
    return ask_mpi_ != nullptr && std::ranges::any_of(open_objects(files), [&](Id file) {
             Path name{};
             return name_of_(file, name.data(), name.size()) >= 0 && name.data() == path &&
                    is_left_alone(file, processes);
           });
  }

 private:
  using Id = std::int64_t;
  static constexpr unsigned files = 1;
  static constexpr unsigned datasets_and_groups = 2 | 4;

  [[nodiscard]] std::vector<Id> open_objects(unsigned kinds) const {
    constexpr Id in_all_files = 0x1f;
    std::vector<Id> ids(static_cast<std::size_t>(std::max(count_open_(in_all_files, kinds), 0L)));
    if (!ids.empty()) list_open_(in_all_files, kinds, ids.size(), ids.data());
    return ids;
  }

  [[nodiscard]] bool is_read_only(Id file) const {
    constexpr unsigned writable = 1;
    unsigned intent = writable;
    return intent_of_ != nullptr && intent_of_(file, &intent) >= 0 && (intent & writable) == 0;
  }

  /// A driver with no handle is the program's own, such as h5py's for a Python object. It may need a lock
  /// that a thread holds at a gate.
  [[nodiscard]] bool is_left_alone(Id file, std::size_t processes) const {
    std::array<void*, 2> reporter{};
    const bool hushed =
        get_reporter_(0, reporter.data(), &reporter[1]) >= 0 && set_reporter_(0, nullptr, nullptr) >= 0;
    void* handle = nullptr;
    unsigned atomic = 0;
    const bool left = handle_of_(file, 0, &handle) < 0 ||
                      (ask_mpi_ != nullptr && !all_of_mpi_flush(processes) && ask_mpi_(file, &atomic) >= 0 &&
                       !is_only_sharer(*static_cast<void**>(handle)));
    if (hushed) set_reporter_(0, reporter[0], reporter[1]);
    return left;
  }

  [[nodiscard]] bool is_only_sharer(void* mpi_file) const {
    auto* const group_of = runtime_.find<int(void*, std::uintptr_t*)>("MPI_File_get_group");
    std::uintptr_t group = 0;  // A pointer or an int, by the make of MPI.
    int sharers = 0;
    if (group_of == nullptr || group_of(mpi_file, &group) != 0) return false;
    runtime_.find<int(std::uintptr_t, int*)>("MPI_Group_size")(group, &sharers);
    runtime_.find<int(std::uintptr_t*)>("MPI_Group_free")(&group);
    return sharers == 1;
  }

  Runtime runtime_;
  long (*count_open_)(Id, unsigned) = runtime_.find<long(Id, unsigned)>("H5Fget_obj_count");
  using ListOpen = long(Id, unsigned, std::size_t, Id*);
  ListOpen* list_open_ = runtime_.find<ListOpen>("H5Fget_obj_ids");
  long (*name_of_)(Id, char*, std::size_t) = runtime_.find<long(Id, char*, std::size_t)>("H5Fget_name");
  int (*flush_)(Id, int) = runtime_.find<int(Id, int)>("H5Fflush");
  int (*intent_of_)(Id, unsigned*) = runtime_.find<int(Id, unsigned*)>("H5Fget_intent");
  int (*handle_of_)(Id, Id, void**) = runtime_.find<int(Id, Id, void**)>("H5Fget_vfd_handle");
  int (*ask_mpi_)(Id, unsigned*) = runtime_.find<int(Id, unsigned*)>("H5Fget_mpi_atomicity");
  int (*get_reporter_)(Id, void**, void**) = runtime_.find<int(Id, void**, void**)>("H5Eget_auto2");
  int (*set_reporter_)(Id, void*, void*) = runtime_.find<int(Id, void*, void*)>("H5Eset_auto2");
  bool linked_in_ = is_linked_in(word(flush_), "libhdf5");
  unsigned is_thread_safe_ = 0;
};

class Netcdf {
 public:
  explicit Netcdf(Runtime runtime) : runtime_(runtime) {
    if (runtime.find<void()>("H5Fstart_swmr_write") != nullptr) hdf5_.emplace(runtime);
  }

  Result<> operator()(std::size_t processes) const {
    constexpr int hdf5_format = 2;
    constexpr int parallel_format = 4;
    constexpr unsigned slots = 1 << 16;
    if (inquire_ == nullptr || describe_ == nullptr || set_fill_ == nullptr || path_of_ == nullptr) return {};
    const gates::Closed to_other_threads;
    int unseen = count_open_ != nullptr ? count_open_() : int{slots};
    if (linked_in_ && unseen > 0 && other_threads_may_run(word(sync_))) {
      const Result<bool> may = may_flush_unguarded("a static NetCDF");
      if (!may || !*may) return may.map([](bool) {});
    }
    Result<> result;
    // A file's id is its slot in the upper half. It gets the lowest that is free.
    for (unsigned slot = 1; slot < slots && unseen > 0; ++slot) {
      const auto file = static_cast<int>(slot * slots);
      int format = 0;
      int mode = 0;
      if (inquire_(file, &format, &mode) != 0) continue;
      --unseen;
      Path path{};
      if (std::size_t length = 0; path_of_(file, &length, nullptr) == 0 && length < path.size())
        path_of_(file, nullptr, path.data());
      if ((format == hdf5_format && hdf5_ && hdf5_->is_shared_with_outsiders(path.data(), processes)) ||
          (format == parallel_format && !all_of_mpi_flush(processes)))
        continue;
      // The mode of a new file does not say that it is writable. A fill mode of -1 changes nothing.
      if (set_fill_(file, -1, &mode) == read_only) continue;
      const Result<bool> own = is_own(path.data());
      if (!own) result = own.map([](bool) {});
      if (const int code = own.value_or(false) ? flush(file) : 0; code != 0)
        result = fail(std::string{"cannot flush "} + path.data() + ": " + describe_(code));
    }
    return result;
  }

 private:
  static constexpr int read_only = -37;
  static constexpr int not_in_define_mode = -38;

  /// Leaves the file in the mode that it was in, or the program's own nc_enddef would fail.
  [[nodiscard]] int flush(int file) const {
    // Once it is written, a variable's chunks and fill value are fixed.
    if (gates::another_thread_defines(file)) return 0;
    const int ended = end_definitions_(file);
    if (ended != 0 && ended != not_in_define_mode) return ended;
    const int synced = sync_(file);
    const int resumed = ended == 0 ? resume_definitions_(file) : 0;
    return synced != 0 ? synced : resumed;
  }

  Runtime runtime_;
  int (*sync_)(int) = runtime_.find<int(int)>("nc_sync");
  int (*end_definitions_)(int) = runtime_.find<int(int)>("nc_enddef");
  int (*resume_definitions_)(int) = runtime_.find<int(int)>("nc_redef");
  const char* (*describe_)(int) = runtime_.find<const char*(int)>("nc_strerror");
  int (*inquire_)(int, int*, int*) = runtime_.find<int(int, int*, int*)>("nc_inq_format_extended");
  int (*set_fill_)(int, int, int*) = runtime_.find<int(int, int, int*)>("nc_set_fill");
  int (*path_of_)(int, std::size_t*, char*) = runtime_.find<int(int, std::size_t*, char*)>("nc_inq_path");
  int (*count_open_)() = runtime_.find<int()>("count_NCList");
  bool linked_in_ = is_linked_in(word(sync_), "libnetcdf");
  std::optional<Hdf5> hdf5_;
};

}  // namespace

Flush netcdf_files(Runtime runtime) { return Netcdf{runtime}; }
Flush hdf5_files(Runtime runtime) { return Hdf5{runtime}; }

}  // namespace fdsm::flushing
