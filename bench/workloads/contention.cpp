// Many writers on one word or page.
#include <cstring>
#include <map>

#include "harness/turns.h"
#include "workloads/workloads.h"

namespace fdsm::bench {
namespace {

constexpr int untimed_adds = 100;

Figures fairness(const Outcome& outcome) {
  const Histogram& waits = outcome.total.waits;
  return outcome.figures()
      .add("jain", jain_index(outcome.operations))
      .add("max_to_median", ratio(waits.longest, waits.quantile(0.5)));
}

/// The ranks in the order of their turns, from the counter's value at the start of each rank's turns.
std::vector<std::uint64_t> order_turns(const Rank& rank, const std::vector<std::uint64_t>& own_turns) {
  const auto logs =
      rank.gather({reinterpret_cast<const char*>(own_turns.data()), std::span{own_turns}.size_bytes()});
  std::map<std::uint64_t, std::uint64_t> writer_at;
  for (std::uint64_t writer = 0; writer < logs.size(); ++writer) {
    for (std::uint64_t at = 0, value = 0; at < logs[writer].size(); at += sizeof value) {
      std::memcpy(&value, &logs[writer][at], sizeof value);
      if (!writer_at.emplace(value, writer).second) wrong_answer("two writers both stored {}", value + 1);
    }
  }
  std::vector<std::uint64_t> writers;
  writers.reserve(writer_at.size());
  for (const auto& [value, writer] : writer_at) writers.push_back(writer);
  return writers;
}

}  // namespace

void contended_adds(Rank& rank, const Options& /*options*/) {
  const std::uint64_t place = rank.first_page * page_words;
  if (rank.leads()) rank.write_word(place, rank.seed);
  Tally tally;
  std::uint64_t digest = 0;
  // Not timed: the nodes connect, as the peers' clients do before their clock starts.
  for (int i = 0; i < untimed_adds; ++i) rank.fetch_add(place, 0);
  rank.start_clock();
  do {
    digest += scramble(timed(tally.waits, [&] { return rank.fetch_add(place, 1); }));
    ++tally.operations;
  } while (now_ns() < rank.deadline());
  rank.stop_clock();

  rank.spoil_on_request(place);
  const std::uint64_t total = rank.sum(tally.operations);
  expect_equal("the counter's rise", rank.read_word(place) - rank.seed, total);
  digest = rank.sum(digest);
  if (rank.leads()) {
    for (std::uint64_t i = 0; i < total; ++i) digest -= scramble(rank.seed + i);
    if (digest != 0) wrong_answer("fdsm_fetch_add did not return each value exactly once");
  }
  rank.report(fairness(rank.collect(tally)));
}

void contended_stores(Rank& rank, const Options& /*options*/) {
  // Each rank stores to a word of its own. The processor's atomic add on the page's first word shows when
  // the page has been elsewhere and a store has landed there.
  const std::uint64_t place = rank.first_page * page_words;
  const std::uint64_t own_place = place + 1 + rank.index;
  const bool has_word = own_place < place + page_words;
  rank.map();
  if (rank.leads()) rank.word(place) = 1;
  Tally tally;
  std::vector<std::uint64_t> turns;
  std::uint64_t stores = 0;
  std::uint64_t left_at = 0;
  rank.start_clock();
  for (std::uint64_t began = now_ns(); began < rank.deadline() || stores == 0;) {
    if (has_word) rank.word(own_place).store(rank.pattern.word(own_place, stores), std::memory_order_relaxed);
    const std::uint64_t before = rank.word(place).fetch_add(1);
    const std::uint64_t ended = now_ns();
    if (before < left_at) wrong_answer("the counter went back from {} to {}", left_at, before);
    if (before != left_at) {
      turns.push_back(before);
      tally.waits.add(ended - began);
    }
    left_at = before + 1;
    began = ended;
    ++stores;
  }
  rank.stop_clock();

  rank.spoil_on_request(place);
  expect_equal("the number of stores that landed", rank.word(place) - 1, rank.sum(stores));
  if (has_word) rank.pattern.expect(own_place, rank.word(own_place), stores - 1);
  tally.operations = turns.size();
  tally.counts[0] = stores;
  const std::uint64_t passed_twice = count_passed_twice(order_turns(rank, turns));
  const double jain_stores = jain_index(rank.exchange(stores));
  const Outcome outcome = rank.collect(tally);
  rank.report(fairness(outcome)
                  .add("jain_stores", jain_stores)
                  .add("passed_twice", passed_twice)
                  .add("stores", outcome.total.counts[0]));
}

void locked_updates(Rank& rank, const Options& options) {
  write_share(rank, options.pages);
  rank.map();
  Random random = rank.own_random();
  Tally tally;
  rank.start_clock();
  do {
    const auto lock = static_cast<std::uint32_t>(random.below(options.pages));
    const std::uint64_t page = rank.first_page + lock;
    timed(tally.waits, [&] {
      must(fdsm_lock(rank.handle(), lock), "fdsm_lock");
      rank.pattern.fill(rank.page(page), page, rank.pattern.check_whole(rank.page(page), page) + 1);
      must(fdsm_unlock(rank.handle(), lock), "fdsm_unlock");
    });
    ++tally.operations;
  } while (now_ns() < rank.deadline());
  rank.stop_clock();

  rank.spoil_on_request(rank.first_page * page_words);
  std::uint64_t versions = 0;
  for (std::uint64_t i = rank.index; i < options.pages; i += rank.count) {
    versions += rank.pattern.check_whole(rank.page(rank.first_page + i), rank.first_page + i);
  }
  const std::uint64_t updates = rank.sum(tally.operations);
  expect_equal("the number of updates read back", rank.sum(versions), updates);
  rank.report(fairness(rank.collect(tally)));
}

}  // namespace fdsm::bench
