// fdsm job
#include <cmath>
#include <set>

#include "cli/command.h"
#include "cli/json.h"
#include "cli/local_node.h"
#include "job/presence.h"
#include "launch/reports/job_note.h"
#include "record/placement.h"
#include "transport/observer.h"

namespace fdsm::cli {
namespace {

constexpr Timeout job_view_patience = std::chrono::seconds{2};

class JobView {
 public:
  explicit JobView(launch::Site site) : site_(std::move(site)), note_(launch::notes_in(site_)) {
    answers_ = launch::progress_on(site_, ~job::NodeSet{}, job_view_patience);
    note_.learn(answers_);
    launchers_gone_ = !has_attached_rank() && note_.is_stale(site_);
    ask_cluster();
    list_ranks();
  }

  [[nodiscard]] bool has_job() const { return note_.record.run != 0; }
  /// Nodes of another version, or out of reach, tell nothing, and their job may well be running.
  [[nodiscard]] Result<> check_can_tell() const;
  [[nodiscard]] nlohmann::ordered_json json() const;

 private:
  using Value = nlohmann::ordered_json;

  void ask_cluster();
  void list_ranks();
  /// Ranks die with their launcher.
  [[nodiscard]] bool has_attached_rank() const;
  [[nodiscard]] std::string_view state() const;
  [[nodiscard]] std::string_view state_of(const RankProgress& rank) const;
  [[nodiscard]] Value hosts_of(const job::NodeSet& nodes) const;
  [[nodiscard]] Value checkpoint() const;
  [[nodiscard]] Value describe(const RankProgress& rank) const;
  template <class T>
  [[nodiscard]] static Value value_if(bool known, const T& value) {
    return known ? Value(value) : Value();
  }
  [[nodiscard]] static double thousandths(double value) { return std::round(1000 * value) / 1000; }

