#include "programs/endings.h"

#include "system/fork_count.h"

namespace fdsm {

namespace {

using Role = Farewell::Role;

/// Empty if it has ended well. `seen` is what the kernel tells, which before Linux 6.15 is mostly nothing.
std::optional<BadEnd> bad_end_of(int pid, const Farewell& farewell, std::optional<Exit> seen,
                                 bool must_detach) {
  if (seen && seen->status() != 0) return BadEnd{pid, seen};
  if (farewell.exited) {
    if (farewell.status == 0) return std::nullopt;
    return BadEnd{pid, Exit{.code = farewell.status}};
  }
  const bool on_purpose = farewell.left || seen;
  return on_purpose && !(must_detach && farewell.handles != 0) ? std::nullopt : std::optional{BadEnd{pid}};
}

/// By the kernel, or from outside. Other signals are how programs end their workers.
bool is_struck(const Exit& exit) {
  return std::ranges::count(
             std::array{SIGKILL, SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT, SIGSYS, SIGXCPU, SIGXFSZ},
             exit.signal) != 0;
}

}  // namespace

void Endings::poll() {
  while (poller_.poll({}) > 0) {
  }
}

void Endings::watch(const Program& program) {
  Farewell& farewell = program.channel().farewell;
  const std::uint32_t attempt = farewell.attempt;
  const std::uint32_t number = farewell.rank;
  if (attempt < attempt_) return;
  if (std::exchange(attempt_, attempt) != attempt) {
    while (!watched_.empty()) forget(watched_.begin()->first);
    for (const auto& [number, rank] : std::exchange(ranks_, {})) {
      if (rank.launchers_child.fd() >= 0) poller_.forget(rank.launchers_child.fd());
    }
    hung_up_.clear();
  }
  poll();
  note_dismissals(number);
  const Role role = farewell.role;
  // A pid that is still known has called exec, or was a starter. This program answers for it now.
  const int pid = program.process.pid();
  const auto earlier =
      std::ranges::find(watched_, pid, [](const auto& entry) { return entry.second.process.pid(); });
  if (role == Role::starter && ranks_.contains(number) && ranks_.at(number).attached) return;
  // Without a pid, what its other handles do cannot be traced to it.
  const bool has_worked =
      pid == 0 ? role != Role::starter : earlier != watched_.end() && earlier->second.has_worked;
  if (pid != 0 && earlier != watched_.end()) forget(earlier->first);

  if (!ranks_.contains(number)) {
    Rank& rank = ranks_.emplace(number, Rank{ProcessHandle{farewell.rank_pid}}).first->second;
    (void)poller_.watch(rank.launchers_child.fd(), EPOLLIN, [this, &rank](std::uint32_t) {
      rank.has_exited = true;
      poller_.forget(rank.launchers_child.fd());
    });
  }
  Watched fresh{.rank = number,
                .process = ProcessHandle{pid},
                .farewell = &farewell,
                .role = role,
                .is_launchers_child = pid != 0 && pid == farewell.rank_pid,
                .has_worked = has_worked,
                .had_principal = has_principal(number)};
  Rank& rank = ranks_.at(number);
  if (role == Role::principal && !rank.bad_end) rank.bad_end = rank.left_behind;
  if (role != Role::starter && !std::exchange(rank.attached, true)) rank.doubt.reset();
  // One that cannot be watched is judged when the launcher asks.
  (void)poller_.watch(fresh.process.fd(), EPOLLIN, [this, id = program.id](std::uint32_t) { on_death(id); });
  watched_.emplace(program.id, std::move(fresh));
}

void Endings::forget(ProcessId id) {
  const auto entry = watched_.extract(id);
  if (entry.mapped().process.fd() >= 0) poller_.forget(entry.mapped().process.fd());
}

void Endings::note_hang_up(Program& program) {
  if (program.channel().farewell.role == Role::starter) watch(program);
  if (program.rank && program.attempt == attempt_ && attempt_stands() && ranks_.contains(*program.rank))
    hung_up_.push_back(*program.rank);
  if (const auto watched = watched_.find(program.id); watched != watched_.end())
    watched->second.region = std::move(program.region);
}

void Endings::note_fence(const Program& program) {
  poll();
  const auto by_handle = watched_.find(program.id);
  const Watched* alive = by_handle != watched_.end() ? &by_handle->second : find(program.process.pid());
  if (alive != nullptr) ranks_.at(alive->rank).fenced = true;
}

Endings::Watched* Endings::find(int pid) {
  const auto found =
      std::ranges::find(watched_, pid, [](const auto& entry) { return entry.second.process.pid(); });
  return pid != 0 && found != watched_.end() ? &found->second : nullptr;
}

void Endings::note_work(Program& program) {
  if (!program.rank || std::exchange(program.has_worked, true)) return;
  if (Watched* one = find(program.process.pid())) {
    one->has_worked = true;
    one->group = ::getpgid(one->process.pid());
  }
}

void Endings::note_dismissals(std::uint32_t rank) {
  for (const auto& [id, killer] : watched_) {
    if (killer.rank != rank || killer.farewell->victim_count == 0) continue;
    for (auto& slot : killer.farewell->victims) {
      const auto [pid, signal, is_fatal, is_news] = slot.exchange({});
      if (pid == 0) continue;
      // A driver that only looks on may be passing on a signal that it got.
      for (auto& [other, one] : watched_) {
        const bool meant = other != id && one.rank == rank &&
                           (one.farewell->pid == pid || one.group == -pid) &&
                           (killer.has_worked || Farewell::serves_parent(one.role));
        if (!meant || signal <= 0 || signal >= NSIG) continue;
        one.was_sent.set(signal);
        one.dismissed |= !is_news;
        one.was_reached |= is_fatal;
      }
    }
  }
}

void Endings::after_turn() {
  if (hung_up_.empty()) return;
  for (const std::uint32_t rank : std::exchange(hung_up_, {}))
    ranks_.at(rank).ended_attempt |= !attempt_stands();
}

bool Endings::answers_for_rank(const Watched& one) const {
  if (one.is_launchers_child || one.dismissed || (one.outlasts_work && !one.has_worked)) return false;
  return (one.role == Role::principal || !ranks_.at(one.rank).attached);
}

bool Endings::has_principal(std::uint32_t rank) const {
  return std::ranges::any_of(watched_, [&](const auto& entry) {
    const Watched& one = entry.second;
    return one.rank == rank && one.role == Role::principal && !one.farewell->exited;
  });
}

std::optional<BadEnd> Endings::judge(const Watched& dead) const {
  const bool answers = answers_for_rank(dead);
  const bool counts_as_worker =
      Farewell::serves_parent(dead.role) && dead.has_worked && !dead.dismissed && !dead.is_launchers_child;
  if (!answers && !counts_as_worker) return std::nullopt;
  return bad_end_of(dead.process.pid(), *dead.farewell, dead.process.exit(), answers);
}

bool Endings::is_command_of(std::uint32_t rank, int pid) const {
  const auto is_it = [&](Farewell::Command one) {
    return one.pid == pid && no_pid_reused_since(one.fork_count);
  };
  const auto has_run_it = [&](const auto& entry) {
    return entry.second.rank == rank && std::ranges::any_of(entry.second.farewell->commands, is_it);
  };
  return pid != 0 &&
         (std::ranges::any_of(ranks_.at(rank).commands, is_it) || std::ranges::any_of(watched_, has_run_it));
}

bool Endings::was_dismissed(const Watched& dead) const {
  const Farewell& farewell = *dead.farewell;
  const auto was_sent = [&](int signal) { return signal > 0 && signal < NSIG && dead.was_sent[signal]; };
  std::optional<Exit> end = dead.process.exit();
  if (!end && farewell.exited) end = Exit{.code = farewell.status};
  if (!end && farewell.last_signal != 0) end = Exit{.signal = farewell.last_signal};
  if (farewell.dismissed || (end && was_sent(end->signal))) return true;
  if (is_command_of(dead.rank, farewell.sender)) return true;
  if (!dead.dismissed) return false;
  if (dead.was_sent[SIGKILL] || dead.outlasts_work || ranks_.at(dead.rank).has_exited) return true;
  // A signal that it has outlived excuses neither a failure nor another's signal.
  if (!end) return dead.was_reached;
  if (end->signal == 0) return end->code == 0 || was_sent(end->code - 128);
  return end->signal == farewell.last_signal && !farewell.was_signalled && !is_struck(*end);
}

void Endings::on_death(ProcessId id) {
  Watched& dead = watched_.at(id);
  const std::uint32_t number = dead.rank;
  const Role role = dead.role;
  Rank& rank = ranks_.at(number);
  note_dismissals(number);
  dead.dismissed = was_dismissed(dead);
  // One that attaches to an attempt that has ended is ended by its library.
  const bool at_work = !dead.farewell->exited && (dead.farewell->handles != 0 || attempt_stands());
  rank.died_unfenced |= at_work && !rank.fenced && (dead.is_launchers_child || judge(dead).has_value());
  const bool left_behind =
      Farewell::serves_parent(role) && (rank.has_exited || (dead.had_principal && !has_principal(number)));
  std::optional<BadEnd>& first = left_behind ? rank.left_behind : dead.has_worked ? rank.bad_end : rank.doubt;
  if (const std::optional<BadEnd> end = first ? std::nullopt : judge(dead)) {
    first = end;
    first->outlived_rank = rank.has_exited;
    // The other ranks would wait for as long as its wrapper goes on.
    if (end->is_loss() && dead.has_worked && !left_behind && !rank.has_exited) end_attempt(rank);
  }
  if (role == Role::principal && dead.has_worked &&
      !bad_end_of(0, *dead.farewell, dead.process.exit(), true)) {
    rank.doubt.reset();
    for (auto& [other, one] : watched_) one.outlasts_work |= one.rank == number;
  }
  for (const Farewell::Command command : dead.farewell->commands) {
    if (command.pid == 0) break;
    if (rank.commands.size() == dead.farewell->commands.size()) rank.commands.pop_front();
    rank.commands.push_back(command);
  }
  forget(id);
}

void Endings::before_meeting(Program& program, const Purpose& purpose) {
  if (!std::exchange(program.has_met, true) && purpose.kind != Purpose::Kind::exit) {
    note_work(program);
    if (Watched* one = find(program.process.pid()); one != nullptr && one->role == Role::child)
      one->role = Role::principal;
  }
  // The caller may have heard of a death before this node has looked.
  if (purpose.kind == Purpose::Kind::checkpoint || purpose.kind == Purpose::Kind::checkpoint_start) poll();
  const auto rank = program.rank && program.attempt == attempt_ ? ranks_.find(*program.rank) : ranks_.end();
  if (rank != ranks_.end() && rank->second.bad_end) end_attempt(rank->second);
}

void Endings::end_attempt(Rank& cause) {
  if (!attempt_stands()) return;
  cause.ended_attempt = true;
  engine_->raise_era({.ended = attempt_});
}

RankReport Endings::report(std::uint32_t attempt, std::uint32_t number) {
  poll();
  const bool ended = engine_->era().ended >= attempt;
  const auto rank = attempt == attempt_ ? ranks_.find(number) : ranks_.end();
  if (rank == ranks_.end()) return {.bystander = ended};
  RankReport report{.attached = rank->second.attached,
                    .bystander = ended && !rank->second.ended_attempt,
                    .bad_end = rank->second.bad_end ? rank->second.bad_end : rank->second.doubt,
                    .died_unfenced = rank->second.died_unfenced};
  note_dismissals(number);
  for (const auto& [id, other] : watched_) {
    if (report.bad_end || other.rank != number || !answers_for_rank(other)) continue;
    if (other.farewell->handles == 0 && !other.farewell->exited) continue;
    report.bad_end = bad_end_of(other.process.pid(), *other.farewell, std::nullopt, true);
    if (report.bad_end) report.bad_end->outlived_rank = !report.bad_end->exit;
  }
  return report;
}

}  // namespace fdsm
