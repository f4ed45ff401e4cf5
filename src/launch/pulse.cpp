#include "launch/pulse.h"

#include "job/presence.h"
#include "system/clock.h"

namespace fdsm::launch {
namespace {

using namespace std::chrono_literals;

constexpr Duration shortest_interval = 900ms;
// However many launchers there are, together they beat no more often than this.
constexpr Duration interval_per_launcher = 50ms;
constexpr unsigned most_misses = 2;

}  // namespace

std::vector<NodeId> Pulse::beat(Connection& connection, const job::JobRecord& record) {
  if (record.state != job::State::running || record.launchers.count() < 2) return {};
  if (std::exchange(attempt_, record.attempt) != record.attempt) heard_.clear();
  if (boot_time() >= next_beat_) {
    next_beat_ =
        boot_time() + std::max<Duration>(shortest_interval, record.launchers.count() * interval_per_launcher);
    if (!exchange(connection, record)) heard_.clear();
  }
  std::vector<NodeId> still;
  for (const auto& [host, heard] : heard_) {
    if (heard.misses > most_misses && record.launchers[raw(host)]) still.push_back(host);
  }
  return still;
}

job::Tried<> Pulse::exchange(Connection& connection, const job::JobRecord& record) {
  const auto busy =
      job::yet_to_answer(connection, job::Roll::done, record.launchers, record.attempt, call_timeout_);
  JOB_TRY(busy);
  const auto now = static_cast<std::uint64_t>(boot_time() / 1ms);
  if ((*busy)[raw(self_)]) JOB_TRY(job::answer_roll(connection, job::Roll::pulse, self_, now, call_timeout_));
  std::erase_if(heard_, [&](const auto& entry) { return !(*busy)[raw(entry.first)]; });
  return job::read_roll(connection, job::Roll::pulse, *busy, call_timeout_,
                        [&](NodeId host, std::uint64_t beat) {
                          Heard& heard = heard_[host];
                          heard = {beat, beat == heard.beat ? heard.misses + 1 : 0};
                        });
}

}  // namespace fdsm::launch
