#include "cluster/bring_up.h"

#include <thread>

#include "cluster/spreading.h"
#include "cluster/succession.h"
#include "job/presence.h"
#include "launch/link.h"
#include "launch/processes/nodes.h"
#include "launch/story.h"

namespace fdsm::launch {
namespace {

// A keeper serves before it has synced a shard's first opening, but no survey counts it until then.
bool keepers_are_settling(Connection& connection, call::Survey share, bool founded, Timeout timeout) {
  const Answer answer = connection.call(share, timeout);
  const auto* health = std::get_if<Health>(&answer.report);
  return health != nullptr &&
         (health->crowded != 0 || (founded ? health->whole : health->serving) < health->shards);
}

}  // namespace

Result<> start_nodes(const Site& site, std::span<const NodeId> nodes, Duration patience) {
  const Time deadline = boot_time() + patience;
  auto poller = Poller::create();
  FDSM_TRY(poller);
  NodeGroup group{site, *poller, {.stay = true, .restart = false}};
  group.start(nodes);
  while (true) {
    const Duration pause = group.tend();
    if (group.failure()) return fail(*group.failure());
    const std::vector<NodeId> starting = group.in_state(NodeGroup::State::starting);
    if (starting.empty()) break;
    if (boot_time() > deadline) {
      return fail(fmt::format("node {} has not started after {}; see {}", raw(starting.front()),
                              format_duration(patience), site.folder.log(starting.front()).string()));
    }
    poller->poll(pause);
  }
  const std::vector<NodeId> down = group.in_state(NodeGroup::State::down);
  if (down.empty()) return {};
  return fail(fmt::format("node {} was stopped as soon as it started", raw(down.front())));
}

Result<> await_service(const Site& site, Duration patience) {
  const Time deadline = boot_time() + patience;
  const auto node = std::ranges::find_if(site.nodes, [&](NodeId one) { return is_awake(site.folder, one); });
  if (node == site.nodes.end()) return fail("no node of this host is running");
  const auto connection = Connection::attach(site.folder.socket(*node).c_str());
  if (!connection) return fail(last_error());

  // Were each of hundreds of hosts to ask after every shard, that would be the heaviest load of the day.
  const auto hosts = static_cast<std::uint32_t>(working_hosts(site.config).size());
  const call::Restore share{.part = site.position() % hosts, .parts = hosts};
  // Reading the job record spares the first program that.
  if (job::ask(*connection, share, time_until(deadline)) &&
      job::read_record(*connection, time_until(deadline))) {
    const Time limit = std::min(deadline, spreading_deadline(patience));
    while (boot_time() < limit && keepers_are_settling(*connection, {share.part, share.parts},
                                                       site.just_formatted, time_until(deadline)))
      std::this_thread::sleep_for(site.config.lease / 10);
    // No launcher stays to see its end.
    const Succession succession{site.notes, site.config};
    succession.release_origins();
    while (site.watches_succession() && boot_time() < deadline && connection->usable() &&
           !succession.has_ended(*connection, time_until(deadline)))
      std::this_thread::sleep_for(site.config.lease / 10);
    return {};
  }
  if (!connection->usable())
    return fail(fmt::format("{}; see {}", last_error(), site.folder.log(*node).string()));
  return fail(fmt::format(
      "the nodes run, but the cluster does not serve after {}; `fdsm status --dir {}` shows which "
      "nodes are missing",
      format_duration(patience), site.folder.root.string()));
}

}  // namespace fdsm::launch
