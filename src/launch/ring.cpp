#include "launch/ring.h"

#include "job/presence.h"
#include "launch/story.h"
#include "record/placement.h"

namespace fdsm::launch {

using job::Roll;
using job::Tried;

Ring::Ring(Supervisor& supervisor, const Order& order, std::uint32_t run, Duration patience)
    : supervisor_(supervisor),
      order_(order),
      run_(run),
      self_(supervisor.site().host()),
      arrivals_due_(boot_time() + patience) {
  take_own_lock_anew();
}

void Ring::take_own_lock_anew() {
  holder_.emplace(supervisor_, [this](Connection& connection) { return hold_own_lock(connection); });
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
  if (before == after) return declare_gone(connection, other, "was lost");
  return {};
}

Tried<> Ring::declare_gone(Connection& connection, NodeId other, std::string_view how) {
  // The host may have been added since this launcher started.
  const ClusterConfig config = load_cluster(supervisor_.site().folder).value_or(supervisor_.site().config);
  const bool known = raw(other) < config.hosts.size();
  const job::NodeSet nodes = job::set_of(known ? nodes_beside(config, other) : std::vector{other});
  const std::string why = fmt::format("host {} {}", address_of(config, other), how);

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
