// Which processes may have each page of the file in their page tables, so that only those need a system call,
// and a page that none has needs no hole.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <span>
#include <vector>

#include "channel/unmaps.h"
#include "paging/process_set.h"

namespace fdsm {

class PageTables {
 public:
  using Process = ProcessSet::Member;

  /// Returns the lowest number that is free. `unmaps` may be null.
  [[nodiscard]] Process add(Unmaps* unmaps);
  void remove(Process process);

  /// Call it before the run is mapped.
  void mapping(Process process, PageRun run);
  /// The pages are out of the file, and so of every page table.
  void punched(PageRun run);
  /// The page is back in the file, and those processes had seen it before.
  void put_back(PageId page, ProcessSet seen_by) { pages_[page].former = std::move(seen_by); }
  /// The pages are sorted. From now on the process counts among their users.
  void ask_to_unmap(Process process, std::span<const PageId> pages, bool at_unlock = false);
  /// All that mapping() was told of has been done, so an unmapping that has yet to begin will undo it.
  void mappings_done();
  /// Takes note of what processes have unmapped.
  void catch_up();

  [[nodiscard]] bool unmapping(Process process) const;
  /// This and users() are valid until the next change.
  [[nodiscard]] const ProcessSet& mapped(PageId page) const;
  /// Those that may have any of its pages. Whole stripes that are mapped alike get one entry on the way.
  [[nodiscard]] ProcessSet mapped_in(PageRun run);
  /// Also those that have had it mapped, since it came into the file.
  [[nodiscard]] ProcessSet seen_by(PageId page) const;
  /// Those that will want the page mapped whenever it arrives. None unless it comes and goes in step.
  [[nodiscard]] const ProcessSet& users(PageId page) const;

 private:
  struct Entry {
    ProcessSet mapped{};
    ProcessSet former{};
    ProcessSet users{};
    std::uint64_t mapped_at = 0;
  };
  struct Ask {
    PageRun run;
    std::uint64_t at = 0;  ///< The process had not begun on it by then.
  };
  struct Asked {
    Unmaps* unmaps = nullptr;
    std::uint64_t count = 0;
    std::deque<Ask> open;
  };

  static constexpr std::uint64_t stripe_pages = 64;

  /// Calls `visit(part, stripe)` for the run's part in each stripe.
  static void for_each_stripe(PageRun run, auto visit);
  /// Gives the pages of that stripe entries of their own, if they have shared one.
  void split(std::uint64_t stripe);
  /// Without what its stripe has.
  [[nodiscard]] const Entry& find(PageId page) const;

  boost::unordered_flat_map<PageId, Entry> pages_;
  /// The stripes whose pages these processes have all mapped, and of which no more is to be said.
  boost::unordered_flat_map<std::uint64_t, ProcessSet> stripes_;
  std::vector<Asked> asked_;  ///< By process.
  ProcessSet unmapping_;      ///< Those that have open asks.
  ProcessSet taken_;
  std::size_t processes_ = 0;
  std::uint64_t clock_ = 0;
};

}  // namespace fdsm
