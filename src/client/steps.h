// A process's side of fdsm_step: whether a step is to take a checkpoint.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "core/cadence.h"
#include "system/clock.h"

namespace fdsm {

struct Attachment;

/// Leaves it where the node finds it, for `fdsm job`.
void show_step(const Attachment& self, std::uint64_t step);

class Steps {
 public:
  enum class Asker : std::uint8_t { program, step };

  /// Each call counts as a step, since numbers may repeat. But fdsm_step keeps to what the program was told,
  /// which may not have prepared. Returns a code of the C API.
  [[nodiscard]] int decide(Attachment& self, std::uint64_t step, Asker asker, bool& due);
  /// For the rest of the process's life, and through any handle.
  static void rule_out_memory() { memory_ruled_out_ = true; }
  [[nodiscard]] static bool may_be_in_memory() { return !memory_ruled_out_; }
  /// After any that has succeeded.
  void note_checkpoint(Time began);
  /// Of fdsm_step. Few programs look at its code, so one that keeps going on after refusals is ended.
  void note_refusal();

 private:
  enum class Stage : std::uint8_t { undecided, meeting, ordinary, due };

  [[nodiscard]] int ask_node(Attachment& self, std::uint64_t step);

  std::mutex mutex_;
  Stage stage_ = Stage::undecided;
  std::uint64_t step_ = 0;
  std::optional<std::uint64_t> told_ordinary_;
  static inline std::atomic<bool> memory_ruled_out_{false};
  std::atomic<std::uint64_t> refusals_{0};  ///< Since the last checkpoint.

  // Outside a job. Nothing records such a process's failures, so its first step is due.
  Cadence cadence_;
  Time attached_at_ = boot_time();
  std::optional<Time> saved_at_;
};

}  // namespace fdsm