  const launch::Site site_;
  launch::JobNote note_;
  std::map<NodeId, NodeProgress> answers_;
  bool launchers_gone_ = false;
  std::vector<NodeId> placement_;
  std::vector<RankProgress> ranks_;  ///< The slowest first. With no pid if nothing is known.
};

Result<> JobView::check_can_tell() const {
  if (!answers_.empty()) return {};
  const auto replies = load_key(site_.folder.key()).and_then([&](const ClusterKey& key) {
    return observe(site_.config, key, {}, job_view_patience);
  });
  for (std::size_t node = 0; replies && node < replies->size(); ++node) {
    const auto& reply = (*replies)[node];
    if (!reply && reply.error().code == ETIMEDOUT && note_.record.active() && !note_.is_stale(site_))
      return fail("cannot tell how the job is, since no node answers from here. Ask on one of its hosts");
    if (!reply && reply.error().message.starts_with("it speaks protocol version")) {
      return fail(fmt::format("cannot tell how the job is. Ask with the fdsm that {} runs: {}",
                              site_.config.name(static_cast<NodeId>(node)), reply.error().message));
    }
  }
  return {};
}

bool JobView::has_attached_rank() const {
  return std::ranges::any_of(answers_, [](const auto& answer) {
    return std::ranges::any_of(answer.second.ranks, &RankProgress::attached);
  });
}

void JobView::ask_cluster() {
  const auto connection = attach_for_job(site_.folder, site_.config);
  if (!connection) return;
  const auto record = job::read_record(**connection, job_view_patience);
  // A run that was refused is no news.
  if (!record || (!record->begun && !record->active() && has_job())) return;
  note_.record = *record;
  const auto patience = std::chrono::ceil<Timeout>(site_.config.lease / 3);
  launchers_gone_ =
      !has_attached_rank() && job::is_abandoned(**connection, *record, patience).value_or(launchers_gone_);
  if (record->unlaunched && record->state == job::State::running)
    placement_ = job::nodes_of_ranks(**connection, *record, job_view_patience).value_or(placement_);
  // Where checkpoints come quickly, this one is newer than the nodes' answers.
  note_.learn(launch::progress_on(site_, job::set_of(std::array{(*connection)->node()}), job_view_patience));
  if (const auto next = note_.commits.upper_bound(record->checkpoint); next != note_.commits.end())
    note_.learn_commit(record->checkpoint, next->second);
}

void JobView::list_ranks() {
  const job::JobRecord& record = note_.record;
  if (record.attempts == 0) return;
  if (!record.unlaunched) placement_ = job::placement(record);
  for (std::uint32_t rank = 0; rank < record.ranks; ++rank) {
    const RankProgress& seen = note_.ranks[rank];
    const NodeId node =
        rank < placement_.size() ? placement_[rank] : static_cast<NodeId>(site_.config.hosts.size());
    ranks_.push_back(seen.attempt >= record.attempt ? seen : RankProgress{.rank = rank, .node = node});
  }
  std::ranges::stable_sort(ranks_, std::greater{}, [&](const RankProgress& rank) {
    // One that is stopped within a wait seems to wait too.
    return std::pair{state_of(rank) == "silent", rank.lately.busy() + rank.lately.share(rank.lately.starved)};
  });
}

std::string_view JobView::state() const {
  const job::JobRecord& record = note_.record;
  if (record.state == job::State::abandoned || (record.active() && (answers_.empty() || launchers_gone_)))
    return "interrupted";
  if (record.active()) return record.state == job::State::running ? "running" : "starting";
  const bool all_were_told = record.launchers.none() && record.status > 128;
  return record.state == job::State::finished ? "finished"
         : record.stopped() || all_were_told  ? "stopped"
                                              : "failed";
}

std::string_view JobView::state_of(const RankProgress& rank) const {
  if (state() != "running") return "ended";
  if (!answers_.contains(rank.node)) return "silent";
  return rank.attached ? "running" : rank.pid == 0 ? "starting" : "ended";
}

JobView::Value JobView::hosts_of(const job::NodeSet& nodes) const {
  std::set<std::string> hosts;
  for (const NodeId node : job::members(nodes)) hosts.insert(launch::address_of(site_.config, node));
  return hosts;
}

JobView::Value JobView::checkpoint() const {
  const job::JobRecord& record = note_.record;
  if (!record.has_checkpoint) return {};
  Value age;
  if (const auto commit = note_.commits.find(record.checkpoint); commit != note_.commits.end())
    age = thousandths(launch::in_seconds(std::max(launch::time_of_day() - commit->second, Duration{})));
  return {{"step", record.step}, {"age_seconds", age}};
}

JobView::Value JobView::describe(const RankProgress& rank) const {
  const bool placed = raw(rank.node) < site_.config.hosts.size();
  const RankTimes& times = rank.lately;
  const auto share = [](double part) { return thousandths(std::clamp(part, 0.0, 1.0)); };
  const Value shares{{"computing", share(times.computing())},
                     {"faults", share(times.share(Stall::fault))},
                     {"waiting", share(times.share(Stall::other_ranks))},
                     {"checkpoints", share(times.share(Stall::checkpoint))},
                     {"calls", share(times.share(Stall::call))}};
  const bool timed = times.total > Duration{};
  return {{"rank", rank.rank},
          {"host", placed ? Value(launch::address_of(site_.config, rank.node)) : Value()},
          {"node", value_if(placed, raw(rank.node))},
          {"pid", value_if(rank.pid != 0, rank.pid)},
          {"state", state_of(rank)},
          {"step", value_if(rank.has_step, rank.step)},
          {"shares", value_if(timed, shares)},
          {"starved", value_if(timed, share(times.share(times.starved)))}};
}

JobView::Value JobView::json() const {
  const job::JobRecord& record = note_.record;
  const RankProgress* last = nullptr;
  Value ranks = Value::array();
  for (const RankProgress& rank : ranks_) {
    ranks.push_back(describe(rank));
    if (rank.has_step && state_of(rank) != "silent" && (last == nullptr || rank.step < last->step))
      last = &rank;
  }
  Value step = value_if(record.has_checkpoint, record.step);
  Value rate;
  if (last != nullptr && record.state != job::State::starting) {
    step = std::max(last->step, record.step);
    if (last->steps_took > Duration{})
      rate = static_cast<double>(last->steps_made) / launch::in_seconds(last->steps_took);
  }
  Value restarts = Value::array();
  for (const auto& [number, from, planned, cause] : record.restarts)
    restarts.push_back({{"number", number}, {"step", from}, {"planned", planned}, {"cause", cause}});
  const bool ends = record.stop != job::Stop::none || record.move != job::Stop::none;
  return {{"state", state()},
          {"status", value_if(!record.active(), record.status)},
          {"reason", record.state != job::State::running || ends ? record.reason.get() : ""},
          {"command", record.command.get()},
          {"step", step},
          {"steps_per_second", rate},
          {"checkpoint", checkpoint()},
          {"step_in_memory", value_if(record.memory.ahead, record.memory.step)},
          {"restart_count", std::max(record.attempts, 1U) -
                                (record.state == job::State::starting && record.attempts != 0 ? 0 : 1)},
          {"restarts", restarts},
          {"drained", hosts_of(record.drained)},
          {"stragglers", hosts_of(record.slow)},
          {"ranks", ranks}};
}

std::string cell_text(const nlohmann::ordered_json& value) {
  return value.is_null() ? "-" : value.is_string() ? printable(value.get<std::string>()) : value.dump();
}

std::string age_in_words(double seconds) {
  return seconds < 120    ? fmt::format("{:.1f} s", seconds)
         : seconds < 7200 ? fmt::format("{:.0f} min", seconds / 60)
                          : fmt::format("{:.1f} h", seconds / 3600);
}

void print_rank_table(const nlohmann::ordered_json& ranks) {
  std::size_t width = 4;
  for (const auto& rank : ranks) width = std::max(width, cell_text(rank["host"]).size());
  const auto percent = [](const nlohmann::ordered_json& share) {
    return share.is_null() ? "-" : fmt::format("{:.0f}%", 100 * share.get<double>());
  };
  static constexpr std::string_view row =
      "{:>5}  {:<{}} {:>8}  {:<8} {:>8} {:>10} {:>7} {:>8} {:>12} {:>6} {:>8}\n";
  fmt::print("\n");
  fmt::print(row, "rank", "host", width, "pid", "state", "step", "computing", "faults", "waiting",
             "checkpoints", "calls", "starved");
  for (nlohmann::ordered_json rank : ranks) {
    auto& shares = rank["shares"];
    fmt::print(row, cell_text(rank["rank"]), cell_text(rank["host"]), width, cell_text(rank["pid"]),
               cell_text(rank["state"]), cell_text(rank["step"]), percent(shares["computing"]),
               percent(shares["faults"]), percent(shares["waiting"]), percent(shares["checkpoints"]),
               percent(shares["calls"]), percent(rank["starved"]));
  }
}

void print_job_view(const nlohmann::ordered_json& view) {
  const auto line = [](std::string_view label, const std::string& text) {
    fmt::print("{:<12}{}\n", label, text);
  };
  const std::string reason = cell_text(view["reason"]);
  line("job", cell_text(view["command"]));
  line("state", cell_text(view["state"]) + (reason.empty() ? "" : ": " + reason));
  line("step", cell_text(view["step"]));
  const auto& rate = view["steps_per_second"];
  line("rate", rate.is_null() ? "-"
                              : fmt::format("{:.2f} steps a second, {:.0f} an hour", rate.get<double>(),
                                            3600 * rate.get<double>()));
  const auto& saved = view["checkpoint"];
  line("checkpoint", saved.is_null()
                         ? "none"
                         : fmt::format("step {}, {}", cell_text(saved["step"]),
                                       saved["age_seconds"].is_null()
                                           ? "of unknown age"
                                           : age_in_words(saved["age_seconds"].get<double>()) + " ago"));
  if (!view["step_in_memory"].is_null())
    line("in memory", "step " + cell_text(view["step_in_memory"]) + ", or a later one");
  line("restarts", cell_text(view["restart_count"]));
  for (const auto& restart : view["restarts"]) {
    line("", fmt::format("{}: {} step {}: {}", cell_text(restart["number"]),
                         restart["planned"].get<bool>() ? "moved at" : "back to", cell_text(restart["step"]),
                         cell_text(restart["cause"])));
  }
  for (const char* kind : {"drained", "stragglers"}) {
    if (!view[kind].empty())
      line(kind, printable(launch::some_of(view[kind].get<std::vector<std::string>>())));
  }
  if (!view["ranks"].empty()) print_rank_table(view["ranks"]);
}

Result<int> show_job(const std::string& dir, bool json) {
  const ClusterFolder folder{dir};
  const auto config = load_cluster(folder);
  FDSM_TRY(config);
  const JobView view{{folder, *config}};
  FDSM_TRY(view.check_can_tell());
  if (!view.has_job()) return fail("no job is running in " + dir + ", and none has left a note there");
  json ? print_json(view.json()) : print_job_view(view.json());
  return 0;
}

}  // namespace

void add_job(CLI::App& app) {
  const auto dir = std::make_shared<std::string>();
  const auto json = std::make_shared<bool>();
  CLI::App& command =
      *app.add_subcommand("job", "Show the job's step, rate, checkpoint, restarts and ranks, slowest first");
  add_dir(command, *dir);
  command.add_flag("--json", *json, "Print one JSON object");
  command.footer("It changes nothing, and also works once the job has ended.");
  on_run(command, [dir, json] { return show_job(*dir, *json); });
}

}  // namespace fdsm::cli
