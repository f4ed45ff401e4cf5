// For a part of a checkpoint or restore, no section may begin. A thread that waits in fdsm_lock may hold a
// stream meanwhile, so the library must not wait for that. It borrows the stream, or comes back to it later.
#pragma once

#include <pthread.h>

#include <cstdio>
#include <functional>
#include <vector>

namespace fdsm::flushing {

/// Of a kept file that has been put back.
struct MovedDescriptor {
  int descriptor = -1;
  bool had_failed = false;  ///< Otherwise a stream's error is of a later write.
};

/// For the length of a call of fdsm_lock. It does not end while its thread's streams are borrowed.
class LockWaiter {
 public:
  explicit LockWaiter(pid_t id);
  LockWaiter(const LockWaiter&) = delete;
  LockWaiter& operator=(const LockWaiter&) = delete;
  ~LockWaiter();

 private:
  friend class ShutSections;
  const pid_t id_;
  const pthread_t thread_ = ::pthread_self();
  int borrowers_ = 0;
};

/// While it lives, sections wait for this thread.
class ShutSections {
 public:
  ShutSections();
  ShutSections(const ShutSections&) = delete;
  ShutSections& operator=(const ShutSections&) = delete;
  ~ShutSections();

  /// This thread's, or null.
  [[nodiscard]] static ShutSections* current();
  /// True if a mutex's holder waits in fdsm_lock. It then stays there for as long as this lives.
  [[nodiscard]] bool borrow(const pthread_mutex_t& mutex);
  [[nodiscard]] bool borrow(const FILE& file);

  /// The descriptors that reset_c_files() must be given once sections may begin.
  std::vector<MovedDescriptor> moved_descriptors;

 private:
  [[nodiscard]] bool borrow_from(const std::function<bool(const LockWaiter&)>& is_holder);

  std::vector<LockWaiter*> lenders_;
};

}  // namespace fdsm::flushing
