// A time-stepped program needs the same pages from others, in the same order, each time that it comes round
// to the same stretch between two meetings. A script is that list. It is replayed when the stretch is
// expected, or as soon as a fault gives it away. A page that is fetched ahead no longer faults, so now and
// then one is left out, as a test. Where a replay moves more pages in vain than it foresees, replays stop for
// a while.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>
#include <random>
#include <span>

#include "core/types.h"

namespace fdsm {

class Scripts {
 public:
  struct Line {
    PageId page{};
    Access access = Access::read;
    bool late = false;     ///< Another node needs it first.
    bool lingers = false;  ///< It has been needed again after the process had gone on to later pages.
    bool changes = false;  ///< Its stores have been seen to change the page.
    std::uint8_t trust = 0;
    std::uint8_t rest = 0;  ///< Replays in which it is left out, because it was fought over.
    std::uint8_t idle = 0;  ///< Replays in which it was here anyway.
    std::uint16_t until_test = 0;

    // What has become of it in this replay.
    bool fetched = false;
    bool absent = false;  ///< It was left out, and was not here.
    bool used = false;
    bool loaded = false;    ///< A load faulted on it, which may or may not have begun an update.
    bool upgraded = false;  ///< Its load did begin one, so it gives way to a line for the store.
    bool wanted = false;
    std::uint8_t faults = 0;
    std::uint32_t place = 0;

    [[nodiscard]] bool left_out() const { return rest > 0 || until_test == 0; }
    [[nodiscard]] bool needed() const { return !upgraded && (faults > 0 || used); }
  };

  /// The script that is being replayed. Empty if there is none.
  [[nodiscard]] std::span<Line> lines();
  [[nodiscard]] std::optional<std::size_t> position(PageId page, Access access) const;

  /// The script has often followed the last one, so it need not prove itself as it goes.
  [[nodiscard]] bool expected() const { return expected_; }

  /// A stretch begins after a meeting at that place in the program, with the script that is expected there.
  void begin(std::uint32_t site);
  /// True if this fault, which is not in the script, shows that the stretch is another's. That one has then
  /// begun.
  bool recognise(PageId page, Access access);
  /// The process needs a page that the script lacks, after its first `reached` lines.
  void add(PageId page, Access access, std::size_t reached);
  /// The last load was the start of an update, so a line for the store will do for both.
  void upgrade(PageId page);
  /// The replay has fetched pages that left again before the process was done with them.
  void waste(std::size_t pages) { wasted_ += pages; }
  /// The process has faulted on such a page, which nobody had asked for again.
  void miss() { ++missed_; }
  /// The stretch is over. Its script learns from it.
  void end();

 private:
  using Key = std::uint64_t;
  /// One place in the program may go round several scripts, as when it swaps two arrays.
  struct Site {
    std::uint64_t previous = 0;
    std::uint64_t gap = 0;   ///< Meetings there since that script.
    std::uint16_t rest = 0;  ///< Stretches that are still to go without any script.
    std::uint8_t offences = 0;
  };
  struct Script {
    std::uint64_t site = 0;
    std::vector<Line> lines;
    std::uint64_t next = 0;  ///< The script that comes `gap` meetings at its site after this one.
    std::uint64_t gap = 0;
    int confidence = 0;
    std::uint64_t used_at = 0;
  };

  [[nodiscard]] static Key key(PageId page, Access access) {
    return raw(page) * 2 + (access == Access::write ? 1 : 0);
  }
  void load(std::uint64_t number);
  /// Begins a copy of another site's script that has such a line. False if none has.
  bool borrow(Key wanted);
  /// Of a script that was not this stretch's: keeps what the stretch did need, or may have.
  void salvage(std::size_t most_untested);
  /// False if the line is to go.
  bool revise(Line& line);
  [[nodiscard]] bool mistaken();
  /// Begins a rest, or counts one down.
  void judge_harm();
  void store(std::uint64_t number, std::vector<Line> lines);
  void link(std::uint64_t number);

  std::map<std::uint64_t, Script> scripts_;
  /// The script of that site that last had such a line.
  boost::unordered_flat_map<std::pair<std::uint64_t, Key>, std::uint64_t> latest_;
  std::map<std::uint64_t, Site> sites_;
  std::size_t size_ = 0;
  std::uint64_t clock_ = 0;

  std::uint64_t current_ = 0;
  boost::unordered_flat_map<Key, std::uint32_t> positions_;
  std::vector<Line> novel_;
  std::vector<Line> salvaged_;
  std::uint64_t site_ = 0;  ///< Zero unless the stretch began with a meeting.
  int switches_ = 0;
  std::map<std::uint64_t, std::size_t> votes_;  ///< Faults that other scripts would have foreseen.
  bool expected_ = false;
  std::size_t wasted_ = 0;
  std::size_t missed_ = 0;

  int recurrence_ = 0;  ///< Not negative if most pages that faulted once have been needed again.
  std::minstd_rand random_;
};

}  // namespace fdsm
