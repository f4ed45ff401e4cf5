// Hands the strips in one process's plans to the process itself, as imports. Its learner plans them no more,
// until an import ends.
#pragma once

#include "coherence/coherence.h"
#include "exchange/fallbacks.h"

namespace fdsm {

/// Pages whose imports have ended early are pulled for a while, and for twice as long each time. A node's
/// ranks share this, since one that pulls a page ends the others' imports of it.
class ImportRests {
 public:
  /// True if they keep ending early, so that what has been learnt of the pages may be wrong.
  [[nodiscard]] bool note_end(PageRun run, bool early, Fallback reason);
  /// For each fetch of the page that could be an import. Says why it rests, if it does.
  [[nodiscard]] std::optional<Fallback> rests(PageId page, std::uint64_t beat);
  [[nodiscard]] bool was_imported(PageId page) const { return rests_.contains(page); }

 private:
  struct Rest {
    std::uint32_t early_ends = 0;
    std::uint32_t left = 0;
    std::uint64_t beat = 0;
    Fallback reason{};
  };
  boost::unordered_flat_map<PageId, Rest> rests_;
};

class Importer {
 public:
  Importer(Context& context, Imports& imports, ImportRests& rests, ProcessId process)
      : context_(context),
        imports_(imports),
        rests_(rests),
        process_(process),
        fallbacks_(context.counters) {}

  /// Takes the plan that the learner has just proposed, at the beat that the process calls `own_beat`.
  void divide(Learner& learner, std::uint64_t own_beat);
  /// What is left of it for the node, which pulls nothing that is imported.
  [[nodiscard]] const Plan& rest() const { return rest_; }
  /// Once the learner has resumed its pages. It has `taught` that a new cue.
  void note_end(const Imports::Ended& ended, Learner& learner, bool taught);
  [[nodiscard]] Fallbacks& fallbacks() { return fallbacks_; }

 private:
  /// Visits each part of the run that the process does not import.
  template <class Visit>
  void outside_imports(PageRun run, Visit visit);
  /// Returns how many of the pages are new to a program that has run for many of their periods.
  std::uint64_t propose(const Plan::Fetch& fetch, Learner& learner, std::uint64_t own_beat);
  std::uint64_t ask(const Plan::Fetch& fetch, const Lesson& lesson, Learner& learner, std::uint64_t own_beat);
  void expire(std::uint64_t now, std::uint64_t new_pages);

  Context& context_;
  Imports& imports_;
  ImportRests& rests_;
  ProcessId process_;
  Fallbacks fallbacks_;
  Plan rest_;
  std::uint64_t term_ends_at_ = 0;
  std::int64_t to_review_ = 0;  ///< In pages. Below zero once more have been than were due.
};

}  // namespace fdsm
