// The pages that a script is about to write, and the order in which ranks that write the same ones get them.
// Each request carries a precedence, and a page stays until its process has passed it, unless a rival with a
// lower one asks. So ranks form a pipeline if the pages are many, and go one after another if they are few.
//
// A machine's ranks follow each other in that order. Otherwise neighbours are far apart, which keeps the
// chains short. It is reversed each time round, so that the last writer, who has the page, goes first. A rank
// that keeps a rival waiting and does not use the page goes after that rival for a while.
#pragma once

#include <deque>
#include <set>

#include "prefetch/pace.h"
#include "prefetch/scripts.h"

namespace fdsm {

class Reservations {
 public:
  Reservations(Advice& advice, const Pace& pace, Scripts& scripts)
      : advice_(advice), pace_(pace), scripts_(scripts) {}

  /// For the script that has just been loaded, in the stretch after that meeting.
  void begin(std::uint64_t meeting);
  /// Returns the pages that other nodes are waiting for.
  std::vector<PageId> end(bool at_meeting);
  /// The process has faulted on that line, or on a page that has none.
  void fault(std::optional<std::size_t> position);
  /// Finds from the pages themselves how far the process has got.
  void look();
  /// The levels have changed.
  void reconsider();
  /// The position after the last one that the process is known to have reached.
  [[nodiscard]] std::size_t reached() const { return reached_; }
  /// Lines that have been seen used since the last call.
  [[nodiscard]] std::size_t take_uses() { return std::exchange(uses_, 0); }
  /// Lines that other nodes have come to wait for since the last call.
  [[nodiscard]] std::vector<std::size_t> take_contested() { return std::exchange(newly_contested_, {}); }

  [[nodiscard]] bool holds(std::size_t position) const { return slots_[position].held; }
  [[nodiscard]] bool contested() const { return !contested_.empty(); }
  [[nodiscard]] bool contested(std::size_t position) const { return slots_[position].rivals != 0; }
  /// Zero if the stretch did not begin with a meeting.
  [[nodiscard]] std::uint32_t precedence(std::optional<std::size_t> position) const;
  /// As Advisor::keep_until, for a line that is held.
  [[nodiscard]] Time keep_until(std::size_t position, const Rival& rival);
  Time advance();

 private:
  /// Rivals are told apart by the low bits of their numbers.
  static constexpr std::size_t rival_bits = 64;

  struct Slot {
    std::optional<std::uint64_t> digest;
    Duration changed_at = never;  ///< These two are by the pace's clock.
    Duration needed_at = never;
    Time needed_since = never;
    std::uint64_t rivals = 0;
    std::uint32_t ordinal = 0;  ///< How many lines the process had begun on, with this one.
    std::uint8_t yields = 0;
    bool held = false;
    bool leaving = false;

    [[nodiscard]] bool begun() const { return changed_at != never; }
  };

  /// True if the page has changed since the last glance.
  bool glance(std::size_t position);
  [[nodiscard]] bool changed_bytes(std::size_t position) const;
  /// The process is at that line without having used those before it.
  [[nodiscard]] bool leaps_to(std::size_t position) const;
  void note_use(std::size_t position);
  [[nodiscard]] bool finished(std::size_t position);
  void release_finished();
  /// The process is not about to need the page, and that rival has not been waiting for those before it.
  [[nodiscard]] bool out_of_order(std::size_t position, std::size_t rival) const;
  void note_rival(std::size_t position, std::size_t rival);
  void release(std::size_t position);
  /// Lets the rival go first, and asks for the page again once it has gone.
  [[nodiscard]] Time yield(std::size_t position, const Rival& rival);
  void concede(std::size_t position, std::size_t rival, std::uint32_t theirs, bool all);
  void concede_run(std::size_t position, std::size_t rival, std::uint32_t theirs);
  void ask_again();
  Time pass_on();

  Advice& advice_;
  const Pace& pace_;
  Scripts& scripts_;
  std::span<Line> lines_;
  std::vector<Slot> slots_;
  std::optional<std::uint16_t> place_;
  std::uint64_t meeting_ = 0;
  std::size_t reached_ = 0;
  std::uint32_t begun_ = 0;
  std::size_t uses_ = 0;
  std::uint32_t waits_with_ = 0;  ///< The precedence of its last fault.
  Duration began_{};
  std::set<std::size_t> contested_;
  std::vector<std::size_t> in_use_;  ///< Those of them that the process has begun on.
  std::vector<std::size_t> newly_contested_;
  std::vector<std::size_t> leaving_;
  std::array<std::uint32_t, rival_bits> wanted_by_{};
  std::array<std::uint8_t, rival_bits> level_after_{};  ///< For every page that such a rival wants.
  std::size_t run_ = 1;  ///< The last run of lines that was conceded: its length, and its last position.
  std::size_t run_ended_ = 0;
  std::deque<PageId> released_;
  Time turn_{};
  std::size_t passed_on_ = 0;  ///< In that turn.
  Time next_look_ = never;
  bool moved_on_ = false;
};

}  // namespace fdsm
