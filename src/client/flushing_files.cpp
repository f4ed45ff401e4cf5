// The files that NetCDF and HDF5 have open for writing.
#include <algorithm>
#include <array>
#include <climits>
#include <cstdint>
#include <set>

#include "client/flushing.h"
#include "client/gates.h"
#include "client/interposed.h"

namespace fdsm::flushing {

Flush netcdf_files(Runtime runtime) {
  auto* const sync = runtime.find<int(int)>("nc_sync");
  auto* const describe = runtime.find<const char*(int)>("nc_strerror");
  auto* const inquire = runtime.find<int(int, int*, int*)>("nc_inq_format_extended");
  auto* const set_fill = runtime.find<int(int, int, int*)>("nc_set_fill");
  auto* const count_open = runtime.find<int()>("count_NCList");
  // nc_sync would take a NetCDF-4 file out of define mode, and the program's nc_enddef would then fail.
  const bool leaves_hdf5 = runtime.find<void()>("H5Fstart_swmr_write") != nullptr;
  gates::set_up(word(sync), "nc_");
  return [=]() -> Result<> {
    constexpr int read_only = -37;
    constexpr int hdf5_format = 2;
    constexpr int in_define_mode = -39;
    constexpr unsigned slots = 1 << 16;
    if (inquire == nullptr || describe == nullptr || set_fill == nullptr) return {};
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
      // The mode of a new file does not say that it is writable. A fill mode of -1 changes nothing.
      if ((format == hdf5_format && leaves_hdf5) || set_fill(file, -1, &mode) == read_only) continue;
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
  const auto open_objects = [=](unsigned kinds) {
    constexpr Id in_all_files = 0x1f;
    std::vector<Id> ids(static_cast<std::size_t>(std::max(count_open(in_all_files, kinds), 0L)));
    if (!ids.empty()) list_open(in_all_files, kinds, ids.size(), ids.data());
    return ids;
  };
  gates::set_up(word(flush), "H5");
  return [=]() -> Result<> {
    constexpr unsigned files = 1;
    constexpr unsigned datasets_and_groups = 2 | 4;
    const gates::Closed to_other_threads;
    Result<> result;
    std::set<std::string> flushed;
    // A file that the program has closed stays open for as long as something in it does.
    for (const unsigned kinds : {files, datasets_and_groups}) {
      for (const Id id : open_objects(kinds)) {
        std::array<char, PATH_MAX> name;  // NOLINT(*-member-init): filled next.
        if (name_of(id, name.data(), name.size()) < 0) continue;
        const bool is_due = flushed.emplace(name.data()).second || kinds == files;
        if (is_due && flush(id, 0) < 0) result = fail(std::string{"cannot flush "} + name.data());
      }
    }
    return result;
  };
}

}  // namespace fdsm::flushing
