// Ranks exchange strips of drawn lengths along a drawn graph, of which each reader loads all, some or none.
// Every word that is loaded is checked. Rank 0 prints the mean time of a round in the later half.
//
//   graph barriers|waits|one-flag SEED ROUNDS [THREADS]     with one flag, a rank's two strips share it
#include <fdsm.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <numeric>
#include <random>
#include <thread>
#include <vector>

namespace {

using Word = std::uint64_t;
using Clock = std::chrono::steady_clock;

constexpr Word page_words = FDSM_PAGE_SIZE / sizeof(Word);
constexpr Word most_pages = 12;

void check(int code) {
  if (code == FDSM_OK) return;
  fmt::print("a call failed: {}\n", fdsm_last_error());
  std::exit(1);  // NOLINT(concurrency-mt-unsafe): only the first thread calls.
}

struct Edge {
  Word from = 0;
  Word first = 0;
  Word end = 0;
};

/// Each rank has two strips, each with a flag in the word after it, and then a page for the one flag.
struct Graph {
  Graph(Word seed, Word ranks) : in(ranks) {
    std::mt19937_64 random{seed};
    for (Word rank = 0; rank < ranks; ++rank) {
      words.push_back(1 + random() % (most_pages * page_words));
      starts.push_back(starts.back() + 2 * room(rank) + page_words);
    }
    const auto join = [&](Word from, Word to) {
      const Word first = random() % words[from];
      const std::array ends{Edge{from}, Edge{from, 0, words[from]},
                            Edge{from, first, first + 1 + random() % (words[from] - first)}};
      in[to].push_back(ends.at(random() % ends.size()));
    };
    for (Word one = 1; one < ranks; ++one) {
      const Word anchor = random() % one;
      for (Word other = 0; other < one; ++other) {
        if (other == anchor || random() % ranks < 2) join(one, other), join(other, one);
      }
    }
  }
  [[nodiscard]] Word room(Word rank) const { return (words[rank] / page_words + 1) * page_words; }
  [[nodiscard]] Word strip(Word rank, Word round) const { return starts[rank] + round % 2 * room(rank); }

  std::vector<Word> words;
  std::vector<Word> starts{0};
  std::vector<std::vector<Edge>> in;
};

void share_out(Word threads, Word first, Word end, const auto& visit) {
  const auto part = [&](Word thread) {
    const auto place = [&](Word of) { return first + (end - first) * of / threads; };
    for (Word word = place(thread); word < place(thread + 1); ++word) visit(word);
  };
  std::vector<std::jthread> others;
  for (Word thread = 1; thread < threads; ++thread) others.emplace_back(part, thread);
  part(0);
}

}  // namespace

int main(int count, char** arguments) {
  if (count < 4) return 2;
  const std::string_view mode = arguments[1];
  const Word rounds = std::stoull(arguments[3]);
  const Word threads = count > 4 ? std::stoull(arguments[4]) : 1;
  fdsm_t* dsm = nullptr;
  check(fdsm_attach(nullptr, &dsm));
  const auto self = static_cast<Word>(fdsm_rank(dsm));
  const Graph graph{std::stoull(arguments[2]), static_cast<Word>(fdsm_ranks(dsm))};
  Word step = 0;
  check(fdsm_restore(dsm, &step));
  fdsm_array_t array;
  check(fdsm_array_create(dsm, "strips", FDSM_UINT64, 1, &graph.starts.back(), &array));
  void* base = nullptr;
  check(fdsm_map(dsm, &base));
  Word* const block = static_cast<Word*>(base) + array.offset / sizeof(Word);
  const auto flag = [&](Word rank, Word round) {
    return mode == "one-flag" ? graph.starts[rank + 1] - 1 : graph.strip(rank, round) + graph.words[rank];
  };

  std::atomic<Word> wrong = 0;
  std::vector<Clock::duration> times;
  check(fdsm_barrier(dsm));
  for (Word round = 1; round <= rounds; ++round) {
    const Clock::time_point began = Clock::now();
    Word* const own = block + graph.strip(self, round);
    share_out(threads, 0, graph.words[self], [&](Word word) { own[word] = round * 7919 + word; });
    std::atomic_ref{block[flag(self, round)]}.store(round, std::memory_order_release);
    if (mode == "barriers") check(fdsm_barrier(dsm));
    for (const Edge& edge : graph.in[self]) {
      if (mode != "barriers")
        check(fdsm_wait_at_least(dsm, array.offset + flag(edge.from, round) * sizeof(Word), round));
      const Word* const theirs = block + graph.strip(edge.from, round);
      share_out(threads, edge.first, edge.end, [&](Word word) {
        if (theirs[word] != round * 7919 + word) ++wrong;
      });
    }
    if (round > rounds / 2) times.push_back(Clock::now() - began);
  }
  check(fdsm_barrier(dsm));
  const std::chrono::duration<double, std::milli> all =
      std::accumulate(times.begin(), times.end(), Clock::duration{});
  if (self == 0) fmt::print("round_ms={:.3f}\n", all.count() / static_cast<double>(times.size()));
  if (wrong != 0) fmt::print("WRONG: rank {} loaded {} stale words\n", self, wrong.load());
  fdsm_detach(dsm);
  return wrong == 0 ? 0 : 1;
}
