// Finds out what holds a job up. Ranks wait for pages and for each other without any sign.
#pragma once

#include "launch/link.h"
#include "launch/reports/cluster_check.h"
#include "launch/reports/pulse.h"

namespace fdsm::launch {

/// Of these ranks, with their pids. Empty if none is stopped.
[[nodiscard]] std::string describe_stopped(const std::map<std::uint32_t, int>& ranks);

/// It looks on a thread of its own.
class Lookout {
 public:
  static constexpr Duration interval = std::chrono::seconds{1};

  Lookout(Supervisor& supervisor, Timeout call_timeout);
  ~Lookout();
  Lookout(const Lookout&) = delete;
  Lookout& operator=(const Lookout&) = delete;

  void follow(const job::JobRecord& record) { record_ = record; }
  /// What the job was last seen to wait for. Call it at least once in each `interval`.
  [[nodiscard]] const Obstacle& obstacle(bool leads);

 private:
  Obstacle look(bool leads, const job::JobRecord& record);

  Supervisor& supervisor_;
  job::JobRecord record_;
  Obstacle obstacle_;
  Time next_look_;
  std::future<Obstacle> looking_;

  // For the thread that looks.
  Link link_;
  ClusterCheck cluster_;
  Pulse pulse_;
};

}  // namespace fdsm::launch
