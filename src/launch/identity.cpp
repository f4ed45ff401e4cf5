#include "launch/identity.h"

#include <fmt/format.h>
#include <openssl/hmac.h>

#include <cstring>
#include <map>
#include <random>

#include "launch/site.h"
#include "transport/observer.h"
#include "wire/greeting.h"

namespace fdsm::launch {
namespace {

constexpr std::uint64_t drawn_bits = 0xffff'ffff;
constexpr Duration answer_patience = std::chrono::seconds{2};

struct Poll {
  std::map<std::uint64_t, std::size_t> hosts_by_id;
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
      ++poll.hosts_by_id[report->cluster];
    } else if (report.error().code == 0) {
      poll.refusal = fmt::format("{} is running, but {}", config.name(host), report.error().message);
    }
  }
  return poll;
}

auto most_common(const Poll& poll) {
  return *std::ranges::max_element(poll.hosts_by_id, {}, [](const auto& entry) { return entry.second; });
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

Result<std::optional<std::uint64_t>> running_cluster(const ClusterConfig& config, const ClusterKey& key) {
  auto poll = ask_for_ids(config, working_hosts(config), key);
  FDSM_TRY(poll);
  if (poll->hosts_by_id.contains(config.id)) return config.id;
  if (std::erase_if(poll->hosts_by_id,
                    [&](const auto& entry) { return !same_plan(entry.first, config.id); }) != 0) {
    poll->refusal =
        "the listed hosts run a cluster that was formatted with another host list or other options";
  }
  if (!poll->hosts_by_id.empty()) return most_common(*poll).first;
  if (poll->refusal.empty()) return std::nullopt;
  return fail(poll->refusal + "; use the command and key that formatted it, or choose another --port");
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
  const auto [id, count] = most_common(*poll);
  if (id == config.id || 2 * count <= hosts.size()) return {};
  return fail(fmt::format(
      "{} is left from cluster {:016x}, but most hosts run cluster {:016x}; give --dir the right folder, or "
      "an empty one, and this host catches up from the others",
      folder.root.string(), config.id, id));
}

}  // namespace fdsm::launch
