#include "cluster/host_list.h"

#include <gtest/gtest.h>

namespace fdsm::launch {
namespace {

using namespace std::string_literals;

std::string parsed(const std::string& text) {
  const auto hosts = parse_host_list(text, "hosts", 1);
  if (!hosts) return hosts.error().message;
  std::string summary;
  for (const auto& [name, slots, domain] : *hosts) summary += name + "*" + std::to_string(slots) + " ";
  return summary;
}

TEST(HostList, ReadsOpenMpiAndMpichForms) {
  EXPECT_EQ(parsed("a slots=4\nb:2\nc\nme@d slots = 3 max_slots=8\n10.0.0.1:2"),
            "a*4 b*2 c*1 d*3 10.0.0.1*2 ");
}

TEST(HostList, PassesOverSettingsThatOnlyOtherLaunchersNeed) {
  EXPECT_EQ(parsed("a slots=2 port=2222 // old\nb max-slots=3\nc:2 binding=user:0,1 user=me\nd np=4 gpus=1"),
            "a*2 b*3 c*2 d*4 ");
  EXPECT_EQ(parsed("a:2 ifhn=a-ib"), "a-ib*2 ");
}

TEST(HostList, ReadsLsfAndGridEngineForms) {
  EXPECT_EQ(parsed("a 2 b 4 me@c 1\n3*d e"), "a*2 b*4 c*1 d*3 e*1 ");
  EXPECT_EQ(parsed("a 2 all.q@a.lab UNDEFINED\nb.lab 4 long@b 0,0:0,1\nc 1 all.q <NULL>"),
            "a*2 b.lab*4 c*1 ");
}

TEST(HostList, AVeryLongPatternIsRefusedInFewWords) {
  for (const std::string piece : {"[1]", "x", " domain=x", ",a", "1*"}) {
    std::string pattern = "n[1-8000]";
    while (pattern.size() < 3'000'000) pattern += piece;
    const std::string message = parsed(pattern);
    EXPECT_TRUE(message.starts_with("hosts, line 1: ")) << piece;
    EXPECT_LT(message.size(), 200U) << piece;
  }
  EXPECT_EQ(parsed(std::string(5'000'000, '\n')), "hosts is too long for a list of hosts");
}

TEST(HostList, ExpandsSlurmRanges) {
  EXPECT_EQ(parsed("n[008-010,099],m[9-10]:2"), "n008*1 n009*1 n010*1 n099*1 m9*2 m10*2 ");
  EXPECT_EQ(parsed("r[1-2]n[1-2]-ib slots=2"), "r1n1-ib*2 r1n2-ib*2 r2n1-ib*2 r2n2-ib*2 ");
}

TEST(HostList, RepeatsAddSlotsWhateverTheirCase) { EXPECT_EQ(parsed("a\nb\nA\na:2"), "a*4 b*1 "); }

TEST(HostList, HostsThatFailTogetherShareADomain) {
  const auto nodes =
      nodes_for(parse_host_list("a,b domain=east\nc slots=2\na", "hosts", 1).value(), "", 7400);
  std::string domains;
  for (const HostConfig& node : nodes.value()) domains += node.address + "@" + node.domain + " ";
  EXPECT_EQ(domains, "a@east a@east b@east c@ c@ ");
  EXPECT_EQ(parsed("a domain=east\na domain=west"), "hosts, line 2: a is in domain \"east\" already");
}

TEST(HostList, TakesFilesAsEditorsSaveThem) {
  EXPECT_EQ(parsed("\xef\xbb\xbf# rack 1\r\n\r\n\ta\tslots=2  # new\r\n b \rc"), "a*2 b*1 c*1 ");
}

TEST(HostList, ReadsIpv6Addresses) {
  EXPECT_EQ(parsed("fd00::1\n[fd00::2]:4\nfd00::3 slots=2"), "fd00::1*1 fd00::2*4 fd00::3*2 ");
}

TEST(HostList, ErrorsNameTheLineAndTheCause) {
  const std::vector<std::pair<std::string, std::string>> mistakes{
      {"b slots=0", "\"0\" is not a number of slots"},
      {"b:many", "\"many\" is not a number of slots"},
      {"b slots=-1", "not a number of slots"},
      {"b slot=4", "\"slot=4\" is not a known setting"},
      {"4", "must follow a host name"},
      {"b:2 4", "given twice"},
      {"b\x1b[2J]", "\"2J\" is neither"},
      {"b\a", "\"b\\x07\" is not a host name"},
      {"b:2 slots=4", "given twice"},
      {"slots=4", "must follow a host name"},
      {"n[5-1]", "runs backwards"},
      {"n[1-3", "has no ]"},
      {"n[a-c]", "neither a number nor a range"},
      {"n[0-4294967295]", "at most 8192"},
      {"n[1-999][1-999]", "at most 8192"},
      {"b[1-8]:8192", "at most 65535"},
      {"$(date)", "is not a host name"},
  };
  for (const auto& [line, cause] : mistakes) {
    const std::string message = parsed("a\r\n\r\n" + line);
    EXPECT_TRUE(message.starts_with("hosts, line 3: ")) << message;
    EXPECT_NE(message.find(cause), std::string::npos) << message;
  }
  EXPECT_EQ(parsed("# none\n"), "hosts names no host");
  EXPECT_EQ(parsed("\xff\xfen\0"s), "hosts is not plain text; save it as UTF-8");
}

TEST(HostList, FewSlotsStillGiveFiveNodesSpreadEvenly) {
  const auto nodes = nodes_for({{"a", 1}, {"b", 1}}, "-ib", 7400);
  ASSERT_TRUE(nodes);
  std::string places;
  for (const HostConfig& node : *nodes) places += node.address + ":" + std::to_string(node.port) + " ";
  EXPECT_EQ(places, "a-ib:7401 b-ib:7401 a-ib:7402 b-ib:7402 a-ib:7403 ");
  EXPECT_FALSE(nodes_for({{"a", 9}}, "", 65530));
}

}  // namespace
}  // namespace fdsm::launch
