// All ranks store all over one array, in an order that no round repeats.
#include <numeric>

#include "patterns/matrix.h"
#include "patterns/patterns.h"

namespace fdsm::bench::patterns {

// As in a counting sort's last phase: a row is a bucket, in which each rank has a few places.
void scatter(Rank& rank, const Options& options) {
  const Matrix buckets{rank, options};
  const Range across = share(buckets.columns, rank.index, rank.count);
  Random random = rank.own_random();
  std::vector<std::uint64_t> keys(buckets.rows * (across.end - across.first));
  std::iota(keys.begin(), keys.end(), 0);
  const auto round = [&](std::uint64_t done) {
    for (std::uint64_t left = keys.size(); left > 1; --left)
      std::swap(keys[left - 1], keys[random.below(left)]);
    std::vector<std::uint64_t> next(buckets.rows, across.first);
    for (const std::uint64_t key : keys) {
      const std::uint64_t bucket = key % buckets.rows;
      const std::uint64_t column = next[bucket]++;
      buckets[bucket][column] = buckets.value(bucket, column, done + 1);
    }
    rank.barrier();
    buckets.expect(share(buckets.rows, rank.index, rank.count), {0, buckets.columns}, done + 1);
  };
  time_rounds(rank, buckets.place, round,
              [&](std::uint64_t rounds) { buckets.expect({0, buckets.rows}, across, rounds); });
}

void histogram(Rank& rank, const Options& options) {
  constexpr std::uint64_t adds_a_round = 4096;
  const Matrix bins{rank, options};
  const std::uint64_t length = bins.rows * bins.columns;
  const Range own = share(length, rank.index, rank.count);
  Random random = rank.own_random();
  std::uint64_t added = 0;
  bins.fill({0, 1}, own, 0);
  const auto round = [&](std::uint64_t /*done*/) {
    for (std::uint64_t count = 0; count < adds_a_round; ++count) {
      const std::uint64_t bin = random.below(length);
      ++rank.word(bins.place + bin);
      added += scramble(bin + 1);
    }
  };
  time_rounds(rank, bins.place, round, [&](std::uint64_t /*rounds*/) {
    std::uint64_t found = 0;
    for (std::uint64_t bin = own.first; bin < own.end; ++bin)
      found += (bins[0][bin] - bins.value(0, bin, 0)) * scramble(bin + 1);
    found = rank.sum(found);
    expect_equal("a digest of the bins", found, rank.sum(added));
  });
}

}  // namespace fdsm::bench::patterns
