#include "paging/emulation_watch.h"

#include "paging/table_file.h"
#include "system/robust_mutex.h"

namespace fdsm {

Result<> EmulationWatch::create() {
  FDSM_TRY(share_memory("fdsm-emulation", page_size, file_, region_));
  make_robust(reinterpret_cast<Emulation*>(region_.data())->turn);
  return {};
}

int EmulationWatch::follow() {
  const Emulation::Section now = reinterpret_cast<Emulation*>(region_.data())->section;
  if (std::exchange(section_, now) != now) departed_.clear();
  return now.thread;
}

bool EmulationWatch::note_departures(std::span<const PageId> pages) {
  if (follow() == 0) return false;
  departed_.insert(pages.begin(), pages.end());
  return true;
}

bool EmulationWatch::may_lose_update(const Fault& fault, bool was_imported) {
  return fault.access == Access::write && follow() == fault.thread &&
         (was_imported || departed_.contains(fault.page));
}

}  // namespace fdsm
