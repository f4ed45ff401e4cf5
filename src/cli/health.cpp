#include "cli/health.h"

#include <thread>

#include "cli/local_node.h"
#include "cluster/succession.h"
#include "core/context.h"
#include "system/clock.h"

namespace fdsm::cli {
namespace {

using namespace std::chrono_literals;

Result<Health> survey_once(const ClusterFolder& folder, const ClusterConfig& config, std::size_t turn) {
  const auto connection = attach_locally(folder, config, turn);
  FDSM_TRY(connection);
  Answer answer = (*connection)->call(call::Survey{}, std::chrono::ceil<Timeout>(config.lease + 1s));
  if (auto* health = std::get_if<Health>(&answer.report)) {
    health->lists_differ = health->lists_differ || health->host_list != digest_of(config.core_hosts());
    return std::move(*health);
  }
  return fail(config.name((*connection)->node()) + " did not answer: " + last_error());
}

}  // namespace

Result<Health> survey(const ClusterFolder& folder, const ClusterConfig& config, Duration wait) {
  const Time deadline = boot_time() + wait;
  Duration pause = 5ms;
  for (std::size_t turn = 0;; ++turn) {
    auto health = survey_once(folder, config, turn);
    const bool healthy = health && is_healthy(*health);
    // The command that started the nodes may not have stayed to see that.
    if (healthy) launch::Succession{launch::notes_pointed_to(folder), config}.end();
    if (healthy || boot_time() >= deadline) return health;
    std::this_thread::sleep_for(pause);
    pause = std::min<Duration>(2 * pause, 100ms);
  }
}

}  // namespace fdsm::cli
