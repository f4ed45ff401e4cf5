// The locks that this node's processes hold or wait for. A lock is good for as long as the lease on its
// shard, and must be reclaimed in each new generation.
#pragma once

#include <map>

#include "keeping/tenancies.h"

namespace fdsm {

class LockUsers {
 public:
  virtual ~LockUsers() = default;
  virtual void finish(CallId call, Answer answer) = 0;
  /// `by_restore`: a restore freed it, as it frees all locks.
  virtual void lock_lost(ProcessId process, LockName name, bool by_restore) = 0;
  /// The process is about to get a lock under which these pages are usually written.
  virtual void lock_coming(ProcessId process, const msg::Upcoming& upcoming) = 0;
  /// A checkpoint or restore of this node's lets that thread begin no section. See Locks::ask_again().
  [[nodiscard]] virtual bool puts_sections_off(ProcessId process, std::uint32_t thread) const = 0;
  /// The same for any node's restore, as far as this one has heard.
  [[nodiscard]] virtual bool restore_comes_first(ProcessId process) const = 0;
  /// The ranks' checkpoint or restore puts them off, and will let them in on all nodes together.
  [[nodiscard]] virtual bool parks_waiters(ProcessId process) const = 0;
  /// It would begin a rank's section, which no checkpoint waits for.
  [[nodiscard]] virtual bool yields(ProcessId process, std::uint32_t thread) const = 0;
  /// A lock that was in doubt is good again.
  virtual void lock_reclaimed() = 0;
};

class Locks final : public Occupant {
 public:
  Locks(Context& context, Links& links, Tenancies& tenancies, LockUsers& users)
      : context_(context), links_(links), tenancies_(tenancies), users_(users) {}

  void acquire(ProcessId process, CallId call, const call::Lock& lock);
  /// False if the process does not hold it.
  bool release(ProcessId process, CallId call, const call::Unlock& unlock, SectionReport section);
  /// However it is released, the next holder is told as of a death.
  void mark_broken(ProcessId process, LockName name);
  /// Takes a waiter out of its line. True if it had been sent there.
  bool cancel(CallId call);
  /// Parks those waiters, or takes them out of their lines, whose sections are put off now.
  void put_off_waiters();
  /// For the programs' locks that were handed back while sections were put off. They keep their places.
  void ask_again();
  [[nodiscard]] bool any_put_off() const { return !put_off_.empty(); }
  /// Tells the holders whose locks a restore frees, as soon as any shard shows that one has been run.
  void take_back_restored();
  /// Some shard has run it.
  void note_restore(std::uint32_t number);
  [[nodiscard]] std::uint32_t last_restore() const { return last_rewind_; }
  /// The process is dead or fenced.
  void abandon(ProcessId process);
  /// A restore is about to free the process's program locks.
  void forget_program_locks(ProcessId process);

  /// Some release that nobody waits for has yet to be saved.
  [[nodiscard]] bool forgetting() const;

  [[nodiscard]] bool holds(ProcessId process, LockName name) const;
  [[nodiscard]] bool holds_any(ProcessId process, LockSpace space) const;
  /// Of programs' locks.
  [[nodiscard]] std::vector<ProcessId> holders_in(ShardId shard);
  /// A program's lock that the thread has taken.
  [[nodiscard]] bool holds_for(ProcessId process, std::uint32_t thread) const;
  /// Some table of programs' locks may name the process as a holder, now or on a request that is under way.
  [[nodiscard]] bool in_tables(ProcessId process) const;
  /// Until when all of the process's locks are sure to be its own. `never` if it has none.
  [[nodiscard]] Time held_until(ProcessId process);
  /// The process holds a lock of that space which may have been given to another.
  [[nodiscard]] bool in_doubt(ProcessId process, LockSpace space);
  /// The holders of locks that are sure to be theirs only until before then, with those locks.
  [[nodiscard]] std::vector<std::pair<ProcessId, LockName>> ending_before(Time time);
  /// Until when each program's lock on this node is sure to be its holder's.
  [[nodiscard]] std::vector<LockLimit> limits();

  void on(Peer from, const msg::LockReply& reply);
  void on(Peer from, const msg::Upcoming& upcoming);
  [[nodiscard]] std::string describe() const;

  [[nodiscard]] Holdings holdings(ShardId /*shard*/) const override { return {}; }
  void resume(ShardId shard) override;
  void withdraw(ShardId /*shard*/) override {}
  void forfeit(ShardId shard) override;

 private:
  using Ask = msg::LockRequest::Kind;
  struct Ticket {
    ProcessId process{};
    LockName name;
    Ask ask = Ask::acquire;  ///< `reclaim` while it is held.
    std::optional<CallId> call;
    Time asked_at{};
    std::uint32_t thread = 0;
    bool tries = false;
    bool sent = false;       ///< In this generation, as is the next.
    bool confirmed = false;  ///< The steward has said that it is the holder.
    bool parked = false;     ///< And that it has only its place.
    bool ever_sent = false;
    bool after_death = false;
    bool broken = false;
    std::uint32_t rewind = 0;  ///< The shard's last restore when it was granted.
    Time good_until{};
    SectionReport section;  ///< For the release to tell.

    [[nodiscard]] bool waits() const { return ask == Ask::acquire || ask == Ask::park; }
  };

  [[nodiscard]] ShardId shard_of(const Ticket& ticket) const;
  void line_up(const Ticket& wanted);
  [[nodiscard]] bool must_stand_aside(const Ticket& ticket) const;
  void put_off(std::uint64_t number, Ticket& ticket);
  /// A waiter leaves its line. If no steward has heard of it, the ticket is gone at once.
  void give_up(std::uint64_t number, Ticket& ticket);
  void erase(std::uint64_t number);
  void unpark(std::uint64_t number, Ticket& ticket);
  void ask(std::uint64_t number, Ticket& ticket, Ask ask);
  void advance(std::uint64_t number, Ticket& ticket);
  [[nodiscard]] Time good_until(Ticket& ticket);

  Context& context_;
  Links& links_;
  Tenancies& tenancies_;
  LockUsers& users_;
  std::map<std::uint64_t, Ticket> tickets_;
  /// The same by shard. A failure resets hundreds of shards, which must not each cost a walk through all
  /// locks.
  std::map<ShardId, std::map<std::uint64_t, Ticket*>> in_shard_;
  std::vector<Ticket> put_off_;
  std::uint64_t last_ticket_ = 0;
  std::uint32_t last_rewind_ = 0;  ///< Of any shard that this node has used.
};

}  // namespace fdsm
