// The reader's half of an exchange. A page that a process rereads whenever another node has rewritten it
// becomes a habit: its copy is given up when its stamp says, with a subscription to the next.
#pragma once

#include <boost/container/small_vector.hpp>

#include "coherence/coherence.h"
#include "exchange/beats.h"
#include "exchange/read_runs.h"

namespace fdsm {

class Habits {
 public:
  Habits(Context& context, Links& links, Coherence& coherence)
      : context_(context), links_(links), coherence_(coherence) {}

  void add(ProcessId process, const Beats& beats) { users_[process].beats = &beats; }
  void remove(ProcessId process);
  [[nodiscard]] bool handles(PageId page) const;
  /// Copies of it have been invalidated, and no program has ever loaded from one.
  [[nodiscard]] bool only_waited_on(PageId page) const;

  /// The process needs the page, or probably will.
  void wanted(ProcessId process, PageId page, Access access);
  void waits_on(ProcessId process, PageId page);
  /// See PageWatcher.
  [[nodiscard]] bool copy_arrived(const Page& page, Stamp stamp, bool unchanged);
  void copy_invalidated(const Page& page, std::uint64_t beat);

  /// Notes the copies that the process has finished with.
  void beat(ProcessId process);
  /// Gives those up, and subscribes. True if there was anything to do.
  bool advance();
  [[nodiscard]] bool has_more() const { return !endings_.empty(); }
  /// Has processes unmap, as they next meet, the copies that are then given up. Those must be mapped by now.
  void end_turn();

  /// Copies that are due by the process's last beat are on their way: all, or those that it will wait on.
  [[nodiscard]] bool expecting(ProcessId process, bool waited_on);
  void stop_expecting(ProcessId process, bool waited_on);
  /// A process that should have the page by now, if there is any.
  [[nodiscard]] std::optional<ProcessId> due_for(PageId page) const;

 private:
  struct Habit {
    /// None while it is only a candidate.
    boost::container::small_vector<ProcessId, 2> users;
    std::uint64_t lost_at = 0;  ///< By `beats_`, when a copy was last invalidated.
    std::uint64_t copy = 0;     ///< Tells the present copy from earlier ones.
    Stamp stamp;
    std::uint64_t due_after = 0;  ///< The name of the beat after which the next copy is written.
    std::uint32_t still_using = 0;
    /// A mapped copy gives no sign of being used, so now and then one is left unmapped, ever less often.
    std::uint32_t test_every = 1;
    std::uint32_t until_test = 0;
    /// One that has been given up needs this many more chances to form again, and twice as many next time.
    std::uint16_t shyness = 0;
    std::uint16_t chances = 0;
    bool on_trial = false;
    bool last_interval = false;  ///< A user will be done with this copy at its next beat.
    bool unchanged = false;
    bool mapped = false;
    bool waited_on = false;
    Punctuality owner;
  };
  struct Use {
    PageId page{};
    std::uint64_t copy = 0;
  };
  struct User {
    const Beats* beats = nullptr;
    std::vector<Use> early;  ///< From writers that are ahead of it.
    Calendar<Use> spent;
    std::vector<PageId> subscribed;  ///< Due at its next beat.
    std::vector<PageId> expected;
    std::vector<PageId> to_unmap;
  };
  struct Ending {
    PageId page{};
    bool renews = false;
    bool invalidated = false;
  };

  [[nodiscard]] Habit* find(Use use);
  void adopt(ProcessId process, const Page& page, Habit& habit);
  void adopt_at_first_sight(const Page& page, Habit& habit, std::uint64_t beat);
  /// The process writes the page itself.
  void take_over(PageId page, Habit& habit);
  void pass_trial(PageId page);
  void start_using(User& user, Use use, Habit& habit, bool needed_now);
  /// False, and the habit is given up, if the copy that is ending was on trial and went unused.
  bool renew(const Page& page, Habit& habit);
  static void give_up(Habit& habit);
  [[nodiscard]] bool being_unmapped();
  void send_subscriptions();

  Context& context_;
  Links& links_;
  Coherence& coherence_;
  std::map<ProcessId, User> users_;
  boost::unordered_flat_map<PageId, Habit> habits_;
  ReadRuns read_runs_;
  PageId taken_over_{};
  std::vector<Ending> endings_;
  Time unmapping_since_ = never;
  bool sorted_ = true;
  std::size_t endings_left_ = 0;  ///< For this turn.
  std::uint64_t beats_ = 0;       ///< Of the process that has had most.
  std::uint64_t copies_ = 0;
};

}  // namespace fdsm
