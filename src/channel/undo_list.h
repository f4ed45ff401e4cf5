// The undo files that the processes of a node's ranks have. Whichever of a rank's processes takes a
// checkpoint ends them all, so no file goes back past it. The node only hands this memory out.
#pragma once

#include <pthread.h>

#include <array>
#include <atomic>
#include <filesystem>
#include <mutex>

#include "system/result.h"

namespace fdsm {

class UndoList {
 public:
  struct Rank {
    std::uint32_t attempt = 0;
    std::uint32_t number = 0;
    bool operator==(const Rank&) const = default;
  };

  /// Nobody else ends its undo file while it is locked.
  struct Entry {
    pthread_mutex_t mutex;
    std::atomic<std::uint64_t> id;  ///< Zero while it is vacant.
    std::atomic<Rank> rank;
    std::atomic<std::uint64_t> process;

    void lock();
    bool try_lock();
    void unlock();
  };

  static constexpr const char* ending = ".fdsm-undo";

  /// Whether that undo file has bytes to put back, and is known to have lost its writer, who locks its first.
  [[nodiscard]] static bool is_abandoned(int undo);

  /// For memory that is all zeros.
  void set_up();

  /// At a restore or checkpoint. A restart repeats nothing of a rank that makes neither.
  void note_steps(Rank rank);
  [[nodiscard]] bool has_steps(Rank rank) const;
  /// From before a process first looks at the list for a checkpoint, until all ranks have left that.
  void begin_checkpoint(Rank rank) { count_checkpoints(rank, 1); }
  void end_checkpoint(Rank rank) { count_checkpoints(rank, -1); }

  /// Empty if there is no room, or a checkpoint is under way that might miss it: any but the process's own.
  [[nodiscard]] std::unique_lock<Entry> add(Rank rank, std::uint64_t process, int own_checkpoints,
                                            const std::filesystem::path& file);
  [[nodiscard]] bool has_others(Rank rank, std::uint64_t process) const;
  /// Syncs the files of the rank's other processes as they are, and removes their undo files. It waits for
  /// flushes that are under way. It fails for one that is abandoned, since its file may be half written.
  [[nodiscard]] Result<> end_others(Rank rank, std::uint64_t process);
  /// Likewise all, even those, and for good, since the rank has ended well.
  [[nodiscard]] Result<> finish(Rank rank);

 private:
  struct Stage {
    std::uint32_t attempt = 0;
    int checkpoints = 0;
  };
  static constexpr std::size_t most_ranks = 65536;
  static constexpr std::size_t most_files = 1024;
  static constexpr std::size_t path_bytes = 1024;

  void count_checkpoints(Rank rank, int change);
  [[nodiscard]] bool is_others(std::size_t index, Rank rank, std::uint64_t process) const;

  std::atomic<std::uint64_t> last_id_;
  std::array<Entry, most_files> entries_;
  std::array<std::atomic<Stage>, most_ranks> stages_;
  std::array<std::array<char, path_bytes>, most_files> paths_;
};

}  // namespace fdsm
