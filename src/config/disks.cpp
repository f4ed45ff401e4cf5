#include "config/disks.h"

#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <sstream>

#include "system/files.h"

namespace fdsm {
namespace {

namespace fs = std::filesystem;

constexpr std::uint32_t fuse = 0x65735546;
// Most are not part of Linux, so its headers lack their numbers.
constexpr auto network_file_systems = std::to_array<std::pair<std::uint32_t, std::string_view>>({
    {NFS_SUPER_MAGIC, "NFS"},
    {0x0bd00bd0, "Lustre"},
    {0x47504653, "GPFS"},
    {0x19830326, "BeeGFS"},
    {0xaad7aaea, "PanFS"},
    {0x18031977, "WekaFS"},
    {0x20030528, "OrangeFS"},
    {0x00c36400, "Ceph"},
    {0xff534d42, "SMB"},
    {0xfe534d42, "SMB"},
    {0x5346414f, "AFS"},
    {0x6b414653, "AFS"},
    {0x01161970, "GFS2"},
    {0x7461636f, "OCFS2"},
    {V9FS_MAGIC, "9P"},
    {fuse, "FUSE"},
});

std::string this_machine() {
  return boost::trim_copy(read_file("/proc/sys/kernel/random/boot_id").value_or("this machine"));
}

/// What is mounted as that device, such as "/dev/sda1" or "filer:/home".
std::string mount_source(const std::string& device) {
  std::istringstream mounts{read_file("/proc/self/mountinfo").value_or("")};
  for (std::string line; std::getline(mounts, line);) {
    std::istringstream fields{line};
    std::string word;
    fields >> word >> word >> word;
    if (word != device) continue;
    while (fields >> word && word != "-") {
    }
    if (fields >> word >> word) return word;
  }
  return "";
}

bool is_ram_disk(const std::string& device) {
  std::error_code none;
  const std::string name = fs::read_symlink("/sys/dev/block/" + device, none).filename();
  return name.starts_with("ram") || name.starts_with("zram");
}

bool is_mount_point(const fs::path& folder) {
  struct stat inner{};
  struct stat outer{};
  return ::lstat(folder.c_str(), &inner) == 0 && ::stat(folder.parent_path().c_str(), &outer) == 0 &&
         inner.st_dev != outer.st_dev;
}

}  // namespace

Backing backing_of(const fs::path& path) {
  fs::path there = fs::absolute(path);
  struct stat status{};
  while (::stat(there.c_str(), &status) != 0 && there.has_relative_path()) there = there.parent_path();
  struct statfs system{};
  ::statfs(there.c_str(), &system);
  const auto type = static_cast<std::uint32_t>(system.f_type);
  const std::string device = fmt::format("{}:{}", major(status.st_dev), minor(status.st_dev));
  if (type == TMPFS_MAGIC || type == RAMFS_MAGIC || is_ram_disk(device))
    return {Backing::Kind::memory, this_machine()};

  for (const auto& [number, name] : network_file_systems) {
    if (number != type) continue;
    const std::string source = mount_source(device);
    if (type == fuse && source.starts_with("/dev/") && source != "/dev/fuse") break;
    return {Backing::Kind::network, fmt::format("{} {}", name, source.substr(0, source.find(":/")))};
  }
  return {Backing::Kind::local_disk, this_machine()};
}

Backing backing_of(const ClusterFolder& folder, const ClusterConfig& config, NodeId node) {
  if (config.durability == Durability::memory) return {Backing::Kind::memory, this_machine()};
  return backing_of(folder.data(node));
}

Result<> check_durable(const ClusterFolder& folder, const ClusterConfig& config, NodeId node) {
  if (config.durability == Durability::memory || !storage::is_blank(folder.data(node)) ||
      backing_of(folder.data(node)).kind != Backing::Kind::memory || is_mount_point(folder.data(node))) {
    return {};
  }
  return fail(fmt::format(
      "{} is in memory, so a reboot would lose what is saved there; give a --dir on a disk, or make the "
      "cluster with --durability memory",
      folder.root.string()));
}

}  // namespace fdsm
