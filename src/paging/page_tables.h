// Which processes may have each page of the file in their page tables, so that only those need a system call,
// and a page that none has needs no hole.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <span>
#include <vector>

#include "channel/unmaps.h"

namespace fdsm {

class PageTables {
 public:
  /// A bit for each process.
  using Processes = std::uint64_t;
  /// Shared by those that find no bit free. They are never asked to unmap.
  static constexpr Processes all_others = Processes{1} << 63;

  /// Returns the process's bit. `unmaps` may be null.
  [[nodiscard]] Processes add(Unmaps* unmaps);
  void remove(Processes process);

  /// Call it before the run is mapped.
  void mapping(Processes process, PageRun run);
  /// The pages are out of the file, and so of every page table.
  void punched(PageRun run);
  /// The page is back in the file, and those processes had seen it before.
  void put_back(PageId page, Processes seen_by) { pages_[page].former = seen_by; }
  /// The pages are sorted. From now on the process counts among their users.
  void ask_to_unmap(Processes process, std::span<const PageId> pages, bool at_unlock = false);
  /// All that mapping() was told of has been done, so an unmapping that has yet to begin will undo it.
  void mappings_done();
  /// Takes note of what processes have unmapped.
  void catch_up();

  [[nodiscard]] bool unmapping(Processes process) const;
  [[nodiscard]] Processes mapped(PageId page) const;
  /// Those that may have any of its pages. Whole stripes that are mapped alike get one entry on the way.
  [[nodiscard]] Processes mapped_in(PageRun run);
  /// Also those that have had it mapped, since it came into the file.
  [[nodiscard]] Processes seen_by(PageId page) const;
  /// Those that will want the page mapped whenever it arrives. None unless it comes and goes in step.
  [[nodiscard]] Processes users(PageId page) const;

 private:
  struct Entry {
    Processes mapped = 0;
    Processes former = 0;
    Processes users = 0;
    std::uint64_t mapped_at = 0;
  };
  struct Ask {
    PageRun run;
    std::uint64_t at = 0;  ///< The process had not begun on it by then.
  };
  struct Asked {
    Processes process = 0;
    Unmaps* unmaps = nullptr;
    std::uint64_t count = 0;
    std::deque<Ask> open;
  };

  static constexpr std::uint64_t stripe_pages = 64;

  /// Calls `visit(part, stripe)` for the run's part in each stripe.
  static void for_each_stripe(PageRun run, auto visit);
  /// Gives the pages of that stripe entries of their own, if they have shared one.
  void split(std::uint64_t stripe);
  [[nodiscard]] Entry find(PageId page) const;

  boost::unordered_flat_map<PageId, Entry> pages_;
  /// The stripes whose pages these processes have all mapped, and of which no more is to be said.
  boost::unordered_flat_map<std::uint64_t, Processes> stripes_;
  std::vector<Asked> asked_;
  Processes taken_ = 0;
  std::uint64_t clock_ = 0;
};

}  // namespace fdsm
