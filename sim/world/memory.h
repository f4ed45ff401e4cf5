// The pages of one incarnation, and the threads that wait for them.
#pragma once

#include <list>
#include <set>

#include "core/ports.h"
#include "world/words.h"
#include "world/world.h"

namespace fdsm::sim {

class Machine;
class Process;

class FakeMemory final : public Memory {
 public:
  struct Page {
    SharedBytes bytes;
    Access access = Access::none;
    bool saved = false;
    bool lent = false;
    std::set<const Process*> users;
    bool gated = false;
    Process* gatekeeper = nullptr;
    std::set<const Process*> openers{};   ///< It is writable in their page tables, whatever its access.
    std::set<const Process*> reachers{};  ///< As by OwnPages::reach.
    std::set<const Process*> former{};    ///< Users.

    void unmap(const Process& process) {
      if (users.erase(&process) != 0) former.insert(&process);
      openers.erase(&process);
    }
  };

  FakeMemory(World& world, Machine& machine) : world_(world), machine_(machine) {}

  void install(std::span<const Frame> frames) override;
  void allow(std::span<const PageId> pages, Access access) override;
  void protect(std::span<const PageId> pages) override;
  void discard(std::span<const PageId> pages) override;
  bool mapped(PageId page) override;
  std::vector<ProcessId> strangers_to(std::span<const PageId> pages) override;
  void lay_aside(std::span<const PageId> pages) override;
  const PageBytes* aside(PageId page) override;
  void take_up(std::span<const PageId> pages) override;
  void free_aside(std::span<const PageId> pages) override;
  void hold_stores(ProcessId process, bool held) override;
  void expect_discard(ProcessId process, std::span<const PageId> pages) override;
  bool letting_go(ProcessId process) override;
  void overwrite(PageId id, const PageBytes& bytes) override;
  void update(PageId page, const SharedBytes& bytes) override;
  const PageBytes& bytes(PageId page) override;
  void mark_saved(PageId page) override;
  void mark_lent(std::span<const PageId> pages) override;
  void set_borrower(ProcessId process, bool borrows) override;
  Awaited awaited(PageId page) override;
  void set_deadline(Time deadline) override;
  void hold_back(std::vector<LockLimit> limits);

  Roster* roster(ProcessId process) override;
  bool may_entrust(ProcessId process, PageRun run, Access access) override;
  bool reserve(PageRun run) override;
  void revoke(ProcessId process, PageRun run) override;
  void gate(ProcessId process, PageRun run) override;
  /// It has a roster.
  void add_rank(Process& process) { ranks_.push_back(&process); }
  /// Held or reserved, or else null.
  [[nodiscard]] Page* frame(PageId page);
  /// As the kernel would, whoever asks.
  void unprotect(const Process& process, PageId page);
  /// Some rank has that access now, beyond the node's own.
  [[nodiscard]] bool entrusted(PageId page, Access access);

  [[nodiscard]] Time deadline() const { return deadline_; }
  /// Its deadline has passed.
  [[nodiscard]] bool stopped(const Process& process) const;
  /// The page, if a program that tried now would get that access without waiting.
  [[nodiscard]] const Page* usable(PageId page, Access access) const;
  /// The same for one process, whose locks may stop it sooner, and which may not borrow.
  [[nodiscard]] const Page* usable(const Process& process, PageId page, Access access) const;
  /// Runs `then` in the process at an instant when the page is usable, faulting as often as it takes.
  /// `lower` is a page that the same instruction needs.
  void when_usable(Process& process, PageId page, Access access, World::Action then,
                   std::optional<PageId> lower = {});
  void store(const Process& process, Address address, std::uint64_t value);
  void fill(const Process& process, PageId page, const PageBytes& bytes);
  void forget(const Process& process);

  void begin_unmapping(ProcessId process) { looks_left_[process] = looks_at_unmapping; }
  /// A process that has made a call is still unmapping at so many looks, and has finished at the next.
  std::uint64_t looks_at_unmapping = 0;

 private:
  struct Waiter {
    Process* process;
    PageId page;
    Access access;
    World::Action then;
    std::optional<PageId> lower;
    bool parked = false;  ///< It waits for the deadline to rise, not for the page.
    bool woken = false;
    bool has_idle_core = false;
    Time runs_at{};  ///< By the world's clock, once it is woken.
  };

  [[nodiscard]] Process* rank(ProcessId id);
  void ungate(PageId id, Page& page);
  void unpark();
  Page& held(PageId page, const char* action);
  void require_sorted(std::span<const PageId> pages);
  void raise(PageId id, Page& page, Access access);
  void wake(std::list<Waiter>::iterator waiter);

  World& world_;
  Machine& machine_;
  std::map<PageId, Page> pages_;
  std::map<PageId, Page> reserved_;
  std::vector<Process*> ranks_;
  std::map<PageId, SharedBytes> aside_;
  std::list<Waiter> waiters_;
  std::map<PageId, Time> seen_running_until_;
  std::map<ProcessId, std::uint64_t> looks_left_;
  std::map<PageId, std::set<ProcessId>> regulars_;  ///< They have been expected to discard it.
  std::set<ProcessId> stores_held_;
  std::set<ProcessId> borrowers_;
  Time deadline_{};
  std::vector<LockLimit> limits_;
};

}  // namespace fdsm::sim
