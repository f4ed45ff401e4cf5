// A breadth-first search over 64-bit hashes of states, which prints a shortest way to a violation.
// A model gives it a State of plain bytes, first_state(), successors(state, visit) stuck(state) and
// last_violation().
#pragma once

#include <cstdint>
#include <cstdio>
#include <cstring>
#include <deque>
#include <map>
#include <string>
#include <vector>

struct Step {
  const char* text;  ///< A format for the two numbers.
  int a = 0, b = 0;
  bool duty = false;  ///< A node must take it some time, whatever programs do.
};

enum Verdict { holds, violated, too_big, bad_usage };

template <class Model>
class Search {
 public:
  explicit Search(int table_bits) : bits_(table_bits), table_(std::size_t{1} << table_bits) {}

  Verdict run() {
    queue_.push_back(Model::first_state());
    add(hash(queue_.front()));
    trail_.push_back({});
    for (std::uint32_t index = 0; !queue_.empty(); ++index, queue_.pop_front()) {
      if (trail_.size() > table_.size() / 10 * 9) return std::puts("too big: raise TABLE_BITS"), too_big;
      if (!expand(index, queue_.front())) return violated;
    }
    std::printf("holds in all %zu states\n", trail_.size());
    std::map<std::string, std::uint64_t> by_text;
    for (const auto& [text, times] : taken_) by_text[text] += times;
    for (const auto& [text, times] : by_text)
      std::printf("%14s  %s\n", std::to_string(times).c_str(), text.c_str());
    return holds;
  }

 private:
  using State = decltype(Model::first_state());
  struct [[gnu::packed]] Origin {
    std::uint32_t parent;
    std::uint8_t choice;
  };
  struct Found {
    State state;
    std::uint64_t hash;
    std::uint8_t choice;
  };

  static std::uint64_t hash(const State& state) {
    std::uint64_t words[(sizeof state + 7) / 8] = {}, sum = 0x9e3779b97f4a7c15;
    std::memcpy(words, &state, sizeof state);
    for (const std::uint64_t word : words) {
      const __uint128_t product = __uint128_t{sum ^ word} * 0xbf58476d1ce4e5b9;
      sum = (std::uint64_t(product) ^ std::uint64_t(product >> 64)) + 0x94d049bb133111eb;
    }
    return sum != 0 ? sum : 1;
  }

  bool add(std::uint64_t key) {
    for (std::size_t at = key >> (64 - bits_);; at = (at + 1) & (table_.size() - 1)) {
      if (table_[at] == key) return false;
      if (table_[at] == 0) return table_[at] = key, true;
    }
  }

  bool expand(std::uint32_t index, const State& state) {
    if (const char* stuck = Model::stuck(state)) return report(stuck, index, {}), false;
    const char* what = nullptr;
    std::uint8_t choice = 0, bad = 0;
    found_.clear();
    Model::successors(state, [&](const Step& step, const State& next) {
      if (Model::last_violation() != nullptr && what == nullptr) what = Model::last_violation(), bad = choice;
      ++taken_[step.text];
      if (std::memcmp(&next, &state, sizeof next) != 0) {
        found_.push_back({next, hash(next), choice});
        __builtin_prefetch(&table_[found_.back().hash >> (64 - bits_)]);
      }
      ++choice;
    });
    if (what != nullptr) return report(what, index, {bad}), false;
    for (const Found& next : found_) {
      if (!add(next.hash)) continue;
      queue_.push_back(next.state);
      trail_.push_back({index, next.choice});
    }
    return true;
  }

  void report(const char* what, std::uint32_t index, std::vector<int> choices) const {
    for (; index != 0; index = trail_[index].parent) choices.push_back(trail_[index].choice);
    std::printf("VIOLATION: %s\n", what);
    for (State state = Model::first_state(); !choices.empty(); choices.pop_back()) {
      int choice = 0;
      Model::successors(State{state}, [&](const Step& step, const State& next) {
        if (choice++ != choices.back()) return;
        std::printf("  "), std::printf(step.text, step.a, step.b), std::puts("");
        state = next;
      });
    }
  }

  int bits_;
  std::vector<std::uint64_t> table_;
  std::deque<Origin> trail_;
  std::deque<State> queue_;
  std::vector<Found> found_;
  std::map<const char*, std::uint64_t> taken_;
};
