#include "paging/table_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "channel/holdings.h"
#include "paging/userfault.h"
#include "system/mercy.h"

namespace fdsm {
namespace {

constexpr std::uint64_t changes_between_looks = 1024;
constexpr std::uint64_t least_excess = 2 << 20;

}  // namespace

Result<> share_memory(const char* name, std::uint64_t bytes, Fd& file, Region& region) {
  auto created = create_memory_file(name, bytes);
  FDSM_TRY(created);
  auto mapped = Region::map(created->get(), bytes, PROT_READ | PROT_WRITE);
  FDSM_TRY(mapped);
  file = std::move(*created);
  region = std::move(*mapped);
  return {};
}

Result<> TableFile::create(std::uint64_t pages) {
  FDSM_TRY(share_memory("fdsm-table", Holdings::bytes(pages), file_, region_));
  // A seal against writes would forbid this node's holes too.
  read_only_.reset(::open(("/proc/self/fd/" + std::to_string(file_.get())).c_str(), O_RDONLY | O_CLOEXEC));
  if (!read_only_) return fail_errno("cannot open the table of pages through /proc");
  return {};
}

std::uint64_t TableFile::bytes_in_memory() const {
  struct stat status{};
  return ::fstat(file_.get(), &status) == 0 ? static_cast<std::uint64_t>(status.st_blocks) * S_BLKSIZE : 0;
}

// A hole reads as zeros, so programs that look meanwhile see no change.
void TableFile::trim(std::uint64_t changes) {
  if (changes < looked_at_ + changes_between_looks) return;
  looked_at_ = changes;
  if (bytes_in_memory() < bytes_kept_ + bytes_kept_ / 4 + least_excess) return;
  static constexpr PageBytes all_absent{};
  const AtProgramsMercy waiting;
  for (const PageRun run : filled_runs(file_.get(), region_.size() / page_size)) {
    for (const PageId part : run.pages()) {
      const std::uint64_t offset = raw(part) * page_size;
      if (offset >= Holdings::bytes(0) && std::memcmp(data() + offset, all_absent.data(), page_size) == 0)
        ::fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
                    page_size);
    }
  }
  bytes_kept_ = bytes_in_memory();
}

}  // namespace fdsm
