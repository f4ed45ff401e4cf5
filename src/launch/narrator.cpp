#include "launch/narrator.h"

#include "job/placement.h"
#include "launch/story.h"
#include "system/clock.h"

namespace fdsm::launch {
namespace {

using namespace std::chrono_literals;

constexpr Duration first_reminder = 10s;
constexpr Duration reminder_interval = 60s;

std::uint32_t attempts_ended(const job::JobRecord& record) {
  return record.attempts - (record.state == job::State::running ? 1 : 0);
}

}  // namespace

void Narrator::tell_start(const std::string& how) {
  if (!std::exchange(start_told_, true) && !how.empty()) say("{}", how);
}

void Narrator::join(const job::JobRecord& record) { ends_told_ = attempts_ended(record); }

void Narrator::note_outage() { outage_since_ = outage_since_.value_or(boot_time()); }

void Narrator::follow(const job::JobRecord& record, bool speaks, bool started) {
  if (!record.active()) return;
  const std::uint32_t ended = attempts_ended(record);
  if (ended > ends_told_) {
    ends_told_ = ended;
    note_outage();
    const std::string from =
        record.has_checkpoint ? fmt::format("the checkpoint of step {}", record.step) : "the beginning";
    if (speaks) say("{}; the job goes back to {}", record.reason.get(), from);
  }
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

Duration Narrator::note_wait(const std::string& for_what) {
  const Time now = boot_time();
  if (for_what.empty()) {
    waiting_since_.reset();
    return {};
  }
  if (!waiting_since_) {
    waiting_since_ = now;
    next_reminder_ = now + first_reminder;
  }
  if (now >= next_reminder_) {
    next_reminder_ = now + reminder_interval;
    say("waiting for {}", for_what);
  }
  return now - *waiting_since_;
}

}  // namespace fdsm::launch
