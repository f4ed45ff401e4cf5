#include "launch/retired_host.h"

#include "launch/link.h"
#include "launch/reports/deadlock_check.h"
#include "launch/story.h"
#include "system/clock.h"

namespace fdsm::launch {
namespace {

// Failures stop shards for a lease or two. After this many, the other hosts have gone. Some shards may serve
// all the same, if three retired hosts keep them.
constexpr int leases_without_service = 15;

std::uint64_t visits_to(const Site& site) {
  std::uint64_t most = 0;
  for (const auto& [node, report] : reports_from(site, site.nodes)) most = std::max(most, report.visits);
  return most;
}

}  // namespace

bool keep_until_relieved(Supervisor& supervisor, Duration patience) {
  const Site& site = supervisor.site();
  const ClusterConfig& config = site.config;
  const Duration grace = leases_without_service * config.lease;
  std::uint64_t known_visits = supervisor.situation().adopted.any() ? visits_to(site) : 0;
  say("{} is retired, so it takes no ranks. Its nodes run until their pages have moved", site.address());
  Link link{supervisor};
  Time out_of_patience = boot_time() + patience;
  for (Time deadline = out_of_patience; boot_time() < deadline;) {
    const std::uint64_t seen = supervisor.wakeup().count();
    const Situation now = supervisor.situation();
    if (now.stop_signal != 0 || !now.failure.empty()) return false;
    Connection* const node = link.get();
    const Answer answer = node != nullptr ? node->call(call::Survey{}, call_timeout_for(config)) : Answer{};
    if (const auto* health = std::get_if<Health>(&answer.report)) {
      if (is_healthy(*health)) return true;
      if (health->serving == health->shards) {
        deadline = boot_time() + grace;
        out_of_patience = boot_time() + patience;
      }
    }
    // On busy hosts some shard stands still for as long as seats are moving, and they need this one.
    if (boot_time() + grace / 2 > deadline && !reports_from(site, working_hosts(config)).empty())
      deadline = std::max(deadline, std::min(out_of_patience, boot_time() + grace));
    // The others may have come and gone between two looks.
    if (const std::uint64_t visits = visits_to(site);
        visits >= known_visits + quorum && reports_from(site, working_hosts(config)).empty()) {
      known_visits = visits;
      deadline = std::min(deadline, boot_time() + grace);
    }
    supervisor.wakeup().await(seen, config.lease / 4);
  }
  return false;
}

}  // namespace fdsm::launch
