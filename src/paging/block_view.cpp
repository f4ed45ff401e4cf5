#include "paging/block_view.h"

#include <sys/mman.h>

namespace fdsm {

Result<> BlockView::open(int file, std::uint64_t bytes, bool intolerable) {
  auto region = Region::map_privately(file, bytes);
  FDSM_TRY(region);
  region_ = std::move(*region);
  auto holes = Userfault::catch_holes(region_);
  open_ = holes || !intolerable;
  if (holes) holes_ = std::move(*holes);
  if (open_) ++sequence_;
  return {};
}

void BlockView::serve() {
  static constexpr PageBytes zeros{};
  const std::scoped_lock lock{mutex_};
  for (std::vector<Fault> faults; holes_.read_faults(faults) == Tampering::none && !faults.empty();) {
    sequence_ |= 1;
    for (const Fault& fault : faults) {
      if (holes_.copy({fault.page}, zeros.data(), Access::write) == 1) {
        stand_ins_.push_back(fault.page);
      } else {
        holes_.wake({fault.page});
      }
    }
  }
}

void BlockView::close() {
  if (fd() < 0) return;
  {
    const std::scoped_lock lock{mutex_};
    open_ = false;
    sequence_ |= 1;
  }
  // Reads that have begun must neither wait for ever nor reach the file.
  std::ignore = ::mmap(region_.data(), region_.size(), PROT_READ,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED | MAP_NORESERVE, -1, 0);
  serve();
}

void BlockView::drop_stand_ins() const {
  const std::unique_lock lock{mutex_, std::try_to_lock};
  if (!lock || !open_ || sequence_ % 2 == 0) return;
  const auto drop = [&](PageId page) {
    return ::madvise(region_.data() + raw(page) * page_size, page_size, MADV_DONTNEED) == 0;
  };
  std::erase_if(stand_ins_, drop);
  if (stand_ins_.empty()) {
    ++sequence_;
  } else {
    ::munlock(region_.data(), region_.size());  // After mlockall the kernel refuses.
  }
}

}  // namespace fdsm
