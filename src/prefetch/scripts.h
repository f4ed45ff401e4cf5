// A time-stepped program needs the same pages from others, in the same order, each time that it comes round
// to the same stretch between two meetings. A script is that list. It is replayed when the stretch is
// expected, or as soon as a fault gives it away. A page that is fetched ahead no longer faults, so now and
// then one is left unmapped, as a test. Where a replay costs more faults than it foresees, in pages
// that move in vain and in the time that it keeps others waiting, replays stop for a while.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>
#include <optional>
#include <random>
#include <span>

#include "core/trust.h"
#include "prefetch/drift.h"
#include "prefetch/line.h"

namespace fdsm {

class Scripts {
 public:
  /// How a script's replays have gone.
  struct Form {
    Duration ran{};          ///< The process's running time in the last.
    std::uint8_t doubt = 0;  ///< Rises when its pages come too late to hold the process back for.
  };

  explicit Scripts(std::uint64_t block_pages) : block_pages_(block_pages) {}

  /// The script that is being replayed. Empty if there is none.
  [[nodiscard]] std::span<Line> lines() { return lines_; }
  [[nodiscard]] std::span<const Line> lines() const { return lines_; }
  [[nodiscard]] std::optional<std::size_t> position(PageId page, Access access) const;

  /// The script has often followed the last one, so it need not prove itself as it goes.
  [[nodiscard]] bool expected() const { return expected_; }

  /// Nearly all its lines are on trial, which tells exactly which are needed, and in what order.
  [[nodiscard]] bool audition() const { return audition_; }
  [[nodiscard]] bool among_moving(PageId page) const {
    return moving_.first <= page && page < moving_.second;
  }
  /// It was another place's, and may have little to do with this one.
  [[nodiscard]] bool borrowed() const { return borrowed_; }
  /// Only while there are lines.
  [[nodiscard]] Form& form() { return scripts_.at(current_).form; }
  [[nodiscard]] bool follows_meeting() const { return site_ != 0; }
  /// Ranks that run the same program agree on this.
  [[nodiscard]] bool odd_visit() const { return odd_visit_; }

  /// A stretch begins after a meeting at that place in the program, with the script that is expected there.
  void begin(std::uint32_t site);
  /// True if this fault, which is not in the script, shows that the stretch is another's. That one has then
  /// begun, after a call of `stop`.
  bool recognise(PageId page, Access access, const std::function<void()>& stop = [] {});
  /// The process needs a page that the script lacks, after its first `reached` lines.
  void add(PageId page, Access access, std::size_t reached, bool guessed = false);
  /// The process has faulted on that line, after its first `reached` ones.
  void place(std::size_t position, std::size_t reached);
  /// That line belongs after the first `reached` ones.
  void misplace(std::size_t position, std::size_t reached);
  /// The process has come back to a page that it had been given.
  void repeat(PageId page);
  /// It has come back to that line from so many lines further on.
  static void extend(Line& line, std::size_t lines);
  /// The process seems to wait for another rank. True if that has changed the levels of its lines.
  bool spin(NodeId node);
  /// True if a rival's level shows that it has taken its place in a wavefront, after this node.
  bool join_wavefront(NodeId node, NodeId rival, std::uint32_t level);
  /// The last load was the start of an update, so a line for the store will do for both.
  void upgrade(PageId page);
  /// The replay has fetched pages that left again before the process was done with them.
  void waste(std::size_t pages) { wasted_ += pages; }
  /// The process has faulted on such a page, which nobody had asked for again.
  void miss() { ++missed_; }
  /// Another rank is kept waiting for as long as so many faults take.
  void delay(double faults) { delayed_ += faults; }
  /// The replay has done more harm already than all its lines could do good.
  [[nodiscard]] bool ruinous() const;
  /// Ends it, and suspends its site.
  void abandon();
  /// Asks which of the pages that were read in the stretch before this one have been written in this.
  void note_brief_copies(const std::function<bool(PageId)>& gone);
  /// The stretch is over. Its script learns from it.
  void end(Duration ran = {});

