// Programs that advance in steps rewrite and reread the same pages between their meetings. This tells each
// process's learner what the process does, and hands its plans to the executor, so that those pages move at
// the meetings, with one packet for each neighbour and no fault. A wrong plan costs time, and never an
// answer.
#pragma once

#include <boost/container/flat_set.hpp>
#include <boost/container/map.hpp>

#include "exchange/beats.h"
#include "exchange/executor.h"

namespace fdsm {

class ImportRests;
class Learner;

class Exchange final : public PageWatcher {
 public:
  Exchange(Context& context, Coherence& coherence);
  ~Exchange() override;

  /// The process will take part in this node's barriers.
  void join(ProcessId process, std::uint32_t rank, bool has_lanes);
  void leave(ProcessId process);

  /// It has faulted on the page.
  void wanted(ProcessId process, PageId page, Access access);
  /// It is about to be given the page ahead of a fault.
  void foreseen(ProcessId process, PageId page, Access access);
  /// It has asked for the pages ahead of their use.
  void hinted(ProcessId process, PageRun run, Access access);
  void declare(ProcessId process, const call::Declare& declared);
  /// The page comes and goes by itself, and fetching it ahead would only disturb that.
  [[nodiscard]] bool handles(PageId page) const;
  /// An invalidation of its copy would tell a learner something new.
  [[nodiscard]] bool watches(PageId page) const;
  /// A guess has taken it from its writer when it had been loaded, and no store here has borne that out.
  [[nodiscard]] bool spares(PageId page) const;

  void reach_barrier(ProcessId process, std::uint64_t barrier, std::uint32_t site);
  /// All of this node's ranks have reached it.
  void all_at_barrier();
  /// The process has called its node for that.
  void wait(ProcessId process, const call::Wait& wait);
  void waited(ProcessId process, const call::Wait& wait);
  /// The process could leave its meeting, but would only fault on pages that are about to be ready.
  [[nodiscard]] bool holds(ProcessId process);
  /// It is held no more until its next beat.
  void release(ProcessId process);
  /// Dirty pages have been saved for a call, which may have been a checkpoint.
  void saved();

  /// Takes in the beats that processes have logged. It comes before a turn's inputs. True if there were any.
  bool catch_up();
  /// Called before those of a process.
  std::function<void(ProcessId)> before_logged_beats;
  /// True if it did anything. Not amid page steps, whose changes of access have yet to be made.
  bool advance();

  [[nodiscard]] std::vector<SlowEdge> slow_edges();

  void copy_invalidated(const Page& page, const Notice& notice) override;

 private:
  struct Member;

  Member& enrol(ProcessId process);
  [[nodiscard]] Learner* learner_of(ProcessId process);
  /// It has come by plan, and waits for a fault.
  [[nodiscard]] bool on_trial(const Learner& learner, PageId page);
  /// A process that `joins` others in the use of a copy has not waited for this, and may have gone on.
  void load(ProcessId process, PageId page, bool joins = false, bool awaits = false);
  /// For meetings that no node has held, up to the process's `own_beat`.
  void beat_on_board(ProcessId process, Member& member, std::uint32_t site, std::uint64_t own_beat);
  void store(PageId page, bool certain);
  void note_wait(ProcessId process, Member& member, const call::Wait& wait);
  [[nodiscard]] std::uint64_t own_beat(ProcessId process);
  void note_own_beat(ProcessId process, Member& member, std::uint64_t name);
  void sample(Member& member);
  void beat(ProcessId process, Member& member, std::uint32_t site);
  /// The process needs the page from its node after all. False if it did not import it.
  bool refute(ProcessId process, PageId page, Fallback reason);
  /// Those of the process that has `refuted` one are needed now.
  bool take_back_imports(std::optional<std::pair<ProcessId, PageId>> refuted = {});
  void beat_at_barrier(ProcessId process, Member& member);
  void note_pace(const Beats& beats);
  [[nodiscard]] bool expecting(ProcessId process, const Member& member);

  Context& context_;
  Coherence& coherence_;
  Executor executor_;
  std::unique_ptr<ImportRests> rests_;
  boost::container::map<ProcessId, Member> members_;
  /// What the ranks of an earlier attempt had learnt.
  std::map<std::uint32_t, std::unique_ptr<Learner>> bequests_;
  boost::unordered_flat_map<PageId, bool>
      taken_;                         ///< By such guesses, and whether a store has faulted since.
  std::vector<SlowEdge> slow_edges_;  ///< Of ranks that have left.
  boost::container::flat_set<PageId> awaited_here_;         ///< Owned pages that processes wait on.
  std::vector<std::pair<PageGroup, std::uint64_t>> hasty_;  ///< To be asked for, each for that beat.
  PageId last_loaded_{};
  Time beat_at_{};
  std::uint64_t quick_beats_ = 0;
  std::uint64_t sent_by_beat_ = 0;
};

}  // namespace fdsm
