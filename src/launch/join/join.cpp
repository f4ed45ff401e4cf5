#include "launch/join/join.h"

#include <poll.h>

#include <csignal>

#include "channel/undo_list.h"
#include "cluster/node_count.h"
#include "cluster/whereabouts.h"
#include "job/core_counts.h"
#include "job/presence.h"
#include "launch/departure.h"
#include "launch/inputs/input_watch.h"
#include "launch/join/enlistment.h"
#include "launch/join/mpi_place.h"
#include "launch/join/neighbour_watch.h"
#include "launch/processes/address_space.h"
#include "launch/processes/binding.h"
#include "launch/program_digest.h"
#include "launch/reports/job_watch.h"
#include "launch/reports/lookout.h"
#include "launch/reports/narrator.h"
#include "launch/slurm/slurm.h"
#include "launch/story.h"
#include "launch/systemd.h"
#include "launch/verdict.h"

namespace fdsm::launch {
namespace {

using namespace std::chrono_literals;
using job::State;
using job::Tried;

/// No bell tells of a checkpoint.
constexpr unsigned looks_a_note = 10;

/// The host's ranks take its running nodes in turn, or share one with those that are bound to the same
/// socket.
Result<NodeId> choose_node(const Site& site, std::uint32_t local_rank) {
  const Result<bool> shares = ranks_share_nodes(site.config);
  FDSM_TRY(shares);
  const std::size_t turn = *shares ? Topology{~Cores{}}.socket_of(own_cores()) : local_rank;
  std::vector<NodeId> nodes = site.nodes;
  std::erase_if(nodes, [&](NodeId node) {
    return !takes_ranks(site.config.hosts[raw(node)]) || running_pid(site.folder, node) == 0;
  });
  if (!nodes.empty()) return nodes[turn % nodes.size()];
  return fail(fmt::format("no node of the cluster in {} runs on this host; `fdsm cluster up` starts them",
                          site.folder.root.string()));
}

class Member {
 public:
  Member(Connection& connection, const Site& site, const JoinOptions& options, const MpiPlace& place)
      : connection_(connection),
        site_(site),
        order_(options.order),
        rank_(place.rank),
        local_rank_(place.local_rank),
        under_mpi_(place.under_mpi),
        patience_(options.site.patience),
        gives_up_on_ranks_(options.give_up_on_ranks) {}

  Result<int> run(const std::string& path, const Whereabouts& whereabouts) {
    inputs_.emplace(whereabouts.input_note(site_), static_cast<NodeId>(rank_),
                    site_.folder.node(connection_.node()));
    Result<int> status = take_part(path, whereabouts);
    const job::JobRecord& record = enlistment_.record();
    if (record.run == run_ && record.state == State::finished) inputs_->remove_notes(true);
    if (run_ != 0 && record.run == run_) job_watch_.finish(record, rank_ == 0);
    whereabouts.forget_hosts_if_done(site_, record, run_ != 0 && record.run == run_ && !record.active());
    // Under MPI only the last rank to leave is sure to see the end.
    if (const std::string caveat = describe_unattached(record);
        !caveat.empty() && record.run == run_ && (rank_ == 0 || under_mpi_))
      say("{}", caveat);
    return status;
  }

 private:
  Result<int> take_part(const std::string& path, const Whereabouts& whereabouts) {
    FDSM_TRY(keep_trying([&] { return enlistment_.advance(); }));
    const job::JobRecord& record = enlistment_.record();
    if (!record.active()) return record.status;
    run_ = record.run;
    order_.on_record(record);
    whereabouts.note_hosts(site_, record);
    environment_ = rank_environment({record.cluster, record.attempt, rank_}, order_.ranks,
                                    site_.folder.socket(connection_.node()));
    environment_.push_back(fmt::format("FDSM_LOCAL_RANK={}", local_rank_));
    narrator_.join(record);
    (void)connection_.call(call::Patience{true}, call_timeout_);
    const Result<Exit> exit = attend(path);
    const Result<> done = exit.and_then([&](const Exit& how) {
      if (stop_signal_ != 0) return Result<>{fail(fmt::format("rank {} {}", rank_, how.describe()))};
      return finish(how).and_then([&] { return await_end(); });
    });
    if (done && record.unattached != 0 && record.state == State::failed && (rank_ == 0 || under_mpi_))
      say("the job has ended: {}", record.reason.get());
    if (done) return enlistment_.status();
    (void)connection_.call(call::Patience{false}, call_timeout_);
    // Closing the job would end the ranks that are still seeing to the same signal.
    if (departure_) {
      departure_->report_ready();
      departure_->await_others(call_timeout_, [&] { return take_signal() != 0; });
    }

    const int status = stop_signal_ != 0 ? 128 + stop_signal_
                                         : status_.value_or(std::max(exit.value_or(Exit{}).status(), 1));
    const std::string& why = done.error().message;
    const bool stops =
        blame_ != job::Blame::program && stop_signal_ == 0 && enlistment_.stop_after_loss(status, why);
    const bool told = enlistment_.close(status, why, blame_) && record.run == run_;
    const bool ended_by_record =
        record.stopped() || record.drained.any() || record.reason.get() == job::why_not_restore(record);
    if (told && ended_by_record && rank_ == 0) say("the job has ended: {}", record.reason.get());
    // The first failure ends the other ranks, and is the one that counts.
    if (told && record.state == State::failed && record.reason.get() != why) return record.status;
    if (stop_signal_ == 0) say("the job has ended: {}", why);
    return stops && !told ? job::stopped_status : status;
  }

