// Keeps a job's InputNote, from what the ranks on rank zero's host report. See job/opened_files.h.
#pragma once

#include <memory>
#include <vector>

#include "launch/inputs/input_note.h"

namespace fdsm::launch {

class InputWatch {
 public:
  /// With an empty path it does nothing.
  explicit InputWatch(std::filesystem::path note) : note_(std::move(note)) {}
  /// Waits briefly for files that are still being read.
  ~InputWatch();
  InputWatch(const InputWatch&) = delete;
  InputWatch& operator=(const InputWatch&) = delete;

  /// See InputNote::changed_file.
  [[nodiscard]] std::string changed_file(std::uint64_t job_id, std::span<const std::string> may_change);
  /// Before ranks start. The files that the job has read count as they are now. Returns what to add to the
  /// ranks' environment.
  [[nodiscard]] std::vector<std::string> follow(std::uint64_t job_id);

 private:
  class Collector;

  std::filesystem::path note_;
  std::shared_ptr<Collector> collector_;
};

}  // namespace fdsm::launch
