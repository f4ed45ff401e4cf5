#include "harness/usage.h"

#include <sys/stat.h>

#include <ctime>
#include <fstream>
#include <map>
#include <set>
#include <string>
#include <utility>

namespace fdsm::bench {
namespace {

std::string first_word_of(const std::filesystem::path& file) {
  std::string word;
  std::ifstream{file} >> word;
  return word;
}

/// A node's share of the rings between it and its neighbours, whose files it does not keep open.
std::uint64_t ring_bytes(const std::filesystem::path& process) {
  std::ifstream mappings{process / "smaps"};
  std::uint64_t total = 0;
  bool ring = false;
  for (std::string word; mappings >> word;) {
    if (word == "/memfd:fdsm-ring") ring = true;
    if (std::uint64_t kibibytes = 0; word == "Pss:" && std::exchange(ring, false) && mappings >> kibibytes)
      total += kibibytes * 1024;
  }
  return total;
}

}  // namespace

std::uint64_t cpu_ns(pid_t process) {
  clockid_t clock{};
  timespec used{};
  if (process <= 0 || clock_getcpuclockid(process, &clock) != 0 || clock_gettime(clock, &used) != 0) return 0;
  return static_cast<std::uint64_t>(used.tv_sec) * 1'000'000'000 + used.tv_nsec;
}

std::uint64_t cpu_ns(const std::vector<pid_t>& processes) {
  std::uint64_t total = 0;
  for (const pid_t process : processes) total += cpu_ns(process);
  return total;
}

void NodeMemory::merge(const NodeMemory& other) {
  bytes = std::max(bytes, other.bytes);
  overhead = std::max(overhead, other.overhead);
}

NodeMemory memory_of(pid_t node) {
  const std::filesystem::path folder = "/proc/" + std::to_string(node);
  std::ifstream status{folder / "status"};
  std::map<std::string, std::uint64_t> kibibytes{{"VmHWM:", 0}, {"VmRSS:", 0}, {"RssShmem:", 0}};
  for (std::string word; status >> word;) {
    if (kibibytes.contains(word)) status >> kibibytes[word];
  }
  // A node's resident size leaves out the pages that it holds and has not touched itself.
  std::uint64_t shared = 0;
  std::uint64_t pages = 0;
  std::set<ino_t> counted;  // A file may be open more than once.
  std::error_code unreadable;
  for (const auto& entry : std::filesystem::directory_iterator{folder / "fd", unreadable}) {
    const std::string name = std::filesystem::read_symlink(entry, unreadable).string();
    struct stat file{};
    if (!name.starts_with("/memfd:") || ::stat(entry.path().c_str(), &file) != 0) continue;
    if (!counted.insert(file.st_ino).second) continue;
    const auto size = static_cast<std::uint64_t>(file.st_blocks) * 512;
    shared += size;
    if (name.starts_with("/memfd:fdsm-block")) pages = size;
  }
  shared += ring_bytes(folder);
  const std::uint64_t bytes =
      std::max(kibibytes["VmHWM:"] * 1024, (kibibytes["VmRSS:"] - kibibytes["RssShmem:"]) * 1024 + shared);
  return {bytes, bytes - std::min(bytes, pages + pages / 10)};
}

pid_t node_process(const std::filesystem::path& node_folder) {
  pid_t process = 0;
  std::ifstream{node_folder / "pid"} >> process;
  return cpu_ns(process) > 0 ? process : 0;
}

std::vector<pid_t> node_processes(const std::filesystem::path& cluster_folder) {
  std::vector<pid_t> processes;
  std::error_code unreadable;
  for (const auto& entry : std::filesystem::directory_iterator{cluster_folder, unreadable}) {
    if (!entry.path().filename().string().starts_with("node-")) continue;
    if (const pid_t process = node_process(entry.path())) processes.push_back(process);
  }
  return processes;
}

std::uint64_t machine_wide_key(const std::filesystem::path& path) {
  // Machines cloned from one running image share a boot id.
  return std::hash<std::string>{}(first_word_of("/proc/sys/kernel/random/boot_id") +
                                  first_word_of("/proc/sys/kernel/hostname") + path.string());
}

}  // namespace fdsm::bench
