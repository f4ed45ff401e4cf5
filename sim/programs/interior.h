// The pages of a job that only one rank uses, as most of a real job's are. A checkpoint saves them in
// extents.
#pragma once

#include "world/cluster.h"

namespace fdsm::sim {

class Interior {
 public:
  /// Deals some of the block's pages that are not `taken` out to the ranks, in runs.
  Interior(Cluster& cluster, std::size_t ranks, const std::set<PageId>& taken);

  /// Checks that the rank's pages are those of the step before, and rewrites some.
  void leave_out(const std::set<PageId>& pages) {
    for (const PageId page : pages) ranks_.erase(page);
  }
  Task advance(Process& process, std::size_t rank, std::uint64_t step);
  /// A rank has been told that the checkpoint of that step is saved.
  void expect_saved(std::uint64_t step);
  Task audit(Process& auditor, std::uint64_t step);

 private:
  void expect(PageId page, const SharedBytes& found, std::uint64_t step);

  World& world_;
  const Witness& witness_;
  bool lingers_;  ///< Ranks compute on after their writes, and sometimes then write some pages again.
  std::map<PageId, std::size_t> ranks_;
};

}  // namespace fdsm::sim
