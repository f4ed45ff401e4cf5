#pragma once

#include <algorithm>
#include <atomic>
#include <thread>
#include <vector>

namespace fdsm {

inline constexpr std::size_t usual_threads = 32;

/// Calls `work(i)` for each i below `count`, on a few threads. For work that mostly waits, as on a disk.
template <class Work>
void in_parallel(std::size_t count, const Work& work, std::size_t most_threads = usual_threads) {
  std::atomic<std::size_t> next{0};
  std::vector<std::jthread> threads(std::min(count, most_threads));
  for (std::jthread& thread : threads) {
    thread = std::jthread{[&] {
      for (std::size_t i = next++; i < count; i = next++) work(i);
    }};
  }
}

}  // namespace fdsm
