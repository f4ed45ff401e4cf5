// What a job has been given and has read. It shows that a start which nobody has asked to go on has other
// inputs, and which of a script's runs a line means. It cannot show that inputs are the same.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace fdsm::launch {

struct InputFile {
  std::uint64_t stamp = 0;   ///< While stamp_of() gives this, the file need not be read again.
  std::uint64_t digest = 0;  ///< Zero until it has been read.
  bool varies = false;       ///< The job has written it, or has gone on reading it as it changed.

  [[nodiscard]] bool differs_from(const InputFile& other) const {
    return !varies && !other.varies && digest != 0 && other.digest != 0 && digest != other.digest;
  }
};

/// Nothing unless it is a regular file.
[[nodiscard]] std::optional<std::uint64_t> stamp_of(const std::string& path);

/// Digests of what a line of a script gives its run.
struct GivenInputs {
  std::uint64_t environment = 0;
  std::uint32_t standard = 0;  ///< Zero if unknown.

  [[nodiscard]] static GivenInputs of_this_process();
};

struct RunInputs {
  std::uint64_t job_id = 0;
  GivenInputs given;
  std::map<std::string, InputFile> files;

  /// The path of one that has other bytes now, or nothing. One that is gone may have been temporary, or
  /// another host's.
  [[nodiscard]] std::string changed_file() const;
};

struct InputNote {
  /// The runs that the batch job has made before `last`, oldest first. Each may leave out the files that it
  /// shares with the next.
  std::vector<RunInputs> earlier;
  RunInputs last;

  [[nodiscard]] static InputNote from(const std::filesystem::path& file);
  [[nodiscard]] std::string text() const;

  /// `number` is its place among its batch job's runs, from one.
  void begin_run(std::uint64_t job_id, GivenInputs given, std::size_t number);
  /// Each earlier run differs from the last in something that a run which began now would share with the
  /// last.
  [[nodiscard]] bool singles_out_last(GivenInputs given) const;
};

}  // namespace fdsm::launch
