// What the flushes of NetCDF and HDF5 need to know of the process.
#pragma once

#include <sys/types.h>

#include <array>
#include <climits>
#include <map>

#include "client/interpose/loaded_object.h"
#include "client/output/flushing.h"

namespace fdsm::flushing {

using Inode = std::pair<dev_t, ino_t>;
using Path = std::array<char, PATH_MAX>;

/// NC_DISKLESS | NC_PERSIST.
inline constexpr int saved_at_close = 0x4008;

/// The regular ones that are open for both reading and writing.
void for_each_open_file(const std::function<void(Inode, int descriptor)>& visit);
/// Whether it is this process's to flush, and not that of the parent from which it was forked.
[[nodiscard]] Result<bool> is_own(const char* path);
/// The flush of a file that is open through MPI returns only once all who share it have begun theirs.
[[nodiscard]] bool all_of_mpi_flush(std::size_t processes);
/// Each process numbers its files in its own way, and all must come to those that they share in one order.
template <class Id>
using ByName = std::multimap<std::string, Id>;
/// Makes that library's calls by those names go to those functions.
void rebind(const LoadedObject& library,
            std::initializer_list<std::pair<const char*, std::uintptr_t>> routes);
[[nodiscard]] bool is_linked_in(std::uintptr_t function, std::string_view library);
/// Whether that runtime's HDF5 has the file open, and must not flush it.
[[nodiscard]] std::function<bool(std::string_view path, std::size_t processes)> hdf5_exceptions(
    Runtime runtime);
/// H5Fopen, for a file that a writer who was killed may have left marked as open.
[[nodiscard]] std::int64_t open_hdf5_after_kill(Runtime runtime, const char* path, unsigned flags,
                                                std::int64_t access);

}  // namespace fdsm::flushing