  /// Of those to which MPI has bound this process. The host's other ranks may have the same.
  Result<RankCores> take_cores() {
    const Cores share = own_cores();
    std::size_t count = share.count();
    FDSM_TRY(keep_trying([&] {
      const job::CoreCounts offered{{rank_, share.count()}};
      return job::settle_core_counts(connection_, enlistment_.record(), offered, call_timeout_)
          .map([&](const job::CoreCounts& counts) { return count = counts.at(rank_), std::string{}; });
    }));
    if (count == share.count()) return RankCores{};
    return keep_counts(Topology{share}, std::vector(local_rank_ + 1, share),
                       std::vector(local_rank_ + 1, count))
        .back();
  }

  Result<Exit> attend(const std::string& path) {
    const Result<RankCores> cores = take_cores();
    FDSM_TRY(cores);
    FDSM_TRY(keep_trying([&]() -> Tried<std::string> {
      if (rank_ == 0) JOB_TRY(inputs_->consult_mirror(connection_, enlistment_.record(), call_timeout_));
      return "";
    }));
    signals_ = take_signals();
    job_watch_.follow(enlistment_.record(), rank_ == 0);
    if (const std::string why =
            inputs_->objection(enlistment_.record(), order_, site_.folder.root, rank_ == 0);
        !why.empty()) {
      blame_ = job::Blame::program;
      return fail(why);
    }
    std::vector<std::string> environment = inputs_->follow();
    std::ranges::copy(environment_, std::back_inserter(environment));
    std::ranges::copy(cores->environment, std::back_inserter(environment));
    auto spare_connection = Connection::attach(connection_.socket_path().c_str());
    if (!spare_connection) return fail(last_error());
    (void)spare_connection->call(call::Patience{true}, call_timeout_);
    neighbours_.emplace(std::move(spare_connection), enlistment_.record(), rank_);
    const auto process = Process::start({.program = path,
                                         .arguments = order_.command,
                                         .environment = environment,
                                         // Reading a terminal from another process group would stop the rank.
                                         .input = ::isatty(STDIN_FILENO) != 0 ? null_device() : STDIN_FILENO,
                                         .rank = true,
                                         .ignored_signal = order_.stop.signal,
                                         .cores = cores->cores});
    if (!process) blame_ = job::Blame::program;
    FDSM_TRY(process);
    std::array<pollfd, 2> events{{{process->fd(), POLLIN}, {signals_.get(), POLLIN}}};
    Result<> patient;
    while (patient && events[0].revents == 0) {
      const int ready = ::poll(events.data(), events.size(), static_cast<int>(Lookout::interval / 1ms));
      if (const int number = take_signal(); number != 0 && number != order_.stop.signal) {
        process->signal_group(number);
        if (stop_signal_ != 0 && !departure_) {
          departure_.emplace([&] { return &connection_; }, run_, static_cast<NodeId>(rank_),
                             job::launchers_of(enlistment_.record()), call_timeout_);
        }
      }
      pass_on_stop();
      if (ready != 0) continue;
      patient = enlistment_.still_runs() == false ? fail("its other ranks have ended it")
                                                  : look_around(describe_stopped({{rank_, process->pid()}}));
      if (enlistment_.record().stop == job::Stop::saved) break;
      // A wrapper may go on for ever after the nodes have ended its program.
      const std::uint32_t attempt = enlistment_.record().attempt;
      if (patient && stop_signal_ == 0 && connection_.era().value_or(Era{}).ended >= attempt &&
          !process->ends_within(time_to_finish)) {
        const RankReport report = connection_.report(attempt, rank_).value_or(RankReport{});
        patient =
            fail(blame(judge_running_rank(rank_, report).value_or(Casualty{Casualty::Cause::bystander})));
      }
    }
    process->signal_group(SIGKILL);
    was_wrapper_ = process->was_wrapper();
    const Exit exit = process->reap().value_or(Exit{.signal = SIGKILL});
    return patient.map([&] { return exit; });
  }

