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

struct Mount {
  std::string source;  ///< Such as "/dev/sda1" or "filer:/home".
  std::string options;

  [[nodiscard]] bool has(std::string_view option) const {
    return fmt::format(",{},", options).find(fmt::format(",{},", option)) != std::string::npos;
  }
};

Mount mount_of(const std::string& device) {
  std::istringstream mounts{read_file("/proc/self/mountinfo").value_or("")};
  for (std::string line; std::getline(mounts, line);) {
    std::istringstream fields{line};
    std::string word;
    fields >> word >> word >> word;
    if (word != device) continue;
    while (fields >> word && word != "-") {
    }
    if (Mount mount; fields >> word >> mount.source >> mount.options) return mount;
  }
  return {};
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

/// The type and device of the nearest folder on that path that exists.
std::pair<std::uint32_t, std::string> file_system_of(const fs::path& path) {
  fs::path there = fs::absolute(path);
  struct stat status{};
  while (::stat(there.c_str(), &status) != 0 && there.has_relative_path()) there = there.parent_path();
  struct statfs system{};
  ::statfs(there.c_str(), &system);
  return {static_cast<std::uint32_t>(system.f_type),
          fmt::format("{}:{}", major(status.st_dev), minor(status.st_dev))};
}

}  // namespace

Backing backing_of(const fs::path& path) {
  const auto [type, device] = file_system_of(path);
  if (type == TMPFS_MAGIC || type == RAMFS_MAGIC || is_ram_disk(device))
    return {Backing::Kind::memory, this_machine()};

  for (const auto& [number, name] : network_file_systems) {
    if (number != type) continue;
    const std::string source = mount_of(device).source;
    if (type == fuse && source.starts_with("/dev/") && source != "/dev/fuse") break;
    return {Backing::Kind::network, fmt::format("{} {}", name, source.substr(0, source.find(":/")))};
  }
  return {Backing::Kind::local_disk, this_machine()};
}

Backing backing_of(const ClusterFolder& folder, const ClusterConfig& config, NodeId node) {
  if (config.durability == Durability::memory) return {Backing::Kind::memory, this_machine()};
  return backing_of(folder.data(node));
}

bool locks_reach_all_hosts(const fs::path& path) {
  const Backing backing = backing_of(path);
  if (backing.kind != Backing::Kind::network) return true;
  const std::string kind = backing.holder.substr(0, backing.holder.find(' '));
  const Mount mount = mount_of(file_system_of(path).second);
  if (kind == "NFS") return mount.has("local_lock=none") && !mount.has("nolock");
  if (kind == "Lustre") return mount.has("flock");
  return kind == "GPFS" || kind == "Ceph";
}

bool names_reach_all_hosts_at_once(const fs::path& path) {
  const std::string holder = backing_of(path).holder;
  return holder.starts_with("Lustre ") || holder.starts_with("GFS2 ") || holder.starts_with("OCFS2 ");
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
