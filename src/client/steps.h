// A process's side of fdsm_step: whether a step is to take a checkpoint.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <vector>

#include "core/cadence.h"
#include "system/clock.h"

namespace fdsm {

struct Attachment;

class Steps {
 public:
  enum class Asker : std::uint8_t { program, step };

  /// Each call counts as a step, since numbers may repeat. But fdsm_step keeps to what the program was told,
  /// which may not have prepared. Returns a code of the C API.
  [[nodiscard]] int decide(Attachment& self, std::uint64_t step, Asker asker, bool& due);
  /// After any that has succeeded.
  void note_checkpoint(Time began);
  /// fdsm_step. Few programs look at its code, so one that keeps going on after refusals is ended.
  [[nodiscard]] int take(Attachment& self, std::uint64_t step);

  /// The process's locks, on all its handles. The count may be too low, since the node has the last word at a
  /// checkpoint.
  static void note_lock();
  static void note_unlock();
  static void forget_locks();

 private:
  enum class Stage : std::uint8_t { undecided, meeting, ordinary, due };

  [[nodiscard]] int try_to_take(Attachment& self, std::uint64_t step);
  [[nodiscard]] int count(Attachment& self, std::uint64_t step, Asker asker, bool& due);
  [[nodiscard]] int ask_node(Attachment& self, std::uint64_t step);

  std::mutex mutex_;
  Stage stage_ = Stage::undecided;
  std::uint64_t step_ = 0;
  std::optional<std::uint64_t> told_ordinary_;

  // Only for the thread that takes steps.
  std::optional<std::uint64_t> last_taken_;
  bool tried_again_ = false;
  bool numbers_repeat_ = false;             ///< Then nothing tells a second try from the next step.
  std::optional<std::uint64_t> refused_;    ///< The last call, if it was.
  std::atomic<std::uint64_t> refusals_{0};  ///< Since the last checkpoint, and not made good.
  std::vector<std::uint64_t> uncounted_;    ///< Steps that were refused for a lock.

  // Outside a job. Nothing records such a process's failures, so its first step is due.
  Cadence cadence_;
  Time attached_at_ = boot_time();
  std::optional<Time> saved_at_;
};

}  // namespace fdsm
