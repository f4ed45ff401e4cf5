#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

namespace fdsm {

/// Flags that any process raises and one collects, in shared memory. All zeros is its first state.
template <std::size_t count>
class Flags {
 public:
  void raise(std::size_t flag) {
    words_[flag / 64].fetch_or(std::uint64_t{1} << (flag % 64));
    summary_.fetch_or(std::uint64_t{1} << (flag / 64));
  }

  [[nodiscard]] bool any() const { return summary_.load() != 0; }

  /// Lowers and visits those that are raised. True if there were any.
  template <class Visit>
  bool collect(Visit&& visit) {
    if (summary_.load(std::memory_order_relaxed) == 0) return false;
    for (std::uint64_t words = summary_.exchange(0); words != 0; words &= words - 1) {
      const std::size_t word = static_cast<std::size_t>(std::countr_zero(words)) % words_.size();
      for (std::uint64_t bits = words_[word].exchange(0); bits != 0; bits &= bits - 1) {
        visit(word * 64 + static_cast<std::size_t>(std::countr_zero(bits)));
      }
    }
    return true;
  }

 private:
  static_assert(count % 64 == 0 && count <= std::size_t{64} * 64);

  std::atomic<std::uint64_t> summary_;  ///< Bit `i` says that `words_[i]` wants a look.
  std::array<std::atomic<std::uint64_t>, count / 64> words_;
};

}  // namespace fdsm
