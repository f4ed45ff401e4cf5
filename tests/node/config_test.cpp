#include "config/config_watch.h"
#include "scratch.h"
#include "system/files.h"

namespace fdsm {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using Config = ScratchCluster;

TEST(Units, SizesAndDurationsAreReadAsPeopleWriteThem) {
  EXPECT_EQ(parse_size("4096"), 4096U);
  EXPECT_EQ(parse_size("64G"), 64ULL << 30);
  EXPECT_EQ(parse_size("1.5 MiB"), 3U << 19);
  EXPECT_EQ(parse_size("2kb"), 2048U);
  EXPECT_EQ(parse_duration("1.5s"), 1500ms);
  EXPECT_EQ(parse_duration("30"), 30s);
  EXPECT_EQ(parse_duration("20us"), 20us);
  EXPECT_EQ(format_size(3U << 19), "1536K");
  EXPECT_EQ(format_duration(1500ms), "1500ms");
  for (const char* wrong : {"", "G", "-1G", "1X", "nan", "inf", "1e3", "99999999999T", "1G1"}) {
    EXPECT_THAT(cause_of(parse_size(wrong)), HasSubstr("is not a size")) << wrong;
    EXPECT_THAT(cause_of(parse_duration(wrong)), HasSubstr("is not a duration")) << wrong;
  }
}

TEST_F(Config, TenFoundersAreGroupedAndTheirDataSaysSo) {
  config.hosts = loopback_hosts(10).value();
  config.found();
  ClusterConfig read = parse_cluster(to_toml(config), "c.toml").value();
  EXPECT_TRUE(read.core_settings(NodeId{0}).grouped);
  read.grouped = false;
  EXPECT_FALSE(parse_cluster(to_toml(read), "c.toml").value().grouped);
  EXPECT_NE(store_identity(read, NodeId{0}).cluster, store_identity(config, NodeId{0}).cluster);
}

TEST_F(Config, ComesBackFromItsFile) {
  config.hosts[1] = {.address = "n\"1\\", .port = 7, .domain = "räck 'a'"};
  config.hosts.push_back({.address = "::1", .port = 9, .retired = true, .lost = true});
  config.memory_limit = 3 << 20;
  config.lease = 250ms;
  ASSERT_TRUE(set_tuning(config.tuning, "replay", "false"));
  EXPECT_FALSE(set_tuning(config.tuning, "routing", "home"));
  ASSERT_TRUE(set_tuning(config.tuning, "prefetch", "false"));
  ASSERT_TRUE(save_cluster(folder, config));

  const ClusterConfig loaded = load_cluster(folder).value();
  EXPECT_EQ(loaded.id, config.id);
  EXPECT_EQ(loaded.hosts, config.hosts);
  const Settings settings = loaded.core_settings(NodeId{0});
  EXPECT_EQ(settings.lease, 250ms);
  EXPECT_EQ(settings.resident_limit, 768);
  EXPECT_FALSE(settings.tuning.replay);
  EXPECT_FALSE(settings.tuning.prefetch);
  const std::vector<Host> hosts = loaded.core_hosts();
  EXPECT_EQ(hosts[0].domain, hosts[2].domain);
  EXPECT_NE(hosts[0].domain, hosts[1].domain);
}

TEST_F(Config, HostsOfOneRackAreStillSeparateMachines) {
  config.hosts = {{.address = "a", .port = 1, .domain = "rack"},
                  {.address = "b", .port = 1, .domain = "rack"},
                  {.address = "b", .port = 2, .domain = "rack"}};
  const std::vector<Host> hosts = config.core_hosts();
  EXPECT_EQ(hosts[0].domain, hosts[1].domain);
  EXPECT_NE(hosts[0].machine, hosts[1].machine);
  EXPECT_EQ(hosts[1].machine, hosts[2].machine);
}

TEST_F(Config, AMistakeIsNamedWithItsLine) {
  const auto with = [&](const std::string& right, const std::string& wrong) {
    std::string text = to_toml(config);
    return cause_of(parse_cluster(text.replace(text.find(right), right.size(), wrong), "c.toml"));
  };
  EXPECT_THAT(with("\"64M\"", "\"64Q\""), HasSubstr("c.toml:3: size: \"64Q\" is not a size"));
  EXPECT_THAT(with("\"64M\"", "\"64M"), HasSubstr("c.toml:3: "));
  EXPECT_THAT(with("\"64M\"", "[1]"), HasSubstr("c.toml:3: size: expected a single value"));
  EXPECT_THAT(with("\"64M\"", "4097"), HasSubstr("c.toml:3: the size 4097 is impossible"));
  EXPECT_THAT(with("founders = 5", "founders = 9"), HasSubstr("c.toml:5: founders is 9"));
  EXPECT_THAT(with("port =", "retired = true\nport ="), HasSubstr("c.toml:13: too few hosts"));
  EXPECT_THAT(with("address = \"", "address = \"a "), HasSubstr("c.toml:13: \"a "));
  EXPECT_THAT(with("size =", "sise ="), HasSubstr("c.toml:3: sise: no such setting"));
  EXPECT_THAT(with("size =", "# size ="), HasSubstr("size is missing"));
  EXPECT_THAT(with("\"disk\"", "\"tape\""), HasSubstr("c.toml:4: durability: \"tape\""));
  EXPECT_THAT(with("port =", "port = 70000 #"), HasSubstr("port: \"70000\" is not a number from 1 to 65535"));
  EXPECT_THAT(with("port =", "# port ="), HasSubstr("c.toml:13: a host needs an address and a port"));
  EXPECT_THAT(with("[[host]]", "[tuning]\nrouting = 'home'\nearly_saves = false\nreplay = 'fast'\n[[host]]"),
              HasSubstr("neither true nor false"));
}

TEST_F(Config, ImpossibleClustersAreRefused) {
  const auto changed = [&](auto change) {
    ClusterConfig wanted = config;
    change(wanted);
    return cause_of(save_cluster(folder, wanted));
  };
  EXPECT_THAT(changed([](auto& c) { c.size = 0; }), HasSubstr("size 0 is impossible"));
  EXPECT_THAT(changed([](auto& c) { c.size = 2ULL << 40; }), HasSubstr("size 2T is impossible"));
  EXPECT_THAT(changed([](auto& c) { c.lease = 1ms; }), HasSubstr("lease 1ms is impossible"));
  EXPECT_THAT(changed([](auto& c) { c.memory_limit = 4096; }), HasSubstr("too small"));
  EXPECT_THAT(changed([](auto& c) { c.hosts.pop_back(); }), HasSubstr("needs 5 to"));
  EXPECT_THAT(changed([](auto& c) { c.hosts[0].retired = true; }), HasSubstr("too few hosts"));
  EXPECT_THAT(changed([](auto& c) { c.hosts[3] = c.hosts[1]; }), HasSubstr("nodes 1 and 3 are both at"));
  EXPECT_EQ(to_toml(load_cluster(folder).value()), to_toml(config));
}

TEST_F(Config, AFolderThatHoldsAClusterIsNeverFormattedAgain) {
  EXPECT_THAT(cause_of(create_cluster(folder, config)), HasSubstr("already holds a cluster"));
  EXPECT_TRUE(format_node(folder, config, NodeId{0}));
  EXPECT_FALSE(format_node(folder, config, NodeId{0}));
  EXPECT_TRUE(ensure_key(folder.key()));
  EXPECT_EQ(load_key(folder.key()), key);
}

TEST_F(Config, TheKeyIsPrivateAndWhole) {
  using std::filesystem::perms;
  EXPECT_EQ(status(folder.root).permissions(), perms::owner_all);
  permissions(folder.key(), perms::owner_read | perms::group_read);
  EXPECT_THAT(cause_of(load_key(folder.key())), HasSubstr("other users"));
  ASSERT_TRUE(write_private_file(folder.key(), "0123"));
  EXPECT_THAT(cause_of(load_key(folder.key())), HasSubstr("not a cluster key"));
}

TEST_F(Config, OnlyTheHostListChangesWhileNodesRun) {
  ClusterConfig grown = config;
  grown.hosts.push_back({.address = "n6", .port = 7400});
  EXPECT_TRUE(check_change(config, grown));
  EXPECT_THAT(cause_of(check_change(grown, config)), HasSubstr("hosts were removed"));
  grown.memory_limit = 1 << 30;
  grown.tuning.ship_operations = false;
  EXPECT_TRUE(check_change(config, grown)) << "one host's options must not freeze the others' lists";
  grown.lease *= 2;
  EXPECT_THAT(cause_of(check_change(config, grown)), HasSubstr("only the host list"));
}

TEST_F(Config, RunningNodesAreNotRenumbered) {
  ClusterConfig edited = config;
  edited.hosts.insert(edited.hosts.begin(), {.address = config.hosts[0].address, .port = 9999});
  EXPECT_THAT(cause_of(check_change(config, edited)), HasSubstr("would become node 1"));
}

// Shards would be looked for on other keepers, which might start them afresh.
TEST_F(Config, FoundersCanMoveButNotRegroup) {
  ClusterConfig edited = config;
  for (HostConfig& host : edited.hosts) host.address = "elsewhere";
  EXPECT_THAT(cause_of(check_change(config, edited)), HasSubstr("while all nodes are down"));
  EXPECT_EQ(store_identity(edited, NodeId{0}), store_identity(config, NodeId{0}));
  edited.hosts[3].domain = "rack 2";
  ClusterConfig regrouped = config;
  regrouped.hosts[3].domain = "rack 2";
  EXPECT_THAT(cause_of(check_change(config, regrouped)), HasSubstr("fixed at formatting"));
  EXPECT_NE(store_identity(edited, NodeId{0}), store_identity(config, NodeId{0}));
}

TEST(Log, NodesAreNamedWithTheirAddresses) {
  const ClusterConfig config{.hosts = {{"a", 1}, {"b", 2}}};
  EXPECT_EQ(with_addresses("this node lost node 1, node 0 (a:1) and node 7", config),
            "this node lost node 1 (b:2), node 0 (a:1) and node 7");
}

}  // namespace
}  // namespace fdsm
