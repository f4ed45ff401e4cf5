// What decides a job's bits beside its command and its inputs. Only ranks can tell, since a wrapper may
// choose their libraries.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace fdsm::job {

struct Library {
  /// The code of any file that may be upgraded.
  static constexpr std::uint32_t of_system = 2;

  std::uint32_t name = 0;  ///< Both are odd digests.
  std::uint32_t code = 0;
  bool operator==(const Library&) const = default;
};

/// Of a job's entries. So many fit in the record of 400 nodes, whatever else it has.
inline constexpr std::size_t most_libraries = 192;

struct Build {
  std::uint8_t processor = 0;  ///< The features by which libm chooses its code. Zero until a rank has said.
  /// Each name has one code. Ranks need not load the same libraries, so one of an unknown name is no
  /// conflict.
  std::vector<Library> libraries{};
  /// What ranks have chosen to start with. A name may have several codes, until the build is `settled`.
  std::vector<Library> choices{};

  // Only in the job's.
  /// All ranks have come to a restore, so all their choices are known.
  bool settled = false;
  /// Names the run that began the job, or had leave to change it. Zero if an earlier version's did.
  std::uint32_t since = 0;

  // Only in a rank's own.
  /// Modules that are newer than its process, as from a compiler that it runs. They conflict with nothing,
  /// and later attempts must find the last.
  std::vector<Library> made{};
  /// Its script has gone on to it from a program that has restored, so it may add choices.
  bool is_sequel = false;
  /// Its host cannot give it what the job has had.
  bool is_unfit = false;

  bool operator==(const Build&) const = default;

  [[nodiscard]] bool conflicts_with(const Library& other) const;
  [[nodiscard]] bool rules_out(const Library& choice) const;
  [[nodiscard]] bool conflicts_with(const Build& other) const;
  /// Returns whether anything was new.
  bool take_in(const Build& other);
  void settle();
  /// For a run that has that id. An earlier version's job goes by this run from now on.
  void take_up(std::uint64_t run_id);
  [[nodiscard]] bool dates_from(std::uint64_t run_id) const;

  /// All of the job's but `processor`, as the record stores it. Any first part of it refuses no more than
  /// the whole does.
  [[nodiscard]] std::vector<Library> entries() const;
  void set_entries(std::span<const Library> all);
};

}  // namespace fdsm::job
