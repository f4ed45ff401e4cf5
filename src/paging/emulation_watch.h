// Finds the emulated atomics whose bytes another node changes between their load and their store.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "channel/emulation.h"
#include "channel/region.h"
#include "paging/userfault.h"

namespace fdsm {

class EmulationWatch {
 public:
  /// With the bytes that each had, unless there are too many.
  using Departures = boost::unordered_flat_map<PageId, std::unique_ptr<PageBytes>>;

  [[nodiscard]] Result<> create();
  /// It holds the Emulation.
  [[nodiscard]] int file() const { return file_.get(); }

  /// While the pages are still in `block`. A section may yet begin and load from them.
  [[nodiscard]] Departures before_departure(std::span<const PageId> pages, const Region& block);
  /// Once no process can load from them.
  void note(Departures departures);
  [[nodiscard]] bool is_sections_store(const Fault& fault);
  /// Whether it is such a store, to bytes that have changed while their page was away. It now has `bytes`.
  [[nodiscard]] bool loses_update(const Fault& fault, const PageBytes& bytes);

 private:
  /// The thread that is in a section, or zero.
  int follow();

  Fd file_;
  Region region_;
  Emulation::Section section_;
  Departures departed_;
};

}  // namespace fdsm
