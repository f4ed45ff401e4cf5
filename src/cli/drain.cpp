#include "cli/drain.h"

#include <thread>

#include "cli/local_node.h"
#include "cluster/host_changes.h"
#include "config/units.h"
#include "job/presence.h"
#include "launch/reports/job_note.h"
#include "record/placement.h"
#include "system/clock.h"

namespace fdsm::cli {
namespace {

constexpr Timeout drain_call_timeout = std::chrono::seconds{5};
constexpr Duration between_drain_looks = std::chrono::milliseconds{200};

std::string why_not_drained(const job::JobRecord& record, const job::Drain& drain) {
  if (record.unlaunched)
    return "fdsm cannot move ranks that another program has started; `fdsm stop` ends the job with no step "
           "lost";
  if (!drain.undo && (record.usable & ~record.drained & ~drain.nodes).none())
    return "that would leave the job no host; `fdsm stop` ends it with no step lost";
  if (!drain.undo && !record.can_move())
    return "the job cannot start again elsewhere, because it has not called fdsm_restore";
  return fmt::format("the drained hosts can be at most {} separate ranges of the host list",
                     job::most_node_ranges);
}

/// The record once it has the drain.
job::Tried<job::JobRecord> ask_to_drain(Connection& connection, job::Drain& drain) {
  auto found = drain.run == 0 ? job::current_job(connection, drain_call_timeout)
                              : job::read_record(connection, drain_call_timeout);
  if (!found || !found->active() || found->run == drain.run) return found;
  job::Drain event = drain;
  event.run = found->run;
  auto record = job::change_record(connection, *found, event, drain_call_timeout);
  if (!record || !record->active()) return record;
  if (record->run != event.run) return tl::unexpected{Outcome::unavailable};
  if ((record->drained & drain.nodes) != (drain.undo ? job::NodeSet{} : drain.nodes))
    return job::refuse(why_not_drained(*record, drain));
  drain = event;
  return record;
}

}  // namespace

Result<int> drain_hosts(const std::string& dir, const DrainRequest& request) {
  const ClusterFolder folder{dir};
  const auto config = load_cluster(folder);
  FDSM_TRY(config);
  const auto nodes = launch::nodes_named(*config, request.names);
  FDSM_TRY(nodes);
  const std::string names = launch::some_of(request.names);
  job::Drain drain{.nodes = job::set_of(*nodes),
                   .why = "`fdsm cluster drain` was given for " + names,
                   .undo = request.undo};

  auto connection = attach_for_job(folder, *config);
  if (!connection && !launch::progress_on({folder, *config}, ~job::NodeSet{}, drain_call_timeout).empty())
    return fail(
        "no node of this cluster answers on this machine; give the command on one of the job's hosts");
  for (const Time due = boot_time() + request.timeout; connection;
       std::this_thread::sleep_for(between_drain_looks)) {
    const auto record = ask_to_drain(**connection, drain);
    if (!record && !(*connection)->usable()) {
      connection = attach_for_job(folder, *config);
      if (!connection && launch::notes_in({folder, *config}).record.active())
        return fail("this machine's nodes have stopped; give the command again on one of the job's hosts");
      continue;
    }
    if (!record && record.error() == Outcome::invalid) return fail(last_error());
    if (record && !record->active()) break;
    if (record && (request.undo || request.no_wait)) {
      fmt::print("The job {} {} at a checkpoint{}.\n", request.undo ? "takes back" : "leaves",
                 printable(names), request.undo ? ", if it has need" : "");
      return 0;
    }
    // A host that went during the restore would end that attempt.
    if (record && record->state == job::State::running && !has_ranks_on(*record, drain.nodes) &&
        (record->attempt_restored() || !record->restores)) {
      fmt::print("Drained {}: no rank runs there. The job's command, given there anew, ends the drain.\n",
                 printable(names));
      return 0;
    }
    if (record && (drain.nodes & ~record->drained).any())
      return fail("the drain was ended before the ranks had left");
    if (boot_time() < due) continue;
    return fail(fmt::format("{} after {}",
                            drain.run == 0
                                ? "the cluster does not serve"
                                : "the job will leave at its next fdsm_step or checkpoint, but has not yet",
                            format_duration(request.timeout)));
  }
  fmt::print("No job is running in {}, so there is nothing to move.\n", printable(dir));
  return 0;
}

}  // namespace fdsm::cli
