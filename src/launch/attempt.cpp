#include "launch/attempt.h"

#include <ranges>
#include <set>

#include "channel/undo_list.h"
#include "job/presence.h"
#include "launch/reports/deadlock_check.h"
#include "launch/story.h"
#include "link/job_patience.h"
#include "record/placement.h"

namespace fdsm::launch {
namespace {

using Cause = Casualty::Cause;

// For ranks that are about to report the same error, and for wrappers to pass on the last output.
constexpr Duration time_to_explain = std::chrono::milliseconds{250};
constexpr Duration time_to_record_loss = std::chrono::milliseconds{500};

bool has_failed(const RankExit& end) { return end.exit.status() != 0 && !end.exit.killed(); }

Casualty lost_with_node(const RankExit& end) {
  if (end.exit.status() != 0)
    return {Cause::lost_node, end.exit.status(),
            fmt::format("rank {} was lost with node {}", end.rank, raw(end.node))};
  return {Cause::lost_node, 1,
          fmt::format("node {} was lost before it had saved the last stores of rank {}", raw(end.node),
                      end.rank)};
}

void keep_graver(std::optional<Casualty>& prime, std::optional<Casualty> other) {
  if (other && (!prime || other->cause > prime->cause)) prime = std::move(other);
}

}  // namespace

Attempt::Attempt(Supervisor& supervisor, const job::JobRecord& record, const Order& order,
                 Timeout call_timeout)
    : supervisor_(supervisor),
      number_(record.attempt),
      loads_(record.filling != 0),
      must_attach_(must_attach(record, order)),
      call_timeout_(call_timeout) {
  const Site& site = supervisor.site();
  std::set<std::string> hosts{site.config.hosts[raw(site.host())].address};
  for (const NodeId node : job::placement(record)) {
    if (raw(node) < site.config.hosts.size() && hosts.insert(site.config.hosts[raw(node)].address).second)
      elsewhere_.push_back(node);
  }
}

std::unique_ptr<Connection> Attempt::reach(NodeId node) {
  if (supervisor_.situation().paused[raw(node)]) return nullptr;
  return Connection::attach(supervisor_.site().folder.socket(node).c_str(), nullptr, call_timeout_);
}

std::optional<RankReport> Attempt::report_on(const RankExit& end) {
  const auto connection = reach(end.node);
  return connection ? connection->report(number_, end.rank) : std::nullopt;
}

std::optional<Casualty> Attempt::judge(const RankExit& end) {
  if (end.lost_its_node) return lost_with_node(end);
  if (const auto report = report_on(end)) return judge_rank(end.rank, end.exit, *report, must_attach_);
  if (end.exit.status() == 0) return lost_with_node(end);
  // A rank can notice that its node has gone, and exit, before the supervisor does.
  return Casualty{
      Cause::lost_node, end.exit.status(),
      fmt::format("rank {} {}, and node {} did not answer", end.rank, end.exit.describe(), raw(end.node))};
}

// A pause is no loss. The keepers end the attempt after the job's patience, unless they need nothing of the
// node.
bool Attempt::outlasts_patience(bool paused) {
  paused_since_ = paused ? std::min(paused_since_, boot_time()) : never;
  return paused && boot_time() - paused_since_ > most_patience;
}

// A rank need not detach, and success must not be reported, nor a node stopped, over unsaved stores.
void Attempt::review(const Situation& situation) {
  const auto unsettled = std::span{situation.exits}.subspan(settled_);
  if (std::ranges::any_of(unsettled, [](const RankExit& end) { return end.exit.status() != 0; }))
    return stop_ranks();
  job::NodeSet saved;
  for (const RankExit& end : unsettled) {
    if (end.lost_its_node || outlasts_patience(situation.paused[raw(end.node)])) return stop_ranks();
    const auto connection = reach(end.node);
    const auto report = connection ? connection->report(number_, end.rank) : std::nullopt;
    if (!report) return;
    if (judge_rank(end.rank, end.exit, *report, must_attach_)) return stop_ranks();
    const Answer lost_through =
        saved[raw(end.node)] ? Answer{} : connection->call(call::Sync{.whole_node = true}, call_timeout_);
    if (lost_through.outcome != Outcome::ok) return;
    // Looked at afterwards, because the answers may be from a node that has been started again.
    if (lost_through.value >= number_ || supervisor_.situation().exits[settled_].lost_its_node) {
      supervisor_.kill_ranks();
      casualty_ = lost_with_node(end);
      return;
    }
    if (const Result<> kept = connection->undo_list()->finish({number_, end.rank}); !kept) {
      supervisor_.kill_ranks();
      casualty_ = {Cause::failure, 1, kept.error().message};
      return;
    }
    saved.set(raw(end.node));
    if (!report->attached && (!unattached_ || end.was_wrapper))
      unattached_ = {number_, end.rank, end.was_wrapper};
    ++settled_;
  }
}

std::optional<Casualty> Attempt::prime_casualty(const std::vector<RankExit>& exits) {
  std::optional<Casualty> prime;
  for (const RankExit& end : std::span{exits}.subspan(settled_)) {
    if (prime && prime->cause >= Cause::loss) break;
    // There may be hundreds like it, and each takes a connection.
    const bool alike = prime && (prime->cause == Cause::failure ? has_failed(end) : end.exit.killed());
    if (!alike) {
      keep_graver(prime, judge(end));
    } else if (prime->cause == Cause::bystander) {
      keep_graver(prime, judge_running_rank(end.rank, report_on(end).value_or(RankReport{})));
    }
  }
  return prime;
}

std::optional<Casualty> Attempt::hear_other_hosts() {
  std::this_thread::sleep_for(time_to_record_loss);
  const auto reports = reports_from(supervisor_.site(), elsewhere_, {}, supervisor_.site().config.lease);
  for (const NodeId node : elsewhere_) {
    if (!reports.contains(node))
      return Casualty{Cause::lost_node, 1, fmt::format("node {} did not answer", raw(node))};
  }
  return prime_casualty(supervisor_.situation().exits);
}

void Attempt::stop_ranks() {
  std::vector<RankExit> exits = supervisor_.situation().exits;
  const bool only_killed = exits.size() > settled_ && std::ranges::all_of(exits | std::views::drop(settled_),
                                                                          &Exit::killed, &RankExit::exit);
  if (!only_killed) supervisor_.await_no_ranks(time_to_explain);
  // Before our kills, which end the attempt too if they hit the holder of a lock.
  casualty_ = prime_casualty(exits = supervisor_.situation().exits);
  if (casualty_ && casualty_->cause == Cause::failure && !elsewhere_.empty()) casualty_ = hear_other_hosts();
  supervisor_.kill_ranks();

  const std::vector<RankExit> all = supervisor_.situation().exits;
  for (const RankExit& end : std::span{all}.subspan(exits.size())) {
    if (casualty_ && casualty_->cause != Cause::bystander) break;
    if (has_failed(end)) {
      keep_graver(casualty_, judge(end));
    } else if (!only_killed || supervisor_.situation().paused.none()) {
      // A bystander may die before the rank whose process has ended the attempt.
      keep_graver(casualty_, judge_running_rank(end.rank, report_on(end).value_or(RankReport{})));
    }
  }
  // Looked at last, because an answer may be from a node that has been started again.
  exits = supervisor_.situation().exits;
  const auto unsettled = std::span{exits}.subspan(settled_);
  const auto orphan = std::ranges::find_if(unsettled, &RankExit::lost_its_node);
  if (orphan != unsettled.end()) casualty_ = lost_with_node(*orphan);
  if (!casualty_) return lose(ended_by_nodes);

  // A failure beside a loss may be real. Its status counts only if the job cannot start again.
  const auto failed = std::ranges::find_if(
      unsettled, [](const RankExit& end) { return has_failed(end) && !end.lost_its_node; });
  if (casualty_->cause < Cause::loss || failed == unsettled.end()) return;
  const std::string failure = fmt::format("rank {} {}", failed->rank, failed->exit.describe());
  casualty_->status = failed->exit.status();
  if (!casualty_->story.starts_with(failure)) casualty_->story += ", and " + failure;
}

Duration Attempt::stand_in_for_finishers(const Situation& situation, std::uint64_t cluster) {
  if (stood_in_for_ == settled_) return Duration::max();
  stand_ins_due_ = stand_ins_due_.value_or(boot_time() + time_to_finish);
  if (const Duration left = *stand_ins_due_ - boot_time(); left > Duration{}) return left;
  for (stand_ins_due_.reset(); stood_in_for_ < settled_; ++stood_in_for_) {
    const RankExit& finisher = situation.exits[stood_in_for_];
    supervisor_.start_stand_in({cluster, number_, finisher.rank}, finisher.node);
  }
  return Duration::max();
}

job::Tried<bool> Attempt::report_done(Connection& connection, const job::NodeSet& hosts) {
  if (!reported_done_)
    JOB_TRY(job::answer_roll(connection, job::Roll::done, supervisor_.site().host(), number_, call_timeout_));
  reported_done_ = true;
  return job::yet_to_answer(connection, job::Roll::done, job::members(hosts), number_, call_timeout_)
      .map([](const std::vector<NodeId>& busy) { return busy.empty(); });
}

}  // namespace fdsm::launch
