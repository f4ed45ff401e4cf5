// A clean stop: the job ends at its next checkpoint, saved and unfinished. This finds out when one is wanted.
#pragma once

#include <condition_variable>
#include <filesystem>
#include <thread>

#include "record/events.h"
#include "system/result.h"

namespace fdsm::launch {

struct StopOptions {
  int signal = 0;     ///< SIGUSR1 or SIGUSR2, or zero. Ranks start with it ignored.
  Duration before{};  ///< Slurm's time limit. Zero for no such stop.
};

inline constexpr std::string_view stop_was_given = "`fdsm stop` was given";

/// Checks the options, and holds their signal back until it is listened for. Call it before any thread
/// starts.
[[nodiscard]] Result<> prepare_for_stop(const StopOptions& options);

[[nodiscard]] job::AskToStop stop_on_signal(const job::JobRecord& record, const StopOptions& options);
[[nodiscard]] job::AskToStop stop_by_command(const job::JobRecord& record, std::uint32_t job_of_script);

/// For a machine that shares the cluster's folder and runs no node. False if no launcher has answered in
/// time.
[[nodiscard]] Result<bool> ask_to_stop_by_note(const std::filesystem::path& folder, Duration patience);

class StopWatch {
 public:
  StopWatch(const StopOptions& options, const std::filesystem::path& folder);

  /// The stop that this record has yet to take, if any. Call it about once a second. Only a host that `leads`
  /// asks Slurm, and answers a note.
  [[nodiscard]] std::optional<job::AskToStop> request(const job::JobRecord& record, bool signalled,
                                                      bool leads);

 private:
  void follow_time_limit(const std::stop_token& dismissed);
  [[nodiscard]] bool limit_is_near();

  const StopOptions options_;
  const std::filesystem::path note_;
  const std::string stale_note_;
  std::atomic<Time> time_limit_ = never;
  std::jthread asker_;
};

}  // namespace fdsm::launch
