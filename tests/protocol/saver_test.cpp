// Which keepers a save goes to, and how many saves go at once.
#include "story.h"

namespace fdsm::sim {
namespace {

Task save_at_every_beat(Process& process, std::uint64_t& rounds) {
  for (;; ++rounds) {
    co_await process.touch(Story::word.page, Access::write);
    process.store(Story::word, rounds + 1);
    co_await process.call(call::Barrier{});
    co_await process.call(call::Sync{});
  }
}

void start_rank(Story& story, NodeId node, std::uint64_t& rounds) {
  Process& process = story.map(node);
  process.join({1, 0, {node}});
  process.start_thread(save_at_every_beat(process, rounds));
}

TEST(Saves, EachGoesToThreeDomains) {
  std::uint64_t rounds = 0;
  Story story{6, 1, 1, 2};
  ASSERT_EQ(story.read(story.bystanders()[0]), 0U);
  story.wait(10ms);  // A save passes over a keeper that has yet to answer for the first time.
  std::map<std::uint64_t, std::multiset<std::uint32_t>> domains;
  story.lose([&](NodeId /*from*/, NodeId to, const Batch& batch) {
    for (const Message& message : batch.casual) {
      if (const auto* save = std::get_if<msg::Save>(&message))
        domains[save->number].insert(story.cluster().hosts()[raw(to)].domain);
    }
    return false;
  });
  start_rank(story, story.bystanders()[0], rounds);
  ASSERT_TRUE(story.wait_until([&] { return rounds == 50; }, 1s));
  ASSERT_GE(domains.size(), 50);
  for (const auto& [number, asked] : domains) EXPECT_EQ(asked, (std::multiset<std::uint32_t>{0, 1, 2}));
}

// Both incarnations call their first parcel number one.
TEST(Saves, AnswerForAPredecessorSavesNothing) {
  Story story{6};
  const NodeId writer = story.bystanders()[0];
  Process& process = story.map(writer);
  ASSERT_TRUE(story.store(process, 7));
  story.lose([](NodeId, NodeId, const Batch& batch) { return carries<msg::Save>(batch); });
  const auto sync = story.begin(process.call(call::Sync{}));
  story.wait(10ms);
  const Peer self = story.host(writer).peer();
  for (const NodeId keeper : story.keepers()) {
    story.host(writer).input().receive({.from = story.host(keeper).peer(),
                                        .to = self,
                                        .casual = {msg::Saved{Incarnation{raw(self.incarnation) - 1}, 1}}});
  }
  EXPECT_EQ(story.outcome(sync, 100ms), std::nullopt);
  story.lose_nothing();
  EXPECT_EQ(story.outcome(sync), Outcome::ok);
}

constexpr std::uint64_t field_pages = 2000;

Task rewrite_field(Process& process, std::uint64_t& sweeps) {
  for (;; ++sweeps) {
    for (std::uint64_t page = 0; page < field_pages; ++page) {
      co_await process.touch(PageId{page}, Access::write);
      process.store({PageId{page}, 0}, sweeps + 1);
    }
    co_await process.call(call::Sync{});
  }
}

Task fill_with_noise(Process& process, std::uint64_t pages) {
  for (std::uint64_t page = 0; page < pages; ++page) {
    co_await process.touch(PageId{page}, Access::write);
    for (std::size_t word = 0; word < page_words; ++word)
      process.store({PageId{page}, word}, scramble(page * page_words + word + 1));
  }
  co_await process.call(call::Sync{});
}

TEST(Saves, PagesThatDoNotShrinkAreSavedUnderTwoMegabytesAtATime) {
  constexpr std::uint64_t pages = 700;
  Story story{keeper_count, 1, field_pages / 16, keeper_count};
  const Counters& counters = story.host(NodeId{0}).engine().counters();
  std::set<PageId> sent;
  std::uint64_t most_at_once = 0;
  story.lose([&](NodeId /*from*/, NodeId /*to*/, const Batch& batch) {
    for (const Message& message : batch.casual) {
      if (const auto* save = std::get_if<msg::Save>(&message)) {
        for (const ExtentPage& saved : save->extent.pages) sent.insert(saved.page);
        most_at_once = std::max(most_at_once, sent.size() - counters.saves);
      }
    }
    return false;
  });
  Process& process = story.map(NodeId{0});
  process.start_thread(fill_with_noise(process, pages));
  ASSERT_TRUE(story.wait_until([&] { return process.exited(); }, 60s));
  EXPECT_EQ(sent.size(), pages);
  EXPECT_LT(most_at_once * page_size, 2 << 20);
}

TEST(Saves, SlowKeeperGetsLittleOfTheBulk) {
  std::uint64_t sweeps = 0;
  Story story{keeper_count + 1, 1, field_pages / 16};
  Process& process = story.map(NodeId{0});
  process.start_thread(rewrite_field(process, sweeps));
  const Counters& counters = story.host(NodeId{1}).engine().counters();
  story.host(NodeId{1}).disk().latency = 5ms;
  ASSERT_TRUE(story.wait_until([&] { return sweeps == 1; }, 60s));
  const std::uint64_t at_first = counters.saves_kept;
  ASSERT_TRUE(story.wait_until([&] { return sweeps == 2; }, 60s));
  // It is the steward of a sixth of the pages, and a keeper of five sixths.
  EXPECT_LT(counters.saves_kept - at_first, field_pages / 6);
}

}  // namespace
}  // namespace fdsm::sim
