// The memory through which a node lets one of its ranks pass strips by itself. An import is a run of another
// node's pages that the rank may map whenever their writer has sent them. An export is the writer's end of
// one. docs/architecture.md has the rules, and spec/direct.pml their model.
#pragma once

#include <algorithm>
#include <atomic>
#include <span>

#include "core/calls.h"
#include "core/lane_address.h"
#include "core/messages/pages.h"

namespace fdsm {

/// When a strip is used, as a Learner has found.
struct Lesson {
  /// As in a Timetable.
  struct Cue {
    std::uint32_t after = 0;
    std::uint32_t site = 0;
    std::uint32_t visits = 0;
    bool operator==(const Cue&) const = default;
  };
  std::uint32_t life = 0;
  std::uint32_t cue_count = 0;
  Gate mailbox{};  ///< With the last value that was waited for.
  std::uint64_t stride = 0;
  bool declared = false;
  std::array<Cue, 64> cues{};
  bool operator==(const Lesson&) const = default;
};

/// A stretch of a rank's code between a look at its rights and a system call that relies on them. A node that
/// has taken rights away, and then finds the rank inside, must allow for that call at any later time.
class Section {
 public:
  void enter() { ++count_; }
  void leave() { ++count_; }
  /// Zero if the rank is outside. Otherwise it differs from one passage to the next.
  [[nodiscard]] std::uint64_t passage() const {
    const std::uint64_t count = count_;
    return count % 2 != 0 ? count : 0;
  }

 private:
  std::atomic<std::uint64_t> count_;
};

/// All zeros is its first state.
struct Roster {
  static constexpr std::size_t capacity = 512;
  static constexpr std::size_t logged_beats = 4096;

  /// The node sets `serial` or `number` last, and clears it first. None is used twice.
  struct Import {
    std::atomic<std::uint64_t> serial;
    std::atomic<std::uint64_t> granted;  ///< The serial, once `writer` is set.
    PageRun run;
    std::uint64_t beat;  ///< With `gate`: when it first comes.
    Gate gate;
    LaneAddress writer;
    Lesson lesson;
  };
  struct Export {
    std::atomic<std::uint64_t> number;
    /// The rank sets this to the number before it sends the pages, and clears it when their reader is done.
    std::atomic<std::uint64_t> lent;
    PageRun run;
    std::uint64_t serial;  ///< The import's, as are the next three.
    std::uint64_t beat;
    Gate gate;
    std::uint32_t life;
    LaneAddress reader;
  };
  /// One that the node was not called for.
  struct Beat {
    bool is_round = false;
    call::Wait wait;  ///< Of a barrier, only the site.
    std::uint64_t name = 0;
  };

  static constexpr Duration farthest = std::chrono::milliseconds{4};

  // Written by the node.
  std::atomic<std::uint64_t> edition;  ///< Rises after each change of the imports or exports.
  std::atomic<std::size_t> imports_used;
  std::atomic<std::size_t> exports_used;
  std::atomic<bool> node_opens;
  std::atomic<bool> shut_out;     ///< Of some pages, so a load that the program has not made might end it.
  std::atomic<bool> invited;      ///< The node would make use of an address.
  std::atomic<bool> learning;     ///< It wants meetings on the board logged.
  std::atomic<bool> needs_round;  ///< It has work to do at the next beat, if that is of this kind.
  std::atomic<bool> needs_barrier;
  std::atomic<bool> keeps_page;       ///< Another node waits for one, perhaps until this rank is at its beat.
  std::atomic<Duration> distance;     ///< Context::distance, up to `farthest`. Waits on lanes grow with it.
  std::atomic<std::uint64_t> grants;  ///< Rises when it takes a page over after a barrier.
  std::atomic<std::uint64_t> log_read;
  /// By a hash of a site: for how many more beats there it wants to be called. The rank counts them down.
  std::array<std::atomic<std::uint8_t>, 509> calls_wanted;

  // Written by the rank.
  alignas(64) std::atomic<bool> has_address;
  LaneAddress address;
  std::atomic<std::uint64_t> beat;  ///< The name of its last, as ranks give them.
  Section opening;
  Section mapping;
  std::atomic<std::uint64_t> pages_taken;
  std::atomic<std::uint64_t> log_written;
  std::array<Beat, logged_beats> log;

  std::array<Export, capacity> exports;
  std::array<Import, capacity> imports;

  [[nodiscard]] std::span<Import> used_imports() {
    return {imports.data(), std::min(+imports_used, capacity)};
  }
  [[nodiscard]] std::span<Export> used_exports() {
    return {exports.data(), std::min(+exports_used, capacity)};
  }
  [[nodiscard]] auto& calls_wanted_at(std::uint32_t site) { return calls_wanted[site % calls_wanted.size()]; }

  /// Visits the parts of the run that no reader has been sent, or that all are done with.
  template <class Visit>
  void for_each_returned(PageRun run, const Visit& visit, std::size_t from = 0) {
    for (const std::span all = used_exports(); from < all.size(); ++from) {
      const std::uint64_t lent = all[from].lent;
      const PageRun out = all[from].run;
      if (lent == 0 || lent != all[from].number || !out.overlaps(run)) continue;
      if (run.first < out.first) for_each_returned(PageRun::between(run.first, out.first), visit, from + 1);
      if (out.end() >= run.end()) return;
      run = PageRun::between(out.end(), run.end());
    }
    visit(run);
  }

  /// For the node, which may open those parts for the rank's stores. The rank sends nothing meanwhile.
  template <class Open>
  void open_returned(PageRun run, const Open& open) {
    node_opens = true;
    for_each_returned(run, open);
    node_opens = false;
  }
};

/// The runs that a node has taken from a rank in one kind of section, for as long as the rank stays there.
class LateCalls {
 public:
  /// Call it after the rights have gone. True if the rank may yet act on them.
  bool note(const Section& section, PageRun run) {
    const std::uint64_t passage = section.passage();
    if (std::exchange(passage_, passage) != passage) runs_.clear();
    if (passage != 0) runs_.push_back(run);
    return passage != 0;
  }
  [[nodiscard]] bool may_reach(const Section& section, PageRun run) const {
    return !runs_.empty() && section.passage() == passage_ &&
           std::ranges::any_of(runs_, [&](PageRun one) { return one.overlaps(run); });
  }

 private:
  std::uint64_t passage_ = 0;
  std::vector<PageRun> runs_;
};

}  // namespace fdsm
