// Keeps a process from using mapped pages after its node's deadline. A plain load runs no code, so each
// thread has a kernel timer whose signal stops it first, even if the whole process was paused when the time
// came.
#pragma once

#include "client/connection/node_link.h"
#include "client/guard/hearing.h"
#include "client/guard/sleepers.h"

namespace fdsm {

/// A library thread moves the timers on as the deadline rises, so a healthy program sees no signal.
///
/// Unless every new thread is known to get its timer before it runs, one more timer sends SIGKILL at the
/// deadline. It is called off while all threads are seen to be parked, so only a process that is itself
/// paused dies of it. A process has one guard at a time.
class Guard {
 public:
  /// Waits for a deadline that lies ahead, for as long as `keep_waiting` says.
  [[nodiscard]] static Result<std::unique_ptr<Guard>> start(const NodeLink& link, int userfault,
                                                            bool sees_new_threads,
                                                            const std::function<bool()>& keep_waiting);
  Guard(const Guard&) = delete;
  Guard& operator=(const Guard&) = delete;
  /// Unmap the block first.
  ~Guard();

 private:
  Guard(const NodeLink& link, int userfault, bool sees_new_threads);

  void run();
  /// Returns when to look again.
  Time follow_deadline();
  void look_for_escapes(Time now);
  void hear_stragglers();
  void call_off_kill_if_parked();

  const NodeLink& link_;
  Duration margin_;
  bool always_kills_;
  bool kills_ = false;
  bool deaf_ = false;  ///< Some thread cannot be parked.
  bool warned_ = false;
  bool has_timers_ = false;
  const Time created_at_ = boot_time();
  Time running_until_{};
  Time scanned_at_{};
  Time next_hearing_{};
  Time heard_stall_of_{};
  Time next_look_{};  ///< At the threads that stood out in a scan.
  bool has_sleepers_ = false;
  Hearing hearing_;
  Sleepers sleepers_;
  Fd stop_;
  std::array<FileMark, 2> files_;
  std::atomic<bool> stopping_{false};
  std::atomic<bool> started_{false};
  LibraryThread thread_;
};

}  // namespace fdsm
