#include "archive/archivist.h"

#include "dump/versions.h"
#include "job/presence.h"
#include "record/placement.h"

namespace fdsm::archive {
namespace {

using namespace std::chrono_literals;

constexpr LockName archive_lock{LockSpace::control, 2};
constexpr Duration first_retry = 2s;
// Keepers hold a second version of each page meanwhile, and dumps wait.
constexpr Duration patience_in_background = 2min;
constexpr Duration time_for_a_step = 30s;
// Before the next copy is begun, or the hosts leave.
constexpr Duration least_time_to_prune = 30s;
constexpr int tries_at_the_end = 3;

}  // namespace

Archivist::Archivist(Post post, Terms terms, const job::JobRecord& record, std::shared_ptr<Claim> claim)
    : post_(std::move(post)),
      terms_(std::move(terms)),
      first_checkpoint_(record.checkpoint),
      copier_(post_, terms_, record, std::move(claim)) {
  thread_ = std::async(std::launch::async, [this] {
    copy_now_and_then();
    see_to_last_copy();
  });
}

Archivist::~Archivist() {
  enter(Phase::dismissed);
  // Time to take a pin back, which would otherwise stay until the next copy.
  for (thread_.wait_for(200ms); !ends_within(thread_, 5ms);) line_.interrupt();
}

bool Archivist::finish(const job::JobRecord& record, const std::function<bool()>& interrupted) {
  if (record.state == job::State::finished && !has_own_checkpoint(record))
    post_.say("the job's result is not in the archive, since it took no checkpoint");
  if (!has_own_checkpoint(record) || record.filling != 0) return false;
  end_ = record;
  enter(Phase::ended);
  while (!ends_within(thread_, 50ms) && !interrupted()) continue;
  return all_copied_;
}

void Archivist::expect_stop() {
  stop_overdue_ = std::min(stop_overdue_.load(), boot_time() + time_for_a_step);
}

bool Archivist::rest(Phase phase, Duration length) {
  std::unique_lock lock{mutex_};
  return !changed_.wait_for(lock, length, [&] { return phase_ != phase; });
}

void Archivist::enter(Phase phase) {
  const std::lock_guard lock{mutex_};
  phase_ = phase;
  changed_.notify_all();
}

bool Archivist::has_own_checkpoint(const job::JobRecord& record) const {
  return record.has_checkpoint && (record.restores || record.checkpoint != first_checkpoint_);
}

bool Archivist::take_lock(Connection& connection) const {
  return job::ask(connection, call::Lock{archive_lock}, post_.call_timeout).has_value();
}

void Archivist::remove_old_copies(Phase phase, Duration spare_time) {
  const Time due = boot_time() + std::max(spare_time, std::min(terms_.patience, least_time_to_prune));
  copier_.remove_old_copies(line_, [&] {
    return phase_ == phase &&
           boot_time() < std::min(due, phase == Phase::running ? stop_overdue_.load() : never);
  });
}

bool Archivist::claim_as_leader() {
  Connection* connection = line_.get();
  if (connection == nullptr || !take_lock(*connection)) return false;
  // The next copy tries again, and tells of a failure.
  (void)copier_.claim(*connection, [this](std::uint32_t) {
    return phase_ == Phase::running ? patience_in_background : Duration{};
  });
  line_.drop();
  return true;
}

void Archivist::copy_now_and_then() {
  const Copier::Patience patience = [this](std::uint32_t checkpoint) {
    const Phase phase = phase_;
    if (phase == Phase::running) return patience_in_background;
    return phase == Phase::ended && checkpoint == end_.checkpoint ? terms_.patience : Duration{};
  };
  remove_old_copies(Phase::running, terms_.first_after);  // The last run may have had no time.
  Duration retry = first_retry;
  std::uint32_t seen = 0;
  bool stop_heeded = false;
  bool has_claimed = copier_.has_claimed();
  for (Time due = boot_time() + terms_.first_after;
       rest(Phase::running, std::clamp<Duration>(due - boot_time(), 20ms, 1s));) {
    if (boot_time() > stop_overdue_.load() && !std::exchange(stop_heeded, true)) due = boot_time();
    has_claimed = leads_ && (has_claimed || claim_as_leader());
    Connection* connection = leads_ && boot_time() >= due ? line_.get() : nullptr;
    // Each reader of the record makes the next checkpoint dearer.
    if (connection == nullptr || connection->era().value_or(Era{}).checkpoint == seen) continue;
    const auto record = job::read_record(*connection, post_.call_timeout);
    if (!record) continue;
    if (!has_own_checkpoint(*record) || record->at_start) seen = record->checkpoint;
    if (seen == record->checkpoint || !take_lock(*connection)) continue;
    const Time began = boot_time();
    const Result<> made = copier_.copy(*connection, *record, Task::Kind::write, patience);
    line_.drop();
    if (made) {
      seen = record->checkpoint;
      retry = first_retry;
      due = began + terms_.every;
      remove_old_copies(Phase::running, due - boot_time());
    } else if (phase_ == Phase::running) {
      retry = std::min(retry, std::max(terms_.every, first_retry));
      post_.say(fmt::format("the archive gets no copy now: {}. The job goes on, and tries again in {}",
                            made.error().message, format_duration(retry)));
      due = boot_time() + std::exchange(retry, 4 * retry);
    }
  }
}

bool Archivist::checkpoint_is_result(Connection& connection) const {
  if (end_.state != job::State::finished) return false;
  const Result<bool> written =
      dump::written_since({connection, std::chrono::ceil<Timeout>(terms_.patience)}, end_.checkpoint, {});
  if (written == false) return true;
  post_.say(
      fmt::format("the job's result {} in the archive, which has only its checkpoint of step {}. To archive "
                  "the stores after that, end the program with fdsm_checkpoint",
                  written ? "is not" : "may not be", end_.step));
  return false;
}

std::optional<Task::Kind> Archivist::try_last_copy(Connection& connection, int tries_left) {
  const Result<> made = copier_.copy(connection, end_, Task::Kind::hurry, [this](std::uint32_t checkpoint) {
    return phase_ == Phase::ended && checkpoint == end_.checkpoint ? terms_.patience : Duration{};
  });
  if (made) {
    remove_old_copies(Phase::ended, {});  // Every host waits for this.
    return checkpoint_is_result(connection) ? Task::Kind::leave_all_copied : Task::Kind::leave;
  }
  const int code = made.error().code;
  if (tries_left > 0 && phase_ == Phase::ended && code != ENOSPC && code != EDQUOT && code != ETIMEDOUT &&
      code != EBUSY)
    return std::nullopt;
  post_.say(fmt::format("step {} is not in the archive, but only on the hosts' disks: {}", end_.step,
                        made.error().message));
  return Task::Kind::leave;
}

// The others need only wait, since their nodes keep the pages. They ask for the lock one after another, in
// case the first is lost.
void Archivist::see_to_last_copy() {
  const std::vector<NodeId> hosts = job::members(end_.launchers);
  const Duration turn = (std::ranges::find(hosts, post_.host) - hosts.begin()) * post_.call_timeout;
  Time ask_at = boot_time() + turn;
  Time served_at = boot_time();
  Time news_at = boot_time();
  Reports heard{};
  for (int tries_left = tries_at_the_end; rest(Phase::ended, 5ms);) {
    Connection* connection = line_.get();
    auto task = connection != nullptr ? read_task(*connection, post_.call_timeout)
                                      : tl::unexpected{Outcome::unavailable};
    all_copied_ = task && task->kind == Task::Kind::leave_all_copied && task->run == post_.run;
    if (task && task->is_last() && task->run >= post_.run) return;
    if (task) served_at = boot_time();
    if (boot_time() - served_at > terms_.patience || boot_time() - news_at > 4 * terms_.patience)
      return post_.say(
          fmt::format("step {} may not be in the archive, as other hosts do not answer", end_.step));
    if (!task) continue;
    if (boot_time() < ask_at) {
      await_task(*connection, task->number, post_.call_timeout);
      if (boot_time() - news_at < terms_.patience) continue;
      if (const auto reports = read_reports(*connection, post_.call_timeout);
          reports && std::exchange(heard, *reports) != *reports)
        news_at = boot_time();
    } else if (!take_lock(*connection)) {
      ask_at = boot_time() + std::max<Duration>(turn, post_.call_timeout);
    } else {
      const std::optional<Task::Kind> last = try_last_copy(*connection, --tries_left);
      all_copied_ = last == Task::Kind::leave_all_copied;
      const bool over = last && post_task(*connection, {.kind = *last, .run = post_.run}, post_.call_timeout);
      line_.drop();
      if (over) return;
      served_at = news_at = boot_time();
    }
  }
}

}  // namespace fdsm::archive
