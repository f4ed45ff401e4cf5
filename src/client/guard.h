// Keeps a process from using mapped pages after its node's deadline. A plain load runs no code, so each
// thread has a kernel timer whose signal stops it first, even if the whole process was paused when the time
// came.
#pragma once

#include <thread>

#include "client/node_link.h"

namespace fdsm {

/// A library thread moves the timers on as the deadline rises, so a healthy program sees no signal.
///
/// Unless every new thread is known to get its timer before it runs, one more timer sends SIGKILL at the
/// deadline. It is called off while all threads are seen to be parked, so only a process that is itself
/// paused dies of it. A process has one guard at a time.
class Guard {
 public:
  /// Waits for a deadline that lies ahead, for as long as `keep_waiting` says.
  [[nodiscard]] static Result<std::unique_ptr<Guard>> start(const NodeLink& link, bool sees_new_threads,
                                                            const std::function<bool()>& keep_waiting);
  Guard(const Guard&) = delete;
  Guard& operator=(const Guard&) = delete;
  /// Unmap the block first.
  ~Guard();

 private:
  Guard(const NodeLink& link, bool sees_new_threads);

  void run();
  /// Returns when to look again.
  Time follow_deadline();
  void look_for_escapes(Time now);
  void call_off_kill_if_parked();

  const NodeLink& link_;
  Duration margin_;
  bool always_kills_;
  bool kills_ = false;
  bool deaf_ = false;  ///< Some thread cannot be parked.
  bool warned_ = false;
  bool has_timers_ = false;
  Time running_until_{};
  Time scanned_at_{};
  Time next_hearing_{};
  Fd stop_;
  std::atomic<bool> started_{false};
  std::thread thread_;
};

}  // namespace fdsm
