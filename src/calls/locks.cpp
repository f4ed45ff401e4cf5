#include "calls/locks.h"

#include <fmt/format.h>

#include "core/invariant.h"
#include "core/planted.h"

namespace fdsm {

using Reply = msg::LockReply::Kind;

ShardId Locks::shard_of(const Ticket& ticket) const {
  return context_.layout.shard_of(context_.layout.lock_page(ticket.name));
}

void Locks::acquire(ProcessId process, CallId call, const call::Lock& lock) {
  line_up({process, lock.name, Ask::acquire, call, context_.now, lock.thread, lock.tries});
}

void Locks::line_up(const Ticket& wanted) {
  if (must_stand_aside(wanted)) return put_off_.push_back(wanted);
  const std::uint64_t number = ++last_ticket_;
  Ticket& ticket = tickets_[number] = wanted;
  in_shard_[shard_of(ticket)].emplace(number, &ticket);
  advance(number, ticket);
}

bool Locks::must_stand_aside(const Ticket& ticket) const {
  return ticket.name.space == LockSpace::program && users_.puts_sections_off(ticket.process, ticket.thread);
}

void Locks::put_off(std::uint64_t number, Ticket& ticket) {
  put_off_.push_back({ticket.process, ticket.name, Ask::acquire, std::exchange(ticket.call, std::nullopt),
                      ticket.asked_at, ticket.thread, ticket.tries});
  ask(number, ticket, Ask::cancel);
}

void Locks::put_off_waiters() {
  for (auto& [number, ticket] : tickets_) {
    if (ticket.ask != Ask::acquire || !must_stand_aside(ticket)) continue;
    ticket.confirmed = false;
    users_.parks_waiters(ticket.process) ? ask(number, ticket, Ask::park) : put_off(number, ticket);
  }
}

// Not before the steward has answered, or a grant that was on its way would pass for a new one.
void Locks::unpark(std::uint64_t number, Ticket& ticket) {
  if (ticket.ask != Ask::park || !ticket.parked || users_.parks_waiters(ticket.process)) return;
  ticket.parked = false;
  must_stand_aside(ticket) ? put_off(number, ticket) : ask(number, ticket, Ask::acquire);
}

void Locks::ask(std::uint64_t number, Ticket& ticket, Ask ask) {
  ticket.ask = ask;
  ticket.sent = false;
  advance(number, ticket);
}

void Locks::advance(std::uint64_t number, Ticket& ticket) {
  // Being a writing tenant is what makes this node's death reset the shard, and so free the lock.
  const Tenancy* tenancy = tenancies_.obtain(shard_of(ticket), true);
  if (tenancy == nullptr) return;
  // Only an answer can end a ticket that has left, so tries at a shard that is out of reach would pile up.
  if (!ticket.ever_sent && tenancy->expiry() <= context_.now && !tenancies_.leased(shard_of(ticket))) return;
  ticket.ever_sent = true;
  if (!std::exchange(ticket.sent, true)) {
    links_.send(tenancy->view.steward,
                msg::LockRequest{tenancy->view.generation, ticket.ask, ticket.name, number,
                                 context_.now - ticket.asked_at, std::exchange(ticket.section, {}),
                                 ticket.ask == Ask::acquire && ticket.name.space == LockSpace::program &&
                                     users_.yields(ticket.process, ticket.thread),
                                 context_.interval(tenancy->view), ticket.tries});
  }
  if (ticket.ask != Ask::acquire || !ticket.confirmed || !tenancies_.leased(shard_of(ticket))) return;
  INVARIANT(ticket.call && tenancy->writer,
            "a lock was taken for nobody, or by a node whose death would not free it");
  // Its stores would wait for a checkpoint, and that for a section elsewhere which may need this lock.
  if (must_stand_aside(ticket) ||
      (ticket.name.space == LockSpace::program && users_.restore_comes_first(ticket.process)))
    return put_off(number, ticket);
  ticket.ask = Ask::reclaim;
  ticket.good_until = tenancy->expiry();
  ticket.rewind = tenancy->view.rewind.number;
  const CallId call = *std::exchange(ticket.call, std::nullopt);
  const bool after_death = ticket.after_death && !planted("holders-death-not-told");
  users_.finish(call, {after_death ? Outcome::holder_died : Outcome::ok, ticket.rewind});
}

bool Locks::release(ProcessId process, CallId call, const call::Unlock& unlock, SectionReport section) {
  for (auto& [number, ticket] : tickets_) {
    if (ticket.process != process || ticket.name != unlock.name || ticket.ask != Ask::reclaim) continue;
    ticket.call = call;
    ticket.section = std::move(section);
    ask(number, ticket, unlock.unused ? Ask::cancel : ticket.broken ? Ask::abandon : Ask::release);
    return true;
  }
  return false;
}

void Locks::mark_broken(ProcessId process, LockName name) {
  for (auto& [number, ticket] : tickets_)
    ticket.broken |= ticket.process == process && ticket.name == name && ticket.ask == Ask::reclaim;
}

void Locks::ask_again() {
  for (auto& [number, ticket] : tickets_) unpark(number, ticket);
  for (const Ticket& ticket : std::exchange(put_off_, {})) line_up(ticket);
}

void Locks::give_up(std::uint64_t number, Ticket& ticket) {
  planted("unsent-tickets-pile-up") || ticket.ever_sent ? ask(number, ticket, Ask::cancel) : erase(number);
}

void Locks::erase(std::uint64_t number) {
  in_shard_[shard_of(tickets_.at(number))].erase(number);
  tickets_.erase(number);
}

bool Locks::cancel(CallId call) {
  std::erase_if(put_off_, [&](const Ticket& ticket) { return ticket.call == call; });
  for (auto& [number, ticket] : tickets_) {
    if (ticket.call != call) continue;
    const bool left = ticket.sent || ticket.ask == Ask::release || ticket.ask == Ask::abandon;
    ticket.call.reset();
    if (ticket.waits()) give_up(number, ticket);
    return left;
  }
  return false;
}

void Locks::abandon(ProcessId process) {
  std::erase_if(put_off_, [&](const Ticket& ticket) { return ticket.process == process; });
  for (auto next = tickets_.begin(); next != tickets_.end();) {
    auto& [number, ticket] = *next++;
    if (ticket.process != process) continue;
    ticket.call.reset();
    if (ticket.ask == Ask::reclaim) ask(number, ticket, Ask::abandon);
    if (ticket.waits()) give_up(number, ticket);
  }
}

void Locks::forget_program_locks(ProcessId process) {
  for (auto& [number, ticket] : tickets_) {
    if (ticket.process == process && ticket.name.space == LockSpace::program && ticket.ask == Ask::reclaim) {
      ask(number, ticket, Ask::release);
    }
  }
}

bool Locks::forgetting() const {
  return std::ranges::any_of(
      tickets_, [](const auto& entry) { return entry.second.ask == Ask::release && !entry.second.call; });
}

bool Locks::holds(ProcessId process, LockName name) const {
  return std::ranges::any_of(tickets_, [&](const auto& entry) {
    return entry.second.process == process && entry.second.name == name && entry.second.ask == Ask::reclaim;
  });
}

bool Locks::holds_any(ProcessId process, LockSpace space) const {
  return std::ranges::any_of(tickets_, [&](const auto& entry) {
    return entry.second.process == process && entry.second.name.space == space &&
           entry.second.ask == Ask::reclaim;
  });
}

bool Locks::holds_for(ProcessId process, std::uint32_t thread) const {
  return std::ranges::any_of(tickets_, [&](const auto& entry) {
    const Ticket& ticket = entry.second;
    return ticket.process == process && ticket.thread == thread && ticket.name.space == LockSpace::program &&
           ticket.ask == Ask::reclaim;
  });
}

bool Locks::in_tables(ProcessId process) const {
  return std::ranges::any_of(tickets_, [&](const auto& entry) {
    const Ticket& ticket = entry.second;
    if (ticket.process != process || ticket.name.space != LockSpace::program) return false;
    // One that has not begun a section must not hold everyone up for a shard that is out of reach.
    const Tenancy* tenancy = tenancies_.find(shard_of(ticket));
    const bool reachable = tenancy != nullptr && tenancy->expiry() > context_.now;
    if (ticket.waits() || ticket.ask == Ask::cancel)
      return reachable && !(ticket.ask == Ask::park && ticket.parked);
    return true;
  });
}

Time Locks::good_until(Ticket& ticket) {
  if (ticket.confirmed)
    ticket.good_until = std::max(ticket.good_until, tenancies_.find(shard_of(ticket))->expiry());
  return ticket.good_until;
}

std::vector<ProcessId> Locks::holders_in(ShardId shard) {
  std::vector<ProcessId> holders;
  for (const auto& [number, ticket] : in_shard_[shard]) {
    if (ticket->ask == Ask::reclaim && ticket->name.space == LockSpace::program)
      holders.push_back(ticket->process);
  }
  return holders;
}

Time Locks::held_until(ProcessId process) {
  Time until = never;
  for (auto& [number, ticket] : tickets_) {
    if (ticket.process == process && ticket.ask == Ask::reclaim) until = std::min(until, good_until(ticket));
  }
  return until;
}

bool Locks::in_doubt(ProcessId process, LockSpace space) {
  return std::ranges::any_of(tickets_, [&](auto& entry) {
    Ticket& ticket = entry.second;
    return ticket.process == process && ticket.name.space == space && ticket.ask == Ask::reclaim &&
           good_until(ticket) <= context_.now;
  });
}

std::vector<std::pair<ProcessId, LockName>> Locks::ending_before(Time time) {
  std::vector<std::pair<ProcessId, LockName>> ending;
  for (auto& [number, ticket] : tickets_) {
    if (ticket.ask == Ask::reclaim && good_until(ticket) < time)
      ending.emplace_back(ticket.process, ticket.name);
  }
  return ending;
}

std::vector<LockLimit> Locks::limits() {
  std::vector<LockLimit> limits;
  for (auto& [number, ticket] : tickets_) {
    if (ticket.ask != Ask::reclaim) continue;
    const Time good = good_until(ticket);
    if (ticket.name.space == LockSpace::program && !planted("holder-outruns-its-lock"))
      limits.push_back({ticket.process, good});
  }
  return limits;
}

void Locks::on(Peer /*from*/, const msg::LockReply& reply) {
  const auto entry = tickets_.find(reply.ticket);
  if (entry == tickets_.end()) return;
  Ticket& ticket = entry->second;
  const Tenancy* tenancy = tenancies_.in(shard_of(ticket), reply.generation);
  if (tenancy == nullptr) return;
  if (reply.kind == Reply::parked) {
    ticket.parked = true;
    return unpark(reply.ticket, ticket);
  }
  if (reply.kind == Reply::held || reply.kind == Reply::held_after_death) {
    if (ticket.ask == Ask::park) return;
    ticket.confirmed = true;
    ticket.after_death = reply.kind == Reply::held_after_death;
    if (ticket.ask == Ask::reclaim) users_.lock_reclaimed();
    return advance(reply.ticket, ticket);
  }
  if (reply.kind == Reply::lost && ticket.ask != Ask::reclaim) return;
  const Ticket ended = ticket;
  erase(reply.ticket);
  if (reply.kind == Reply::lost) {
    const bool restored =
        ended.name.space == LockSpace::program && tenancy->view.rewind.number > ended.rewind;
    users_.lock_lost(ended.process, ended.name, restored);
  } else if (ended.call) {
    const bool taken = reply.kind == Reply::taken;
    users_.finish(*ended.call, taken ? Answer{Outcome::unavailable, call::Lock::taken} : Answer{});
  }
}

void Locks::on(Peer /*from*/, const msg::Upcoming& upcoming) {
  const auto entry = tickets_.find(upcoming.ticket);
  if (entry == tickets_.end() || entry->second.ask != Ask::acquire) return;
  users_.lock_coming(entry->second.process, upcoming);
  if (entry->second.call && upcoming.early) context_.ports.programs.expect_answer(*entry->second.call);
}

// Their own shard may be slow to say so, and gives the locks to others without waiting for a lease.
void Locks::take_back_restored() {
  std::vector<std::pair<ProcessId, LockName>> freed;
  for (const auto& [number, ticket] : tickets_) {
    if (ticket.name.space == LockSpace::program && ticket.ask == Ask::reclaim && ticket.rewind < last_rewind_)
      freed.emplace_back(ticket.process, ticket.name);
  }
  for (const auto& [process, name] : freed) users_.lock_lost(process, name, true);
}

void Locks::note_restore(std::uint32_t number) {
  if (number <= last_rewind_) return;
  last_rewind_ = number;
  take_back_restored();
}

void Locks::resume(ShardId shard) {
  if (const Tenancy* tenancy = tenancies_.find(shard)) note_restore(tenancy->view.rewind.number);
  for (const auto& [number, ticket] : in_shard_[shard]) advance(number, *ticket);
}

void Locks::forfeit(ShardId shard) {
  for (const auto& [number, ticket] : in_shard_[shard])
    ticket->sent = ticket->confirmed = ticket->parked = false;
}

std::string Locks::describe() const {
  std::string text;
  for (const auto& [number, ticket] : tickets_) {
    text += fmt::format("lock {} of shard {}: ask {}, sent {}, confirmed {}\n", ticket.name.id,
                        raw(shard_of(ticket)), raw(ticket.ask), ticket.sent, ticket.confirmed);
  }
  return text;
}

}  // namespace fdsm
