// A beat is a moment at which a process meets others: a barrier, or the first of a round of waits. Processes
// that run the same program name their beats alike. Where they do not, no exchange ever forms.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "core/types.h"

namespace fdsm {

/// One process's beats. Each has a name, which other nodes understand, and a count, which only rises by one.
class Beats {
 public:
  [[nodiscard]] std::uint64_t name() const { return names_.empty() ? 0 : names_.back(); }
  [[nodiscard]] std::uint64_t count() const { return count_; }

  void barrier(std::uint64_t number) { add(number << round_bits); }
  void round() { add(name() + 1); }
  /// The last of so many barriers that have no numbers, since no node has held them.
  void board(std::uint64_t meetings) {
    constexpr std::uint64_t rounds = 1U << round_bits / 2;
    add((name() / rounds + (meetings < rounds / 2 ? meetings : 1)) * rounds);
  }
  /// Between two of the names that ranks give, which number every barrier.
  [[nodiscard]] static std::uint64_t barriers_between(std::uint64_t earlier, std::uint64_t later) {
    return later > earlier ? (later >> round_bits) - (earlier >> round_bits) : 0;
  }

  /// The count of the first beat with that name or a later one. Empty if that is long past, or still to come.
  [[nodiscard]] std::optional<std::uint64_t> count_at(std::uint64_t name) const {
    if (names_.empty() || name < names_.front() || name > names_.back()) return std::nullopt;
    return count_ + 1 - static_cast<std::uint64_t>(names_.end() - std::ranges::lower_bound(names_, name));
  }

 private:
  /// A name is a barrier's number, then counts of the meetings on a board and the rounds of waits since.
  static constexpr int round_bits = 24;
  static constexpr std::size_t remembered = 256;

  void add(std::uint64_t name) {
    names_.push_back(std::max(name, this->name()));
    if (names_.size() > remembered) names_.pop_front();
    ++count_;
  }

  std::deque<std::uint64_t> names_;
  std::uint64_t count_ = 0;
};

/// What is to be done at later beats of one process, by their counts.
template <class Item>
class Calendar {
 public:
  void add(std::uint64_t count, Item item) { days_[count].push_back(item); }
  /// Earlier days are forgotten.
  [[nodiscard]] std::vector<Item> take(std::uint64_t count) {
    days_.erase(days_.begin(), days_.lower_bound(count));
    auto day = days_.extract(count);
    return day ? std::move(day.mapped()) : std::vector<Item>{};
  }

 private:
  std::map<std::uint64_t, std::vector<Item>> days_;
};

}  // namespace fdsm
