#include "paging/page_tables.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

namespace fdsm {
namespace {

TEST(PageTables, DrawnMappingsAndHolesAgreeWithAMaskForEachPage) {
  constexpr std::uint64_t pages = 320;
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    std::mt19937_64 random{seed};
    PageTables tables;
    std::array processes{tables.add(nullptr), tables.add(nullptr), tables.add(nullptr)};
    std::vector<PageTables::Processes> masks(pages);
    for (int step = 0; step < 100; ++step) {
      const std::uint64_t grain = random() % 2 == 0 ? 1 : 32;
      const std::uint64_t first = random() % pages / grain * grain;
      const PageRun run{PageId{first}, std::min(pages - first, (1 + random() % 150 / grain) * grain)};
      const auto part = std::span{masks}.subspan(first, run.count);
      PageTables::Processes& process = processes[random() % processes.size()];
      if (const std::uint64_t roll = random() % 20; roll < 8) {
        tables.mapping(process, run);
        for (auto& mask : part) mask |= process;
      } else if (roll < 12) {
        tables.punched(run);
        std::ranges::fill(part, 0);
      } else if (roll < 19) {
        ASSERT_EQ(tables.mapped_in(run), std::reduce(part.begin(), part.end(), 0ULL, std::bit_or{})) << seed;
      } else {
        tables.remove(process);
        for (auto& mask : masks) mask &= ~process;
        process = tables.add(nullptr);
      }
      for (std::uint64_t page = 0; page < pages; ++page)
        ASSERT_EQ(tables.mapped(PageId{page}), masks[page]) << seed;
    }
  }
}

}  // namespace
}  // namespace fdsm
