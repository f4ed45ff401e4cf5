#include "programs/endings.h"

namespace fdsm {

namespace {

using Role = Farewell::Role;

/// Empty if it has ended well. `seen` is what the kernel tells, which is never taken for good news.
std::optional<BadEnd> bad_end_of(int pid, const Farewell& farewell, std::optional<Exit> seen) {
  if (seen && seen->status() != 0) return BadEnd{pid, seen};
  if (farewell.exited) {
    if (farewell.status == 0) return std::nullopt;
    return BadEnd{pid, Exit{.code = farewell.status}};
  }
  return farewell.handles == 0 ? std::nullopt : std::optional{BadEnd{pid}};
}

}  // namespace

void Endings::poll() {
  while (poller_.poll({}) > 0) {
  }
}

void Endings::watch(const Program& program) {
  const Farewell& farewell = program.channel().farewell;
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
  const Role role = farewell.role;
  // A pid that is still known has called exec, or was a starter. This program answers for it now.
  const int pid = program.process.pid();
  const auto earlier =
      std::ranges::find(watched_, pid, [](const auto& entry) { return entry.second.process.pid(); });
  if (role == Role::starter && ranks_.contains(number) && ranks_.at(number).attached) return;
  if (pid != 0 && earlier != watched_.end()) forget(earlier->first);

  if (!ranks_.contains(number)) {
    Rank& rank = ranks_.emplace(number, Rank{ProcessHandle{farewell.rank_pid}}).first->second;
    (void)poller_.watch(rank.launchers_child.fd(), EPOLLIN, [this, &rank](std::uint32_t) {
      rank.has_exited = rank.winds_up = true;
      poller_.forget(rank.launchers_child.fd());
    });
  }
  Watched fresh{.rank = number,
                .process = ProcessHandle{pid},
                .farewell = &farewell,
                .role = role,
                .is_launchers_child = pid != 0 && pid == farewell.rank_pid};
  Rank& rank = ranks_.at(number);
  if (role == Role::principal) rank.winds_up = false;
  if (role != Role::starter && !std::exchange(rank.attached, true)) rank.bad_end.reset();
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

void Endings::after_turn() {
  if (hung_up_.empty()) return;
  for (const std::uint32_t rank : std::exchange(hung_up_, {}))
    ranks_.at(rank).ended_attempt |= !attempt_stands();
}

bool Endings::answers_for_rank(const Watched& one) const {
  return !one.is_launchers_child && (one.role == Role::principal || !ranks_.at(one.rank).attached);
}

std::optional<BadEnd> Endings::judge(const Watched& dead) const {
  const Farewell& farewell = *dead.farewell;
  const std::optional<Exit> seen = dead.process.exit();
  if (answers_for_rank(dead)) return bad_end_of(dead.process.pid(), farewell, seen);
  if (dead.role != Role::worker || dead.is_launchers_child) return std::nullopt;

  // Only a job that restores can make good what a worker has left half done. In another, its parent must.
  const bool struck = seen && seen->signal != 0 && seen->signal != SIGTERM && seen->signal != SIGPIPE;
  const bool dismissed = std::ranges::any_of(watched_, [&](const auto& entry) {
    return entry.second.rank == dead.rank && entry.second.farewell->has_killed(farewell.pid) &&
           &entry.second != &dead;
  });
  if (!struck || dismissed || !farewell.used_block || farewell.handles == 0 ||
      ranks_.at(dead.rank).winds_up || !engine_->era().closed_to_outsiders())
    return std::nullopt;
  return BadEnd{dead.process.pid(), seen};
}

void Endings::on_death(ProcessId id) {
  const Watched& dead = watched_.at(id);
  const std::uint32_t number = dead.rank;
  const Role role = dead.role;
  Rank& rank = ranks_.at(number);
  if (const std::optional<BadEnd> end = rank.bad_end ? std::nullopt : judge(dead)) {
    rank.bad_end = end;
    rank.bad_end->outlived_rank = rank.has_exited;
    // The other ranks would wait for as long as its wrapper goes on.
    if (rank.bad_end->is_loss() && rank.attached && !rank.has_exited) end_attempt(rank);
  }
  forget(id);
  if (role == Role::principal) {
    rank.winds_up = std::ranges::none_of(watched_, [&](const auto& entry) {
      return entry.second.rank == number && entry.second.role == Role::principal;
    });
  }
}

void Endings::before_meeting(const Program& program, const Purpose& purpose) {
  // The caller may have heard of a death before this node has looked.
  if (purpose.kind == Purpose::Kind::checkpoint || purpose.kind == Purpose::Kind::checkpoint_start) poll();
  const auto rank = program.rank && program.attempt == attempt_ ? ranks_.find(*program.rank) : ranks_.end();
  if (rank != ranks_.end() && rank->second.attached && rank->second.bad_end) end_attempt(rank->second);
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
                    .bad_end = rank->second.bad_end};
  for (const auto& [id, other] : watched_) {
    if (report.bad_end || other.rank != number || !answers_for_rank(other)) continue;
    report.bad_end = bad_end_of(other.process.pid(), *other.farewell, std::nullopt);
    if (report.bad_end) report.bad_end->outlived_rank = !report.bad_end->exit;
  }
  return report;
}

}  // namespace fdsm
