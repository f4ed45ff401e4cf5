#include "launch/join.h"

#include <poll.h>
#include <sys/signalfd.h>

#include <csignal>

#include "launch/address_space.h"
#include "launch/enlistment.h"
#include "launch/lookout.h"
#include "launch/mpi_place.h"
#include "launch/narrator.h"
#include "launch/program_digest.h"
#include "launch/slurm.h"
#include "launch/story.h"

namespace fdsm::launch {
namespace {

using namespace std::chrono_literals;
using job::State;
using job::Tried;

/// The host's ranks take its running nodes in turn.
Result<NodeId> choose_node(const Site& site, std::uint32_t local_rank) {
  std::vector<NodeId> nodes = site.nodes;
  std::erase_if(nodes, [&](NodeId node) {
    return !takes_ranks(site.config.hosts[raw(node)]) || running_pid(site.folder, node) == 0;
  });
  if (!nodes.empty()) return nodes[local_rank % nodes.size()];
  return fail(fmt::format("no node of the cluster in {} runs on this host; `fdsm cluster up` starts them",
                          site.folder.root.string()));
}

/// Those that are for the rank. They stay blocked.
Fd take_signals() {
  sigset_t taken;
  sigemptyset(&taken);
  for (const int number : {SIGINT, SIGTERM, SIGQUIT, SIGHUP, SIGUSR1, SIGUSR2}) sigaddset(&taken, number);
  std::signal(SIGCHLD, SIG_DFL);
  ::pthread_sigmask(SIG_BLOCK, &taken, nullptr);
  return Fd{::signalfd(-1, &taken, SFD_CLOEXEC)};
}

class Member {
 public:
  Member(Connection& connection, const Site& site, const JoinOptions& options, std::uint32_t rank)
      : connection_(connection),
        site_(site),
        order_(options.order),
        rank_(rank),
        patience_(options.site.patience) {}

  Result<int> run(const std::string& path) {
    FDSM_TRY(keep_trying([&] { return enlistment_.advance(); }));
    const job::JobRecord& record = enlistment_.record();
    if (!record.active()) return record.status;
    narrator_.join(record);
    const Result<Exit> exit = attend(path);
    const Result<> done = exit.and_then([&](const Exit& how) {
      return how.status() == 0 && stop_signal_ == 0 ? finish()
                                                    : fail(fmt::format("rank {} {}", rank_, how.describe()));
    });
    if (done) return 0;

    const int status = stop_signal_ != 0 ? 128 + stop_signal_ : std::max(exit.value_or(Exit{}).status(), 1);
    const std::string& why = done.error().message;
    const std::uint32_t run = record.run;
    const bool told = enlistment_.close(State::failed, status, why) && record.run == run;
    // The first failure ends the other ranks, and is the one that counts.
    if (told && record.state == State::failed && record.reason.get() != why) return record.status;
    if (stop_signal_ == 0) say("the job has ended: {}", why);
    return status;
  }

 private:
  Result<Exit> attend(const std::string& path) {
    const job::JobRecord& record = enlistment_.record();
    const Fd signals = take_signals();
    const auto process =
        Process::start({.program = path,
                        .arguments = order_.command,
                        .environment = rank_environment({record.cluster, record.attempt, rank_}, order_.ranks,
                                                        site_.folder.socket(connection_.node())),
                        .rank = true});
    FDSM_TRY(process);
    std::array<pollfd, 2> events{{{process->fd(), POLLIN}, {signals.get(), POLLIN}}};
    Result<> patient;
    while (patient && events[0].revents == 0) {
      const int ready = ::poll(events.data(), events.size(), static_cast<int>(Lookout::interval / 1ms));
      if (signalfd_siginfo info{}; events[1].revents != 0 && ::read(signals.get(), &info, sizeof info) > 0) {
        const auto number = static_cast<int>(info.ssi_signo);
        if (number != SIGUSR1 && number != SIGUSR2) stop_signal_ = number;
        process->signal_group(number);
      }
      if (ready != 0) continue;
      const std::string stopped = describe_stopped({{rank_, process->pid()}});
      patient = note_wait(stopped.empty() ? cluster_.look(connection_, rank_ == 0) : Obstacle{stopped});
    }
    process->signal_group(SIGKILL);
    const Exit exit = process->reap().value_or(Exit{.signal = SIGKILL});
    return patient.map([&] { return exit; });
  }

  // Through the connection that we have had all along, so a node that was started again cannot vouch for it.
  Result<> finish() {
    return keep_trying([&]() -> Tried<std::string> {
      const auto saved = job::ask(connection_, call::Sync{.whole_node = true}, call_timeout_);
      JOB_TRY(saved);
      if (saved->value >= enlistment_.record().attempt)
        return job::refuse(fmt::format("the last stores of rank {} were lost", rank_));
      JOB_TRY(enlistment_.report_done());
      return "";
    });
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
  const Duration patience_;
  const Timeout call_timeout_ = call_timeout_for(site_.config);
  Enlistment enlistment_{connection_, site_, order_, rank_, call_timeout_, patience_};
  ClusterCheck cluster_{site_, order_.ranks, rank_, order_.ranks, call_timeout_};
  Narrator narrator_{site_.config, true};
  int stop_signal_ = 0;
};

}  // namespace

Result<int> join_job(JoinOptions options) {
  ignore_user_signals();
  const auto place = mpi_place();
  FDSM_TRY(place);
  if (place->ranks > job::most_nodes)
    return fail(fmt::format("at most {} ranks can join a job", job::most_nodes));
  const auto path = find_program(options.order.command.front());
  FDSM_TRY(path);
  options.order.ranks = place->ranks;
  options.order.program_digest = digest_of_program(*path, options.order.command);
  options.order.surroundings = digest_of_surroundings(*path, options.order.command);
  options.order.step = place->step;
  options.order.batch_job = slurm::batch_job();

  const auto site = open_site(options.site);
  FDSM_TRY(site);
  FDSM_TRY(check_address_space(site->config, 1));
  const auto node = choose_node(*site, place->local_rank);
  FDSM_TRY(node);
  const auto connection = Connection::attach(site->folder.socket(*node).c_str());
  if (!connection) return fail(last_error());
  return Member{*connection, *site, options, place->rank}.run(*path);
}

}  // namespace fdsm::launch
