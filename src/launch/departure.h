// How a host, or a rank under `join`, leaves a run. It stays while others that are leaving still need it.
#pragma once

#include "job/record.h"

namespace fdsm::launch {

/// For ranks that were sent a signal.
inline constexpr Duration time_to_stop = std::chrono::seconds{10};

class Departure {
 public:
  /// Tells the `others` that we are going. `connect` may give null.
  Departure(std::function<Connection*()> connect, std::uint32_t run, NodeId self, std::vector<NodeId> others,
            Timeout call_timeout);

  /// Our ranks have gone, and their stores are saved.
  void report_ready() { announce(Stage::ready); }
  /// Returns when the others that are going are ready too, or once `hurried`. Those that have not begun to
  /// are waited for until `time_to_begin` after we did. True if all are known to be ready.
  bool await_others(Duration time_to_begin, const std::function<bool()>& hurried);

 private:
  enum class Stage : std::uint8_t { going, ready };

  void announce(Stage stage);
  /// Whether some are going and not ready, or with `all` merely not ready.
  [[nodiscard]] job::Tried<bool> must_wait(bool all);
  [[nodiscard]] std::uint64_t answer(Stage stage) const { return std::uint64_t{run_} << 32 | raw(stage); }

  std::function<Connection*()> connect_;
  std::uint32_t run_;
  NodeId self_;
  std::vector<NodeId> others_;
  Timeout call_timeout_;
  Time began_;
};

}  // namespace fdsm::launch
