// A process's link to its node. It lies behind fdsm_t, and the command line uses it directly.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "channel/farewell.h"
#include "core/calls.h"

namespace fdsm {

class UndoList;

/// How long a call may wait. Zero waits for ever.
using Timeout = std::chrono::milliseconds;

/// Records why this thread's call failed, for fdsm_last_error(), and returns `outcome` as a code of the C
/// API.
int fail(Outcome outcome, std::string_view cause);
[[nodiscard]] const char* last_error();

/// Thread-safe. Every failure leaves its cause in last_error(). Destroying it detaches without saving first.
/// Once the node is lost, every call is `unavailable`, unless the process is a rank or maps the block: those
/// are ended instead.
class Connection {
 public:
  /// A null socket means $FDSM_SOCKET. Null on failure, and then `*outcome` says which kind.
  /// `patience` limits the wait for a stalled node, here and in the calls that need no other node.
  [[nodiscard]] static std::unique_ptr<Connection> attach(const char* socket, Outcome* outcome = nullptr,
                                                          Timeout patience = std::chrono::seconds{5});
  virtual ~Connection() = default;

  [[nodiscard]] virtual NodeId node() const = 0;
  /// The node's. Absolute, and with no symbolic link in it.
  [[nodiscard]] virtual const std::filesystem::path& socket_path() const = 0;
  /// The cluster's.
  [[nodiscard]] std::filesystem::path folder() const { return socket_path().parent_path().parent_path(); }
  [[nodiscard]] virtual const Layout& layout() const = 0;
  [[nodiscard]] virtual Duration lease() const = 0;
  /// False once the node is lost or has fenced this process. No later call can succeed.
  [[nodiscard]] virtual bool usable() const = 0;
  /// The node's. It stays mapped when the connection is gone.
  [[nodiscard]] virtual std::shared_ptr<UndoList> undo_list() const = 0;

  /// Any call of the core. The node answers `invalid` to a wrong page, offset or length.
  [[nodiscard]] virtual Answer call(const Call& call, Timeout timeout = {}) = 0;
  /// Several at once, under one timeout, in no particular order.
  [[nodiscard]] virtual std::vector<Answer> call_all(std::span<const Call> calls, Timeout timeout = {}) = 0;
  /// Unlocks without waiting for that, whatever timeout has passed or interrupt has come. Nothing that was
  /// done under the lock may still be on its way.
  virtual void let_go(LockName name) = 0;
  /// Sleeps between two calls. False if that ends early as a call would, by a timeout or an interrupt.
  [[nodiscard]] virtual bool pause(Duration time) = 0;
  /// Ends the calls now in progress, on any thread, as their timeouts would. Safe in a signal handler.
  virtual void interrupt() = 0;

  /// These return once the node's engine has been told, and need no other node.
  [[nodiscard]] virtual Outcome raise_era(Era era) = 0;
  [[nodiscard]] virtual std::optional<Era> era() = 0;
  [[nodiscard]] virtual Outcome join(const Membership& membership) = 0;
  [[nodiscard]] virtual std::optional<std::uint64_t> counter(std::string_view name) = 0;
  [[nodiscard]] virtual std::optional<RankReport> report(std::uint32_t attempt, std::uint32_t rank) = 0;
};

}  // namespace fdsm
