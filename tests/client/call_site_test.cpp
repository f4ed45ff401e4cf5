#include "client/call_site.h"

#include <gtest/gtest.h>

#include <atomic>
#include <set>
#include <vector>

namespace fdsm {
namespace {

[[gnu::noinline]] void wrapper(std::vector<std::uint32_t>& sites) { sites.push_back(call_site()); }

template <std::size_t... place>
[[gnu::noinline]] std::vector<std::uint32_t> sites_of(std::index_sequence<place...> /*places*/) {
  std::vector<std::uint32_t> sites;
  ((static_cast<void>(place), wrapper(sites)), ...);
  return sites;
}

template <std::size_t places>
void expect_distinct_and_steady() {
  std::set<std::vector<std::uint32_t>> rounds;
  // The compiler must not unroll this into more places.
  for (std::atomic<int> round = 0; round < 3; ++round)
    rounds.insert(sites_of(std::make_index_sequence<places>{}));
  ASSERT_EQ(rounds.size(), 1U);
  EXPECT_EQ(std::set(rounds.begin()->begin(), rounds.begin()->end()).size(), places);
}

TEST(CallSite, TellsPlacesApartThatCallOneWrapperAtTheSameDepth) { expect_distinct_and_steady<3>(); }

TEST(CallSite, DoesSoAmongMorePlacesThanItRemembers) { expect_distinct_and_steady<20>(); }

}  // namespace
}  // namespace fdsm
