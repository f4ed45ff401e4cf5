#include "cluster/host_changes.h"

#include <fmt/format.h>

#include <csignal>
#include <thread>

#include "cluster/site.h"
#include "launch/processes/process.h"
#include "system/clock.h"
#include "system/files.h"
#include "transport/observer.h"

namespace fdsm::launch {
namespace {

using namespace std::chrono_literals;
using Nodes = std::vector<NodeId>;

/// Until they have read the new list, nodes call a cluster healthy that still depends on a retired one.
Result<> inform_local_nodes(const ClusterFolder& folder, const ClusterConfig& config) {
  const auto key = load_key(folder.key());
  FDSM_TRY(key);
  std::vector<bool> running(config.hosts.size());
  for (std::size_t i = 0; i < running.size(); ++i) {
    const auto process = Process::find(running_pid(folder, static_cast<NodeId>(i)));
    if (process) process->signal(SIGHUP);
    running[i] = process && !process->stopped();
  }
  for (const Time deadline = boot_time() + 10s; boot_time() < deadline; std::this_thread::sleep_for(20ms)) {
    const auto reports =
        observe(config, *key, {}, 2s, [&](NodeId node) -> bool { return running[raw(node)]; });
    FDSM_TRY(reports);
    const auto behind = [&](const Result<NodeReport>& report) {
      return report && report->edition < config.edition();
    };
    if (std::ranges::none_of(*reports, behind)) return {};
  }
  return fail(folder.description().string() +
              " was changed, but some nodes have not taken it up; see their logs");
}

Result<Nodes> edit_description(const ClusterFolder& folder,
                               const std::function<Result<Nodes>(ClusterConfig&)>& edit) {
  FDSM_TRY(load_cluster(folder));
  const auto turn = lock_description(folder);
  FDSM_TRY(turn);
  auto config = load_cluster(folder);
  FDSM_TRY(config);
  auto nodes = edit(*config);
  FDSM_TRY(nodes);
  FDSM_TRY(save_cluster(folder, *config));
  FDSM_TRY(inform_local_nodes(folder, *config));
  return nodes;
}

Result<> append_nodes(const ClusterFolder& folder, ClusterConfig& config, const ListedHost& host,
                      Nodes& added) {
  unsigned port = config.hosts.front().port - 1U;
  for (const HostConfig& node : config.hosts) {
    if (node.address == host.name) port = std::max<unsigned>(port, node.port);
  }
  if (port + host.slots > UINT16_MAX) return fail(host.name + " has run out of ports");
  for (unsigned slot = 0; slot < host.slots; ++slot) {
    added.push_back(static_cast<NodeId>(config.hosts.size()));
    // Its records could outrank the real ones, as when the rest of the folder was put back from a backup.
    if (!storage::is_blank(folder.data(added.back()))) {
      return fail(fmt::format("{} is left from a node that this cluster.toml does not list; remove it first",
                              folder.node(added.back()).string()));
    }
    config.hosts.push_back(
        {.address = host.name, .port = static_cast<std::uint16_t>(++port), .domain = host.domain});
  }
  return {};
}

}  // namespace

Result<Fd> lock_description(const ClusterFolder& folder) {
  FDSM_TRY(check_own_folder(folder.root));
  Fd turn{::open((folder.root / "cluster.lock").c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600)};
  if (!turn || ::lockf(turn.get(), F_LOCK, 0) != 0) return fail_to_lock(folder.root);
  return turn;
}

Result<Nodes> add_hosts(const ClusterFolder& folder, const HostList& hosts) {
  return edit_description(folder, [&](ClusterConfig& config) -> Result<Nodes> {
    Nodes added;
    // The command may be given once on each host, also where they share the folder.
    for (ListedHost host : hosts) {
      const auto present = std::ranges::count_if(config.hosts, [&](const HostConfig& node) {
        return node.address == host.name && takes_ranks(node);
      });
      host.slots -= std::min(host.slots, static_cast<unsigned>(present));
      FDSM_TRY(append_nodes(folder, config, host, added));
    }
    return added;
  });
}

Result<Nodes> add_local_nodes(const ClusterFolder& folder, unsigned count) {
  return edit_description(folder, [&](ClusterConfig& config) -> Result<Nodes> {
    if (nodes_beside(config, NodeId{}).size() != config.hosts.size()) {
      return fail("this cluster spans several hosts, so name the host, as in n017:4, instead of giving -n");
    }
    Nodes added;
    FDSM_TRY(append_nodes(folder, config, {config.hosts.front().address, count}, added));
    return added;
  });
}

Result<Nodes> nodes_named(const ClusterConfig& config, const std::vector<std::string>& names) {
  Nodes named;
  for (const std::string& name : names) {
    const std::size_t before = named.size();
    for (std::size_t i = 0; i < config.hosts.size(); ++i) {
      if (name != std::to_string(i) && name != config.hosts[i].address) continue;
      named.push_back(static_cast<NodeId>(i));
    }
    if (named.size() == before) {
      return fail(fmt::format("\"{}\" is neither a host of this cluster nor a node number from 0 to {}", name,
                              config.hosts.size() - 1));
    }
  }
  return named;
}

Result<Nodes> mark_nodes(const ClusterFolder& folder, const std::vector<std::string>& names,
                         bool HostConfig::* mark) {
  return edit_description(folder, [&](ClusterConfig& config) -> Result<Nodes> {
    auto marked = nodes_named(config, names);
    FDSM_TRY(marked);
    for (const NodeId node : *marked) {
      config.hosts[raw(node)].*mark = true;
      if (config.hosts[raw(node)].lost && running_pid(folder, node) != 0) {
        return fail(fmt::format("node {} is running, so it is not lost; retire it instead", raw(node)));
      }
    }
    return marked;
  });
}

}  // namespace fdsm::launch
