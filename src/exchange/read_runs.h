// The runs of neighbouring pages that processes have fetched to read, and between which beats.
#pragma once

#include <map>

#include "core/types.h"

namespace fdsm {

class ReadRuns {
 public:
  struct Run {
    std::uint64_t pages = 1;
    ProcessId process{};
    std::uint64_t beat = 0;  ///< The name of the process's last.
  };

  void add(PageId page, ProcessId process, std::uint64_t beat) {
    if (runs_.size() >= most_runs) runs_.clear();
    const auto before = at_or_before(page);
    if (before != runs_.end() && before->second.process == process && before->second.beat == beat) {
      const std::uint64_t place = raw(page) - raw(before->first);
      if (place == before->second.pages) ++before->second.pages;
      if (place < before->second.pages) return;
    }
    runs_.insert_or_assign(page, Run{1, process, beat});
  }

  /// Null if the page is in none, or its run has been forgotten.
  [[nodiscard]] const Run* find(PageId page) {
    const auto run = at_or_before(page);
    return run != runs_.end() && raw(page) - raw(run->first) < run->second.pages ? &run->second : nullptr;
  }

 private:
  static constexpr std::size_t most_runs = 2048;

  std::map<PageId, Run>::iterator at_or_before(PageId page) {
    const auto after = runs_.upper_bound(page);
    return after == runs_.begin() ? runs_.end() : std::prev(after);
  }

  std::map<PageId, Run> runs_;
};

}  // namespace fdsm
