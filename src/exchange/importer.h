// Hands the steady part of one process's plans to the process itself, as imports, and takes it back when
// those end. Its learner goes on planning all of it, so the node can take over at any beat.
#pragma once

#include "coherence/coherence.h"
#include "exchange/learner.h"

namespace fdsm {

/// Pages whose imports have ended early are pulled for a while, and for twice as long each time. A node's
/// ranks share this, since one that pulls a page ends the others' imports of it.
class ImportRests {
 public:
  /// True if they keep ending early, so that what has been learnt of the pages may be wrong.
  [[nodiscard]] bool note_end(const Imports::Import& import);
  /// For each fetch of the page that could be an import.
  [[nodiscard]] bool rests(PageId page, std::uint64_t beat);
  [[nodiscard]] bool was_imported(PageId page) const { return rests_.contains(page); }

 private:
  struct Rest {
    std::uint32_t length = 0;
    std::uint32_t left = 0;
    std::uint64_t beat = 0;
  };
  boost::unordered_flat_map<PageId, Rest> rests_;
};

class Importer {
 public:
  Importer(Context& context, Imports& imports, ImportRests& rests, ProcessId process)
      : context_(context), imports_(imports), rests_(rests), process_(process) {}

  /// Takes the plan that the learner has just proposed.
  void divide(Learner& learner);
  /// What is left of it for the node, unless ask() gets to it first.
  [[nodiscard]] const Plan& rest() const { return rest_; }
  /// Once the copies that are to be fetched again have been given up.
  void ask();
  /// For pages that another of the node's ranks has asked for, and that this one has loaded before. It may
  /// not plan them, if it has always found them here.
  void follow(const Importer& other, Learner& learner);
  /// Returns what the import was to bring next.
  [[nodiscard]] Plan take_back(const Imports::Import& import, Learner& learner);

 private:
  struct Candidate {
    PageRun run;
    Gate when;
    Lesson lesson;
    bool is_new = false;  ///< The program has run for many of its periods without it.
  };
  /// New strips may have replaced old ones, so some imports expire early: at most so many pages, so soon.
  struct Review {
    std::uint64_t pages = 0;
    std::uint32_t beats = 0;
  };

  /// Calls `visit(part, import)` for each part of the run. The import is null where there is none.
  template <class Visit>
  void split(PageRun run, Visit visit);
  void propose(const Plan::Fetch& fetch, Learner& learner);
  void review(Imports::Import& import);
  void end_retired(std::uint64_t now);

  Context& context_;
  Imports& imports_;
  ImportRests& rests_;
  ProcessId process_;
  Plan rest_;
  std::vector<Plan::Fetch> entrusted_;
  std::vector<Candidate> candidates_;
  std::uint64_t own_beat_ = 0;  ///< The process's name for the beat of those.
  std::uint64_t expires_at_ = 0;
  std::uint64_t next_expiry_ = UINT64_MAX;  ///< Among the imports that the learner has retired.
  std::uint64_t retiring_age_ = 256;        ///< In beats.
  Review review_;
};

}  // namespace fdsm
