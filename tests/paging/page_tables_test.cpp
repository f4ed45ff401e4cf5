#include "paging/page_tables.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace fdsm {
namespace {

using Model = std::set<PageTables::Process>;

Model members(const ProcessSet& set) {
  Model all;
  set.for_each([&](PageTables::Process process) { all.insert(process); });
  EXPECT_EQ(set.empty(), all.empty());
  return all;
}

TEST(PageTables, DrawnMappingsAndHolesAgreeWithASetForEachPage) {
  constexpr std::uint64_t pages = 320;
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    std::mt19937_64 random{seed};
    PageTables tables;
    std::array<PageTables::Process, 3> processes{};
    for (PageTables::Process& process : processes) {
      for (std::uint64_t count = 1 + random() % (seed % 2 == 0 ? 1 : 100); count > 0; --count)
        process = tables.add(nullptr);
    }
    std::vector<Model> masks(pages);
    for (int step = 0; step < 100; ++step) {
      const std::uint64_t grain = random() % 2 == 0 ? 1 : 32;
      const std::uint64_t first = random() % pages / grain * grain;
      const PageRun run{PageId{first}, std::min(pages - first, (1 + random() % 150 / grain) * grain)};
      const auto part = std::span{masks}.subspan(first, run.count);
      PageTables::Process& process = processes[random() % processes.size()];
      if (const std::uint64_t roll = random() % 20; roll < 8) {
        tables.mapping(process, run);
        for (auto& mask : part) mask.insert(process);
      } else if (roll < 12) {
        tables.punched(run);
        std::ranges::fill(part, Model{});
      } else if (roll < 19) {
        Model all;
        for (const Model& mask : part) all.insert(mask.begin(), mask.end());
        ASSERT_EQ(members(tables.mapped_in(run)), all) << seed;
      } else {
        tables.remove(process);
        for (auto& mask : masks) mask.erase(process);
        process = tables.add(nullptr);
      }
      for (std::uint64_t page = 0; page < pages; ++page)
        ASSERT_EQ(members(tables.mapped(PageId{page})), masks[page]) << seed;
    }
  }
}

}  // namespace
}  // namespace fdsm
