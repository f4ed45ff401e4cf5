// Calls that every rank makes together, one after another.
#include <thread>

#include "workloads/workloads.h"

namespace fdsm::bench {
namespace {

constexpr std::uint64_t timed_a_round = 20;

std::uint64_t words_of(const Options& options) {
  return std::max<std::uint64_t>(1, options.pages * page_words);
}

/// `call` gets its number, from one, and the waits to add its own to. Rounds of barriers alternate with the
/// calls, as a yardstick that has seen the same machine.
void repeat(Rank& rank, auto call) {
  Tally tally;
  Tally barriers;
  std::uint64_t calls = 0;
  rank.start_clock();
  do {
    for (std::uint64_t i = 0; i < timed_a_round; ++i) call(++calls, tally.waits);
    for (std::uint64_t i = 0; i < timed_a_round; ++i) timed(barriers.waits, [&] { rank.barrier(); });
  } while (rank.end_round());
  rank.stop_clock();
  if (rank.leads()) tally.operations = calls;
  const Outcome outcome = rank.collect(tally);
  const auto barrier = rank.collect(barriers).total.waits.quantile(0.5);
  rank.report(outcome.figures()
                  .add("barrier_p50_us", ratio(barrier, 1e3))
                  .add("to_barrier", ratio(outcome.total.waits.quantile(0.5), barrier)));
}

}  // namespace

void barriers(Rank& rank, const Options& /*options*/) {
  constexpr std::uint64_t checked_rounds = 10;
  Tally tally;
  const std::uint64_t place = rank.first_page * page_words;
  if (rank.leads()) rank.write_word(place, 0);
  rank.start_clock();
  do {
    for (std::uint64_t i = 0; i < timed_a_round; ++i) timed(tally.waits, [&] { rank.barrier(); });
    if (rank.leads()) tally.operations += timed_a_round + 1;
  } while (rank.end_round());
  rank.stop_clock();

  // Nobody may leave before a rank that comes late has signed in.
  rank.spoil_on_request(place);
  for (std::uint64_t round = 1; round <= checked_rounds; ++round) {
    if (hash(rank.seed, round) % rank.count == rank.index) {
      std::this_thread::sleep_for(std::chrono::milliseconds{10});
    }
    rank.fetch_add(place, 1);
    rank.barrier();
    expect_equal("the number of arrivals", rank.read_word(place), round * rank.count);
    rank.barrier();
  }
  rank.report(rank.collect(tally).figures());
}

void allreduces(Rank& rank, const Options& options) {
  std::vector<double> values(words_of(options));
  // Whole numbers, so that the sum is exact.
  const auto base = [&](std::uint64_t call, std::uint64_t at) {
    return (rank.seed + 31 * call + at) % 1'000'003;
  };
  const std::uint64_t mine = rank.index + 1 + (options.spoil && rank.leads() ? 1 : 0);
  const std::uint64_t all = rank.count * (rank.count + 1) / 2;
  repeat(rank, [&](std::uint64_t call, Histogram& waits) {
    for (std::uint64_t at = 0; at < values.size(); ++at)
      values[at] = static_cast<double>(base(call, at) * mine);
    timed(waits, [&] {
      must(fdsm_allreduce(rank.handle(), values.data(), values.size(), FDSM_FLOAT64, FDSM_SUM),
           "fdsm_allreduce");
    });
    for (std::uint64_t at = 0; at < values.size(); ++at)
      expect_equal("a sum", static_cast<std::uint64_t>(values[at]), base(call, at) * all);
  });
}

void broadcasts(Rank& rank, const Options& options) {
  std::vector<std::uint64_t> words(words_of(options));
  repeat(rank, [&](std::uint64_t call, Histogram& waits) {
    const std::uint64_t root = call % rank.count;
    for (std::uint64_t at = 0; root == rank.index && at < words.size(); ++at)
      words[at] = rank.pattern.word(at, call) + (options.spoil ? 1 : 0);
    timed(waits, [&] {
      must(fdsm_broadcast(rank.handle(), words.data(), std::span{words}.size_bytes(), static_cast<int>(root)),
           "fdsm_broadcast");
    });
    for (std::uint64_t at = 0; at < words.size(); ++at) rank.pattern.expect(at, words[at], call);
  });
}

}  // namespace fdsm::bench
