// All that guesswork may see of the pages, and do about them. It can ask for a page, and have one stay for a
// bounded time. So however bad it is, it costs only time.
#pragma once

#include "coherence/frames.h"
#include "core/page_group.h"

namespace fdsm {

class Coherence;
struct Lesson;
struct Plan;

struct PageView {
  bool owned = false;
  bool shared = false;  ///< It is owned, and others have copies.
  bool copy = false;
  Access access = Access::none;
  Access asked = Access::none;  ///< More access, which is on its way.
  bool hinted = false;          ///< A program asked for that.
  bool coming = false;          ///< A request for it is unanswered, or is about to be made.
  /// It is here and took nothing from anyone: since the last reset, nobody has changed it, or no other node
  /// has asked to own it.
  bool spare = false;
  bool came_again = false;   ///< The copy is as the last one was, which need not have gone.
  bool just_shared = false;  ///< It is shared, and a copy has been sent since the last beat.
};

class Advice {
 public:
  /// The parts are only remembered here, so they may be built later.
  Advice(Context& context, Coherence& coherence);

  [[nodiscard]] const Context& context() const { return context_; }
  [[nodiscard]] PageView view(PageId id) const;
  /// Digests of a page that this node owns and holds: of its bytes now, and as they came or were last shared.
  [[nodiscard]] std::optional<std::uint64_t> digest(PageId id) const;
  [[nodiscard]] std::optional<std::uint64_t> digest_of_version(PageId id) const;
  /// False while a thread that was woken for the page has yet to get a processor. Costs a system call.
  [[nodiscard]] bool resumed(PageId id) const;

  /// False if the page has that access already, or has been asked for.
  bool want(PageId id, Access access, bool hinted = false);
  /// Asks for a copy that programs do not see until they fault on it.
  void want_unmapped(PageId id);
  /// Asks for copies of a run of pages by groups, which costs far less. Their owners take no advice on it.
  void pull(PageRun run);
  /// As Imports::ask, from the next beat on. Only inside Advisor::plan.
  void import(ProcessId process, PageRun run, Gate when, const Lesson& lesson);
  /// Asks for copies, to come once their writers have reached the barrier that this node is at. Not amid page
  /// steps.
  void pull_at_barrier(PageGroup group, PageGroup::Mask mapped);
  /// Gives up copies by groups. Not amid page steps.
  void give_up(std::vector<PageGroup> groups);
  /// Takes back a guess. The page may come all the same.
  void withdraw(PageId id);
  /// Gives up a copy, unless something is wanted of it.
  void give_up(PageId id);
  /// These two are as the Memory's.
  void expect_discard(ProcessId process, std::vector<PageId> pages);
  [[nodiscard]] bool letting_go(ProcessId process) const;
  /// Has Advisor::keep_until asked again about whoever waits for the page.
  void reconsider(PageId id);

 private:
  Context& context_;
  Coherence& coherence_;
  PageTable& table_;
  Frames& frames_;
};

/// Another node's request for a page that this one owns.
struct Rival {
  NodeId node{};
  Urge urge;
  bool takes = false;       ///< It wants the page, and not a copy.
  std::size_t waiting = 1;  ///< How many do, this one included.
};

/// Is told what programs do, and gives advice.
class Advisor {
 public:
  virtual ~Advisor() = default;

  /// Comes before the fault is served.
  virtual void fault(ProcessId process, PageId page, Access access, bool may_write) = 0;
  virtual void hint(PageId first, std::uint64_t pages, Access access) = 0;
  /// The process synchronises with others, so it has finished with its pages for now.
  virtual void pause(ProcessId process, bool at_meeting) = 0;
  /// Follows the pause.
  virtual void reach_barrier(ProcessId process, std::uint32_t site) = 0;
  /// The barrier is over. Returns until when the process should stay there all the same, or a time that has
  /// passed. It is asked again at each turn, and is heeded only for a moment.
  [[nodiscard]] virtual Time hold_until(ProcessId process) = 0;
  virtual void leave_meeting(ProcessId process, std::uint64_t meeting, std::uint32_t site) = 0;
  /// At each of its beats: what else is to happen at the next, if anything. It lasts until the next call.
  [[nodiscard]] virtual const Plan* plan(ProcessId /*process*/) { return nullptr; }
  virtual void forget(ProcessId process) = 0;
  /// Returns when it should be called again, at the latest.
  virtual Time advance() = 0;

  /// For a request of this node's. If this sets `guess`, it goes as one although it may be needed.
  [[nodiscard]] virtual Urge urge(PageId page, bool needed) const = 0;
  /// When to ask again, if the rival should wait. Otherwise a time that has passed.
  [[nodiscard]] virtual Time keep_until(PageId page, const Rival& rival) = 0;
  /// True if an owned page, whose urge is a guess, should not be made writable yet.
  [[nodiscard]] virtual bool keeps_shut(PageId page) const = 0;
};

}  // namespace fdsm
