// Finds the rank that holds the others up, and whether its host is to blame. See journal/stragglers.md.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "core/profile.h"

namespace fdsm::launch {

struct Straggler {
  enum class Kind : std::uint8_t {
    uneven,        ///< It may simply have more work.
    starved,       ///< Its host does not let it run, and other hosts do let theirs.
    long_starved,  ///< For long enough to be worth a move.
  };

  Kind kind = Kind::uneven;
  RankProgress rank;
  double starved = 0;      ///< Its share of time.
  double others_wait = 0;  ///< The median share.
};

class Stragglers {
 public:
  /// `machines` has a number for each node.
  explicit Stragglers(std::vector<std::uint32_t> machines) : machines_(std::move(machines)) {}

  /// Call it at even intervals, with the attached ranks of one attempt.
  [[nodiscard]] std::optional<Straggler> judge(const std::vector<RankProgress>& ranks);

 private:
  using Survey = std::map<std::uint32_t, RankProgress>;

  /// Between the surveys of so many intervals ago. Empty if either lacks it. `in_all` and `steps_made` are
  /// then of that stretch.
  [[nodiscard]] std::optional<RankProgress> between(std::uint32_t rank, std::size_t from,
                                                    std::size_t to) const;
  [[nodiscard]] std::vector<RankProgress> over(std::size_t intervals, std::size_t ago = 0) const;
  /// Those on other machines, or on one machine all the others.
  [[nodiscard]] std::vector<RankProgress> peers_of(const RankProgress& one,
                                                   std::vector<RankProgress> all) const;
  [[nodiscard]] std::optional<Straggler> starved(std::size_t third) const;
  [[nodiscard]] std::optional<Straggler> uneven(std::size_t intervals, std::uint64_t least_steps) const;

  std::vector<std::uint32_t> machines_;
  std::deque<Survey> surveys_;  ///< The newest first.
};

}  // namespace fdsm::launch
