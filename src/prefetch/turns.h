// Processes that keep storing to the same pages would spend all their time passing them back and forth. So
// they take turns: one gathers all those pages and keeps them for a slice of its running time, while the
// others wait in order.
#pragma once

#include "prefetch/pace.h"

namespace fdsm {

class Turns {
 public:
  /// `last_ticket` is the highest that this node has seen.
  Turns(Advice& advice, const Pace& pace, std::uint64_t& last_ticket)
      : advice_(advice), pace_(pace), last_ticket_(last_ticket) {}

  /// A write fault. It is `repeated` if the process has had the page since it last synchronised.
  void fault(PageId page, bool repeated);
  /// The process synchronises with others.
  void pause();

  /// Zero unless it is having a turn, or waiting for one. Lower tickets go first.
  [[nodiscard]] std::uint64_t ticket() const { return ticket_; }
  [[nodiscard]] bool has(PageId page) const { return ticket_ != 0 && pages_.contains(page); }
  /// As Advisor::keep_until. `ahead` says that the rival's turn comes first.
  [[nodiscard]] Time keep_until(PageId page, const Rival& rival, bool ahead);
  void advance();

 private:
  struct Kept {
    std::optional<std::uint64_t> digest;
    Duration changed_at = never;  ///< By the pace's clock.
    Duration needed_at = never;
    bool leaving = false;
  };

  [[nodiscard]] bool worth_it() const;
  void begin_turn();
  void end_turn();
  bool glance(PageId page, Kept& kept);

  Advice& advice_;
  const Pace& pace_;
  std::uint64_t& last_ticket_;
  int score_ = 0;  ///< How many more of its recent faults were repeated than not.
  /// Since it last synchronised: the pages that it has faulted on, its repeated faults, and whether it has
  /// had a turn.
  std::vector<PageId> written_;
  std::size_t repeats_ = 0;
  bool taking_turns_ = false;
  bool took_turns_ = false;  ///< Between its last two such moments that had any faults.
  std::uint64_t ticket_ = 0;
  Duration began_{};
  std::map<PageId, Kept> pages_;
  std::vector<PageId> leaving_;
};

}  // namespace fdsm
