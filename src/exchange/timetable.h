// Learns at which of a series of beats each page is needed anew. A cue says: when the page has been used
// after a beat at this call site, it is next used one beat after the nth visit of that one. So loops of any
// length may lie between, and a strip's head and its tail each keep their own times.
//
// A page that comes ahead of its use does not fault, and is presumed to be used. Now and then, ever less
// often, it is put on trial and must fault.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <span>

#include "core/roster.h"
#include "core/trust.h"
#include "core/types.h"

namespace fdsm {

class Timetable {
 public:
  struct Forecast {
    PageId page{};
    bool on_trial = false;
  };

  /// Returns the pages that are presumed to be used from now on.
  std::span<const PageId> beat(std::uint32_t site);
  /// Adds those that are expected after the next beat, and that no earlier call has added.
  void forecast(std::vector<Forecast>& pages);
  /// Judges the trials since the last beat. The next would do it otherwise.
  void judge();

  /// The page is needed, for `certain` or by another guess.
  void use(PageId page, bool certain);
  /// It passes any trial that it is on, or is about to be.
  void vouch(PageId page);
  /// For the cue that its use has just taught.
  void pass_first_trial(PageId page);
  /// Empty if the beat with that count is long past, or still to come.
  [[nodiscard]] std::optional<std::uint32_t> site_at(std::uint64_t count) const;
  /// False if the beats with those counts are known to be at different sites.
  [[nodiscard]] bool alike(std::uint64_t earlier, std::uint64_t later) const;
  [[nodiscard]] bool expects(PageId page) { return expected_now(page) != nullptr; }
  /// Fetching it for this beat has not spared a fault.
  void refute(PageId page);
  /// Its next use is to teach nothing.
  void lose_track(PageId page) { entries_[page].used_at = 0; }
  void forget(PageId page) { entries_.erase(page); }
  /// The program starts again. Each page's first use takes up its cues.
  void rewind();

  /// Adds the cues by which the page is fetched.
  void teach(PageId page, Lesson& lesson) const;
  /// The page has those cues, which are never put on trial, and is expected after the next beat.
  void adopt(PageId page, const Lesson& lesson);
  /// The page is as it is there, but that it was last used so many beats ago.
  void imitate(const Timetable& other, PageId page, std::uint64_t ago);
  /// Its use after the last beat but one has gone unnoticed.
  void used_before(PageId page) { entries_[page].used_at = count_ - 1; }
  /// Another timetable follows these pages' cues from now on, and this one does nothing for them.
  void retire(PageRun run);
  /// It goes on as if it had forecast them all along, with each cue on trial if they are `in_doubt`. Returns
  /// how many beats ago they were last presumed to be used, if that is known.
  std::optional<std::uint64_t> resume(PageRun run, bool in_doubt);
  /// The visits for which pages are due.
  [[nodiscard]] std::size_t lists() const { return due_.size(); }

 private:
  struct Cue {
    std::uint32_t after = 0;
    std::uint32_t site = 0;
    std::uint32_t visits = 0;
    Trust trust;
    bool judged = false;
    std::uint64_t next_trial = 0;
    std::uint32_t used_after = 0;  ///< The site at which it was last right.
  };
  struct Expectation {
    std::uint32_t gap = 0;  ///< Beats since the last use.
    std::uint8_t cue = 0;
    bool on_trial = false;
    bool presumed = false;  ///< Otherwise its cue is suspended, and the page is not fetched.
    bool seen = false;
  };
  struct Entry {
    std::uint64_t used_at = 0;
    std::uint64_t expected_at = 0;
    Expectation now;  ///< Of that beat.
    std::optional<Expectation> next;
    boost::container::small_vector<Cue, 1> cues;
  };
  struct Due {
    PageId page{};
    std::uint64_t used_at = 0;
    std::uint8_t cue = 0;
  };
  struct Retired {
    PageRun run;
    std::uint64_t used_at = 0;  ///< As last worked out. Zero if that cannot be done.
  };
  struct Site {
    std::uint64_t visits = 0;
    int novices = 0;  ///< How many more of its cues have lately passed their first trial than have failed it.
  };

  void put_off_trial(Cue& cue, std::uint32_t gap) const;
  void learn(Entry& entry, bool certain);
  void schedule(PageId page, Entry& entry, std::uint64_t used_at);
  /// After the beat `from`, up to and with `to`.
  [[nodiscard]] std::uint32_t visits(std::uint32_t site, std::uint64_t from, std::uint64_t to);
  void follow_cues(Retired& retired) const;
  [[nodiscard]] Entry* find(const Due& due);
  [[nodiscard]] Entry* expected_now(PageId page);

  std::uint64_t count_ = 0;
  std::vector<std::uint32_t> log_;  ///< The latest beats' sites, as a ring.
  boost::unordered_flat_map<std::uint32_t, Site> sites_;
  boost::unordered_flat_map<PageId, Entry> entries_;
  /// By site and visit.
  boost::unordered_flat_map<std::pair<std::uint32_t, std::uint64_t>, std::vector<Due>> due_;
  std::vector<PageId> expected_;  ///< After the next beat.
  std::vector<PageId> presumed_;
  std::vector<PageId> on_trial_;
  std::vector<Retired> retired_;
  /// The last that visits() has counted, since a strip's pages all ask the same.
  std::tuple<std::uint32_t, std::uint64_t, std::uint64_t> counted_;
  std::uint32_t counted_visits_ = 0;
};

}  // namespace fdsm
