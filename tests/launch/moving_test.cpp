#include "cluster/moving.h"

#include <gtest/gtest.h>

#include <set>

namespace fdsm::launch {
namespace {

std::vector<HostConfig> hosts_named(const std::string& letters) {
  std::vector<HostConfig> hosts;
  for (const char letter : letters) hosts.push_back({.address = {letter}, .port = 7401});
  return hosts;
}

std::size_t machines_at_work(const ClusterConfig& config) {
  std::set<std::uint32_t> machines;
  for (const Host& host : config.core_hosts()) {
    if (!host.retired) machines.insert(host.machine);
  }
  return machines.size();
}

TEST(Moving, ARetiredNodeTakesNoHostFromThoseThatWork) {
  ClusterConfig config{.id = 1, .founders = 5, .hosts = hosts_named("abcdef")};
  config.hosts[2].retired = true;
  const std::uint32_t grouping = config.founders_grouping();
  for (const std::string next : {"mnopq", "omqxy", "rstuvw", "ghijklz"}) {
    SCOPED_TRACE(next);
    config = moved_to(config, hosts_named(next));
    EXPECT_EQ(machines_at_work(config), next.size());
    EXPECT_EQ(config.founders_grouping(), grouping);
    EXPECT_TRUE(validate(config));
  }
}

}  // namespace
}  // namespace fdsm::launch
