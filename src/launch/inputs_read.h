// What a job has read on the host of rank zero, and not changed. A control page keeps it beside the
// checkpoint.
#pragma once

#include <filesystem>
#include <map>

#include "job/record.h"
#include "launch/input_start.h"

namespace fdsm::launch {

struct InputFile {
  std::uint64_t digest = 0;  ///< Of all of a small file, and of pieces throughout a large one.
  std::uint64_t size = 0;    ///< Zero once somebody else is known to have changed it.
  bool operator==(const InputFile&) const = default;

  /// Of its first `most` bytes. Empty if it is no regular file.
  [[nodiscard]] static std::optional<InputFile> at(const std::string& path, std::uint64_t most = UINT64_MAX);
  /// Whether the file is this with more at its end, and the job may be what added that.
  [[nodiscard]] bool has_grown(const std::string& path) const;
};

struct InputsRead {
  std::uint32_t attempt = 0;              ///< The one that began the list. Zero if there is none.
  std::map<int, InputStart> descriptors;  ///< Standard input, and others that ranks inherit.
  std::map<std::string, InputFile> files;
  bool operator==(const InputsRead&) const = default;

  [[nodiscard]] static job::Tried<InputsRead> load(Connection& connection, Timeout timeout);
  [[nodiscard]] job::Tried<> store(Connection& connection, Timeout timeout) const;
  /// For just before an attempt begins. The list holds until a job is new, or is told to go on with whatever
  /// there is, and this then empties it.
  [[nodiscard]] static job::Tried<> drop_if_void(Connection& connection, const job::JobRecord& record,
                                                 bool resume, Timeout timeout);
  /// Whether the page could hold that file too.
  [[nodiscard]] bool has_room_for(const std::string& path) const;
  /// One that differs from what the last job read, or nothing. A launcher that is killed cannot note
  /// what its ranks wrote last, so a file may have grown until then.
  [[nodiscard]] std::string changed_since_job(const std::filesystem::path& folder) const;
  /// The same for a job that has begun. This host need not have the files.
  [[nodiscard]] std::string changed_during_job(const job::JobRecord& record) const;
};

/// Leaves word in the cluster's folder that ranks ran until now, and that their launcher is dead.
void note_unwatched_end(const std::filesystem::path& folder);

}  // namespace fdsm::launch
