// The node's side of its programs: their socket, their channels, and the pages that they share with the node.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <tl/expected.hpp>

#include "channel/handshake.h"
#include "core/rank_wait.h"
#include "engine/engine.h"
#include "programs/stints.h"
#include "programs/timesheet.h"
#include "system/result.h"

namespace fdsm {

struct ProgramOptions {
  /// Made private to this user. A file that is already there is replaced, so lock the folder first.
  std::string socket_path;
  NodeId node{};
  Settings settings;
  /// Receives the core's notes and the server's own.
  std::function<void(Severity, std::string)> log;
  /// Serves fdsm_counter for names that are not among the core's Counters. May be empty.
  std::function<std::optional<std::uint64_t>(std::string_view)> counter;
  /// Each program holds a duplicate until it detaches (Succession::token). May be negative.
  int token = -1;
  ClusterName cluster{};
  Surroundings surroundings{};
  std::function<Neighbourhood()> neighbourhood = [] { return Neighbourhood{.machine = 1}; };
};

/// What `fdsm status` and `fdsm top` may show of an attached process.
struct ProgramInfo {
  int pid = 0;
  bool maps = false;
  std::optional<std::uint32_t> rank;
  std::optional<RankWait> wait;
};

/// Driven by the node's one thread, with times from CLOCK_BOOTTIME. Each turn is
///
///     poll();  next = engine.run(now);  flush();
///     if (may_sleep()) { wait for fd(), doorbell() and others, until min(next, next_timeout()); woke(); }
class ProgramServer : public Programs {
 public:
  [[nodiscard]] static tl::expected<std::unique_ptr<ProgramServer>, std::string> create(
      ProgramOptions options);

  /// The port to give the engine, beside this object itself.
  [[nodiscard]] virtual Memory& memory() = 0;
  /// Before the first poll(). Programs can connect from now on.
  [[nodiscard]] virtual Result<> listen(Engine& engine) = 0;

  /// Readable, level-triggered, while poll() has work other than requests.
  [[nodiscard]] virtual int fd() const = 0;
  /// Has an edge for each request between may_sleep() and woke(). It is never read.
  [[nodiscard]] virtual int doorbell() const = 0;
  /// Gives the engine new processes, faults, calls and departures. Never blocks; true if there were any.
  /// A node that polls fd() itself saves a system call by passing false when it was not readable.
  virtual bool poll(bool fd_readable = true) = 0;
  /// Wakes the threads that the engine's last run has answered.
  virtual void flush() = 0;
  /// Asks programs to ring doorbell() from now on. False, with nothing changed, if a request is already
  /// waiting.
  [[nodiscard]] virtual bool may_sleep() = 0;
  virtual void woke() = 0;
  /// See Holdings::node_works.
  virtual void set_working(bool working) = 0;
  [[nodiscard]] virtual RanksAre ranks_are(Time now) const = 0;
  /// The latest time at which to poll again, or `never`.
  [[nodiscard]] virtual Time next_timeout() const = 0;

  [[nodiscard]] virtual std::vector<ProgramInfo> programs() const = 0;
  [[nodiscard]] virtual Timesheet& timesheet() = 0;
  [[nodiscard]] virtual NodeProgress progress() = 0;
};

}  // namespace fdsm
