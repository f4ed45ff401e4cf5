#include "config/config_watch.h"

#include <fmt/format.h>

#include <map>
#include <utility>

namespace fdsm {

Result<> check_change(const ClusterConfig& running, const ClusterConfig& wanted) {
  if (wanted.hosts.size() < running.hosts.size())
    return fail("hosts were removed; set retired = true instead");
  ClusterConfig others = wanted;
  others.hosts = running.hosts;
  // Another host that shares the folder may have set these for its own nodes. Ours take them up at their next
  // start.
  others.memory_limit = running.memory_limit;
  others.tuning = running.tuning;
  if (to_toml(others) != to_toml(running)) return fail("only the host list can change while nodes run");
  std::map<std::pair<std::string_view, std::uint16_t>, std::size_t> numbers;
  for (std::size_t node = 0; node < running.hosts.size(); ++node)
    numbers[{running.hosts[node].address, running.hosts[node].port}] = node;
  for (std::size_t node = 0; node < wanted.hosts.size(); ++node) {
    const auto before = numbers.find({wanted.hosts[node].address, wanted.hosts[node].port});
    if (before != numbers.end() && before->second != node && !wanted.hosts[before->second].lost) {
      return fail(fmt::format("{} would become node {}; new hosts go at the end of the list",
                              running.name(static_cast<NodeId>(before->second)), node));
    }
  }
  for (std::size_t node = 0; node < running.hosts.size(); ++node) {
    const HostConfig &before = running.hosts[node], &after = wanted.hosts[node];
    if (before.address != after.address || before.port != after.port)
      return fail("an address or a port can change only while all nodes are down");
  }
  if (wanted.founders_grouping() != running.founders_grouping()) {
    return fail("which founders share a domain or an address is fixed at formatting");
  }
  return {};
}

ConfigWatch::ConfigWatch(ClusterFolder folder)
    : folder_(std::move(folder)), thread_([this](const std::stop_token& stop) { watch(stop); }) {}

void ConfigWatch::reread() {
  const std::lock_guard lock{mutex_};
  asked_ = true;
  wake_.notify_one();
}

std::optional<Result<ClusterConfig>> ConfigWatch::take() {
  const std::lock_guard lock{mutex_};
  return std::exchange(fresh_, std::nullopt);
}

void ConfigWatch::watch(const std::stop_token& stop) {
  // The first look always reads the file, because it may have changed since the node read it.
  std::optional<std::filesystem::file_time_type> seen;
  std::unique_lock lock{mutex_};
  while (true) {
    const bool asked =
        wake_.wait_for(lock, stop, std::chrono::seconds{1}, [this] { return std::exchange(asked_, false); });
    if (stop.stop_requested()) return;
    lock.unlock();
    std::error_code ignored;  // A missing file has a time of its own, and loading it reports the cause.
    const auto written = std::filesystem::last_write_time(folder_.description(), ignored);
    std::optional<Result<ClusterConfig>> loaded;
    if (std::exchange(seen, written) != written || asked) loaded = load_cluster(folder_);
    lock.lock();
    if (loaded) fresh_ = std::move(loaded);
  }
}

}  // namespace fdsm
