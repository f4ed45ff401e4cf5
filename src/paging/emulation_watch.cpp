#include "paging/emulation_watch.h"

#include <cstring>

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

EmulationWatch::Departures EmulationWatch::before_departure(std::span<const PageId> pages,
                                                            const Region& block) {
  constexpr std::size_t most_kept = 4096;
  Departures departures;
  if (follow() == 0 && section_.number == 0) return departures;
  for (const PageId page : pages) {
    auto& kept = departures[page];
    if (departed_.size() + departures.size() <= most_kept)
      kept = std::make_unique<PageBytes>(reinterpret_cast<const PageBytes*>(block.data())[raw(page)]);
  }
  return departures;
}

void EmulationWatch::note(Departures departures) {
  if (follow() != 0) departed_.merge(departures);
}

bool EmulationWatch::is_sections_store(const Fault& fault) {
  return fault.access == Access::write && follow() == fault.thread;
}

bool EmulationWatch::loses_update(const Fault& fault, const PageBytes& bytes) {
  if (!is_sections_store(fault)) return false;
  const auto departed = departed_.find(fault.page);
  if (departed == departed_.end()) return false;
  // The kernel does not tell how wide the store is. It may begin a complex number.
  const std::size_t width = fault.offset % 16 == 0 ? 16 : 8 - fault.offset % 8;
  return !departed->second ||
         std::memcmp(&(*departed->second)[fault.offset], &bytes[fault.offset], width) != 0;
}

}  // namespace fdsm
