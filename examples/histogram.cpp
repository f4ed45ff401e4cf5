// Ranks throw dice and add their counts to one histogram, under a lock. No throw is lost or counted twice,
// whatever is killed.
//
//   fdsm run -n 4 -- example-histogram 100
#include <fdsm.hpp>
#include <iostream>
#include <mutex>
#include <numeric>
#include <random>

int main(int argc, char** argv) try {
  constexpr int throws_a_step = 10'000;
  const std::uint64_t steps = argc > 1 ? std::stoull(argv[1]) : 100;

  fdsm::Block block;
  const auto counts = block.array<std::int64_t>("counts", 6, 6);
  fdsm::Lock lock{block, 1};

  std::uint64_t step = block.restore();
  if (block.rank() == 0) std::cout << "starting at step " << step << '\n' << std::flush;
  if (block.rank() == 0) block.before_checkpoint([&] { std::cout << "saving step " << step << '\n'; });
  while (step < steps) {
    std::mt19937_64 random{step * block.ranks() + block.rank()};
    std::int64_t mine[6][6] = {};
    for (int i = 0; i < throws_a_step; ++i) {
      const auto dice = random() % 36;
      ++mine[dice / 6][dice % 6];
    }
    {
      const std::lock_guard guard{lock};
      for (int first = 0; first < 6; ++first) {
        for (int second = 0; second < 6; ++second) counts(first, second) += mine[first][second];
      }
    }
    block.step(++step);
  }
  block.barrier();
  if (block.rank() == 0) {
    std::cout << std::reduce(counts.begin(), counts.end()) << " throws, " << counts(5, 5)
              << " double sixes\n";
  }
  block.detach();
  if (!std::cout.flush()) throw std::runtime_error("the output cannot be written");
} catch (const std::exception& error) {
  std::cerr << "histogram: " << error.what() << '\n';
  return 1;
}
