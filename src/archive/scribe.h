// A thread of each host, which writes that host's parts of every copy.
#pragma once

#include <future>

#include "archive/board.h"

namespace fdsm::archive {

class Scribe {
 public:
  /// It reports at least this often while it has a task.
  static constexpr Duration between_reports = std::chrono::seconds{1};

  explicit Scribe(const Post& post);
  ~Scribe();
  Scribe(const Scribe&) = delete;
  Scribe& operator=(const Scribe&) = delete;

 private:
  struct Work;

  job::Tried<> attend(Connection& connection);
  void take_up(const Task& task);
  [[nodiscard]] Report look_at_work();
  void call_off();

  const Post& post_;
  Line line_{post_};
  std::uint64_t task_ = 0;
  std::size_t place_ = 0;
  std::shared_ptr<Work> work_;  ///< Until its end has been reported.
  std::future<Result<>> writing_;
  Report report_;
  std::atomic<bool> dismissed_ = false;
  std::future<void> thread_;
};

}  // namespace fdsm::archive
