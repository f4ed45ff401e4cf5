#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>

#include "config/config.h"

namespace fdsm {

/// Says why a running node cannot go from one description to the other. Only the host list may change, and
/// only by growing or in its entries.
[[nodiscard]] Result<> check_change(const ClusterConfig& running, const ClusterConfig& wanted);

/// Notices changes to cluster.toml. It looks from a thread of its own, since a shared folder can hang, and it
/// polls, since a change made on another machine raises no event.
class ConfigWatch {
 public:
  explicit ConfigWatch(ClusterFolder folder);

  /// Reads the file now, changed or not.
  void reread();
  /// What was read since the last call, if anything.
  [[nodiscard]] std::optional<Result<ClusterConfig>> take();

 private:
  void watch(const std::stop_token& stop);

  ClusterFolder folder_;
  std::mutex mutex_;
  std::condition_variable_any wake_;
  bool asked_ = false;
  std::optional<Result<ClusterConfig>> fresh_;
  std::jthread thread_;
};

}  // namespace fdsm
