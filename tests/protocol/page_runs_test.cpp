#include "core/page_runs.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace fdsm {
namespace {

struct Entry {
  std::uint8_t slot = 0;
  unsigned value = 0;
};
using Model = std::map<PageId, std::vector<unsigned>>;

TEST(PageRuns, BehavesLikeAListForEachPage) {
  PageRuns<Entry> runs;
  Model model;
  std::mt19937 random{1};
  for (unsigned step = 1; step <= 20'000; ++step) {
    const PageId page{random() % 70 + (std::uint64_t{random() % 2} << 40)};
    const auto unwanted = [&](unsigned value) { return (value + step) % 3 != 0; };
    std::vector<unsigned>& list = model[page];
    if (step % 1000 == 0) {
      runs.erase_if([&](const Entry& entry) { return unwanted(entry.value); });
      for (auto& [other, values] : model) std::erase_if(values, unwanted);
    } else if (step % 10 == 0) {
      runs.edit({page, 1 + random() % 50}, [&](PageId edited, auto& entries) {
        std::vector<unsigned>& values = model[edited];
        ASSERT_TRUE(std::ranges::equal(entries, values, {}, &Entry::value)) << step;
        values.resize(random() % 4, step);
        entries.clear();
        for (const unsigned value : values) entries.push_back({.value = value});
      });
    } else if (random() % 2 == 0) {
      const std::size_t place = random() % (list.size() + 1);
      runs.insert(page, place, {.value = step});
      list.insert(list.begin() + static_cast<std::ptrdiff_t>(place), step);
    } else {
      runs.erase_if(page, [&](const Entry& entry) { return unwanted(entry.value); });
      std::erase_if(list, unwanted);
    }
    ASSERT_TRUE(std::ranges::equal(runs.of(page), list, {}, &Entry::value)) << step;
  }

  Model visited;
  std::size_t count = 0;
  runs.for_each([&](PageId page, const Entry& entry) {
    visited[page].push_back(entry.value);
    ++count;
  });
  std::erase_if(model, [](const auto& entry) { return entry.second.empty(); });
  EXPECT_EQ(visited, model);
  EXPECT_EQ(runs.size(), count);
  runs.erase_if([](const Entry&) { return true; });
  EXPECT_TRUE(runs.empty());
}

}  // namespace
}  // namespace fdsm
