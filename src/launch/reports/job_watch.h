// Keeps a host's note of the job, and on the host that leads, looks out for stragglers.
#pragma once

#include <condition_variable>
#include <thread>

#include "launch/reports/job_note.h"
#include "launch/reports/stragglers.h"
#include "record/events.h"

namespace fdsm::launch {

/// It works on a thread of its own, and makes no call on the block.
class JobWatch {
 public:
  /// `nodes` are our own. If `quiet`, a rank that may merely have more work is not named.
  JobWatch(const Site& site, const job::NodeSet& nodes, bool quiet);

  /// Call it with each record of our run.
  void follow(const job::JobRecord& record, bool leads);
  /// Notes how the run has ended. Call it while the nodes still run.
  void finish(const job::JobRecord& record, bool leads);
  [[nodiscard]] bool wants_move();
  /// What the record should be told.
  [[nodiscard]] std::optional<job::ReplaceStraggler> take_move();
  /// The record has accepted that.
  void note_move();

 private:
  void watch(const std::stop_token& dismissed);
  void adopt(const job::JobRecord& record);
  [[nodiscard]] job::NodeSet nodes_with_ranks() const;
  /// Returns the time until the next.
  Duration survey();
  void deal_with(const Straggler& straggler);

  const Site& site_;
  const job::NodeSet own_nodes_;
  const bool quiet_;

  // For the thread.
  JobNote note_;
  Errands errands_;
  Stragglers stragglers_;
  std::map<std::pair<std::string, bool>, Time> told_at_;  ///< By host, and whether it was starved.

  std::mutex mutex_;
  std::condition_variable_any news_;
  std::optional<job::JobRecord> latest_;
  bool leads_ = false;
  std::optional<job::ReplaceStraggler> move_;
  std::vector<std::uint32_t> movers_;
  std::map<std::uint32_t, Time> moved_at_;  ///< By rank.
  std::jthread thread_;
};

}  // namespace fdsm::launch
