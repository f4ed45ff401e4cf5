// The socket at which programs find their node.
#pragma once

#include <functional>

#include "core/types.h"
#include "system/poller.h"

namespace fdsm {

/// Lets in processes of this user and of root.
class ProgramListener {
 public:
  using Admit = std::function<Result<>(Fd socket, int pid)>;
  using Warn = std::function<void(std::string)>;

  ProgramListener(Poller& poller, Admit admit, Warn warn)
      : poller_(poller), admit_(std::move(admit)), warn_(std::move(warn)) {}
  ~ProgramListener();
  ProgramListener(const ProgramListener&) = delete;
  ProgramListener& operator=(const ProgramListener&) = delete;

  /// Replaces a file that is already there.
  [[nodiscard]] Result<> open(const std::string& path);
  /// Call it before each poll, and by next_timeout().
  void tend();
  [[nodiscard]] Time next_timeout() const { return accept_again_; }

 private:
  void accept();
  [[nodiscard]] Result<> admit_if_trusted(Fd socket);

  Poller& poller_;
  Admit admit_;
  Warn warn_;
  std::string path_;
  Fd socket_;
  Fd spare_;  ///< Its number takes a caller off the queue when no other is free.
  Time accept_again_ = never;
};

}  // namespace fdsm
