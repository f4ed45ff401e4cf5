#include "cluster/this_host.h"

#include <boost/algorithm/string/predicate.hpp>
#include <boost/asio/ip/host_name.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <set>

#include "launch/story.h"
#include "system/environment.h"

namespace fdsm::launch {
namespace {

using boost::asio::ip::tcp;

bool same_name(std::string_view listed, std::string_view own) {
  const auto short_form = [](std::string_view name) { return name.substr(0, name.find('.')); };
  return boost::iequals(listed, own) || boost::iequals(short_form(listed), own) ||
         boost::iequals(listed, short_form(own));
}

bool is_own_address(const std::string& name) {
  boost::asio::io_context context;
  boost::system::error_code error;
  for (const auto& entry : tcp::resolver{context}.resolve(name, "0", tcp::resolver::numeric_service, error)) {
    tcp::socket probe{context};
    if (!probe.open(entry.endpoint().protocol(), error) && !probe.bind(entry.endpoint(), error)) return true;
  }
  return false;
}

}  // namespace

Result<NodeId> this_host(const ClusterConfig& config, const ClusterFolder& folder, const std::string& name,
                         const std::string& suffix) {
  std::vector<NodeId> hosts;
  std::set<std::string_view> seen;
  for (std::size_t i = 0; i < config.hosts.size(); ++i) {
    if (seen.insert(config.hosts[i].address).second) hosts.push_back(static_cast<NodeId>(i));
  }
  const auto address_of = [&](NodeId host) { return config.hosts[raw(host)].address; };
  const auto those = [](std::vector<NodeId> some, auto test) {
    std::erase_if(some, std::not_fn(test));
    return some;
  };
  const auto called = [&](const std::string& own) {
    return those(hosts, [&](NodeId host) {
      return same_name(address_of(host), own) || same_name(address_of(host), own + suffix);
    });
  };

  if (!name.empty()) {
    const std::vector<NodeId> named = called(name);
    if (named.size() == 1) return named.front();
    return fail(fmt::format("--host {} names {} of the hosts: {}", name, named.empty() ? "none" : "several",
                            some_of(hosts, address_of)));
  }
  // Names come first, so that hundreds of hosts do not each look all the others up.
  const std::string slurm_name{environment_variable("SLURMD_NODENAME")};
  const std::string machine = boost::asio::ip::host_name();
  std::vector<NodeId> found = called(slurm_name.empty() ? machine : slurm_name);
  if (found.empty()) found = those(hosts, [&](NodeId host) { return is_own_address(address_of(host)); });
  if (found.size() == 1) return found.front();
  if (found.empty()) {
    return fail(fmt::format("this machine ({}) is none of the hosts ({}); say which it is with --host",
                            machine, some_of(hosts, address_of)));
  }
  const auto with_files =
      those(found, [&](NodeId host) { return std::filesystem::exists(folder.node(host)); });
  if (with_files.size() == 1) return with_files.front();
  return fail(
      fmt::format("this machine answers to {}; say which it is with --host", some_of(found, address_of)));
}

}  // namespace fdsm::launch
