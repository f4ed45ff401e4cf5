// The reads, writes and faults that were waiting on this node at one moment.
#pragma once

#include "coherence/page_table.h"

namespace fdsm {

class Backlog {
 public:
  Backlog(const Context& context, PageTable& table);

  /// Or half a lease has passed, since some may be waiting for a shard that is away.
  [[nodiscard]] bool is_served();

 private:
  [[nodiscard]] bool has_fault(const Demand& demand) const;

  const Context& context_;
  PageTable& table_;
  const Time since_;
  std::vector<std::pair<PageId, std::vector<CallId>>> waiting_;
};

}  // namespace fdsm
