// Which lists of a prefix's files some checkpoint may yet need.
#pragma once

#include "client/output/file_copies.h"
#include "job/archived_steps.h"

namespace fdsm {

struct LookList {
  /// The stored form.
  struct Head {
    std::array<char, 8> format{'f', 'd', 'l', 'o', 'o', 'k', '1', '\n'};
    std::uint64_t id = 0;  ///< Records have it, so they are found if the folder moves.
    std::uint64_t serial = 0;
    FileCopies::ListId last = 0;
    std::array<std::uint64_t, 3>
        last_in{};  ///< As FileNote::restore. A time proves nothing after a power cut.
  };
  /// The stored form. Those follow the head, the earliest first.
  struct Look {
    std::uint64_t work = 0;
    std::uint64_t cluster = 0;     ///< Zero if it is from before the archive's writer had listed its steps.
    std::uint64_t checkpoint = 0;  ///< The next one when it was made. Zero if a restore has passed over it.
    std::uint64_t step = 0;
    FileCopies::ListId list = 0;

    bool operator==(const Look&) const = default;
  };

  [[nodiscard]] static Result<LookList> read(const std::filesystem::path& folder);
  [[nodiscard]] Result<> write(const std::filesystem::path& folder) const;

  /// Returns its serial.
  std::uint64_t add(const Look& look);
  /// Its `checkpoint` is the one that has been restored.
  void note_restore(const Look& look);
  /// Keeps those of the job's last checkpoint, of a pinned one, of its archive's copies, and of other jobs.
  /// Returns their lists. Read `archived` after `job`, so that a copy which is no longer pinned is there.
  [[nodiscard]] Result<std::set<FileCopies::ListId>> thin_out(const std::filesystem::path& folder,
                                                              std::uint64_t work, std::uint64_t cluster,
                                                              const job::JobRecord& job,
                                                              job::ArchivedSteps archived);

  Head head;
  std::vector<Look> looks;
};

}  // namespace fdsm