  /// The job's status is this rank's, so it stays for that if it may.
  Result<> await_end() {
    Result<Process> stand_in = fail("it is not due yet");
    Result<> patient;
    bool owes_look = false;
    auto pause = std::chrono::ceil<Timeout>(time_to_finish);
    while (patient && enlistment_.still_runs(pause) != false) {
      if (under_mpi_) return start_stand_in(environment_, true).map([](const Process&) {});
      if (!stand_in) stand_in = start_stand_in(environment_);
      pause = std::chrono::ceil<Timeout>(Lookout::interval);
      owes_look = owes_look || neighbours_->take_news();
      if (owes_look) owes_look = !enlistment_.report_done();
      while (take_signal() != 0) continue;
      patient = stop_signal_ != 0 ? fail(fmt::format("rank {} was told to stop", rank_)) : look_around("");
    }
    if (stand_in) {
      stand_in->signal(SIGKILL);
      stand_in->reap();
    }
    return patient;
  }

  void pass_on_stop() {
    const job::JobRecord& record = enlistment_.record();
    while (record.run == run_) {
      const auto stop = stop_watch_.request(record, stop_on_came_, rank_ == 0);
      if (!stop || !enlistment_.submit(*stop)) return;
    }
  }

  /// Zero if none has come.
  int take_signal() {
    const int number = next_signal(signals_);
    if (number != 0 && number != SIGUSR1 && number != SIGUSR2) stop_signal_ = number;
    stop_on_came_ = stop_on_came_ || (number != 0 && number == order_.stop.signal);
    return number;
  }

  /// Fails if the job cannot go on. `stopped` describes our rank, if it is.
  Result<> look_around(const std::string& stopped) {
    const std::optional<std::uint32_t> lost = connection_.usable() ? neighbours_->lost() : rank_;
    if (lost) blame_ = *lost == rank_ ? job::Blame::loss : job::Blame::other_rank;
    if (lost) return fail(fmt::format("rank {} was lost, or its node", *lost));
    if (rank_ == 0 && ++looks_ % looks_a_note == 0) {
      const auto latest = job::read_record(connection_, call_timeout_);
      if (latest && latest->run == run_) job_watch_.follow(*latest, true);
    }
    pulse_.beat(connection_, enlistment_.record(), {rank_});
    Obstacle obstacle = stopped.empty() ? cluster_.look(connection_, rank_ == 0) : Obstacle{stopped};
    if (obstacle.what.empty()) {
      const std::string still = some_of(pulse_.awaited(connection_, enlistment_.record()), name_of_rank);
      if (!still.empty())
        obstacle.what = fmt::format("the `fdsm join` of {}, which is suspended or cut off", still);
    }
    if (obstacle.kind == Obstacle::Kind::perhaps_meant && gives_up_on_ranks_)
      obstacle.kind = Obstacle::Kind::given_up_in_time;
    return note_wait(obstacle);
  }

  // Through the connection that we have had all along, so a node that was started again cannot vouch for it.
  Result<> finish(const Exit& exit) {
    return keep_trying([&]() -> Tried<std::string> {
      const job::JobRecord& record = enlistment_.record();
      const std::optional<RankReport> report = connection_.report(record.attempt, rank_);
      if (!report && exit.status() == 0) return tl::unexpected{Outcome::unavailable};
      const RankReport known = report.value_or(RankReport{});
      if (auto casualty = judge_rank(rank_, exit, known, must_attach(record, order_))) {
        if (casualty->cause == Casualty::Cause::loss && has_aborted(exit, known))
          casualty->cause = Casualty::Cause::failure;
        return job::refuse(blame(*casualty));
      }
      const auto saved = job::ask(connection_, call::Sync{.whole_node = true}, call_timeout_);
      JOB_TRY(saved);
      if (saved->value >= record.attempt)
        return job::refuse(fmt::format("the last stores of rank {} were lost", rank_));
      if (const Result<> kept = connection_.undo_list()->finish({record.attempt, rank_}); !kept)
        return job::refuse(blame({Casualty::Cause::failure, 1, kept.error().message}));
      if (report && !report->attached)
        JOB_TRY(enlistment_.submit(job::NoteUnattached{record.attempt, rank_, was_wrapper_}));
      JOB_TRY(enlistment_.report_done());
      return "";
    });
  }

