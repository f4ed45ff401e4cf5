#include "programs/roaming.h"

#include "programs/job_record.h"
#include "world/cluster.h"

namespace fdsm::sim {

Task roam(Process& process, std::uint64_t& loads) {
  constexpr int loads_a_store = 64;
  Cluster& cluster = process.machine().cluster();
  const std::uint64_t pages = cluster.layout().block_pages();
  const PageId own{pages / cluster.size() * raw(process.machine().id()) + 1};
  co_await learn_era(process);
  for (;;) {
    co_await process.touch(own, Access::write);
    process.store({own, 0}, loads);
    for (int load = 0; load < loads_a_store; ++load) {
      co_await process.touch(PageId{cluster.world().random.below(pages)}, Access::read);
      ++loads;
      co_await process.sleep(1ms);
    }
  }
}

}  // namespace fdsm::sim
