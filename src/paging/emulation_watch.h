// Finds the emulated atomics whose page leaves the node between their load and their store.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "channel/emulation.h"
#include "channel/region.h"
#include "paging/userfault.h"

namespace fdsm {

class EmulationWatch {
 public:
  [[nodiscard]] Result<> create();
  /// It holds the Emulation.
  [[nodiscard]] int file() const { return file_.get(); }

  /// Once no process can load from them. False if no section is open.
  bool note_departures(std::span<const PageId> pages);
  /// Whether it is a section's store to a page that has left since the section began, or that was imported.
  [[nodiscard]] bool may_lose_update(const Fault& fault, bool was_imported);

 private:
  /// The thread that is in a section, or zero.
  int follow();

  Fd file_;
  Region region_;
  Emulation::Section section_;
  boost::unordered_flat_set<PageId> departed_;
};

}  // namespace fdsm
