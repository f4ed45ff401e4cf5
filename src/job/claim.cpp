#include "job/claim.h"

#define XXH_INLINE_ALL
#include <fcntl.h>
#include <sys/mman.h>
#include <xxhash.h>

#include <thread>

#include "core/types.h"
#include "system/clock.h"
#include "system/fd.h"

namespace fdsm {
namespace {

using namespace std::chrono_literals;

constexpr off_t bytes_for_name = off_t{1} << 30;
constexpr Duration patience = 2s;  ///< For the processes of a job that has just been killed.

flock range(short type, off_t from, off_t until) {
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = from, .l_len = until - from, .l_pid = 0};
}

bool is_locked(const Fd& claims, off_t from, off_t until) {
  flock asked = range(F_WRLCK, from, until);
  return from < until && ::fcntl(claims.get(), F_OFD_GETLK, &asked) == 0 && asked.l_type != F_UNLCK;
}

}  // namespace

// Each name has a range in an empty file of its folder, and each work shares a lock on one byte of that.
Result<> claim_file(const std::filesystem::path& path, std::uint64_t work) {
  const std::filesystem::path list = path.parent_path() / ".fdsm-kept";
  const Fd claims{::open(list.c_str(), O_RDONLY | O_CREAT | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, 0644)};
  // In a folder that users share, as on a file system with no locks, only the note can tell.
  if (!claims) return errno == EACCES ? Result<>{} : fail_errno("cannot open " + list.string());
  const std::string name = path.filename();
  const off_t first = static_cast<std::uint32_t>(XXH3_64bits(name.data(), name.size())) * bytes_for_name;
  const off_t own = first + static_cast<off_t>(work % bytes_for_name);
  for (const Time until = boot_time() + patience;; std::this_thread::sleep_for(10ms + work % 10'000 * 1us)) {
    flock claim = range(F_RDLCK, own, own + 1);
    ::fcntl(claims.get(), F_OFD_SETLK, &claim);
    if (!is_locked(claims, first, own) && !is_locked(claims, own + 1, first + bytes_for_name)) break;
    claim.l_type = F_UNLCK;
    ::fcntl(claims.get(), F_OFD_SETLK, &claim);
    if (boot_time() >= until) {
      return fail(path.string() +
                  " is kept by another job that is running, and a restart of either would cut off the "
                  "other's output; give each job a file of its own");
    }
  }
  // A mapping holds the lock as a descriptor would, and the program may need all of those.
  void* const holder = ::mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE, claims.get(), 0);
  if (holder != MAP_FAILED) ::madvise(holder, 1, MADV_DONTFORK);
  return {};
}

}  // namespace fdsm
