// Plays a script for one process. It begins as the process comes to a barrier, so the pages travel while the
// ranks meet.
#pragma once

#include "prefetch/partings.h"
#include "prefetch/pushes.h"
#include "prefetch/reservations.h"
#include "prefetch/window.h"

namespace fdsm {

class Replay {
 public:
  Replay(ProcessId process, Advice& advice, Window& window, const Pushes& pushes, const Pace& pace)
      : process_(process), advice_(advice), window_(window), pushes_(pushes), pace_(pace) {}

  /// The stretch after that meeting, which is at that place in the program.
  void begin(std::uint64_t meeting, std::uint32_t site);
  /// The meeting is over. Slower ranks may have taken pages meanwhile.
  void resume();
  /// Until when the process had better stay at the meeting, for pages that are about to come.
  [[nodiscard]] Time hold_until();
  [[nodiscard]] bool resumed() const { return resumed_at_ != never; }
  void end(bool at_meeting);

  /// True if the script has the fault in hand.
  bool fault(PageId page, Access access, const PageView& view);
  /// The process has needed a page, with or without a fault.
  void record(PageId page, Access access, bool faulted);
  /// It has faulted on one once more.
  void repeat(PageId page) { scripts_.repeat(page); }
  /// It has faulted twice running on loads from one page, so it may be waiting for another rank's flag.
  void spin();
  void upgrade(PageId page) { scripts_.upgrade(page); }
  [[nodiscard]] bool only_reads(PageId page) const {
    return has(page) && !scripts_.position(page, Access::write);
  }
  [[nodiscard]] bool among_moving(PageId page) const { return scripts_.among_moving(page); }
  [[nodiscard]] bool has(PageId page) const { return scripts_.position(page, Access::read).has_value(); }

  /// Asks for pages until the window is full.
  void fetch(bool may_write);
  Time advance();
  /// Soon, if the last fetch was cut short.
  [[nodiscard]] Time next_fetch() const;

  [[nodiscard]] bool contested() const { return reservations_.contested(); }
  [[nodiscard]] bool unmapping() const { return partings_.unmapping(); }
  /// Fills in what the script knows of a request for the page.
  void plan(PageId page, bool needed, Urge& urge) const;
  [[nodiscard]] bool reserves(PageId page) const { return reserved(page).has_value(); }
  /// These two are as the Advisor's, for a page that it reserves.
  [[nodiscard]] Time keep_until(PageId page, const Rival& rival);
  [[nodiscard]] bool keeps_shut(PageId page) const;
  /// A program has asked for a copy of the page, and knows better than a script when it needs one.
  void hinted(PageId page);

 private:
  [[nodiscard]] std::optional<std::size_t> reserved(PageId page) const;
  [[nodiscard]] bool pushed(PageId page, Access access) const;
  void fill_hole(PageId page, Access access, const PageView& view);
  /// Those that its owners lack by then are asked for one by one.
  void pull_copies(std::span<Line> lines);
  void start();
  void stop(bool at_meeting);
  void fetch(std::size_t position, bool may_write);
  /// True if the line's copy is to be given up as the stretch ends.
  [[nodiscard]] static bool returns_copy(const Line& line);

  ProcessId process_;
  Advice& advice_;
  Window& window_;
  const Pushes& pushes_;
  const Pace& pace_;
  Scripts scripts_{advice_.context().layout.block_pages()};
  Reservations reservations_{advice_, pace_, scripts_};
  Partings partings_{process_, advice_};
  std::uint64_t meeting_ = 0;
  std::size_t replayed_ =
      0;  ///< Lines of the script; those that were asked for; and those known to be right.
  std::size_t fetched_ = 0;
  std::size_t evidence_ = 0;
  std::vector<PageId> spent_;  ///< Copies of the last stretch.
  bool pulled_ = true;
  std::vector<PageId> departing_;
  Duration began_{};  ///< By the pace's clock.
  Time resumed_at_ = never;
  Time charged_to_{};  ///< The script has been blamed for keeping others waiting until then.
  Time met_at_{};
  Time turn_{};
  std::size_t asked_in_turn_ = 0;
};

}  // namespace fdsm
