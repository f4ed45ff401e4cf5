// What `fdsm rehearse` shares with the commands and ranks that run under it. See docs/rehearsal.md.
#pragma once

#include <algorithm>
#include <charconv>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "system/environment.h"

namespace fdsm::job {

/// Both are plain paths.
[[nodiscard]] inline bool lies_within(const std::filesystem::path& path,
                                      const std::filesystem::path& folder) {
  return std::ranges::mismatch(folder, path).in1 == folder.end();
}

/// The steps from which a rehearsal restarts.
struct StepRange {
  std::uint64_t first = 0;
  std::uint64_t last = 0;

  /// Takes "3-5" or "3".
  [[nodiscard]] static std::optional<StepRange> parse(std::string_view text) {
    const auto read = [](std::string_view digits, std::uint64_t& number) {
      const auto [stop, error] = std::from_chars(digits.data(), digits.data() + digits.size(), number);
      return error == std::errc{} && stop == digits.data() + digits.size();
    };
    const std::size_t dash = text.find('-');
    StepRange range;
    const bool sound = read(text.substr(0, dash), range.first) &&
                       read(dash == std::string_view::npos ? text : text.substr(dash + 1), range.last);
    return sound && range.first <= range.last ? std::optional{range} : std::nullopt;
  }
  [[nodiscard]] std::string text() const { return std::to_string(first) + "-" + std::to_string(last); }
  [[nodiscard]] bool has(std::uint64_t step) const { return first <= step && step <= last; }
};

/// The folder of one run of a rehearsal.
struct Rehearsal {
  static constexpr const char* folder_variable = "FDSM_REHEARSAL";
  /// Open MPI passes on to other hosts only the variables that begin so.
  static constexpr const char* forwarded_variable = "OMPI_FDSM_REHEARSAL";
  /// A StepRange. If it is empty, each job's first few steps above zero are meant.
  static constexpr const char* steps_variable = "FDSM_REHEARSAL_STEPS";
  static constexpr std::size_t usual_steps = 8;

  /// What a digest is of, in the order in which differences are told.
  enum class Kind : std::uint8_t { variable, array, page, step, file, line };

  /// The one under which this process runs.
  [[nodiscard]] static std::optional<Rehearsal> current() {
    for (const char* variable : {folder_variable, forwarded_variable}) {
      if (const std::string_view path = environment_variable(variable); !path.empty()) return Rehearsal{path};
    }
    return std::nullopt;
  }

  /// One job of the run. Each of its folders is made at its first use, but for kills().
  struct Job {
    /// A link, whose text is the job's id. The first job to make it has this number.
    [[nodiscard]] std::filesystem::path id() const { return folder / "id"; }
    /// Its StepRange, once the first run has shown that.
    [[nodiscard]] std::filesystem::path steps() const { return folder / "steps"; }
    /// Has a file STEP.RANK for each checkpoint, with entries "KIND OFFSET DIGEST NAME" that end in a NUL.
    [[nodiscard]] std::filesystem::path digests() const { return folder / "digests"; }
    /// Exists only in the run that restarts. It has an empty file STEP for each kill.
    [[nodiscard]] std::filesystem::path kills() const { return folder / "kills"; }
    /// Among those, for the kill that plays a clean stop.
    [[nodiscard]] std::filesystem::path stop() const { return kills() / "stop"; }
    /// The same for each restore.
    [[nodiscard]] std::filesystem::path restores() const { return folder / "restores"; }

    std::filesystem::path folder;
  };
  /// From zero, in the order of their first restores or checkpoints.
  [[nodiscard]] Job job(std::size_t number) const { return {folder / "jobs" / std::to_string(number)}; }
  [[nodiscard]] std::size_t job_count() const {
    std::size_t count = 0;
    for (std::error_code missing; std::filesystem::is_symlink(job(count).id(), missing);) ++count;
    return count;
  }
  /// Of all jobs, with the stops.
  [[nodiscard]] std::ptrdiff_t kill_count() const {
    std::ptrdiff_t count = 0;
    std::error_code missing;
    for (std::size_t number = job_count(); number-- > 0;)
      count += std::ranges::distance(std::filesystem::directory_iterator{job(number).kills(), missing});
    return count;
  }
  /// Exists if ranks have joined that nobody else would start again.
  [[nodiscard]] std::filesystem::path unattended() const { return folder / "unattended"; }
  /// No process within the run's confinement can write to this.
  [[nodiscard]] std::filesystem::path tripwire() const { return folder.parent_path() / "tripwire"; }
  /// These two stand for the root: of the working folder's copy, and of clusters and archives.
  [[nodiscard]] std::filesystem::path copy() const { return folder / "copy"; }
  [[nodiscard]] std::filesystem::path own() const { return folder / "own"; }

  std::filesystem::path folder;
};

}  // namespace fdsm::job
