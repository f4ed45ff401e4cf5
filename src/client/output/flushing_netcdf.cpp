// The files that NetCDF and PnetCDF have open for writing.
#include "client/guard/program_threads.h"
#include "client/interpose/interposed.h"
#include "client/output/gates.h"
#include "client/output/library_files.h"
#include "client/output/pnetcdf_requests.h"
#include "client/output/rewritten_files.h"

namespace fdsm::flushing {
namespace {

constexpr int read_only = -37;
constexpr int not_in_define_mode = -38;
constexpr int in_define_mode = -39;

class Netcdf {
 public:
  explicit Netcdf(Runtime runtime) : runtime_(runtime) {}

  Result<> operator()(std::size_t processes) const {
    const gates::Closed to_other_threads;
    FDSM_TRY(flush_all(processes));
    return rewritten_files::save_all(rewritten_files::Format::classic_netcdf);
  }

 private:
  [[nodiscard]] Result<> flush_all(std::size_t processes) const {
    constexpr int parallel_format = 4;
    constexpr unsigned slots = 1 << 16;
    if (inquire_ == nullptr || describe_ == nullptr || set_fill_ == nullptr || path_of_ == nullptr) return {};
    gates::await_definitions();
    int unseen = count_open_ != nullptr ? count_open_() : int{slots};
    if (linked_in_ && unseen > 0 && other_threads_may_run(word(sync_))) {
      const Result<bool> may = may_flush_unguarded("a static NetCDF");
      if (!may || !*may) return may.map([](bool) {});
    }
    ByName<std::array<int, 3>> files;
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
      files.emplace(path.data(), std::array{file, format, mode});
    }
    Result<> result;
    for (const auto& [path, numbers] : files) {
      const auto [file, format, mode] = numbers;
      if ((format == hdf5_format && is_hdf5_exception_(path, processes)) ||
          (format == parallel_format && !all_of_mpi_flush(processes)))
        continue;
      // The mode of a new file does not say that it is writable. A fill mode of -1 changes nothing.
      if (int fill = 0; set_fill_(file, -1, &fill) == read_only) continue;
      const Result<bool> own = is_own(path.data());
      if (!own) result = own.map([](bool) {});
      if (!own.value_or(false)) continue;
      if (Result<> saved = save(file, format, mode, path); result) result = std::move(saved);
    }
    return result;
  }

  static constexpr int hdf5_format = 2;

  [[nodiscard]] Result<> save(int file, int format, int mode, const std::string& path) const {
    constexpr int zarr_format = 10;
    // After a sync, NetCDF 4.9.0 loses later writes to the chunks that it has cached.
    if (format == zarr_format) return leave_to_program(path, "close a Zarr store before the checkpoint");
    if (format != hdf5_format && (mode & saved_at_close) == saved_at_close)
      return leave_to_program(path, "close it before the checkpoint, open it without NC_DISKLESS");
    const int code = flush(file);
    return code == 0 ? Result<>{} : fail("cannot flush " + path + ": " + describe_(code));
  }

  /// Leaves the file in the mode that it was in, or the program's own nc_enddef would fail.
  [[nodiscard]] int flush(int file) const {
    const rewritten_files::Rearrangement may_move_data;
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
  std::function<bool(std::string_view, std::size_t)> is_hdf5_exception_ = hdf5_exceptions(runtime_);
};

/// Every process makes the same collective calls, whatever has failed, since the others wait for those.
Result<> flush_pnetcdf_file(Runtime runtime, int file, const std::string& name) {
  const auto call = [&](const char* name, auto... arguments) {
    return runtime.find<int(int, decltype(arguments)...)>(name)(file, arguments...);
  };
  // A wait for no requests tells the mode. A fill mode can be set only among definitions.
  int* const none = nullptr;
  const bool defines = call("ncmpi_wait", 0, none, none) == in_define_mode;
  if (!defines && call("ncmpi_set_fill", -1, none) == read_only) return {};
  const int defined = defines ? call("ncmpi_enddef") : 0;
  int requests = 0;
  call("ncmpi_inq_nreqs", &requests);
  const int ended = pnetcdf_requests::end(runtime.find<pnetcdf_requests::Wait>("ncmpi_wait_all"),
                                          runtime.find<pnetcdf_requests::Wait>("ncmpi_wait"), file, requests);
  const int synced = call("ncmpi_sync");
  const int resumed = defines && defined == 0 ? call("ncmpi_redef") : 0;
  for (const int code : {defined, ended, synced, resumed}) {
    if (code != 0)
      return fail("cannot flush " + name + ": " + runtime.find<const char*(int)>("ncmpi_strerror")(code));
  }
  call("ncmpi_inq_nreqs", &requests);
  return requests == 0 ? Result<>{} : leave_to_program(name, "call ncmpi_wait_all before the checkpoint");
}

Result<> flush_pnetcdf(Runtime runtime, std::size_t processes) {
  auto* const list_open = runtime.find<int(int*, int*)>("ncmpi_inq_files_opened");
  int count = 0;
  if (!all_of_mpi_flush(processes)) return {};
  const gates::Closed to_other_threads;
  list_open(&count, nullptr);
  std::vector<int> files(static_cast<std::size_t>(count));
  list_open(&count, files.data());
  ByName<int> named;
  for (const int file : files) {
    Path path{};
    runtime.find<int(int, int*, char*)>("ncmpi_inq_path")(file, nullptr, path.data());
    named.emplace(path.data(), file);
  }
  Result<> result;
  for (const auto& [name, file] : named) {
    if (Result<> flushed = flush_pnetcdf_file(runtime, file, name); result) result = std::move(flushed);
  }
  return result;
}

}  // namespace

Flush netcdf_files(Runtime runtime) { return Netcdf{runtime}; }
Flush pnetcdf_files(Runtime runtime) { return std::bind_front(flush_pnetcdf, runtime); }

}  // namespace fdsm::flushing
