// The pages that this node's processes write under locks: fetched ahead of a section, kept until it ends, and
// then named for the next holder. prefetch/sections is the steward's side. All of it is only ever a hint.
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>

#include "coherence/coherence.h"

namespace fdsm {

class SectionPages {
 public:
  SectionPages(Context& context, Coherence& coherence) : context_(context), coherence_(coherence) {}

  /// The process is being given a lock, or is next, and has asked for those pages.
  void begin(ProcessId process, const msg::Upcoming& upcoming);
  /// It makes an explicit write under a lock.
  void note_write(ProcessId process, PageId page);
  /// It is about to unlock, and maps the block.
  void note_stores(ProcessId process);
  /// It unlocks, or has gone.
  [[nodiscard]] SectionReport end(ProcessId process);
  void advance();

 private:
  struct Section {
    boost::container::flat_set<PageId> written;  ///< Since the last unlock.
    bool by_calls = false;
    Time brief_until{};
    /// In order. The next holder has been told to ask for them already, so they must be kept from it.
    std::vector<PageId> kept;
    bool early = false;  ///< The process is only next in line.
    bool unmapping = false;
  };

  void keep(ProcessId process, Section& section);
  void let_go(Section& section);

  Context& context_;
  Coherence& coherence_;
  boost::container::flat_map<ProcessId, Section> sections_;
};

}  // namespace fdsm
