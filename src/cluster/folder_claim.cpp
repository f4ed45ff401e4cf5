#include "cluster/folder_claim.h"

#include <thread>

#include "launch/story.h"
#include "system/clock.h"

namespace fdsm::launch {
namespace {

// For hosts to start their nodes. A notice that outlasts it was left by a command that was killed.
constexpr Duration time_to_use_claim = std::chrono::seconds{10};
constexpr Duration claim_interval = std::chrono::milliseconds{100};

void withdraw_notice(const std::filesystem::path& notice, const std::string& text) {
  if (read_file(notice) == text) ::unlink(notice.c_str());
}

}  // namespace

// The lock decides wherever it reaches other hosts. The notice is for file systems where it does not.
Result<std::shared_ptr<FolderClaim>> FolderClaim::announce(const ClusterFolder& folder, std::uint32_t move) {
  const std::filesystem::path notice = folder.root / "claim", lock = folder.root / "claim.lock";
  FDSM_TRY(check_own_folder(folder.root));
  Fd file{::open(lock.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600)};
  if (!file) return fail_to_lock(lock);
  const std::string own = fmt::format("{}\n", move);
  // A host whose disk is full must still start.
  if (!read_file(notice)) (void)write_private_file(notice, own, IfExists::keep);
  const std::string first = read_file(notice).value_or(own);
  if (first == own) return std::make_shared<FolderClaim>(notice, own, std::move(file));

  say("other hosts have claimed the cluster in {}; waiting to see whether they run it", folder.root.string());
  for (const Time due = boot_time() + time_to_use_claim; boot_time() < due && read_file(notice) == first;)
    std::this_thread::sleep_for(claim_interval);
  withdraw_notice(notice, first);
  return nullptr;
}

FolderClaim::~FolderClaim() { withdraw_notice(notice_, text_); }

bool FolderClaim::exclude_others() const {
  const struct flock alone{.l_type = F_WRLCK, .l_whence = SEEK_SET};
  return ::fcntl(lock_.get(), F_SETLK, &alone) == 0;
}

void FolderClaim::hold() const {
  const struct flock shared{.l_type = F_RDLCK, .l_whence = SEEK_SET};
  ::fcntl(lock_.get(), F_SETLKW, &shared);
}

}  // namespace fdsm::launch
