#include "cluster/identity.h"

#include <fmt/format.h>
#include <openssl/hmac.h>

#include <cstring>
#include <map>
#include <random>

#include "storage/store.h"
#include "transport/observer.h"
#include "wire/greeting.h"

namespace fdsm::launch {
namespace {

constexpr std::uint64_t drawn_bits = 0xffff'ffff;
constexpr Duration answer_patience = std::chrono::seconds{2};

struct Poll {
  std::map<std::uint64_t, std::vector<NodeReport>> hosts_by_id;
  std::string refusal;  ///< Of some node with another key or other settings.
};

Result<Poll> ask_for_ids(ClusterConfig config, const std::vector<NodeId>& hosts, const ClusterKey& key) {
  config.id = wire::any_cluster;
  const auto reports = observe(config, key, {}, answer_patience,
                               [&](NodeId node) { return std::ranges::count(hosts, node) != 0; });
  FDSM_TRY(reports);
  Poll poll;
  for (const NodeId host : hosts) {
    const Result<NodeReport>& report = (*reports)[raw(host)];
    if (report) {
      poll.hosts_by_id[report->cluster].push_back(*report);
    } else if (report.error().code == 0) {
      poll.refusal = fmt::format("{} is running, but {}", config.name(host), report.error().message);
    }
  }
  return poll;
}

auto most_common(const Poll& poll) {
  return *std::ranges::max_element(poll.hosts_by_id, {},
                                   [](const auto& entry) { return entry.second.size(); });
}

/// From the last name to the root.
std::vector<std::string> names_upwards(const std::filesystem::path& folder) {
  std::vector<std::string> names{folder.begin(), folder.end()};
  std::erase(names, "");
  std::ranges::reverse(names);
  return names;
}

/// Hosts need not give their folders the same path, but as far as the others agree, so must this one.
bool is_named_like(const std::filesystem::path& folder, const std::vector<NodeReport>& others) {
  std::vector<std::string> shared = names_upwards(others.front().folder);
  for (const NodeReport& other : others)
    shared.erase(std::ranges::mismatch(shared, names_upwards(other.folder)).in1, shared.end());
  return others.size() == 1 || std::ranges::mismatch(shared, names_upwards(folder)).in1 == shared.end();
}

/// The next job on the same hosts has the same plan, and the last one's nodes may be slow to stop.
std::string doubt_about(const std::vector<NodeReport>& running, const Site& site) {
  const NodeReport& one = running.front();
  const bool has_its_own = !storage::is_blank(ClusterFolder{one.folder}.data(site.nodes.front())) &&
                           names_upwards(one.folder) != names_upwards(site.folder.root);
  if (has_its_own || !is_named_like(site.folder.root, running)) {
    return fmt::format(
        "other hosts still run the cluster of {}; to join that one, give the same --dir, or copy its "
        "cluster.toml to this folder",
        one.folder);
  }
  if (2 * running.size() < working_hosts(site.config).size() && one.edition == site.config.edition())
    return "too few hosts run a cluster for this one to join it";
  return "";
}

}  // namespace

std::uint64_t plan_of(ClusterConfig config, const ClusterKey& key) {
  config.id = 1;
  const std::string text = "fdsm cluster\n" + to_toml(config);
  std::array<unsigned char, 32> digest{};
  HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
       reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data(), nullptr);
  std::uint64_t id = 0;
  std::memcpy(&id, digest.data(), sizeof id);
  return id | drawn_bits;
}

bool same_plan(std::uint64_t id, std::uint64_t other) { return (id | drawn_bits) == (other | drawn_bits); }

std::uint64_t redrawn(std::uint64_t id) {
  std::random_device random;
  return (id & ~drawn_bits) | std::uniform_int_distribution<std::uint64_t>{1, drawn_bits - 1}(random);
}

Result<Sighting> running_cluster(const Site& site, const ClusterKey& key) {
  const ClusterConfig& config = site.config;
  auto poll = ask_for_ids(config, working_hosts(config), key);
  FDSM_TRY(poll);
  if (poll->hosts_by_id.contains(config.id)) return Sighting{config.id};
  if (std::erase_if(poll->hosts_by_id,
                    [&](const auto& entry) { return !same_plan(entry.first, config.id); }) != 0) {
    poll->refusal =
        "the listed hosts run a cluster that was formatted with another host list or other options";
  }
  if (!poll->hosts_by_id.empty()) {
    const auto [id, running] = most_common(*poll);
    std::string doubt = doubt_about(running, site);
    return doubt.empty() ? Sighting{id} : Sighting{.doubt = std::move(doubt)};
  }
  if (poll->refusal.empty()) return Sighting{};
  return fail(poll->refusal +
              "; use the command and key that formatted it, with --slots for as many nodes as each host has, "
              "or choose another --port");
}

Result<> check_not_left_over(const ClusterFolder& folder, const ClusterConfig& config, NodeId self,
                             const ClusterKey& key) {
  const std::vector<NodeId> hosts = working_hosts(config);
  // Hundreds of hosts start at once, so each asks the others only if its neighbour gives it cause.
  const auto neighbour = std::ranges::upper_bound(hosts, self);
  auto poll = ask_for_ids(config, {neighbour == hosts.end() ? hosts.front() : *neighbour}, key);
  FDSM_TRY(poll);
  if (poll->hosts_by_id.empty() || poll->hosts_by_id.contains(config.id)) return {};
  poll = ask_for_ids(config, hosts, key);
  FDSM_TRY(poll);
  if (poll->hosts_by_id.empty()) return {};
  const auto [id, running] = most_common(*poll);
  if (id == config.id || 2 * running.size() <= hosts.size()) return {};
  return fail(fmt::format(
      "{} is left from cluster {:016x}, but most hosts run cluster {:016x}; give --dir the right folder, or "
      "an empty one, and this host catches up from the others",
      folder.root.string(), config.id, id));
}

}  // namespace fdsm::launch