  /// The code of an MPI_Abort may be the status that a wrapper gives after a kill.
  bool has_aborted(const Exit& exit, const RankReport& report) {
    const std::optional<Exit> own = report.bad_end ? report.bad_end->exit : exit;
    if (exit.signal != 0 || !own || own->signal != 0) return false;
    const auto now = job::read_record(connection_, call_timeout_);
    return now && now->run == run_ && now->blame == job::Blame::program;
  }

  std::string blame(const Casualty& casualty) {
    status_ = casualty.status;
    // A rank that has lost MPI's daemon exits with an error.
    const bool failed = casualty.cause == Casualty::Cause::failure && !died_of(order_.stop, casualty) &&
                        ::getppid() == starter_;
    blame_ = failed                                         ? job::Blame::program
             : casualty.cause == Casualty::Cause::bystander ? job::Blame::other_rank
                                                            : job::Blame::loss;
    return casualty.cause == Casualty::Cause::bystander ? ended_by_nodes : casualty.story;
  }

  /// Until the step has nothing more to wait for.
  Result<> keep_trying(const std::function<Tried<std::string>()>& step) {
    while (true) {
      const Tried<std::string> awaited = step();
      if (awaited && awaited->empty()) return note_wait({});
      if (!awaited && (awaited.error() == Outcome::invalid || !connection_.usable()))
        return fail(last_error());
      Obstacle obstacle = awaited ? Obstacle{*awaited} : cluster_.look(connection_, rank_ == 0);
      if (obstacle.what.empty()) obstacle.what = "the cluster to serve";
      FDSM_TRY(note_wait(obstacle));
    }
  }

  Result<> note_wait(const Obstacle& obstacle) { return narrator_.note_wait(obstacle, patience_); }

  Connection& connection_;
  const Site& site_;
  const Order& order_;
  const std::uint32_t rank_;
  const std::uint32_t local_rank_;
  const bool under_mpi_;
  const int starter_ = ::getppid();
  const Duration patience_;
  const bool gives_up_on_ranks_;
  const Timeout call_timeout_ = call_timeout_for(site_.config);
  Enlistment enlistment_{connection_, site_, order_, rank_, call_timeout_, patience_};
  ClusterCheck cluster_{site_, order_.ranks, rank_, order_.ranks, call_timeout_};
  Narrator narrator_{site_.config, true};
  Pulse pulse_{site_, static_cast<NodeId>(rank_), {connection_.node()}, call_timeout_};

  std::optional<InputWatch> inputs_;  ///< Each rank stands for a host.

  // Once the attempt has begun.
  std::uint32_t run_ = 0;
  std::vector<std::string> environment_;
  std::optional<NeighbourWatch> neighbours_;
  Fd signals_;
  int stop_signal_ = 0;
  bool stop_on_came_ = false;
  StopWatch stop_watch_{order_.stop, site_.folder.root};
  JobWatch job_watch_{site_, job::NodeSet{}.set(raw(connection_.node())), false};
  unsigned looks_ = 0;
  bool was_wrapper_ = false;
  std::optional<int> status_;  ///< Of a rank that has not ended well.
  job::Blame blame_ = job::Blame::unknown;
  std::optional<Departure> departure_;
};

}  // namespace

Result<int> join_job(JoinOptions options) {
  ignore_user_signals();
  FDSM_TRY(prepare_for_stop(options.order.stop));
  const auto place = mpi_place();
  FDSM_TRY(place);
  if (place->ranks > job::most_ranks)
    return fail(fmt::format("at most {} ranks can join a job", job::most_ranks));
  const auto path = find_program(options.order.command.front());
  FDSM_TRY(path);
  options.order.batch_job = slurm::batch_job();
  options.order.batch_job.index_is_inherited = place->rank == 0 && slurm::index_is_inherited();
  FDSM_TRY(complete_from_systemd(options.order, options.site));
  options.order.ranks = place->ranks;
  options.order.program_digest = digest_of_program(*path, options.order.command);
  options.order.surroundings = digest_of_surroundings(options.order.batch_job.array_index);
  options.order.step = place->step;

  const auto site = open_site(options.site);
  FDSM_TRY(site);
  FDSM_TRY(check_address_space(site->config, 1));
  const auto node = choose_node(*site, place->local_rank);
  FDSM_TRY(node);
  const auto connection = Connection::attach(site->folder.socket(*node).c_str());
  if (!connection) return fail(last_error());
  const Whereabouts whereabouts{options.site, options.order};
  whereabouts.tell(*site, options.order);
  return Member{*connection, *site, options, *place}.run(*path, whereabouts);
}

}  // namespace fdsm::launch
