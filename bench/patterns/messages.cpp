// Programs that pass messages through the block, and are hard to foresee. Guesses must not slow them down.
#include <sched.h>

#include "patterns/matrix.h"
#include "patterns/patterns.h"

namespace fdsm::bench::patterns {
namespace {

/// Each rank has some, in pages of their own. The first word is a flag, and the others hold a message.
class Buffer {
 public:
  Buffer(const Rank& rank, const Options& options, std::uint64_t owner, std::uint64_t number)
      : rank_(rank),
        place_((rank.first_page + (owner * buffers_a_rank + number) * buffer_pages(options)) * page_words) {}

  [[nodiscard]] std::uint64_t first_word() const { return place_ + 1; }
  [[nodiscard]] std::atomic_ref<std::uint64_t> flag() const { return rank_.word(place_); }
  void await(std::uint64_t value) const {
    must(fdsm_wait_at_least(rank_.handle(), place_ * sizeof value, value), "fdsm_wait_at_least");
  }
  void spin_until(std::uint64_t value) const {
    while (flag() < value) sched_yield();
  }
  void fill(std::uint64_t words, std::uint64_t version) const {
    for (std::uint64_t at = first_word(); at < first_word() + words; ++at)
      rank_.page(0)[at] = rank_.pattern.word(at, version);
  }
  void check(std::uint64_t words, std::uint64_t version) const {
    for (std::uint64_t at = first_word(); at < first_word() + words; ++at)
      rank_.pattern.expect(at, rank_.page(0)[at], version);
  }

 private:
  const Rank& rank_;
  std::uint64_t place_;
};

void clear_flags(const Rank& rank, const Options& options) {
  for (std::uint64_t number = 0; number < buffers_a_rank; ++number)
    Buffer{rank, options, rank.index, number}.flag() = 0;
}

}  // namespace

// A step sends whole fields, levels of them, and then the vectors of a solver that takes more or fewer turns.
void mailboxes(Rank& rank, const Options& options) {
  const std::array neighbours{(rank.index + rank.count - 1) % rank.count, (rank.index + 1) % rank.count};
  std::uint64_t sent = 0;
  const auto buffer = [&](std::uint64_t owner, std::uint64_t side) {
    return Buffer{rank, options, owner, 2 * side + sent % 2};
  };
  const auto exchange = [&](std::uint64_t words) {
    ++sent;
    for (const std::uint64_t side : {0, 1}) {
      buffer(rank.index, side).fill(words, sent);
      buffer(rank.index, side).flag() = sent;
    }
    for (const std::uint64_t side : {0, 1}) {
      buffer(neighbours.at(side), 1 - side).await(sent);
      buffer(neighbours.at(side), 1 - side).check(words, sent);
    }
  };
  const auto round = [&](std::uint64_t done) {
    for (int field = 0; field < 3; ++field) exchange(options.rows * options.columns);
    for (int level = 0; level < 7; ++level) exchange(options.columns);
    for (std::uint64_t left = 10 + hash(rank.seed, done) % 30; left > 0; --left)
      exchange((options.columns + 7) / 8);
  };
  clear_flags(rank, options);
  const Buffer even = buffer(0, 0);
  time_rounds(rank, even.first_word(), round, [&](std::uint64_t) { even.check(1, sent - sent % 2); });
}

// As one-sided libraries do: the sender stores into the receiver's buffer, and both spin.
void puts(Rank& rank, const Options& options) {
  constexpr std::uint64_t inboxes = 2, full = 2, emptied = 3, puts_a_round = 6;
  const std::uint64_t words = options.rows * options.columns;
  const auto buffer = [&](std::uint64_t owner, std::uint64_t number) {
    return Buffer{rank, options, owner % rank.count, number};
  };
  const auto round = [&](std::uint64_t done) {
    for (std::uint64_t put = done * puts_a_round + 1; put <= (done + 1) * puts_a_round; ++put) {
      buffer(rank.index, emptied).spin_until(put - std::min(put, inboxes));
      buffer(rank.index + 1, put % inboxes).fill(words, put);
      ++buffer(rank.index + 1, full).flag();
      buffer(rank.index, full).spin_until(put);
      buffer(rank.index, put % inboxes).check(words, put);
      buffer(rank.index + rank.count - 1, emptied).flag() = put;
    }
  };
  clear_flags(rank, options);
  time_rounds(rank, buffer(0, 0).first_word(), round,
              [&](std::uint64_t rounds) { buffer(rank.index, 0).check(words, rounds * puts_a_round); });
}

// As when particles drift: each rank has more or less to send, and each reads from other ranks every round.
void shifting(Rank& rank, const Options& options) {
  const auto words = [&](std::uint64_t owner, std::uint64_t done) {
    const std::uint64_t chance = hash(rank.seed + owner, done);
    return 1 + ((options.rows * options.columns - 1) >> chance % 6);
  };
  const auto round = [&](std::uint64_t done) {
    Buffer{rank, options, rank.index, 0}.fill(words(rank.index, done), done + 1);
    rank.barrier();
    const std::uint64_t other = hash(rank.seed - rank.index, ~done) % rank.count;
    Buffer{rank, options, other, 0}.check(words(other, done), done + 1);
  };
  const Buffer first{rank, options, 0, 0};
  time_rounds(rank, first.first_word(), round, [&](std::uint64_t rounds) { first.check(1, rounds); });
}

}  // namespace fdsm::bench::patterns
