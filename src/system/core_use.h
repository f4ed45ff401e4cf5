// Tells the load on some of a machine's cores from that on the others, which other jobs may have.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <charconv>
#include <chrono>
#include <string_view>

#include "system/cores.h"
#include "system/fd.h"

namespace fdsm {

/// The kernel counts runnable threads only for the whole machine, but idle time for each core.
class CoreUse {
 public:
  using Time = std::chrono::nanoseconds;

  /// Sums over the lines of /proc/stat.
  struct Idleness {
    struct Part {
      double cores = 0;
      double ticks = 0;
    };
    Part own;
    Part others;

    void add(std::string_view line, const Cores& own_cores) {
      if (line.size() < 4 || !line.starts_with("cpu") || line[3] == ' ') return;
      // The core's number; then its time for users, nice ones and the system, idle, and idle with I/O under
      // way.
      std::array<std::uint64_t, 6> fields{};
      const char* at = line.data() + 2;
      for (std::uint64_t& field : fields)
        at = at == line.end() ? at : std::from_chars(at + 1, line.end(), field).ptr;
      Part& part = fields[0] < own_cores.size() && own_cores[fields[0]] ? own : others;
      ++part.cores;
      part.ticks += static_cast<double>(fields[4] + fields[5]);
    }
  };

  explicit CoreUse(const Cores& own) : own_(own) {}

  /// How many of the machine's `runnable` threads want our cores. It errs on the high side.
  [[nodiscard]] double own_part(double runnable, Time now) {
    if (!has_all_ && !looking_.test_and_set(std::memory_order_acquire)) {
      // On full cores, hundreds of processes may be looking.
      if (now - looked_at_ >= (compared_ && most_here_ == unknown ? 4 : 1) * window) note(read(), now);
      looking_.clear(std::memory_order_release);
    }
    return has_all_ ? runnable : std::clamp<double>(runnable - busy_elsewhere_, 1, most_here_);
  }

  void note(const Idleness& idleness, Time now) {
    const double ticks = static_cast<double>((now - looked_at_).count()) / Time{tick}.count();
    compared_ = last_.own.cores != 0 && now - looked_at_ < 20 * window;
    const double idle = compared_ ? (idleness.own.ticks - last_.own.ticks) / ticks : 0;
    const double idle_elsewhere = (idleness.others.ticks - last_.others.ticks) / ticks;
    // Cores that are seldom idle may have any number of threads waiting. The one more is the caller.
    most_here_ = idle >= 1 ? std::max(idleness.own.cores - idle, 0.0) + 1 : unknown;
    busy_elsewhere_ = compared_ ? std::max(idleness.others.cores - idle_elsewhere, 0.0) : 0;
    has_all_ = idleness.own.cores != 0 && idleness.others.cores == 0;
    last_ = idleness;
    looked_at_ = now;
  }

 private:
  static constexpr std::chrono::milliseconds tick{10};
  static constexpr Time window = 4 * tick;
  static constexpr double unknown = 1e9;

  // It allocates nothing, since a signal handler may be waiting.
  [[nodiscard]] Idleness read() const {
    const Fd file{::open("/proc/stat", O_RDONLY | O_CLOEXEC)};
    Idleness idleness;
    std::array<char, 1024> buffer{};
    for (std::string_view rest;;) {
      const std::size_t kept = rest.size();
      std::char_traits<char>::move(buffer.data(), rest.data(), kept);  // NOLINT(*-data-usage)
      const ssize_t got = ::read(file.get(), buffer.data() + kept, buffer.size() - kept);
      if (got <= 0) break;
      rest = {buffer.data(), kept + static_cast<std::size_t>(got)};
      for (std::size_t end = 0; (end = rest.find('\n')) != std::string_view::npos;
           rest.remove_prefix(end + 1))
        idleness.add(rest.substr(0, end), own_);
      if (!std::string_view{"cpu"}.starts_with(rest.substr(0, 3))) break;
    }
    return idleness;
  }

  const Cores own_;
  std::atomic<bool> has_all_ = false;
  std::atomic<double> most_here_ = unknown;
  std::atomic<double> busy_elsewhere_ = 0;

  std::atomic_flag looking_;  ///< Guards the rest.
  Idleness last_;
  Time looked_at_{};
  bool compared_ = false;
};

}  // namespace fdsm
