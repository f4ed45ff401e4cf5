#include "client/output/sole_appender.h"

#include "client/arrays/array_locks.h"
#include "client/attachment.h"
#include "client/output/file_bytes.h"
#include "client/output/file_systems.h"
#include "client/output/flushing.h"
#include "job/participant.h"

namespace fdsm {

arrays::Checked<void> check_sole_appender(Attachment& self, const std::filesystem::path& path) {
  const auto ticket = job::Ticket::from_environment();
  if (!self.place->in_job || self.place->ranks == 1 || !ticket) return {};
  struct statfs status{};
  ::statfs(path.parent_path().c_str(), &status);
  const FileSystem system = FileSystem::of(status);
  const bool may_be_exported = system.is_local && ::access("/proc/fs/nfsd/exports", F_OK) == 0;
  const bool is_by_rank = flushing::has_foreign_units();
  if (system.appends_at_once && !may_be_exported && !is_by_rank) return {};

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
