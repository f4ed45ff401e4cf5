// Carries out the plans of this node's processes, as pulls and drops by groups of pages. What a process
// imports is not pulled for it.
#pragma once

#include <map>

#include "coherence/coherence.h"
#include "exchange/plan.h"

namespace fdsm {

class Executor {
 public:
  Executor(Context& context, Coherence& coherence) : context_(context), coherence_(coherence) {}

  /// The process has come to the beat with that name. Has what other nodes have asked for at it sent, and the
  /// plan that was proposed for it carried out, and takes `next` for the beat after it.
  void beat(ProcessId process, std::uint64_t name, const Plan& next);
  /// Adds to the plan for its next beat.
  void amend(ProcessId process, const Plan& more);
  /// It has copies to give up at its next beat, or pages to wait for.
  [[nodiscard]] bool awaits_beat(ProcessId process, bool barrier) const;
  void leave(ProcessId process);

  /// Some of a beat's work waits only for this node, and the process had better leave it the core.
  [[nodiscard]] bool busy() const { return behind_ || coherence_.pusher().busy(); }
  /// Pages that were to come at its last beat are still on their way.
  [[nodiscard]] bool expecting(ProcessId process);
  /// The same of any that have been asked for.
  [[nodiscard]] bool expecting(PageRun run);

  /// Dirty pages have been saved for a call or a checkpoint. Opens those again that others wait for.
  void saved() { coherence_.pusher().reopen(); }
  /// True if it did anything. Not amid page steps, whose changes of access have yet to be made.
  bool advance();

 private:
  /// Ascending, and each group once.
  using Groups = std::vector<PageGroup>;
  struct Fetch {
    PageGroup group;
    Gate when;
    PageGroup::Mask mapped = 0;
  };
  struct Member {
    std::uint64_t beat = 0;
    Groups fetched;  ///< For that beat.
    Groups awaited;  ///< Those of them that may not have come.
    Groups next_fetched;
    Groups next_dropped;
    bool fetches_by_beat = false;  ///< Some of `next_fetched` wait for no word.
    /// What advance() has yet to do.
    Groups to_drop;
    std::vector<Fetch> to_fetch;
  };

  void take(Member& member, const Plan& plan) const;
  /// Without the pages whose copies some process is using, or has been sent early.
  [[nodiscard]] PageGroup unneeded(PageGroup group, const Member& asking) const;
  [[nodiscard]] bool being_unmapped();
  void expect_drops(ProcessId process, const Groups& groups);
  void carry_out(ProcessId process, Member& member);

  Context& context_;
  Coherence& coherence_;
  std::map<ProcessId, Member> members_;
  std::vector<PageId> to_unmap_;
  Groups given_up_;
  bool behind_ = false;
  bool lingering_ = false;  ///< Some copy is held for a process outside the job.
  Time unmapping_since_ = never;
};

}  // namespace fdsm
