// Programs that advance in steps rewrite and reread the same pages between their meetings. This learns which,
// and moves them at the meetings, with one packet for each neighbour and no fault. It only asks for ordinary
// copies and write access ahead of time, so a wrong guess costs time and never a wrong answer.
#pragma once

#include <boost/container/flat_set.hpp>

#include "exchange/executor.h"
#include "exchange/habits.h"
#include "exchange/offers.h"

namespace fdsm {

class Exchange final : public PageWatcher {
 public:
  Exchange(Context& context, Links& links, Coherence& coherence);

  /// The process will take part in this node's barriers.
  void join(ProcessId process);
  void leave(ProcessId process);

  /// It has faulted on the page.
  void wanted(ProcessId process, PageId page, Access access);
  /// It is about to be given the page ahead of a fault.
  void foreseen(ProcessId process, PageId page, Access access) { habits_.wanted(process, page, access); }
  /// The page comes and goes by itself, and fetching it ahead would only disturb that.
  [[nodiscard]] bool handles(PageId page) const { return habits_.handles(page) || offers_.handles(page); }

  /// All of this node's ranks have reached that barrier. These two are true if that made a beat.
  bool reach_barrier(std::uint64_t barrier, bool in_checkpoint);
  bool wait(ProcessId process, const call::Wait& wait);
  void waited(ProcessId process, PageId page);
  /// The process could leave its meeting, but would only fault on pages that are about to be ready.
  [[nodiscard]] bool holds(ProcessId process);
  /// It is held no more until its next beat.
  void release(ProcessId process);
  /// Dirty pages have been saved for a call, which may have been a checkpoint.
  void saved(bool checkpoint);

  void on(Peer from, const msg::Subscribe& subscribe) { offers_.on(from, subscribe); }
  void on(Peer from, const msg::Hurry& hurry) { offers_.on(from, hurry); }
  /// True if it did anything. Not amid page steps, whose changes of access have yet to be made.
  bool advance() { return executor_.advance() || habits_.advance(); }
  void end_turn() { habits_.end_turn(); }

  bool copy_arrived(const Page& page, Stamp stamp, bool unchanged) override {
    return habits_.copy_arrived(page, stamp, unchanged);
  }
  void copy_invalidated(const Page& page, std::uint64_t beat) override {
    habits_.copy_invalidated(page, beat);
  }
  Time due_by(const Page& page) override;
  std::uint64_t rewriting(const Page& page) override { return offers_.rewriting(page); }
  Stamp stamp(const Page& page) override { return offers_.stamp(page); }

 private:
  struct Member {
    Beats beats;
    bool rank = false;
    std::vector<call::Wait> round;  ///< Empty if its last beat was a barrier.
    Time held_since = never;
    Time copies_in_at = never;
    bool released = true;
  };

  Member& member(ProcessId process);
  void beat(ProcessId process, Member& member);
  void note_pace(const Member& member);
  [[nodiscard]] Time patience_ends(Member& member);
  [[nodiscard]] bool only_flags(PageId page);
  void foresee_round(const Member& member, const call::Wait& first);

  Context& context_;
  Coherence& coherence_;
  std::map<ProcessId, Member> members_;
  Executor executor_{context_, coherence_};
  Habits habits_;
  Offers offers_;
  boost::container::flat_set<PageId> awaited_here_;  ///< Owned pages that processes wait on.
  Duration usual_hold_{};
  bool beaten_ = false;  ///< There has been a beat since the last checkpoint.
  Time beat_at_{};
  std::uint64_t quick_beats_ = 0;
  std::uint64_t sent_by_beat_ = 0;
};

}  // namespace fdsm
