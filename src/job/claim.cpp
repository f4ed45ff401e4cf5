#include "job/claim.h"

#define XXH_INLINE_ALL
#include <fcntl.h>
#include <sys/mman.h>
#include <xxhash.h>

#include <optional>
#include <thread>

#include "core/types.h"
#include "system/clock.h"
#include "system/hidden_files.h"

namespace fdsm {
namespace {

namespace fs = std::filesystem;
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

/// Each name has a range in an empty file of its folder, and each work shares a lock on one byte of that.
struct Range {
  Range(std::string_view name, std::uint64_t work)
      : first(static_cast<std::uint32_t>(XXH3_64bits(name.data(), name.size())) * bytes_for_name),
        own(first + static_cast<off_t>(work % bytes_for_name)) {}

  [[nodiscard]] bool is_others(const Fd& claims) const {
    return is_locked(claims, first, own) || is_locked(claims, own + 1, first + bytes_for_name);
  }
  void lock(const Fd& claims, short type) const {
    flock claim = range(type, own, own + 1);
    ::fcntl(claims.get(), F_OFD_SETLK, &claim);
  }

  off_t first;
  off_t own;
};

Fd open_claims(const fs::path& folder, int flags = 0) {
  return Fd{
      ::open((folder / ".fdsm-kept").c_str(), flags | O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, 0644)};
}

/// The anchor of a prefix that covers this one, and that another work has claimed.
std::optional<fs::path> find_cover(const fs::path& anchor, std::uint64_t work) {
  for (fs::path path = name_of_anchor(anchor); path.has_relative_path(); path = path.parent_path()) {
    const Fd claims = open_claims(path.parent_path());
    const std::string name = path.filename();
    for (std::size_t length = 1; claims && length <= name.size() + 1; ++length) {
      fs::path cover = anchor_of_prefix(path.parent_path() / (name + "/").substr(0, length));
      if (Range{cover.filename().native(), work}.is_others(claims)) return cover;
    }
  }
  return std::nullopt;
}

/// Until `find_rival` finds no anchor.
Result<> await_no_rival(std::uint64_t work, const auto& find_rival) {
  for (const Time until = boot_time() + patience;; std::this_thread::sleep_for(10ms + work % 10'000 * 1us)) {
    const std::optional<fs::path> rival = find_rival();
    if (!rival) return {};
    if (boot_time() >= until) {
      return fail(name_of_anchor(*rival) + (name_of_anchor(*rival) == *rival ? "" : "*") +
                  " is kept by another job that is running, and a restart of either would cut off the "
                  "other's output; give each job files of its own");
    }
  }
}

}  // namespace

Result<> check_unclaimed(const fs::path& anchor, std::uint64_t work) {
  const Fd claims = open_claims(anchor.parent_path());
  return await_no_rival(work, [&] {
    return Range{anchor.filename().native(), work}.is_others(claims) ? std::optional{anchor} : std::nullopt;
  });
}

Result<> claim_file(const fs::path& anchor, std::uint64_t work) {
  const Fd claims = open_claims(anchor.parent_path(), O_CREAT);
  // In a folder that users share, as on a file system with no locks, only the note can tell.
  if (!claims && errno != EACCES)
    return fail_errno("cannot open .fdsm-kept in " + anchor.parent_path().string());
  const Range own{anchor.filename().native(), work};
  FDSM_TRY(await_no_rival(work, [&] {
    own.lock(claims, F_RDLCK);
    auto rival = own.is_others(claims) ? anchor : find_cover(anchor, work);
    if (rival) own.lock(claims, F_UNLCK);
    return rival;
  }));
  // A mapping holds the lock as a descriptor would, and the program may need all of those.
  void* const holder = ::mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE, claims.get(), 0);
  if (holder != MAP_FAILED) ::madvise(holder, 1, MADV_DONTFORK);
  return {};
}

}  // namespace fdsm
