// The pages that a process's streams are about to write, in order. Other nodes' guesses at them wait until it
// has passed, so ranks that sweep the same pages form a pipeline. A fault shows how far it has got, and so
// does a page that changes.
#pragma once

#include <deque>

#include "prefetch/pace.h"

namespace fdsm {

class Claims {
 public:
  Claims(Advice& advice, const Pace& pace) : advice_(advice), pace_(pace) {}

  /// Adds a page to the end of a track. Each stream has one.
  void add(std::size_t track, PageId page);
  /// The process has faulted there.
  void reach(PageId page);
  void end(std::size_t track);
  void end_all();
  /// Pages that the process has been seen to change and has finished with, since the last call.
  [[nodiscard]] std::vector<PageId> take_used() { return std::exchange(used_, {}); }

  [[nodiscard]] bool has(PageId page) const { return claims_.contains(page); }
  [[nodiscard]] bool contested() const { return wanted_ > 0; }
  /// As Advisor::keep_until. `ahead` says that the rival goes first wherever the two meet.
  [[nodiscard]] Time keep_until(PageId page, const Rival& rival, bool ahead);
  Time advance();

 private:
  /// Rivals are told apart by the low bits of their numbers.
  static constexpr std::size_t rival_bits = 64;

  struct Track {
    std::deque<PageId> pages;  ///< From position `first` on.
    std::size_t first = 0;
    std::size_t reached = 0;  ///< The position after the last one that the process is known to have reached.
    std::size_t wanted = 0;
    std::size_t concession = 0;  ///< How many pages the last rival that could not wait was given.
  };
  struct Claim {
    std::size_t track = 0;
    std::size_t position = 0;
    std::optional<std::uint64_t> digest;
    Duration changed_at{};  ///< These two are by the pace's clock.
    Duration needed_at = never;
    Time needed_since = never;
    std::uint64_t rivals = 0;
    std::uint8_t concessions = 0;
    bool conceded = false;
    bool used = false;
    bool late = false;  ///< Another node needed it well before this process did.
  };

  Track& track(std::size_t index);
  void reach(std::size_t track, std::size_t position);
  /// Finds from the pages themselves how far the process has got.
  void look(std::size_t track);
  [[nodiscard]] Claim* find(std::size_t track, std::size_t position);
  /// True if the page has changed since the last glance.
  bool glance(PageId page, Claim& claim);
  void note_rival(Claim& claim, std::size_t rival);
  void concede(const Claim& claim, std::size_t rival, bool late);
  void drop(PageId page);

  Advice& advice_;
  const Pace& pace_;
  std::vector<Track> tracks_;
  boost::unordered_flat_map<PageId, Claim> claims_;
  std::array<std::uint32_t, rival_bits> wanted_by_{};
  std::size_t wanted_ = 0;
  std::vector<PageId> leaving_;  ///< Conceded, and to be asked for again once they have gone.
  std::vector<PageId> used_;
  Time next_look_{};
  Time looked_at_{};
};

}  // namespace fdsm