 private:
  static constexpr std::size_t longest_script = 16384;
  /// Where a sample of the lines is tested, it is one in so many.
  static constexpr std::uint64_t sampled_inside = 8;

  using Key = std::uint64_t;
  /// One place in the program may go round several scripts, as when it swaps two arrays.
  struct Site {
    std::uint64_t previous = 0;
    std::uint64_t gap = 0;  ///< Meetings there since that script.
    Trust trust;            ///< While it is suspended, stretches go without any script.
    std::uint64_t rested = 0;
    std::uint64_t replays = 0;
    std::uint64_t repeats = 0;  ///< Of that script, in a row.
    bool odd_visit = false;
  };
  struct Script {
    std::uint64_t site = 0;
    std::vector<Line> lines;
    std::uint64_t next = 0;  ///< The script that comes `gap` meetings at its site after this one.
    std::uint64_t gap = 0;
    int confidence = 0;
    std::uint64_t used_at = 0;
    std::uint64_t repeats = 0;  ///< If it is a loop's: how often it came in a row, and which script followed.
    std::uint64_t exit = 0;
    bool exit_is_known = false;
    Form form;
    Drift drift;
    std::uint32_t age = 0;   ///< Replays since its lines got levels, or lost them.
    std::uint32_t term = 0;  ///< How long they keep them. Zero while they have none.
    std::uint32_t last_term = 0;
    bool audition = true;
    std::uint32_t since_audition = 0;
    std::uint32_t audition_pause = 1;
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
  void enter_wavefront(NodeId node);
  void begin_audition();
  /// Orders the lines after an audition, or calls for one.
  void end_audition(Script& script);
  /// Lines that lie among refuted ones go with them, untested.
  void refute_neighbours();
  /// Notices lines that were needed elsewhere this time, and takes them there.
  void follow_drift();
  void move(Line& line, std::int64_t distance) const;
  /// Of two lines for one page, keeps that for the store.
  void merge_updates(std::vector<Line>& lines);
  /// One slow moment must not fix the order of ranks for good.
  static void age_levels(Script& script);
  /// Begins a rest, or counts one down.
  void judge_harm();
  void store(std::uint64_t number, std::vector<Line> lines);
  void link(std::uint64_t number);

  std::map<std::uint64_t, Script> scripts_;
  std::uint64_t block_pages_;
  /// The script of that site that last had such a line.
  boost::unordered_flat_map<std::pair<std::uint64_t, Key>, std::uint64_t> latest_;
  std::map<std::uint64_t, Site> sites_;
  std::size_t size_ = 0;
  std::uint64_t clock_ = 0;

  std::uint64_t current_ = 0;
  std::span<Line> lines_;
  boost::unordered_flat_map<Key, std::uint32_t> positions_;
  std::vector<Line> novel_;
  boost::unordered_flat_map<PageId, std::uint32_t> novel_stores_;
  std::vector<Line> salvaged_;
  std::uint64_t site_ = 0;  ///< Zero unless the stretch began with a meeting.
  int switches_ = 0;
  std::map<std::uint64_t, std::size_t> votes_;  ///< Faults that other scripts would have foreseen.
  bool expected_ = false;
  bool audition_ = false;
  bool borrowed_ = false;
  std::pair<PageId, PageId> moving_;
  std::uint32_t faults_ = 0;  ///< The order of an audition.
  std::size_t misplaced_ = 0;
  std::size_t spins_ = 0;
  std::uint8_t wavefront_level_ = 0;
  bool odd_visit_ = false;
  std::size_t wasted_ = 0;
  std::size_t missed_ = 0;
  double delayed_ = 0;

  std::uint64_t last_ = 0;  ///< The script of the stretch before, and the copies in it that may be brief.
  std::vector<std::pair<PageId, std::uint32_t>> last_copies_;

  int recurrence_ = 0;  ///< Not negative if most pages that faulted once have been needed again.
  std::minstd_rand random_;
};

}  // namespace fdsm
