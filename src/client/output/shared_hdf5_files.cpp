#include "client/output/shared_hdf5_files.h"

#include <map>

#include "client/connection/process.h"
#include "client/interpose/interposed.h"
#include "client/output/file_bytes.h"
#include "client/output/hdf5_mark.h"
#include "client/output/library_files.h"
#include "client/output/listed_undo.h"
#include "client/output/undo_file.h"
#include "client/output/writer_guard.h"
#include "job/participant.h"
#include "system/files.h"

namespace fdsm::shared_hdf5_files {
namespace {

using Handle = std::uintptr_t;  ///< A pointer or an int, by the make of MPI.
constexpr int some_error = 16;  ///< A valid class in each.

template <class... Arguments>
int mpi(const char* name, Arguments... arguments) {
  return at<int(Arguments...)>(word(first_definition(name)))(arguments...);
}

int code_of(const Result<>& result) {
  if (!result) say(result.error().message);
  return result ? 0 : some_error;
}

struct SharedFile {
  Handle sharers = 0;
  KeptFd own;  ///< Empty if MPI's name for it is no path, or its folder is not writable.
  std::uint64_t whole_length = 0;
  std::optional<UndoFile> undo;
  ListedUndo listed;

  [[nodiscard]] std::filesystem::path undo_path() const { return UndoFile::path_for(own.get()); }

  /// Around each change, so that any later one is known to be somebody else's.
  void touch() const {
    if (own) ::utimensat(AT_FDCWD, undo_path().c_str(), nullptr, AT_SYMLINK_NOFOLLOW);
  }

  /// It is to go back no further than this.
  void begin_anew() {
    undo.reset();
    listed.end();
    // A new opening asks a network file system's server.
    if (own) own.reset(::open(path_behind(own.get()).c_str(), O_RDONLY | O_CLOEXEC));
    if (own) std::ignore = listed.hold(own.get());
    whole_length = length_of(own.get());
  }

  [[nodiscard]] Result<> before_change(std::uint64_t from, std::uint64_t until) {
    if (!own) return {};
    if (!listed.has_begun() || listed.was_ended()) begin_anew();
    const ListedUndo::Hold hold = listed.hold(own.get());
    if (!hold || from >= std::min(until, whole_length)) return {};
    if (!undo) {
      auto joined = UndoFile::join(own.get());
      FDSM_TRY(joined);
      undo = std::move(*joined);
    }
    return undo->save_in_turn(from, until);
  }

