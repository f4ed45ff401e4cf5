#include "launch/reports/job_watch.h"

#include "launch/processes/source.h"
#include "launch/story.h"
#include "record/placement.h"
#include "system/clock.h"

namespace fdsm::launch {
namespace {

using namespace std::chrono_literals;

constexpr Duration least_between_surveys = 2s;
/// Each costs a handshake at both ends.
constexpr Duration between_surveys_a_node = 50ms;
/// Nodes that do not answer may be overloaded.
constexpr Duration after_unanswered_survey = 10s;
constexpr Duration patience_at_the_end = 500ms;
constexpr Duration between_namings = 10min;
/// If a rank starves on its new host too, the cause has moved with it.
constexpr Duration between_moves_of_a_rank = 24h;

std::vector<std::uint32_t> machines_of_nodes(const ClusterConfig& config) {
  std::map<std::string, std::uint32_t> numbers;
  std::vector<std::uint32_t> machines;
  machines.reserve(config.hosts.size());
  for (const HostConfig& node : config.hosts)
    machines.push_back(
        numbers.try_emplace(node.address, static_cast<std::uint32_t>(numbers.size())).first->second);
  return machines;
}

/// Another host is unlikely to have the same, and the job would end there.
bool rank_zero_has_input(const job::JobRecord& record) {
  const InputMark mark{record.input};
  return mark != InputMark::empty && mark != InputMark::device && mark != InputMark::unrepeatable;
}

}  // namespace

JobWatch::JobWatch(const Site& site, const job::NodeSet& nodes, bool quiet)
    : site_(site), own_nodes_(nodes), quiet_(quiet), stragglers_(machines_of_nodes(site.config)) {}

void JobWatch::follow(const job::JobRecord& record, bool leads) {
  // A run that is refused leaves the note of the last.
  if (!record.begun) return;
  const std::lock_guard lock{mutex_};
  latest_ = record;
  leads_ = leads;
  if (!thread_.joinable()) thread_ = std::jthread{std::bind_front(&JobWatch::watch, this)};
  news_.notify_one();
}

void JobWatch::finish(const job::JobRecord& record, bool leads) {
  thread_ = {};
  if (!record.begun) return;
  adopt(record);
  note_.learn(
      progress_on(site_, leads ? nodes_with_ranks() : nodes_with_ranks() & own_nodes_, patience_at_the_end));
  note_.write(site_, job::members(own_nodes_).front(), errands_);
}

bool JobWatch::wants_move() {
  const std::lock_guard lock{mutex_};
  return move_.has_value();
}

std::optional<job::ReplaceStraggler> JobWatch::take_move() {
  const std::lock_guard lock{mutex_};
  return std::exchange(move_, {});
}

void JobWatch::note_move() {
  const std::lock_guard lock{mutex_};
  for (const std::uint32_t rank : movers_) moved_at_[rank] = boot_time();
}

void JobWatch::watch(const std::stop_token& dismissed) {
  for (Time next_survey = boot_time() + least_between_surveys;;) {
    std::unique_lock lock{mutex_};
    const bool surveys = leads_ && note_.record.state == job::State::running;
    news_.wait_for(lock, dismissed, surveys ? next_survey - boot_time() : 1h,
                   [this] { return latest_.has_value(); });
    if (dismissed.stop_requested()) return;
    const std::optional<job::JobRecord> record = std::exchange(latest_, {});
    lock.unlock();
    if (record && record->revision != note_.record.revision) {
      adopt(*record);
    } else if (surveys && boot_time() >= next_survey) {
      const Duration pause = survey();
      next_survey = boot_time() + pause;
    } else {
      continue;
    }
    note_.write(site_, job::members(own_nodes_).front(), errands_);
  }
}

void JobWatch::adopt(const job::JobRecord& record) {
  if (note_.record.revision == 0 && record.has_checkpoint) {
    note_.read(site_, job::members(own_nodes_).front());
    note_.ranks.clear();
  } else if (record.checkpoint != note_.record.checkpoint) {
    note_.learn_commit(record.checkpoint, time_of_day());
  }
  note_.record = record;
}

job::NodeSet JobWatch::nodes_with_ranks() const {
  const job::JobRecord& record = note_.record;
  return record.unlaunched ? ~(~job::NodeSet{} << site_.config.hosts.size())
                           : job::set_of(job::placement(record));
}

Duration JobWatch::survey() {
  const job::NodeSet asked = nodes_with_ranks();
  const auto answers = progress_on(site_, asked, least_between_surveys);
  note_.learn(answers);
  std::vector<RankProgress> ranks;
  for (const auto& [node, progress] : answers) {
    for (const RankProgress& rank : progress.ranks) {
      if (rank.attached && rank.attempt == note_.record.attempt) ranks.push_back(rank);
    }
  }
  if (const auto straggler = stragglers_.judge(ranks); straggler && note_.record.filling == 0)
    deal_with(*straggler);
  const bool unanswered = answers.size() < asked.count() && ranks.size() < note_.record.ranks;
  return std::max(unanswered ? after_unanswered_survey : least_between_surveys,
                  between_surveys_a_node * static_cast<int>(asked.count()));
}

void JobWatch::deal_with(const Straggler& straggler) {
  const RankProgress& rank = straggler.rank;
  const bool starved = straggler.kind != Straggler::Kind::uneven;
  const std::string host = address_of(site_.config, rank.node);
  const std::string story =
      fmt::format("host {} holds the others up: {}", host,
                  starved ? fmt::format("it is a straggler, where rank {} (process {}) is stopped or lacks a "
                                        "processor {:.0f}% of the time",
                                        rank.rank, rank.pid, 100 * straggler.starved)
                          : fmt::format("they wait {:.0f}% of the time, and its rank {} (process {}) is the "
                                        "slowest. It may have more work",
                                        100 * straggler.others_wait, rank.rank, rank.pid));
  const Time now = boot_time();
  const auto [told, is_new] = told_at_.try_emplace({host, starved}, now);
  if (starved ? is_new || now - told->second >= between_namings : is_new && !quiet_) {
    told->second = now;
    say("{}", story);
  }
  if (straggler.kind != Straggler::Kind::long_starved) return;

  const job::ReplaceStraggler move{rank.attempt, job::set_of(nodes_beside(site_.config, rank.node)), story};
  if (!job::apply(note_.record, move)) return;
  const std::vector<NodeId> placement = job::placement(note_.record);
  if (move.nodes[raw(placement.front())] && rank_zero_has_input(note_.record)) return;
  const std::lock_guard lock{mutex_};
  if (moved_at_.contains(rank.rank) && now - moved_at_[rank.rank] < between_moves_of_a_rank) return;
  move_ = move;
  movers_.clear();
  for (std::uint32_t other = 0; other < placement.size(); ++other) {
    if (move.nodes[raw(placement[other])]) movers_.push_back(other);
  }
}

}  // namespace fdsm::launch
