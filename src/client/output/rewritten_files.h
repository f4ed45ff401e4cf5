// The files that NetCDF and HDF5 change in place. This stands between those libraries and libc, gives each
// file an UndoFile while it is not whole, and syncs it for a checkpoint.
#pragma once

#include <map>
#include <string_view>

#include "client/interpose/loaded_object.h"
#include "client/output/listed_undo.h"

namespace fdsm::rewritten_files {

enum class Format : std::uint8_t { classic_netcdf, hdf5 };

/// Does nothing unless it is one of those libraries.
void watch(const LoadedObject& object);
/// At a restore or checkpoint. A program that makes neither is left alone.
void note_steps();
/// Whether the process has one of those libraries, and whether that has ever opened a file for writing.
[[nodiscard]] bool has_library();
[[nodiscard]] bool has_opened_any();
/// By its signature, and with no call to the library.
[[nodiscard]] bool is_hdf5(int descriptor);

/// The library has just flushed the file that it knows by this name.
[[nodiscard]] Result<> note_flush(const char* name);
/// Likewise all, for a checkpoint. No restart may undo what they now hold.
[[nodiscard]] Result<> save_all(Format format);
/// The process ends with success. Takes no lock and allocates nothing. Without exit handlers HDF5 closes no
/// file, so a listed undo file stays for the rank's next checkpoint to judge.
void keep_all(bool runs_handlers);

/// Around a call that may move a classic file's data, or write HDF5's metadata. A classic file has an undo
/// file only during one. So has one that cannot be a ListedUndo. Checkpoints wait for the others.
class Rearrangement {
 public:
  Rearrangement();
  Rearrangement(const Rearrangement&) = delete;
  Rearrangement& operator=(const Rearrangement&) = delete;
  ~Rearrangement();

  std::map<int, ListedUndo::Hold> holds;  ///< By descriptor, in a thread's outermost.
};

}  // namespace fdsm::rewritten_files
