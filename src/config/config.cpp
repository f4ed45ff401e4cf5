// What a cluster's description means, and which ones are possible.
#include "config/config.h"

#include <fmt/format.h>
#include <unistd.h>
#include <xxhash.h>

#include <charconv>
#include <map>

#include "config/memory_budget.h"
#include "core/layout.h"
#include "system/load.h"
#include "system/text.h"

namespace fdsm {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t least_memory_limit = 1 << 20;
constexpr std::size_t longest_address = 255;

const std::string& domain_of(const HostConfig& host) {
  return host.domain.empty() ? host.address : host.domain;
}

std::uint64_t default_memory_limit(const ClusterConfig& config, NodeId self) {
  const auto neighbours =
      std::ranges::count(config.hosts, config.hosts[raw(self)].address, &HostConfig::address);
  return memory_for_pages(usable_memory() / static_cast<std::uint64_t>(neighbours));
}

std::optional<Flaw> flaw_in_hosts(const ClusterConfig& config) {
  if (config.hosts.size() < keeper_count || config.hosts.size() > most_hosts) {
    return Flaw{"", fmt::format("a cluster needs {} to {} nodes, not {}", keeper_count, most_hosts,
                                config.hosts.size())};
  }
  if (config.founders < keeper_count || config.founders > config.hosts.size()) {
    return Flaw{
        "founders",
        fmt::format("founders is {}, but there are {} hosts; mark a host retired instead of removing it",
                    config.founders, config.hosts.size())};
  }
  std::map<std::pair<std::string_view, std::uint16_t>, std::size_t> seen;
  std::size_t active = config.hosts.size();
  for (std::size_t i = 0; i < config.hosts.size(); ++i) {
    const HostConfig& host = config.hosts[i];
    const auto here = [i](std::string cause) { return Flaw{fmt::format("host[{}]", i), std::move(cause)}; };
    if (host.address.empty() || host.port == 0)
      return here(fmt::format("node {} needs an address and a port", i));
    if (printable(host.domain) != host.domain) return here("a domain may not hold control characters");
    if (host.address.size() > longest_address || host.address.find_first_of(" /") != std::string::npos ||
        printable(host.address) != host.address) {
      return here(fmt::format("\"{}\" is not a host name or address",
                              printable(host.address.substr(0, longest_address))));
    }
    if ((host.retired || host.lost) && --active < keeper_count) {
      return here(fmt::format("too few hosts are neither retired nor lost; add hosts until there are {}",
                              keeper_count));
    }
    if (host.lost) continue;
    const auto [first, fresh] = seen.try_emplace({host.address, host.port}, i);
    if (!fresh)
      return here(
          fmt::format("nodes {} and {} are both at {}:{}", first->second, i, host.address, host.port));
  }
  return std::nullopt;
}

}  // namespace

Result<Durability> parse_durability(std::string_view text) {
  if (text == "disk") return Durability::disk;
  if (text == "memory") return Durability::memory;
  return fail(fmt::format("\"{}\" is not a durability; choose disk or memory", text));
}

std::string_view name_of(Durability durability) { return durability == Durability::disk ? "disk" : "memory"; }

std::string ClusterConfig::name(NodeId id) const {
  if (raw(id) >= hosts.size()) return fmt::format("node {}", raw(id));
  return fmt::format("node {} ({}:{})", raw(id), hosts[raw(id)].address, hosts[raw(id)].port);
}

std::string with_addresses(std::string_view text, const ClusterConfig& config) {
  constexpr std::string_view word = "node ";
  std::string result;
  for (auto at = text.find(word); at != std::string_view::npos; at = text.find(word)) {
    result += text.substr(0, at);
    text.remove_prefix(at + word.size());
    std::uint16_t number = 0;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
    const std::string_view rest{end, text.end()};
    const bool bare = error == std::errc{} && !rest.starts_with(" (");
    result += bare ? config.name(NodeId{number}) : std::string{word};
    if (bare) text = rest;
  }
  return result += text;
}

void ClusterConfig::found() {
  founders = hosts.size();
  grouped = founders >= 2 * keeper_count;
}

std::uint32_t ClusterConfig::edition() const { return edition_of(core_hosts()); }

std::vector<Host> ClusterConfig::core_hosts() const {
  std::map<std::string_view, std::uint32_t> domains;
  std::map<std::string_view, std::uint32_t> machines;
  std::vector<Host> result;
  result.reserve(hosts.size());
  for (const HostConfig& host : hosts) {
    result.push_back({.domain = domains.try_emplace(domain_of(host), domains.size()).first->second,
                      .machine = machines.try_emplace(host.address, machines.size()).first->second,
                      .retired = host.retired,
                      .lost = host.lost,
                      .name = static_cast<std::uint32_t>(
                          XXH3_64bits_withSeed(host.address.data(), host.address.size(), host.port))});
  }
  return result;
}

std::uint32_t ClusterConfig::founders_grouping() const {
  const std::vector<Host> all = core_hosts();
  std::vector<std::uint32_t> domains;
  for (std::size_t i = 0; i < founders; ++i) domains.push_back(all.at(i).domain);
  return static_cast<std::uint32_t>(XXH3_64bits(domains.data(), domains.size() * sizeof domains[0]));
}

Settings ClusterConfig::core_settings(NodeId self) const {
  Settings settings{.block_pages = size / page_size,
                    .founders = founders,
                    .grouped = grouped,
                    .moved = move != 0,
                    .lease = lease};
  settings.replace_after = replace_after;
  settings.tuning = tuning;
  settings.resident_limit =
      (memory_limit != 0 ? memory_limit : default_memory_limit(*this, self)) / page_size;
  settings.shares_memory = memory_limit == 0;
  settings.dirty_limit = std::min(settings.dirty_limit, settings.resident_limit / 2);
  return settings;
}

std::optional<Flaw> find_flaw(const ClusterConfig& config) {
  if (config.id == 0) return Flaw{"id", "the cluster id is missing or zero"};
  if (config.size == 0 || config.size > Layout::max_block_bytes || config.size % page_size != 0) {
    return Flaw{"size", fmt::format("the size {} is impossible; it must be a multiple of 4K, from 4K to {}",
                                    format_size(config.size), format_size(Layout::max_block_bytes))};
  }
  if (config.lease < 50ms || config.lease > 10min) {
    return Flaw{"lease",
                fmt::format("the lease {} is impossible; choose 50ms to 10m", format_duration(config.lease))};
  }
  if (config.replace_after <= 0s) return Flaw{"replace_after", "replace_after must be above zero"};
  if (config.memory_limit != 0 && config.memory_limit < least_memory_limit) {
    return Flaw{"memory_limit",
                fmt::format("the memory limit {} is too small; a node needs {} or more",
                            format_size(config.memory_limit), format_size(least_memory_limit))};
  }
  return flaw_in_hosts(config);
}

Result<> validate(const ClusterConfig& config) {
  if (const auto flaw = find_flaw(config)) return fail(flaw->cause);
  return {};
}

}  // namespace fdsm
