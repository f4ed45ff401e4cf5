// How busy this process's cores are, for those who would rather spin than sleep.
#pragma once

#include <atomic>
#include <charconv>
#include <optional>
#include <sstream>

#include "system/core_use.h"
#include "system/files.h"

namespace fdsm {

[[nodiscard]] inline int allowed_cores() { return std::max(static_cast<int>(own_cores().count()), 1); }

/// Those, within the cgroup's quota.
[[nodiscard]] inline double usable_cores() {
  const double cores = allowed_cores();
  std::istringstream limit{read_file("/sys/fs/cgroup/cpu.max").value_or("")};
  double quota = 0;
  double period = 0;
  return limit >> quota >> period && period > 0 ? std::min(cores, quota / period) : cores;
}

/// The machine's memory, or the lowest limit of this process's cgroups, as Slurm and containers set.
[[nodiscard]] inline std::uint64_t usable_memory(const std::filesystem::path& root = "/") {
  auto bytes = static_cast<std::uint64_t>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
  std::istringstream groups{read_file(root / "proc/self/cgroup").value_or("")};
  for (std::string id, kind, group;
       std::getline(groups, id, ':') && std::getline(groups, kind, ':') && std::getline(groups, group);) {
    if (!kind.empty() && kind != "memory") continue;
    std::filesystem::path folder = root / "sys/fs/cgroup" / kind;
    for (const std::filesystem::path& part : std::filesystem::path{group}) {
      folder /= part.relative_path();
      std::istringstream text{
          read_file(folder / (kind.empty() ? "memory.max" : "memory.limit_in_bytes")).value_or("")};
      if (std::uint64_t limit = 0; text >> limit) bytes = std::min(bytes, limit);
    }
  }
  return bytes;
}

/// From /proc/loadavg, the "3" of "0.10 0.20 0.30 3/456 789": threads that are running or want to, this one
/// included.
[[nodiscard]] inline std::optional<int> runnable_threads(int load_file) {
  std::array<char, 128> buffer{};
  const ssize_t size = ::pread(load_file, buffer.data(), buffer.size(), 0);
  std::string_view text{buffer.data(), static_cast<std::size_t>(std::max<ssize_t>(size, 0))};
  text = text.substr(0, text.find('/'));
  text.remove_prefix(text.rfind(' ') + 1);
  int count = 0;
  if (std::from_chars(text.begin(), text.end(), count).ec != std::errc{}) return {};
  return count;
}

/// Threads that want one of the processors that this process had at first, for each of those, as of a moment
/// ago.
[[nodiscard]] inline double crowding(std::chrono::nanoseconds now) {
  using namespace std::chrono_literals;
  static const double cores = usable_cores();
  static CoreUse use{own_cores()};
  static std::atomic<std::chrono::nanoseconds> stale_at{};
  static std::atomic<double> runnable{0};
  auto due = stale_at.load(std::memory_order_relaxed);
  // With cold caches a look costs as much as a packet, and hundreds of processes may be looking.
  const auto pause = runnable > 2 * cores ? 50ms : runnable > cores ? 20ms : 2ms;
  if (now >= due && stale_at.compare_exchange_strong(due, now + pause)) {
    const Fd file{::open("/proc/loadavg", O_RDONLY | O_CLOEXEC)};
    const double sample = use.own_part(runnable_threads(file.get()).value_or(cores + 1), now);
    // Quick to stop and slow to resume: threads that all resumed at once would crowd the cores again.
    // What it saw long ago says nothing.
    runnable = now - due > 20ms ? sample : std::max(sample, (3 * runnable + sample) / 4);
  }
  return runnable.load(std::memory_order_relaxed) / cores;
}

/// For polling in the hope of work.
[[nodiscard]] inline bool cores_are_free(std::chrono::nanoseconds now) { return crowding(now) <= 0.75; }
/// For polling when work is known to be near, and others wait for it.
[[nodiscard]] inline bool a_core_can_be_had(std::chrono::nanoseconds now) { return crowding(now) <= 1; }

}  // namespace fdsm
