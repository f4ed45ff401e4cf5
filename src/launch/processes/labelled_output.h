#pragma once

#include "system/poller.h"

namespace fdsm::launch {

/// Copies what is written to a pipe onto one of our descriptors, in whole lines that each start with a label.
class LabelledOutput {
 public:
  /// A write that fails leaves its errno in `error`.
  LabelledOutput(Poller& poller, std::string label, int target, int& error)
      : poller_(poller), label_(std::move(label)), target_(target), error_(error) {}
  /// Passes on what is left, and ends an unfinished line.
  ~LabelledOutput();
  LabelledOutput(const LabelledOutput&) = delete;
  LabelledOutput& operator=(const LabelledOutput&) = delete;

  /// Returns the end to write to.
  [[nodiscard]] Result<Fd> open();

 private:
  /// False if there was nothing to read.
  bool pump();
  void close();
  void emit(std::string_view lines) const;

  Poller& poller_;
  std::string label_;
  int target_;
  int& error_;
  Fd outlet_;
  std::string unfinished_;
};

}  // namespace fdsm::launch
