#include "cli/drain.h"

#include <thread>

#include "cli/local_node.h"
#include "cluster/host_changes.h"
#include "config/units.h"
#include "job/presence.h"
#include "launch/drained_nodes.h"
#include "launch/story.h"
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

// A host that went during the restore would end that attempt.
bool ranks_have_left(const job::JobRecord& record, const job::NodeSet& nodes) {
  return !record.active() || (record.state == job::State::running && !has_ranks_on(record, nodes) &&
                              (record.attempt_restored() || !record.restores));
}

Relief relief_of(Connection& connection, const job::NodeSet& nodes) {
  const Answer answer = connection.call(call::Survey{.leaving = job::members(nodes)},
                                        drain_call_timeout + std::chrono::ceil<Timeout>(connection.lease()));
  const auto* health = std::get_if<Health>(&answer.report);
  return health != nullptr ? health->relief : Relief::under_way;
}

class Draining {
 public:
  Draining(launch::Site site, const std::vector<NodeId>& nodes, const DrainRequest& request)
      : site_(std::move(site)),
        request_(request),
        names_(printable(launch::some_of(request.names))),
        drain_{.nodes = job::set_of(nodes),
               .why = "`fdsm cluster drain` was given for " + launch::some_of(request.names),
               .undo = request.undo} {}

  /// What is still awaited. Once that is nothing, it has told the user.
  Result<std::string> look() {
    if (!connection_ || !connection_->usable()) FDSM_TRY(attach());
    const auto record = ask_to_drain(*connection_, drain_);
    if (!record && connection_->usable() && record.error() == Outcome::invalid) return fail(last_error());
    if (!record) return "the cluster does not serve";
    if (record->active() && !request_.undo && (drain_.nodes & ~record->drained).any())
      return fail("the drain was ended before the ranks and pages had left");
    FDSM_TRY(tell_nodes(*record));
    if (request_.undo || request_.no_wait) return tell_of_beginning(*record);
    if (!ranks_have_left(*record, drain_.nodes))
      return "the job will leave at its next fdsm_step or checkpoint, but has not yet";
    return look_at_pages(drain_.nodes | (record->active() ? record->drained : job::NodeSet{}));
  }

 private:
  Result<> attach() {
    auto connection = attach_for_job(site_.folder, site_.config);
    if (!connection) {
      return fail(fmt::format(
          "nothing can be drained from here: {}. If the cluster runs, give the command on one of its hosts",
          connection.error().message));
    }
    connection_ = std::move(*connection);
    return {};
  }

  /// In a job, its record has the drain, and their launchers tell them too.
  [[nodiscard]] Result<> tell_nodes(const job::JobRecord& record) const {
    const bool must_hear = !record.active() && !request_.undo;
    const job::NodeSet heard =
        launch::set_drained(site_, drain_.nodes, !request_.undo,
                            must_hear ? std::optional<Duration>{drain_call_timeout} : std::nullopt);
    if (!must_hear || heard == drain_.nodes) return {};
    return fail(fmt::format("{} does not answer, and with no job running only it could remember its drain",
                            site_.config.name(job::members(drain_.nodes & ~heard).front())));
  }

  [[nodiscard]] std::string tell_of_beginning(const job::JobRecord& record) const {
    if (record.active()) {
      fmt::print("The job {} {} at a checkpoint{}.\n", request_.undo ? "takes back" : "leaves", names_,
                 request_.undo ? ", if it has need" : "");
    } else {
      fmt::print("No job is running. Pages {} {}.\n", request_.undo ? "may return to" : "now move off",
                 names_);
    }
    return {};
  }

  Result<std::string> look_at_pages(const job::NodeSet& leaving) {
    const Relief relief = relief_of(*connection_, leaving);
    if (relief == Relief::under_way)
      return "no rank runs there, but the other hosts cannot yet do without their pages";
    if (relief == Relief::impossible) {
      return fail(fmt::format(
          "no rank runs on {}, but too few hosts are left to take the pages of all that are drained, so they "
          "must not all go down. Add hosts, or take some back with --undo",
          names_));
    }
    fmt::print(
        "Drained {}: no rank runs there, and other hosts have all pages. The job's command, given there "
        "anew, ends the drain.\n",
        names_);
    return "";
  }

  const launch::Site site_;
  const DrainRequest& request_;
  const std::string names_;
  job::Drain drain_;
  std::unique_ptr<Connection> connection_;
};

}  // namespace

Result<int> drain_hosts(const std::string& dir, const DrainRequest& request) {
  const ClusterFolder folder{dir};
  const auto config = load_cluster(folder);
  FDSM_TRY(config);
  const auto nodes = launch::nodes_named(*config, request.names);
  FDSM_TRY(nodes);
  Draining draining{{folder, *config}, *nodes, request};
  for (const Time due = boot_time() + request.timeout;; std::this_thread::sleep_for(between_drain_looks)) {
    const Result<std::string> awaited = draining.look();
    FDSM_TRY(awaited);
    if (awaited->empty()) return 0;
    if (boot_time() >= due)
      return fail(fmt::format("{} after {}", *awaited, format_duration(request.timeout)));
  }
}

}  // namespace fdsm::cli
