#include "launch/ring.h"

#include "job/presence.h"
#include "launch/reports/deadlock_check.h"
#include "launch/story.h"
#include "record/placement.h"

namespace fdsm::launch {

using job::Roll;
using job::Tried;

namespace {

std::vector<NodeId> nodes_of(const Site& site, NodeId host) {
  return raw(host) < site.config.hosts.size() ? nodes_beside(site.config, host) : std::vector{host};
}

HostSigns::Nodes ask_nodes(const Site& site, const std::vector<NodeId>& nodes) {
  const auto reports = reports_from(site, nodes);
  return reports.empty()                        ? HostSigns::Nodes::silent
         : reports.begin()->second.has_launcher ? HostSigns::Nodes::with_launcher
                                                : HostSigns::Nodes::without_launcher;
}

}  // namespace

Ring::Ring(Supervisor& supervisor, const Order& order, std::uint32_t run, Duration patience)
    : supervisor_(supervisor),
      order_(order),
      run_(run),
      self_(supervisor.site().host()),
      arrivals_due_(boot_time() + patience) {
  take_own_lock_anew();
}

void Ring::take_own_lock_anew() {
  // Keepers give the job's patience to the locks of a node with ranks. A lone host has no watcher to keep
  // waiting.
  const bool is_watched = working_hosts(supervisor_.site().config).size() > 1;
  holder_.emplace(
      supervisor_, [this](Connection& connection) { return hold_own_lock(connection); },
      is_watched ? Link::Through::first_node : Link::Through::last_node);
}

void Ring::follow(const job::JobRecord& record, const Situation& situation) {
  // Our watcher has had our lock, which a node that was cut off may not know yet. To rejoin on the strength
  // of it would get us removed again, perhaps with ranks.
  if (std::exchange(listed_, record.launchers[raw(self_)]) && !listed_ && record.active())
    take_own_lock_anew();

  const std::vector<NodeId> hosts = job::members(record.launchers);
  std::optional<NodeId> next;
  if (!hosts.empty()) {
    const auto after = std::ranges::upper_bound(hosts, self_);
    next = after == hosts.end() ? hosts.front() : *after;
  }
  if (next == self_ || !record.active() || !listed_) next.reset();
  if (next != watched_) {
    watched_ = next;
    watcher_.reset();
    if (next) {
      watcher_.emplace(supervisor_,
                       [this, other = *next](Connection& connection) { return watch(connection, other); });
    }
  }
  holder_->keep_to(situation.up);
  if (watcher_) watcher_->keep_to(situation.up);
}

Tried<> Ring::hold_own_lock(Connection& connection) {
  const auto answered = job::await_answer(connection, Roll::arrived, self_, 0);
  JOB_TRY(answered);
  // Our watcher is ahead of us in the queue for a lock that we have lost. This tells it that we are still
  // here.
  const bool returning = *answered >= job::arrival(run_);
  if (returning) JOB_TRY(job::answer_roll(connection, Roll::arrived, self_, *answered + 1));
  JOB_TRY(job::ask(connection, call::Lock{job::presence_lock(run_, self_)}));
  if (!returning) {
    JOB_TRY(job::answer_roll(connection, Roll::arrived, self_, job::arrival(run_)));
    const auto record = job::read_record(connection);
    JOB_TRY(record);
    const auto silent =
        job::yet_to_answer(connection, Roll::arrived, job::launchers_of(*record), job::arrival(run_));
    JOB_TRY(silent);
    if (silent->empty() && record->launchers.count() > 1) JOB_TRY(job::ring_bell(connection));
  }
  holds_own_lock_ = true;
  supervisor_.wakeup().notify();
  (void)job::await_bell(connection, UINT64_MAX - 1);  // Until the connection fails or is interrupted.
  holds_own_lock_ = false;
  return {};
}

Tried<> Ring::watch(Connection& connection, NodeId other) {
  const auto lock = call::Lock{job::presence_lock(run_, other)};
  const auto time_left =
      std::chrono::ceil<Timeout>(std::max(arrivals_due_ - boot_time(), connection.lease()));
  const Time due = boot_time() + time_left;
  const auto before = job::await_answer(connection, Roll::arrived, other, job::arrival(run_), time_left);
  if (!before && boot_time() < due) return {};

  JOB_TRY(job::ask(connection, lock));
  const auto after = job::await_answer(connection, Roll::arrived, other, 0);
  JOB_TRY(after);
  if (*after < job::arrival(run_)) return declare_gone(connection, other, "did not arrive");
  if (before != after) return {};
  const Tried<HostIs> verdict = look_into(connection, other, *before);
  JOB_TRY(verdict);
  return verdict == HostIs::lost ? declare_gone(connection, other, "was lost") : Tried<>{};
}

Tried<HostIs> Ring::look_into(Connection& connection, NodeId other, std::uint64_t before) {
  const Site site = site_as_listed_now();
  const std::vector<NodeId> nodes = nodes_of(site, other);
  const LockName lock = job::presence_lock(run_, other);
  const Duration pause = connection.lease() / 8;
  for (HostSigns signs;; signs.waited += pause) {
    const Time asked_at = boot_time();
    signs.nodes = ask_nodes(site, nodes);
    signs.waited += std::min(boot_time() - asked_at, connection.lease() / 3);
    const auto record = job::read_record(connection);
    JOB_TRY(record);
    signs.costs_attempt = record->state == job::State::running && has_ranks_on(*record, job::set_of(nodes)) &&
                          connection.era().value_or(Era{}).ended < record->attempt;
    const auto answer = job::await_answer(connection, Roll::arrived, other, 0);
    JOB_TRY(answer);
    signs.has_answered_roll = *answer != before;
    if (const HostIs verdict = judge_host(signs, connection.lease()); verdict != HostIs::in_doubt)
      return verdict;

    // It may have answered before we first looked, and be waiting for its lock.
    JOB_TRY(job::ask(connection, call::Unlock{lock}));
    std::this_thread::sleep_for(pause);
    JOB_TRY(job::ask(connection, call::Lock{.name = lock, .tries = true}));
  }
}

// A host may have been added since this launcher started.
Site Ring::site_as_listed_now() const {
  Site site = supervisor_.site();
  site.config = load_cluster(site.folder).value_or(site.config);
  return site;
}

Tried<> Ring::declare_gone(Connection& connection, NodeId other, std::string_view how) {
  const Site site = site_as_listed_now();
  const job::NodeSet nodes = job::set_of(nodes_of(site, other));
  const std::string why = fmt::format("host {} {}", address_of(site.config, other), how);

  const auto record = job::read_record(connection);
  JOB_TRY(record);
  const job::Event removal = job::RemoveHost{run_, other, nodes, {1, why, order_.most_stalls}};
  if (!job::apply(*record, removal)) return {};
  const auto changed = job::submit(connection, *record, removal);
  // Also after a failure: the launcher interrupts this errand as soon as it sees the change.
  if (!changed || changed->applied) say("{}", why);
  JOB_TRY(changed);
  return {};
}

}  // namespace fdsm::launch
