// What a file system promises to hosts that share a file.
#pragma once

#include <linux/magic.h>
#include <sys/statfs.h>

#include <cstdint>

namespace fdsm {

struct FileSystem {
  bool is_local = false;            ///< Every process that reaches it here has the same cache.
  bool appends_at_once = false;     ///< O_APPEND finds the file's true end.
  bool flock_is_byte_lock = false;  ///< Of all bytes, so the two kinds of lock exclude each other.

  /// One that is not known, or could not be asked, promises nothing.
  [[nodiscard]] static FileSystem of(const struct statfs& system) {
    switch (static_cast<std::uint32_t>(system.f_type)) {
      case EXT4_SUPER_MAGIC:
      case XFS_SUPER_MAGIC:
      case BTRFS_SUPER_MAGIC:
      case F2FS_SUPER_MAGIC:
      case TMPFS_MAGIC:
      case RAMFS_MAGIC:
      case OVERLAYFS_SUPER_MAGIC:
      case 0x2fc12fc1:  // ZFS
        return {.is_local = true, .appends_at_once = true};
      case 0x0bd00bd0:  // Lustre
        return {.appends_at_once = true, .flock_is_byte_lock = true};
      case 0x47504653:  // GPFS
      case 0x01161970:  // GFS2
        return {.appends_at_once = true};
      case NFS_SUPER_MAGIC:
        return {.flock_is_byte_lock = true};
      default:
        return {};
    }
  }
};

}  // namespace fdsm
