#include "rehearsal/confinement.h"

#include <linux/landlock.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <algorithm>

#include "system/files.h"

namespace fdsm::rehearsal {
namespace {

// Older headers lack these two.
constexpr std::uint64_t may_move = 1U << 13U;
constexpr std::uint64_t may_truncate = 1U << 14U;
constexpr std::uint64_t may_change_file = LANDLOCK_ACCESS_FS_WRITE_FILE | may_truncate;
constexpr std::uint64_t may_change_all = may_change_file | may_move | LANDLOCK_ACCESS_FS_REMOVE_DIR |
                                         LANDLOCK_ACCESS_FS_REMOVE_FILE | LANDLOCK_ACCESS_FS_MAKE_CHAR |
                                         LANDLOCK_ACCESS_FS_MAKE_DIR | LANDLOCK_ACCESS_FS_MAKE_REG |
                                         LANDLOCK_ACCESS_FS_MAKE_SOCK | LANDLOCK_ACCESS_FS_MAKE_FIFO |
                                         LANDLOCK_ACCESS_FS_MAKE_BLOCK | LANDLOCK_ACCESS_FS_MAKE_SYM;

}  // namespace

Result<Confinement> Confinement::to(std::vector<std::string> writable) {
  Confinement confinement;
  if (std::ranges::count(writable, "/") != 0) return confinement;
  // The first version forbids every move between folders, and the second cannot forbid a truncation.
  if (::syscall(SYS_landlock_create_ruleset, nullptr, 0, LANDLOCK_CREATE_RULESET_VERSION) < 3) {
    return fail(
        "only Landlock, of Linux 6.2 or later, can keep a rehearsal from writing to your own files, and it "
        "is "
        "not to be had here. If all of the job's output has relative paths within the working folder, give "
        "--may-write /");
  }
  const landlock_ruleset_attr handled{.handled_access_fs = may_change_all};
  confinement.rules_.reset(
      static_cast<int>(::syscall(SYS_landlock_create_ruleset, &handled, sizeof handled, 0)));
  if (!confinement.rules_) return fail_errno("cannot confine the rehearsal");
  writable.insert(writable.end(), {"/dev", "/proc"});
  for (const std::string& path : writable) {
    const Fd place{::open(path.c_str(), O_PATH | O_CLOEXEC)};
    if (!place) return fail_errno("cannot open " + path);
    const landlock_path_beneath_attr rule{
        .allowed_access = std::filesystem::is_directory(path) ? may_change_all : may_change_file,
        .parent_fd = place.get()};
    if (::syscall(SYS_landlock_add_rule, confinement.rules_.get(), LANDLOCK_RULE_PATH_BENEATH, &rule, 0) != 0)
      return fail_errno("cannot let the rehearsal write to " + path);
  }
  return confinement;
}

Result<> Confinement::enter() const {
  if (rules_ && (::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 ||
                 ::syscall(SYS_landlock_restrict_self, rules_.get(), 0) != 0))
    return fail_errno("cannot confine the rehearsal");
  return {};
}

}  // namespace fdsm::rehearsal
