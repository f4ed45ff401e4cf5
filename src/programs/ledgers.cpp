#include "programs/ledgers.h"

#include <fcntl.h>
#include <sys/mman.h>

namespace fdsm {

std::shared_ptr<LedgerFile> Ledgers::open(Fd file) {
  // The node must not fault on a file that is too short.
  const int seals = ::fcntl(file.get(), F_GET_SEALS);
  if (seals < 0 || (seals & F_SEAL_SHRINK) == 0 || ::lseek(file.get(), 0, SEEK_END) < off_t{sizeof(Ledger)})
    return nullptr;
  auto region = Region::map(file.get(), sizeof(Ledger), PROT_READ | PROT_WRITE);
  return region ? std::make_shared<LedgerFile>(LedgerFile{std::move(file), std::move(*region)}) : nullptr;
}

void Ledgers::note_store(const Program& program) {
  program.channel().has_stored = true;
  if (program.ledger) program.ledger->ledger().of(program.channel().own_pid).active = true;
}

void Ledgers::keep(const Program& program) {
  const int pid = program.process.pid();
  if (!program.ledger || pid == 0) return;
  if (const auto known = kept_.find(pid); known != kept_.end())
    return void(known->second.file = program.ledger);
  ProcessHandle process{pid};
  const auto exited = [this, pid](std::uint32_t) {
    poller_.forget(kept_.extract(pid).mapped().process.fd());
  };
  if (process.fd() >= 0 && poller_.watch(process.fd(), EPOLLIN, exited))
    kept_.emplace(pid, Kept{std::move(process), program.ledger});
}

const LedgerFile* Ledgers::kept_for(int pid) const {
  const auto kept = kept_.find(pid);
  return kept != kept_.end() ? kept->second.file.get() : nullptr;
}

}  // namespace fdsm
