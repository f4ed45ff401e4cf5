// What a run has left, and how two runs differ.
#pragma once

#include <map>

#include "rehearsal/performance.h"

namespace fdsm::rehearsal {

using Kind = job::Rehearsal::Kind;

/// A variable, an array, a page, a step, a file or a line of standard output.
struct Thing {
  Kind kind = Kind::step;
  std::string name;
  std::string part;            ///< A variable's rank, or what an HDF5 file holds.
  std::size_t job = SIZE_MAX;  ///< Files and lines are of all jobs.

  [[nodiscard]] std::string label() const;
  bool operator==(const Thing&) const = default;
  bool operator<(const Thing& other) const {
    return std::tie(job, kind, name, part) < std::tie(other.job, other.kind, other.name, other.part);
  }
};

/// The line with a mark in place of each number.
[[nodiscard]] std::string pattern_of(std::string_view line);

struct Sighting {
  static constexpr std::uint64_t at_end = UINT64_MAX;
  std::uint64_t step = at_end;
  Thing thing;

  bool operator<(const Sighting& other) const {
    return std::tie(thing.job, step, thing) < std::tie(other.thing.job, other.step, other.thing);
  }
};

class Evidence {
 public:
  [[nodiscard]] static Result<Evidence> of(const Performance& performance);

  /// The earliest first. The other may have further steps and lines, since a restart repeats some.
  /// A further line counts if, but for its numbers, it is one that each step prints.
  [[nodiscard]] std::vector<Sighting> differences_from(const Evidence& other) const;
  /// This is of the unbroken run.
  [[nodiscard]] std::string describe(const Sighting& difference, const Evidence& restarted) const;
  [[nodiscard]] bool has(const Sighting& sighting) const { return digests_.contains(sighting); }
  /// Empty unless it is a text file, and the run has it.
  [[nodiscard]] std::optional<std::uint64_t> lines_of(const Thing& thing) const;

 private:
  using Digests = std::map<std::uint64_t, std::uint64_t>;  ///< By offset.

  [[nodiscard]] Result<> read_digests(const std::filesystem::path& file, std::size_t job);
  [[nodiscard]] Result<> read_files(const std::filesystem::path& root);
  [[nodiscard]] Result<> read_plain_file(const std::filesystem::path& file, const Thing& thing);
  [[nodiscard]] bool has_reached(const Sighting& sighting) const;
  [[nodiscard]] std::size_t count_like(const std::string& line) const;
  [[nodiscard]] Digests digests_of(const Sighting& sighting) const;

  std::filesystem::path work_;
  std::map<Sighting, Digests> digests_;
  std::map<Thing, std::uint64_t> lines_;
  std::string output_;
  std::map<std::string, std::size_t> patterns_;  ///< How many lines each has.
  std::size_t jobs_ = 0;
};

}  // namespace fdsm::rehearsal
