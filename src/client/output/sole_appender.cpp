#include "client/output/sole_appender.h"

#include <charconv>
#include <set>

#include "client/arrays/array_locks.h"
#include "client/attachment.h"
#include "client/output/file_bytes.h"
#include "client/output/file_systems.h"
#include "client/output/flushing.h"
#include "client/output/kept_paths.h"
#include "job/participant.h"

namespace fdsm {
namespace {

struct Noted {
  enum State : std::uint8_t { vacant, taken, full };
  std::atomic<State> state;
  std::array<char, 1024> path;
};
/// Further files between two checkpoints are not checked.
constinit std::array<Noted, 64> noted{};
constinit std::atomic<bool> watches{false};

bool may_collide(Attachment& self, const std::filesystem::path& path) {
  if (!self.place->in_job || self.place->ranks == 1) return false;
  struct statfs status{};
  ::statfs(path.parent_path().c_str(), &status);
  const FileSystem system = FileSystem::of(status);
  const bool may_be_exported = system.is_local && ::access("/proc/fs/nfsd/exports", F_OK) == 0;
  return !system.appends_at_once || may_be_exported || flushing::has_foreign_units();
}

}  // namespace

void watch_appends(Attachment& self, const std::filesystem::path& prefix) {
  if (may_collide(self, prefix)) watches = true;
}

void note_append(int descriptor) {
  if (!watches) return;
  std::array<char, 40> link{"/proc/thread-self/fd/"};
  std::to_chars(link.data() + std::strlen(link.data()), &link.back(), descriptor);
  decltype(Noted::path) path{};
  const bool is_named = ::readlink(link.data(), path.data(), path.size() - 1) > 0;
  const KeptPath* const kept = is_named ? KeptPath::keeper_of(path.data()) : nullptr;
  const auto has_it = [&](const Noted& one) { return one.state == Noted::full && one.path == path; };
  if (kept == nullptr || !kept->is_prefix() || std::ranges::any_of(noted, has_it)) return;
  for (Noted& one : noted) {
    if (auto state = Noted::vacant; !one.state.compare_exchange_strong(state, Noted::taken)) continue;
    one.path = path;
    one.state = Noted::full;
    return;
  }
}

arrays::Checked<void> check_noted_appends(Attachment& self) {
  static thread_local std::set<std::string> checked;
  for (Noted& one : noted) {
    if (one.state != Noted::full) continue;
    const std::string path = one.path.data();
    if (!checked.contains(path) && ::access(path.c_str(), F_OK) == 0) {
      ARRAYS_TRY(check_sole_appender(self, path));
      checked.insert(path);
    }
    one.state = Noted::vacant;
  }
  return {};
}

arrays::Checked<void> check_sole_appender(Attachment& self, const std::filesystem::path& path) {
  const auto ticket = job::Ticket::from_environment();
  if (!ticket || !may_collide(self, path)) return {};
  const bool is_by_rank = flushing::has_foreign_units();

  // The stored form, in .NAME.fdsm-host. The file system's own locks may not cross hosts.
  struct Keeper {
    ClusterName cluster;
    std::uint64_t attempt = 0;
    std::uint64_t host = 0;
    std::uint64_t rank = 0;
  };
  const Keeper own{self.link->cluster_name(), ticket->attempt,
                   this_boot() ^ self.link->neighbourhood().machine, ticket->rank};
  constexpr std::uint32_t lock = 2048;
  ARRAYS_TRY(ArrayLocks::take(*self.link, lock));
  const AtExit unlock{[&] { (void)Caller{*self.link, {}}.make(call::Unlock{{LockSpace::control, lock}}); }};
  const std::filesystem::path note = beside(path, ".fdsm-host");
  const Fd file{::open(note.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600)};
  const auto text = file ? read_at(file.get(), 0, sizeof own) : std::nullopt;
  const auto first = from_stored<Keeper>(text.value_or(""));
  if (!first || first->cluster != own.cluster || first->attempt != own.attempt) {
    if (text && write_at(file.get(), 0, stored(own)) && ::fdatasync(file.get()) == 0) return {};
    return arrays::refuse(fail_errno("cannot write " + note.string()).value().message);
  }
  if (is_by_rank ? first->rank == own.rank : first->host == own.host) return {};
  return arrays::refuse(path.string() + " is kept by rank " + std::to_string(first->rank) +
                        (is_by_rank
                             ? " too, and only gfortran's units can append to one file together"
                             : " on another host, and hosts that append to one file on this file system "
                               "may overwrite each other's lines") +
                        "; give each rank a file of its own, or keep it only in the one rank that writes it");
}

}  // namespace fdsm
