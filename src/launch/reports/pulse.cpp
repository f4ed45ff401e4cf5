#include "launch/reports/pulse.h"

#include "job/presence.h"
#include "launch/reports/deadlock_check.h"
#include "record/placement.h"
#include "system/clock.h"

namespace fdsm::launch {
namespace {

using namespace std::chrono_literals;

constexpr Duration shortest_interval = 900ms;
// However many launchers there are, together they beat no more often than this.
constexpr Duration interval_per_launcher = 50ms;
constexpr unsigned most_misses = 2;
constexpr std::size_t most_nodes_asked = 8;
// Nodes that do not answer may be overloaded, and each question costs them a handshake.
constexpr Duration pause_after_silence = 15s;
constexpr std::uint64_t at_work_bit = 1;

}  // namespace

void Pulse::beat(Connection& connection, const job::JobRecord& record,
                 const std::vector<std::uint32_t>& ranks) {
  const bool beats = record.state == job::State::running && record.launchers.count() >= 2;
  if (std::exchange(attempt_, record.attempt) != record.attempt || !beats) heard_.clear();
  if (!beats || boot_time() < next_beat_) return;
  const std::size_t launchers = job::launchers_of(record).size();
  next_beat_ = boot_time() + std::max<Duration>(shortest_interval, launchers * interval_per_launcher);
  // Nodes are asked only once somebody is missed.
  const bool missed =
      std::ranges::any_of(heard_, [](const auto& entry) { return entry.second.misses >= most_misses; });
  if (!exchange(connection, record, missed ? own_ranks_work(ranks) : !ranks.empty())) heard_.clear();
}

std::vector<NodeId> Pulse::awaited(Connection& connection, const job::JobRecord& record) {
  std::vector<NodeId> still = standing_still(record);
  if (still.empty() || any_at_work()) return {};
  if (boot_time() >= next_question_) {
    next_question_ = next_beat_;
    orphans_work_ = orphans_work(connection, record, still);
  }
  if (orphans_work_) still.clear();
  return still;
}

job::Tried<> Pulse::exchange(Connection& connection, const job::JobRecord& record, bool at_work) {
  const auto busy = job::yet_to_answer(connection, job::Roll::done, job::launchers_of(record), record.attempt,
                                       call_timeout_);
  JOB_TRY(busy);
  const auto own = static_cast<std::uint64_t>(boot_time() / 1ms) << 1 | (at_work ? at_work_bit : 0);
  if (std::ranges::binary_search(*busy, self_))
    JOB_TRY(job::answer_roll(connection, job::Roll::pulse, self_, own, call_timeout_));
  std::erase_if(heard_, [&](const auto& entry) { return !std::ranges::binary_search(*busy, entry.first); });
  return job::read_roll(connection, job::Roll::pulse, *busy, call_timeout_,
                        [&](NodeId host, std::uint64_t beat) {
                          Heard& heard = heard_[host];
                          heard = {beat, beat == heard.beat ? heard.misses + 1 : 0};
                        });
}

std::vector<NodeId> Pulse::standing_still(const job::JobRecord& record) const {
  std::vector<NodeId> still;
  for (const auto& [host, heard] : heard_) {
    if (heard.misses > most_misses && (record.unlaunched || record.launchers[raw(host)]))
      still.push_back(host);
  }
  return still;
}

bool Pulse::any_at_work() const {
  return std::ranges::any_of(heard_, [](const auto& entry) {
    return entry.second.misses <= most_misses && (entry.second.beat & at_work_bit) != 0;
  });
}

bool Pulse::own_ranks_work(const std::vector<std::uint32_t>& ranks) {
  if (ranks.empty()) return false;
  const std::vector<RankWait> before = std::exchange(own_waits_, {});
  for (const auto& [node, report] : reports_from(site_, nodes_))
    own_waits_.insert(own_waits_.end(), report.waits.begin(), report.waits.end());
  return !std::ranges::all_of(ranks, [&](std::uint32_t rank) {
    const auto wait = std::ranges::find(own_waits_, rank, &RankWait::rank);
    return wait != own_waits_.end() && std::ranges::count(before, *wait) != 0;
  });
}

bool Pulse::orphans_work(Connection& connection, const job::JobRecord& record,
                         const std::vector<NodeId>& still) {
  const std::vector<NodeId> placement =
      job::nodes_of_ranks(connection, record, call_timeout_).value_or(std::vector<NodeId>{});
  job::NodeSet theirs;
  for (const NodeId one : still) {
    if (raw(one) >= (record.unlaunched ? placement.size() : site_.config.hosts.size())) continue;
    theirs |=
        job::set_of(record.unlaunched ? std::vector{placement[raw(one)]} : nodes_beside(site_.config, one));
  }
  std::vector<NodeId> asked = job::members(theirs & job::set_of(placement));
  asked.resize(std::min(asked.size(), most_nodes_asked));
  std::uint64_t progress = 0;
  const auto reports = reports_from(site_, asked);
  if (reports.empty()) next_question_ = std::max(next_question_, boot_time() + pause_after_silence);
  for (const auto& [node, report] : reports) progress += report["barriers"] + report["demand_faults"];
  return std::exchange(orphans_progress_, progress) != progress;
}

}  // namespace fdsm::launch