  /// Collective. It passes both barriers whatever fails.
  [[nodiscard]] Result<> settle() {
    const auto synced = [&](bool done) { return done ? Result<>{} : fail_errno("cannot sync an HDF5 file"); };
    Result<> result = synced(!own || ::fdatasync(own.get()) == 0);
    const bool has_joined = std::exchange(undo, {}).has_value();
    mpi("MPI_Barrier", sharers);
    // It may also be that of an earlier file of this name.
    if (own && result && (has_joined || is_own_file(undo_path())))
      result = synced(::unlink(undo_path().c_str()) == 0 ? sync_name(undo_path()) : errno == ENOENT);
    begin_anew();
    mpi("MPI_Barrier", sharers);
    return result;
  }
};

/// A parallel HDF5 is for one thread at a time. Never destroyed, since it closes its files as the process
/// exits.
std::map<void*, SharedFile>& files() {
  static auto& all = *new std::map<void*, SharedFile>;
  return all;
}

int settle(void* file, int code) {
  const int settled = files().contains(file) ? code_of(files().at(file).settle()) : 0;
  return code != 0 ? code : settled;
}

int open_file(Handle sharers, const char* path, int mode, Handle hints, void** file) {
  constexpr int read_and_write = 8;
  const bool writes = (mode & read_and_write) != 0;
  if (writes) writer_guard::before_opening();
  if (const Fd old{::open(path, (writes ? O_RDWR : O_RDONLY) | O_CLOEXEC)}) {
    if (const int code = code_of(UndoFile::recover(old.get()))) return code;
  }
  const int code = mpi("MPI_File_open", sharers, path, mode, hints, file);
  const char* const ranks = job::Ticket::from_environment() ? std::getenv("FDSM_RANKS") : nullptr;
  if (code != 0 || !writes || ranks == nullptr ||
      !flushing::all_of_mpi_flush(std::strtoul(ranks, nullptr, 10)))
    return code;
  ListedUndo::find_list();
  SharedFile& shared = files()[*file] = {sharers, KeptFd{Fd{::open(path, O_RDONLY | O_CLOEXEC)}}};
  UndoFile::recover_folder(shared.undo_path().parent_path());
  if (::access(shared.undo_path().parent_path().c_str(), W_OK) != 0) shared.own.reset();
  return settle(*file, 0);
}

/// Of its view. HDF5's count in bytes, and a view never goes backwards.
Result<> before_bytes(void* file, long long from, long long to) {
  constexpr std::uint64_t most_skipped_bytes = 64 << 10;
  SharedFile& shared = files().at(file);
  std::uint64_t first = 0;
  std::uint64_t last = 0;
  mpi("MPI_File_get_byte_offset", file, from, &first);
  mpi("MPI_File_get_byte_offset", file, to, &last);
  if (first >= shared.whole_length ||
      last - first <= static_cast<std::uint64_t>(to - from) + most_skipped_bytes)
    return shared.before_change(first, last + 1);
  const long long middle = from + (to - from) / 2;
  return before_bytes(file, from, middle).and_then([&] { return before_bytes(file, middle + 1, to); });
}

int before_write(void* file, long long place, int count, Handle type) {
  long long bytes = 0;
  mpi("MPI_Type_size_x", type, &bytes);
  if (!files().contains(file) || count * bytes <= 0) return 0;
  return code_of(before_bytes(file, place, place + count * bytes - 1));
}

/// A single byte.
bool is_plain(Handle type) {
  long long first = 0;
  long long bytes = 0;
  return mpi("MPI_Type_get_true_extent_x", type, &first, &bytes) == 0 && first == 0 && bytes == 1;
}

template <class... Arguments>
int change(const char* name, void* file, Arguments... arguments) {
  if (files().contains(file)) files().at(file).touch();
  const int code = mpi(name, file, arguments...);
  if (files().contains(file)) files().at(file).touch();
  return code;
}

/// One that may not write still makes the call, for which the others may wait.
template <bool together>
int write_file(void* file, long long place, const void* data, int count, Handle type, void* status) {
  const int refusal = before_write(file, place, count, type);
  // HDF5 writes its superblock as plain bytes.
  const bool may_be_superblock = count > 0 && files().contains(file) && is_plain(type);
  const auto plain =
      may_be_superblock
          ? without_hdf5_mark(files().at(file).own.get(),
                              {static_cast<const char*>(data), static_cast<std::size_t>(count)}, place)
          : std::nullopt;
  if (plain) data = plain->data();
  const int code = change(together ? "MPI_File_write_at_all" : "MPI_File_write_at", file, place, data,
                          refusal != 0 ? 0 : count, type, status);
  return refusal != 0 ? refusal : code;
}

int resize_file(void* file, std::uint64_t length) {
  if (length == 0) return settle(file, mpi("MPI_File_set_size", file, length));
  const int saved = files().contains(file) ? code_of(files().at(file).before_change(length, UINT64_MAX)) : 0;
  const int code = change("MPI_File_set_size", file, length);
  return code != 0 ? code : saved;
}

int sync_file(void* file) { return settle(file, mpi("MPI_File_sync", file)); }

int close_file(void** file) {
  const int settled = settle(*file, 0);
  if (auto closed = files().extract(*file)) closed.mapped().listed.end();
  const int code = mpi("MPI_File_close", file);
  return code != 0 ? code : settled;
}

}  // namespace

void watch(const LoadedObject& hdf5) {
  flushing::rebind(hdf5, {{"MPI_File_open", word(open_file)},
                          {"MPI_File_write_at", word(write_file<false>)},
                          {"MPI_File_write_at_all", word(write_file<true>)},
                          {"MPI_File_set_size", word(resize_file)},
                          {"MPI_File_sync", word(sync_file)},
                          {"MPI_File_close", word(close_file)}});
}

}  // namespace fdsm::shared_hdf5_files
