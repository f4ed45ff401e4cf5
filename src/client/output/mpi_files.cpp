#include "client/output/mpi_files.h"

#include <mutex>

#include "client/interpose/mpi_library.h"
#include "client/output/file_bytes.h"
#include "client/output/kept_paths.h"

namespace fdsm::mpi_files {
namespace {

// These are the same in each make of MPI.
constexpr int read_only = 2;
constexpr int appends = 128;
constexpr int from_the_end = 604;

struct Place {
  const char* ask;
  const char* seek;
};
constexpr Place own_place{"PMPI_File_get_position", "PMPI_File_seek"};
constexpr Place shared_place{"PMPI_File_get_position_shared", "PMPI_File_seek_shared"};

/// Set before any stand-in can be called.
constinit MpiLibrary mpi;

/// A function of that MPI.
bool succeeds(const char* name, const CallWords& words) {
  void* function = nullptr;
  any_loaded_object([&](const LoadedObject& object) {
    return object.contains(word(mpi.iprobe.code())) && (function = object.function(name)) != nullptr;
  });
  return function != nullptr && Foreign{function}(words) == 0;
}

/// The processes that have opened a file together.
class Sharers {
 public:
  /// Collective if they are among the `processes` that restore together. Otherwise they cannot meet.
  Sharers(std::uintptr_t file, std::size_t processes) {
    std::uintptr_t group = 0;
    if (!succeeds("PMPI_File_get_group", {file, word(&group)})) return;
    std::ignore = succeeds("PMPI_Group_size", {group, word(&count_)});
    meet_ = count_ > 1 && std::cmp_less_equal(answer_of(mpi.comm_size, mpi.world()), processes) &&
            succeeds("PMPI_Comm_create_group", {mpi.world(), group, 0, word(&communicator_)});
    std::ignore = succeeds("PMPI_Group_free", {word(&group)});
  }
  Sharers(const Sharers&) = delete;
  Sharers& operator=(const Sharers&) = delete;
  ~Sharers() { std::ignore = meet_ && succeeds("PMPI_Comm_free", {word(&communicator_)}); }

  [[nodiscard]] bool are_all_here() const { return meet_ || count_ == 1; }
  [[nodiscard]] bool any_says(bool own) const {
    if (!meet_) return own;
    const char mine = own ? 1 : 0;
    std::vector<char> all(static_cast<std::size_t>(count_));
    return succeeds("PMPI_Allgather",
                    {word(&mine), 1, mpi.byte_type(), word(all.data()), 1, mpi.byte_type(), communicator_}) &&
           std::ranges::count(all, 1) != 0;
  }

 private:
  int count_ = 0;
  bool meet_ = false;
  std::uintptr_t communicator_ = 0;
};

struct OpenFile {
  std::uintptr_t handle = 0;
  std::filesystem::path path;
  int mode = 0;
  /// Before the restore. None unless that place is to follow the end.
  std::optional<std::int64_t> own_end;
  std::optional<std::int64_t> shared_end;

  [[nodiscard]] std::int64_t length() const {
    std::int64_t bytes = 0;
    std::ignore = succeeds("PMPI_File_get_size", {handle, word(&bytes)});
    return bytes;
  }

  /// The file's length, if that place is there.
  [[nodiscard]] std::optional<std::int64_t> end_at(const Place& place) const {
    std::uintptr_t at = 0;
    std::int64_t byte = 0;
    if (!succeeds(place.ask, {handle, word(&at)}) ||
        !succeeds("PMPI_File_get_byte_offset", {handle, at, word(&byte)}))
      return std::nullopt;
    return byte == length() ? std::optional{byte} : std::nullopt;
  }

  /// A set-up that does not append may have put each rank's own place at its part of the file.
  void note_places(bool has_stepped) {
    const KeptPath* const kept = KeptPath::keeper_of(path.native());
    const bool may_add = kept != nullptr && ((mode & appends) != 0 || !kept->is_prefix() || has_stepped);
    own_end = may_add ? end_at(own_place) : std::nullopt;
    shared_end = kept != nullptr ? end_at(shared_place) : std::nullopt;
  }

  [[nodiscard]] Result<> follow_end(std::size_t processes) const {
    const auto seek = [&](const Place& place) { return succeeds(place.seek, {handle, 0, from_the_end}); };
    const Sharers sharers{handle, processes};
    bool has_followed = !own_end || *own_end == length() || seek(own_place);
    // No sharer writes before all have looked at the end.
    if (sharers.any_says(shared_end && *shared_end != length()))
      has_followed &= sharers.are_all_here() && seek(shared_place);
    if (!sharers.any_says(!has_followed)) return {};
    return fail("MPI cannot be brought to the end of " + path.string() + "; open it after fdsm_restore");
  }
};

/// In the order of their openings, which is the same for all sharers. Never destroyed.
struct Files {
  std::mutex mutex;
  std::vector<OpenFile> open;
  bool has_restored = false;
};
Files& files() {
  static Files& all = *new Files;
  return all;
}

/// None once MPI has ended.
std::vector<OpenFile>& living(Files& all) {
  if (!all.open.empty() && answer_of(mpi.finalized) != 0) all.open.clear();
  return all.open;
}

std::filesystem::path path_of(std::string_view name) {
  std::error_code ignored;
  // It may begin with the name of a driver.
  if (!std::filesystem::exists(name, ignored)) name.remove_prefix(name.find(':') + 1);
  return without_links(name, ignored);
}

int open_file(Foreign original, CallWords words) {
  const int code = original(words);
  const auto mode = static_cast<int>(words[2]);
  if (code != 0 || (mode & read_only) != 0) return code;
  const std::lock_guard lock{files().mutex};
  files().open.push_back({*at<std::uintptr_t>(words[4]), path_of(at<char>(words[1])), mode});
  return code;
}

int close_file(Foreign original, CallWords words) {
  if (const std::lock_guard lock{files().mutex}; words[0] != 0) {
    std::erase_if(files().open,
                  [&](const OpenFile& file) { return file.handle == *at<std::uintptr_t>(words[0]); });
  }
  return original(words);
}

constexpr std::array file_calls{Served{"PMPI_File_close", close_file}, Served{"PMPI_File_open", open_file}};

}  // namespace

void watch() {
  std::vector<Route> routes;
  any_loaded_object([&](const LoadedObject& object) {
    const auto found = mpi.interface == nullptr ? MpiLibrary::in(object) : std::nullopt;
    if (!found) return false;
    mpi = *found;
    StandIns<file_calls, 1>::add_routes(object, routes);
    return true;
  });
  std::ignore = routes.empty() || divert(routes);
}

Result<> check_none_appends(const KeptPath& kept) {
  const std::lock_guard lock{files().mutex};
  for (const OpenFile& file : living(files())) {
    if ((file.mode & appends) != 0 && kept.covers(file.path.native()))
      return fail("MPI has " + file.path.string() + " open to append; keep it before it is opened");
  }
  return {};
}

void note_places() {
  const std::lock_guard lock{files().mutex};
  for (OpenFile& file : living(files())) file.note_places(files().has_restored);
}

Result<> follow_ends(std::size_t processes) {
  const std::lock_guard lock{files().mutex};
  files().has_restored = true;
  Result<> result;
  for (const OpenFile& file : living(files())) {
    if (Result<> followed = file.follow_end(processes); result) result = std::move(followed);
  }
  return result;
}

}  // namespace fdsm::mpi_files
