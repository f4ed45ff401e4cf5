#include "launch/job_writes.h"

#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/resource.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <optional>
#include <sstream>

#include "system/clock.h"
#include "system/files.h"

namespace fdsm::launch {
namespace {

namespace fs = std::filesystem;

// So that looking at hundreds of ranks takes no more than this share of a core.
constexpr int rest_per_look = 100;
constexpr std::uint64_t block_size = 512;
constexpr auto counting_file_systems =
    std::to_array<std::uint32_t>({EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, F2FS_SUPER_MAGIC,
                                  NFS_SUPER_MAGIC, OVERLAYFS_SUPER_MAGIC});

std::uint64_t bytes_of_reaped_children() {
  rusage usage{};
  ::getrusage(RUSAGE_CHILDREN, &usage);
  return static_cast<std::uint64_t>(usage.ru_oublock) * block_size;
}

/// With the children that it has reaped. Empty if it lives, and hides the count.
std::optional<std::uint64_t> bytes_of(const fs::path& process) {
  std::istringstream counts{read_file(process / "io").value_or("")};
  std::uint64_t count = 0;
  for (std::string name; counts >> name >> count;) {
    if (name == "write_bytes:") return count;
  }
  return read_file(process / "cmdline").value_or("").empty() ? std::optional<std::uint64_t>{0} : std::nullopt;
}

void add_children(const fs::path& process, std::vector<int>& pids) {
  std::error_code error;
  for (fs::directory_iterator thread{process / "task", error}; !error && thread != fs::directory_iterator{};
       thread.increment(error)) {
    std::istringstream children{read_file(thread->path() / "children").value_or("")};
    for (int child = 0; children >> child;) pids.push_back(child);
  }
}

std::optional<std::uint64_t> bytes_of_families(std::vector<int> pids) {
  std::uint64_t sum = 0;
  while (!pids.empty()) {
    const fs::path process = fmt::format("/proc/{}", pids.back());
    pids.pop_back();
    const auto bytes = bytes_of(process);
    if (!bytes) return std::nullopt;
    sum += *bytes;
    add_children(process, pids);
  }
  return sum;
}

}  // namespace

JobWrites::JobWrites(Ranks ranks) : ranks_(std::move(ranks)), bytes_(bytes_of_reaped_children()) {
  if (::access("/proc/thread-self/children", R_OK) != 0) ranks_ = {};
}

bool JobWrites::prepare(const std::string& path) {
  // Opening a named pipe would wake its writer.
  if (std::error_code ignored; !fs::is_regular_file(path, ignored)) return false;
  const Fd file{::open(path.c_str(), O_RDONLY | O_CLOEXEC)};
  struct statfs system{};
  return ::fstatfs(file.get(), &system) == 0 &&
         std::ranges::count(counting_file_systems, static_cast<std::uint32_t>(system.f_type)) != 0 &&
         ::fdatasync(file.get()) == 0;
}

void JobWrites::look_if_due() {
  if (boot_time() >= next_look_) look();
}

bool JobWrites::possible_since(FileTime time) {
  look();
  return last_write_ >= time;
}

void JobWrites::look() {
  const Time began = boot_time();
  auto bytes = ranks_ ? bytes_of_families(ranks_()) : std::nullopt;
  if (bytes) *bytes += bytes_of_reaped_children();
  // The sum falls when a process is orphaned, and that may hide a write.
  if (bytes != bytes_) last_write_ = FileTime::clock::now();
  bytes_ = bytes.value_or(bytes_);
  next_look_ = began + rest_per_look * (boot_time() - began);
}

}  // namespace fdsm::launch
