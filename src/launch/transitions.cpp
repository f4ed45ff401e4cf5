#include "launch/transitions.h"

#include "job/placement.h"
#include "launch/site.h"
#include "launch/story.h"

namespace fdsm::launch {
namespace {

using job::JobRecord;
using job::State;

job::HostRuns host_runs_in(const ClusterConfig& config) {
  std::vector<std::size_t> slots;
  for (std::size_t node = 0; node < config.hosts.size(); ++node) {
    if (node == 0 || config.hosts[node].address != config.hosts[node - 1].address) slots.push_back(0);
    ++slots.back();
  }
  return job::host_runs_of(slots);
}

void restart(JobRecord& record, const std::string& why) {
  record.state = State::starting;

  record.reason.set(why);
  if (record.begun) plan_rewind(record);
}

}  // namespace

void begin_run(JobRecord& record, const Order& order, const ClusterConfig& config) {
  record.fresh = erases(record, order);
  record.begun = false;
  record.strict = order.strict;
  record.unlaunched = false;
  record.previous_state = record.state;
  record.previous_status = record.status;
  record.close(State::starting, 0, "");
  ++record.run;
  record.cluster = config.id;
  record.command_digest = digest_of(order.command);
  record.program_digest = order.program_digest;
  record.terms = terms_of(order);
  record.ranks = order.ranks;
  record.homes = static_cast<std::uint32_t>(config.hosts.size());
  record.host_runs = host_runs_in(config);
  record.attempts = 0;
  record.stalls = 0;
  record.after_loss = false;
  record.launchers = job::set_of(working_hosts(config));
  record.usable.reset();
  for (std::size_t node = 0; node < config.hosts.size(); ++node) {
    record.usable[node] = takes_ranks(config.hosts[node]);
  }
}

bool has_same_hosts(const JobRecord& record, const ClusterConfig& config) {
  return record.homes == config.hosts.size() &&
         job::bytes_of(record.host_runs) == job::bytes_of(host_runs_in(config));
}

void begin_attempt(JobRecord& record, std::uint32_t ended, const job::NodeSet& suspects) {
  record.hand_block_to_attempt();
  record.state = State::running;
  record.attempt = std::max(record.attempt, ended) + 1;
  ++record.attempts;
  record.placed = (record.usable & ~suspects).any() ? record.usable & ~suspects : record.usable;
  record.after_loss = false;
}

void lose_attempt(JobRecord& record, const Order& order, int status, const std::string& why) {
  if (record.attempts == 0) {
    restart(record, why);
  } else if (!record.restores &&
             !(record.follows_restorer && record.uses_block_early && record.unsettled())) {
    record.close(State::failed, status,
                 why + ", and the job cannot start again because it never called fdsm_restore");
  } else if (record.beyond_recall) {
    record.close(State::failed, status,
                 why +
                     ", and the job cannot start again because it had changed the block before its first "
                     "checkpoint was saved");
  } else if (record.stalls >= order.most_stalls) {
    record.close(State::failed, status,
                 fmt::format("{}, after {} in a row that reached no new checkpoint", why,
                             counted(record.stalls, "restart")));
  } else {
    ++record.stalls;
    record.after_loss = true;
    restart(record, why);
  }
}

void offer_nodes(JobRecord& record, NodeId host, const job::NodeSet& nodes, const job::NodeSet& usable) {
  record.launchers.set(raw(host));
  record.usable = (record.usable & ~nodes) | usable;
  if (!could_spread(record, usable)) return;
  record.after_loss = false;
  restart(record, "a node has come back, so ranks need no longer share one");
}

void remove_host(JobRecord& record, const Order& order, NodeId host, const job::NodeSet& nodes, int status,
                 const std::string& why) {
  record.launchers.reset(raw(host));
  record.usable &= ~nodes;
  if (record.launchers.none()) {
    record.close(State::failed, status, why);
  } else if (record.state == State::running && has_ranks_on(record, nodes)) {
    lose_attempt(record, order, status, why);
  }
}

bool could_spread(const JobRecord& record, const job::NodeSet& nodes) {
  if (record.state != State::running || !record.can_restart() || (nodes & ~record.placed).none())
    return false;
  const auto better = job::place_ranks(record, record.usable | nodes);
  return job::crowding(better) < job::crowding(job::placement(record));
}

bool has_ranks_on(const JobRecord& record, const job::NodeSet& nodes) {
  return (job::set_of(job::placement(record)) & nodes).any();
}

}  // namespace fdsm::launch
