// Programs that advance in steps rewrite and reread the same pages between their meetings. This tells each
// process's learner what the process does, and hands its plans to the executor, so that those pages move at
// the meetings, with one packet for each neighbour and no fault. A wrong plan costs time, and never an
// answer.
#pragma once

#include <boost/container/flat_set.hpp>

#include "exchange/executor.h"
#include "exchange/importer.h"

namespace fdsm {

class Exchange final : public PageWatcher {
 public:
  Exchange(Context& context, Coherence& coherence);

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

  void reach_barrier(ProcessId process, std::uint64_t barrier, std::uint32_t site);
  /// All of this node's ranks have reached it.
  void all_at_barrier();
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

  void copy_invalidated(const Page& page, std::uint64_t beat) override;

 private:
  struct Member {
    Importer importer;
    std::unique_ptr<Learner> learner = std::make_unique<Learner>();
    std::optional<std::uint32_t> rank;
    bool has_lanes = false;
    std::uint64_t pages_taken = 0;  ///< As its roster last said.
    std::uint64_t grants = 0;
    std::vector<call::Wait> round;  ///< Empty if its last beat was a barrier.
    std::uint64_t barrier = 0;
    std::uint32_t site = 0;
    /// By site: whether the pages for a beat there come soon enough to wait for.
    boost::unordered_flat_map<std::uint32_t, Trust> punctual;
    std::uint64_t pages_due = 0;  ///< At its last beat, and at its next.
    std::uint64_t pages_asked = 0;
    Time put_off_at = never;  ///< Its beat at that barrier waits for a later turn.
    Time held_since = never;
    bool awaits_node = false;  ///< The executor has yet to hear of its beat.
    bool released = true;
  };

  Member& enrol(ProcessId process);
  [[nodiscard]] Learner* learner_of(ProcessId process);
  /// It has come by plan, and waits for a fault.
  [[nodiscard]] bool on_trial(const Learner& learner, PageId page);
  void load(Learner& learner, PageId page);
  void sample(Member& member);
  void beat(ProcessId process, Member& member, std::uint32_t site);
  void ask_for_imports();
  void take_back_imports();
  void beat_at_barrier(ProcessId process, Member& member);
  void note_pace(const Beats& beats);
  [[nodiscard]] bool expecting(ProcessId process, const Member& member);
  [[nodiscard]] bool only_flags(PageId page);
  void foresee_round(const Member& member, const call::Wait& first);

  Context& context_;
  Coherence& coherence_;
  Executor executor_;
  ImportRests rests_;
  std::map<ProcessId, Member> members_;
  /// What the ranks of an earlier attempt had learnt.
  std::map<std::uint32_t, std::unique_ptr<Learner>> bequests_;
  /// Pages that have been waited on, and whether they have been rewritten since.
  boost::unordered_flat_map<PageId, bool> flags_;
  boost::container::flat_set<PageId> awaited_here_;         ///< Owned pages that processes wait on.
  std::vector<std::pair<PageGroup, std::uint64_t>> hasty_;  ///< To be asked for, each for that beat.
  PageId last_loaded_{};
  Time beat_at_{};
  std::uint64_t quick_beats_ = 0;
  std::uint64_t sent_by_beat_ = 0;
};

}  // namespace fdsm
