#include "launch/reports/narrator.h"

#include "launch/story.h"
#include "record/placement.h"
#include "system/clock.h"

namespace fdsm::launch {
namespace {

using namespace std::chrono_literals;

constexpr Duration first_reminder = 4s;
// Nodes that have only just started may take a while.
constexpr Duration first_reminder_at_start = 10s;
constexpr Duration reminder_interval = 60s;
// A longer one means that the launcher was suspended, which is no part of the wait.
constexpr Duration longest_round = 30s;

std::uint32_t attempts_ended(const job::JobRecord& record) {
  return record.attempts - (record.state == job::State::running ? 1 : 0);
}

}  // namespace

void Narrator::tell_start(const std::string& how) {
  if (!std::exchange(start_told_, true) && !how.empty()) say("{}", how);
}

void Narrator::join(const job::JobRecord& record) {
  joined_ = true;
  ends_told_ = attempts_ended(record);
}

void Narrator::note_outage() { outage_since_ = outage_since_.value_or(boot_time()); }

void Narrator::follow(const job::JobRecord& record, bool speaks, bool started) {
  if (!record.active()) return;
  const std::uint32_t ended = attempts_ended(record);
  ends_told_ = std::min(ends_told_, ended);  // A loader's attempts do not count.
  if (ended > ends_told_) {
    ends_told_ = ended;
    note_outage();
    const std::string from =
        record.has_checkpoint ? fmt::format("the checkpoint of step {}", record.step) : "the beginning";
    const bool planned = !record.restarts.empty() && record.restarts.back().planned;
    if (speaks)
      say("{}; the job goes {} {}", record.reason.get(), planned ? "on from" : "back to",
          from + (record.memory.in_use && !planned ? ", or a later one in memory" : ""));
  }
  if (record.memory.taken_up && std::exchange(restore_told_, record.memory.line) != record.memory.line &&
      speaks)
    say("the job goes on from step {}, which was in memory",
        record.restarts.empty() ? record.memory.step : record.restarts.back().step);
  if (record.stop == job::Stop::asked && !std::exchange(stop_told_, true) && speaks)
    say("{}; the job will stop at its next fdsm_step or checkpoint", record.reason.get());
  if (record.state != job::State::running || !outage_since_ || started) return;
  const Duration outage = boot_time() - *std::exchange(outage_since_, std::nullopt);
  if (!speaks) return;
  const std::vector<std::string> moves = moved_ranks(record);
  say("restart {}: all ranks start again after {:.1f} s{}", ended, in_seconds(outage),
      moves.empty() ? "" : ", with " + some_of(moves));
}

std::vector<std::string> Narrator::moved_ranks(const job::JobRecord& record) const {
  const std::vector<NodeId> placement = job::placement(record);
  const std::vector<NodeId> homes = job::place_ranks(record, ~job::NodeSet{});
  std::vector<std::string> moves;
  for (std::size_t rank = 0; rank < placement.size(); ++rank) {
    if (placement[rank] != homes[rank])
      moves.push_back(fmt::format("rank {} on {}", rank, config_.name(placement[rank])));
  }
  return moves;
}

Result<> Narrator::note_wait(const Obstacle& obstacle, Duration patience) {
  const std::string& for_what = obstacle.what;
  if (obstacle.kind == Obstacle::Kind::hopeless) return fail("the job cannot wait for " + for_what);
  if (for_what.empty()) {
    if (wait_ && !wait_->told.empty()) say("the wait is over after {:.0f} s", in_seconds(wait_->length));
    wait_.reset();
    return {};
  }
  const Time now = boot_time();
  if (!wait_) wait_ = Wait{.noted_at = now, .quiet_for = joined_ ? first_reminder : first_reminder_at_start};
  wait_->length += std::min(now - std::exchange(wait_->noted_at, now), longest_round);
  if (wait_->length >= wait_->told_after + (for_what == wait_->told ? reminder_interval : wait_->quiet_for)) {
    say("waiting for {}", for_what);
    wait_->told = for_what;
    wait_->told_after = wait_->length;
    wait_->quiet_for = std::min(2 * wait_->quiet_for, reminder_interval);
  }
  if (obstacle.kind == Obstacle::Kind::perhaps_meant) wait_->excused = wait_->length;
  if (wait_->length - wait_->excused < patience) return {};
  return fail(fmt::format("gave up after waiting {} for {}", format_duration(patience), for_what));
}

}  // namespace fdsm::launch
