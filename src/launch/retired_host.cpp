#include "launch/retired_host.h"

#include "launch/link.h"
#include "system/clock.h"

namespace fdsm::launch {
namespace {

// Failures stop a cluster for a lease or two. After this many, the other hosts have gone.
constexpr int leases_without_service = 10;

}  // namespace

void keep_until_relieved(Supervisor& supervisor, Duration patience) {
  const ClusterConfig& config = supervisor.site().config;
  Link link{supervisor};
  for (Time deadline = boot_time() + patience; boot_time() < deadline;) {
    const std::uint64_t seen = supervisor.wakeup().count();
    const Situation now = supervisor.situation();
    if (now.stop_signal != 0 || !now.failure.empty()) return;
    Connection* const node = link.get();
    const Answer answer = node != nullptr ? node->call(call::Survey{}, call_timeout_for(config)) : Answer{};
    if (const auto* health = std::get_if<Health>(&answer.report)) {
      if (is_healthy(*health)) return;
      if (health->serving != 0) deadline = boot_time() + leases_without_service * config.lease;
    }
    supervisor.wakeup().await(seen, config.lease / 4);
  }
}

}  // namespace fdsm::launch
