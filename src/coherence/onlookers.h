// A load by a process that does not borrow holds its page up for a save, and with it every rank that needs
// the page. So such a process waits before it gets the same page again, however often it tries.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "coherence/page_table.h"

namespace fdsm {

class Onlookers {
 public:
  struct Fault {
    Time due{};
    PageId page{};
    ProcessId process{};
    auto operator<=>(const Fault&) const = default;
  };

  Onlookers(Context& context, PageTable& table) : context_(context), table_(table) {}

  void served(PageId page, Duration waited);
  /// If so, the fault comes back from take_due().
  [[nodiscard]] bool puts_off(ProcessId process, PageId page);
  [[nodiscard]] std::vector<Fault> take_due();

 private:
  Context& context_;
  PageTable& table_;
  boost::unordered_flat_map<PageId, Time> resting_;
  PageId last_served_{};
  PageId served_before_{};
  std::set<Fault> put_off_;
};

}  // namespace fdsm
