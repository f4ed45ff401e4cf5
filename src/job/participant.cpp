#include "job/participant.h"

#include <unistd.h>

#include <charconv>
#include <csignal>
#include <cstdio>
#include <cstring>

#include "job/loading.h"
#include "job/presence.h"
#include "system/environment.h"

namespace fdsm::job {
namespace {

constexpr int leases_for_record = 16;
constexpr Duration least_wait_for_record = std::chrono::seconds{20};

template <class Number>
bool read_variable(const char* name, Number& number) {
  const char* text = std::getenv(name);
  if (text == nullptr) return false;
  const char* end = text + std::strlen(text);
  const auto [stop, error] = std::from_chars(text, end, number);
  return error == std::errc{} && stop == end;
}

[[noreturn]] void end_rank(const Ticket& ticket) {
  // A thread that waits for this one may have stderr locked.
  ::dprintf(STDERR_FILENO, "fdsm: rank %u is ended: attempt %u of its job is over\n", ticket.rank,
            ticket.attempt);
  ::kill(::getpid(), SIGKILL);
  ::_exit(128 + SIGKILL);
}

Tried<> checked(Outcome outcome) {
  if (outcome != Outcome::ok) return tl::unexpected{outcome};
  return {};
}

Tried<std::uint64_t> restore_after_load(Connection& connection, Timeout timeout) {
  const Timeout patience = timeout == Timeout{} ? lock_patience(connection) : timeout;
  JOB_TRY(take_load_lock(connection, patience));
  const auto record = undo_load(connection, timeout);
  JOB_TRY(release_load_lock(connection, timeout));
  JOB_TRY(record);
  return record->step;
}

}  // namespace

std::optional<Ticket> Ticket::from_environment() {
  Ticket ticket;
  if (read_variable("FDSM_CLUSTER", ticket.cluster) && read_variable("FDSM_ATTEMPT", ticket.attempt) &&
      read_variable("FDSM_RANK", ticket.rank)) {
    return ticket;
  }
  return std::nullopt;
}

std::vector<std::string> Ticket::to_environment() const {
  return {"FDSM_CLUSTER=" + std::to_string(cluster), "FDSM_ATTEMPT=" + std::to_string(attempt),
          "FDSM_RANK=" + std::to_string(rank)};
}

Tried<> Participant::enter(const std::optional<Ticket>& ticket) {
  if (!ticket) return enter_alone();
  const auto record = read_record(connection_);
  JOB_TRY(record);
  if (record->cluster != ticket->cluster) return enter_alone();
  if (!record->runs(ticket->attempt)) end_rank(*ticket);

  auto placed = nodes_of_ranks(connection_, *record);
  JOB_TRY(placed);
  std::vector<NodeId> nodes = std::move(*placed);
  if (ticket->rank >= nodes.size() || nodes[ticket->rank] != connection_.node()) {
    return refuse("rank " + std::to_string(ticket->rank) + " does not belong on node " +
                  std::to_string(raw(connection_.node())) + "; a rank must attach to $FDSM_SOCKET");
  }
  ticket_ = ticket;
  record_ = *record;
  ranks_ = record->ranks;
  lineage_ = record->lineage;
  loads_copy_ = record->filling != 0;
  const Outcome joined = connection_.join({ticket->attempt, ticket->rank, std::move(nodes),
                                           record->awaits_change(), record->cadence, record->memory_policy});
  if (joined == Outcome::fenced || joined == Outcome::unavailable) end_rank(*ticket);
  return checked(joined);
}

Tried<> Participant::check_environment() const {
  const auto claims = [](const char* name) { return !environment_variable(name).empty(); };
  if (!ticket_ && (claims("FDSM_RANK") || claims("FDSM_RANKS"))) {
    return refuse(
        "FDSM_RANK or FDSM_RANKS is set, but this process is no rank of a job on this cluster, and its "
        "barriers "
        "would wait for nobody; start it with `fdsm run` or `fdsm join`, or unset both");
  }
  if (std::uint32_t count = 0;
      claims("FDSM_RANKS") && (!read_variable("FDSM_RANKS", count) || count != ranks()))
    return refuse("FDSM_RANKS has been changed; this job has " + std::to_string(ranks()) + " ranks");
  return {};
}

Tried<> Participant::enter_alone() {
  std::optional<Era> era = connection_.era();
  if (!era) return tl::unexpected{Outcome::unavailable};
  if (!era->informed) {
    // The caller has no handle yet, on which it could set a timeout or interrupt this.
    const auto patience = std::chrono::ceil<std::chrono::seconds>(
        std::max<Duration>(leases_for_record * connection_.lease(), least_wait_for_record));
    const auto record = read_record(connection_, patience);
    if (!record && record.error() == Outcome::unavailable && connection_.era()) {
      fail(Outcome::unavailable,
           "the job record, which says whether the block may be used, has not been read since the cluster "
           "started, and its keepers did not serve it within " +
               std::to_string(patience.count()) +
               " s; `fdsm status` names the hosts that must return. Then attach again");
    }
    JOB_TRY(record);
    era = record->era();
  }
  // A job whose launchers were killed would pass for running. Its block stays held.
  if (era->exclusive % 2 == 1)
    (void)current_job(connection_, std::chrono::ceil<Timeout>(connection_.lease()));
  return {};
}

Tried<> Participant::checkpoint(std::uint64_t step, Timeout timeout) {
  return take_part({{.kind = Purpose::Kind::checkpoint, .argument = step}}, timeout).map([](std::uint64_t) {
  });
}

Tried<std::uint64_t> Participant::restore(Timeout timeout, std::optional<Milestones> only_at) {
  return take_part({{.kind = Purpose::Kind::restore}, only_at.value_or(Milestones{}), only_at.has_value()},
                   timeout);
}

Tried<std::uint64_t> Participant::take_part(call::Checkpoint made, Timeout timeout) {
  const auto call = [&] {
    made.anew = std::exchange(anew_, false);
    return ask(connection_, made, timeout).map([](const Answer& answer) { return answer.value; });
  };
  if (ticket_) return call();
  // A job whose launchers were killed would pass for running.
  for (auto record = current_job(connection_, timeout);;) {
    JOB_TRY(record);
    if (made.purpose.kind == Purpose::Kind::restore && record->loading())
      return restore_after_load(connection_, timeout);
    const auto result = call();
    if (result || result.error() != Outcome::invalid || record->active()) return result;
    // So would a run whose beginning was still on its way when its launcher died.
    const std::string cause = last_error();
    const std::uint32_t last_run = record->run;
    record = current_job(connection_, timeout);
    if (!record || record->active()) return refuse(cause);
    if (record->run == last_run) return refuse(cause);
  }
}

}  // namespace fdsm::job
