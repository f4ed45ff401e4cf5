// How far a long transfer has come: one changing line on a terminal, and a line now and then in a log.
#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include <chrono>

#include "config/units.h"

namespace fdsm::cli {

class Progress {
 public:
  Progress(std::string activity, std::uint64_t total_bytes, bool quiet)
      : activity_(std::move(activity)), total_(static_cast<double>(total_bytes)), quiet_(quiet) {}
  Progress(const Progress&) = delete;
  Progress& operator=(const Progress&) = delete;
  ~Progress() {
    if (terminal_ && shown_ != start_) std::fputs("\r\x1b[K", stderr);
  }

  void operator()(std::uint64_t bytes) {
    using namespace std::chrono_literals;
    done_ += static_cast<double>(bytes);
    const auto now = Clock::now();
    if (quiet_ || now - shown_ < (terminal_ ? 100ms : 5000ms)) return;
    shown_ = now;
    fmt::print(stderr, "{}{}: {:.0f}%, {} of {}, {}/s, {:.0f} s to go{}", terminal_ ? "\r\x1b[K" : "",
               activity_, 100 * done_ / total_, approximate_size(done_), approximate_size(total_),
               approximate_size(done_ / seconds()), seconds() * (total_ - done_) / done_,
               terminal_ ? "" : "\n");
  }

  /// Such as "1.0 GiB in 2.1 s".
  [[nodiscard]] std::string outcome() const {
    return fmt::format("{} in {:.1f} s", approximate_size(done_), seconds());
  }

 private:
  using Clock = std::chrono::steady_clock;
  [[nodiscard]] double seconds() const {
    return std::chrono::duration<double>(Clock::now() - start_).count();
  }

  std::string activity_;
  double total_;
  double done_ = 0;
  bool quiet_;
  bool terminal_ = ::isatty(STDERR_FILENO) == 1;
  Clock::time_point start_ = Clock::now();
  Clock::time_point shown_ = start_;
};

}  // namespace fdsm::cli
