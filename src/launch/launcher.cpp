#include "launch/launcher.h"

#include <csignal>
#include <cstring>

#include "core/overloaded.h"
#include "job/presence.h"
#include "launch/departure.h"
#include "launch/going_on.h"
#include "launch/program_digest.h"
#include "launch/story.h"
#include "record/placement.h"

namespace fdsm::launch {
namespace {

using namespace std::chrono_literals;
using job::JobRecord;
using job::State;
using job::Tried;

// In case a launcher dies between changing the record and ringing the bell.
constexpr Duration idle_pause = 10s;
constexpr Duration retry_pause = 20ms;
// For the last hosts to learn that everybody is leaving.
constexpr Duration time_to_linger = 200ms;
// For them to read the record that has made us refuse the job.
constexpr Duration time_to_share_refusal = 1s;
// Before a host asks itself whether the others have finished and gone.
constexpr Duration time_to_serve = 5s;
// At the end, unless --give-up-after is given.
constexpr Duration time_for_hung_archive = 30s;
constexpr std::string_view same_command = "the same command on";

bool was_stopped_before_requeue(const JobRecord& record, Order order) {
  order.continues = order.resume = false;  // The script had those before the stop.
  return record.stopper == job::Stopper::user && !record.last_job.finished && asks_to_continue(record, order);
}

Tried<> listen_for_bell(Connection& connection, Wakeup& wakeup) {
  for (Tried<std::uint64_t> heard = 0; heard; heard = job::await_bell(connection, *heard)) wakeup.notify();
  return {};
}

}  // namespace

Launcher::Launcher(Supervisor& supervisor, Order order, const Whereabouts& whereabouts, RankInputs& inputs,
                   Limits limits, bool quiet)
    : supervisor_(supervisor),
      site_(supervisor.site()),
      order_(std::move(order)),
      whereabouts_(whereabouts),
      inputs_(inputs),
      limits_(limits),
      self_(site_.host()),
      own_nodes_(job::set_of(nodes_beside(site_.config, self_))),
      hosts_(working_hosts(site_.config)),
      call_timeout_(call_timeout_for(site_.config)),
      narrator_(site_.config, quiet && order_.resume),
      archiving_(supervisor, order_, limits.give_up_on_ranks ? limits.give_up_after : time_for_hung_archive,
                 quiet),
      job_watch_(site_, own_nodes_, quiet),
      link_(supervisor),
      bell_(supervisor,
            [this](Connection& connection) { return listen_for_bell(connection, supervisor_.wakeup()); }) {
  supervisor.on_stop([this] { link_.interrupt(); });
}

Result<Ending> Launcher::run() {
  while (!result_) {
    const std::uint64_t seen = supervisor_.wakeup().count();
    situation_ = supervisor_.situation();
    if (!situation_.failure.empty()) return fail(situation_.failure);
    if (situation_.stop_signal != 0) {
      const JobRecord before = record_;
      leave_on_signal();
      if (run_ != 0 && record_.run == run_) order_.on_record(record_);
      archive_if_all_leave(before);
      break;
    }
    look_at_ranks();
    bell_.keep_to(situation_.up);

    pause_ = idle_pause;
    waiting_for_.clear();
    // It has the attempt to end, or has yet to learn whether there is one.
    link_.set_urgent(run_ == 0 || own_ending_ || (attempt_ && attempt_->casualty()));
    // Nothing serves before the nodes are there, and asking would only slow their start.
    connection_ = run_ == 0 && situation_.starting.any() ? nullptr : link_.get();
    if (const Tried<> advanced = connection_ != nullptr ? advance() : tl::unexpected{Outcome::unavailable};
        !advanced) {
      if (advanced.error() == Outcome::invalid) result_ = fail(last_error());
      waiting_for_ = connection_ != nullptr ? "the cluster to serve" : wait_for_own_nodes();
      pause_ = retry_pause;
      if (!result_) look_for_missed_end();
    }
    if (run_ != 0 && record_.run == run_) order_.on_record(record_);
    // A success counts only once the record has it, so that is waited for like anything else.
    if (!result_ && own_ending_ && own_ending_->status != 0 && boot_time() > own_ending_deadline_)
      result_ = *own_ending_;
    if (!result_) note_wait();
    if (!result_) rest(seen);
  }
  supervisor_.kill_ranks();
  if (run_ != 0 && record_.run == run_) job_watch_.finish(record_, leads());
  if (*result_) archiving_.finish(record_.run == run_ ? record_ : JobRecord{});
  if (*result_) (*result_)->restarts = record_.run == run_ ? std::max(record_.attempts, 1U) - 1 : 0;
  if (*result_ && record_.run == run_) (*result_)->caveat = describe_unattached(record_);
  return *result_;
}

// It leaves the job record alone meanwhile, since each reader makes the next checkpoint dearer.
void Launcher::rest(std::uint64_t seen) {
  Wakeup& wakeup = supervisor_.wakeup();
  for (Duration left = pause_; left > Duration{} && wakeup.count() == seen; left -= Lookout::interval) {
    wakeup.await(seen, std::min(left, Lookout::interval));
    if (connection_ != nullptr && !lookout_.obstacle(leads()).what.empty()) return;
    if (wakeup.count() == seen && nodes_have_ended_attempt()) return;
    if (stop_to_ask_for() || job_watch_.wants_move()) return;
  }
}

void Launcher::look_at_ranks() {
  if (situation_.output_error != 0 && !own_ending_) {
    supervisor_.kill_ranks();
    end_run({1, fmt::format("its output cannot be written: {}", std::strerror(situation_.output_error))});
  }
  if (std::string story = inputs_.misread(); !story.empty() && !own_ending_) {
    supervisor_.kill_ranks();
    end_run({1, std::move(story)});
  }
  if (!attempt_ || attempt_->casualty() || own_ending_) return;
  attempt_->review(situation_);
  if (attempt_->casualty()) return note_casualty();
  if (attempt_->done_here(situation_) && hosts_.size() == 1 && record_.launchers.count() == 1 &&
      !attempt_->loads())
    end_run({});
}

// A wrapper may go on for ever after that has cost it its program.
bool Launcher::nodes_have_ended_attempt() {
  return attempt_ && !attempt_->casualty() && (situation_.ranks_running || attempt_->awaits_paused_node()) &&
         connection_ != nullptr && connection_->era().value_or(Era{}).ended >= attempt_->number();
}

std::optional<job::AskToStop> Launcher::stop_to_ask_for() {
  if (run_ == 0 || record_.run != run_) return std::nullopt;
  return stop_watch_.request(record_, situation_.stop_on_came, leads());
}

void Launcher::note_casualty() {
  situation_ = supervisor_.situation();
  narrator_.note_outage();
  const Casualty& casualty = *attempt_->casualty();
  if (casualty.cause != Casualty::Cause::failure && leads()) preparation_.call_roll(record_);
  if (casualty.cause == Casualty::Cause::failure && !own_ending_ && !died_of(order_.stop, casualty))
    end_run({casualty.status, casualty.story});
}

void Launcher::end_run(Ending ending) {
  own_ending_ = std::move(ending);
  own_ending_deadline_ = boot_time() + 3 * call_timeout_;
}

void Launcher::leave_on_signal() {
  // The signal reaches hosts at different times. A spare cannot tell whether the ranks will get it.
  const bool spare = record_.state == State::running && !has_ranks_on(record_, own_nodes_);
  link_.set_urgent(!spare);
  connection_ = run_ != 0 && hosts_.size() > 1 ? link_.get() : nullptr;
  // Should the job start again meanwhile, it does so elsewhere.
  if (connection_ != nullptr && !spare) (void)submit(job::WithdrawNodes{run_, own_nodes_});
  depart(time_to_stop, spare ? time_to_stop : call_timeout_);
  const Ending ending{128 + situation_.stop_signal,
                      fmt::format("it was stopped by SIG{}", ::sigabbrev_np(situation_.stop_signal))};
  result_ = ending;
  connection_ = run_ != 0 ? link_.get() : nullptr;
  if (connection_ == nullptr) return;
  // If this fails, our lock tells the other hosts the same.
  // Where all are leaving, the first speaks for all. The last might find too few keepers left.
  const bool all = all_departed_ == true && record_.launchers.count() > 1;
  const std::string why =
      all ? "all hosts were told to stop" : fmt::format("host {} was told to stop", site_.address());
  (void)submit(job::RemoveHost{run_,
                               self_,
                               all ? record_.launchers | record_.usable | own_nodes_ : own_nodes_,
                               {ending.status, why, order_.most_stalls},
                               /*by_itself=*/true});
}

void Launcher::archive_if_all_leave(const JobRecord& before) {
  if (order_.archive.folder.empty() || connection_ == nullptr) return;
  Tried<JobRecord> last = record_;
  // If our own word was lost, another host's ends the run.
  for (const Time due = boot_time() + 3 * call_timeout_;
       all_departed_ == true && last && last->active() && boot_time() < due;) {
    std::this_thread::sleep_for(5 * retry_pause);
    last = job::read_record(*connection_, call_timeout_);
  }
  JobRecord end = last && last->run == run_ ? *last : JobRecord{};
  end.launchers = before.launchers;
  archiving_.finish(end);
}

std::string Launcher::wait_for_own_nodes() const {
  if (situation_.up.any() && situation_.starting.none())
    return fmt::format("a node of this host to accept us: {}", last_error());
  const NodeId node =
      job::members(situation_.starting.any() ? situation_.starting : job::set_of(site_.nodes)).front();
  return fmt::format("{} to run; see {}", site_.config.name(node), site_.folder.log(node).string());
}

void Launcher::note_wait() {
  Obstacle obstacle = connection_ != nullptr ? lookout_.obstacle(leads()) : Obstacle{};
  const bool vague = obstacle.what.empty() || obstacle.kind == Obstacle::Kind::perhaps_meant;
  if ((vague && !waiting_for_.empty()) || waiting_for_.starts_with(same_command))
    obstacle = {
        .what = waiting_for_, .data_gone = vague && obstacle.data_gone, .stranded = obstacle.stranded};
  if (obstacle.kind == Obstacle::Kind::perhaps_meant && limits_.give_up_on_ranks)
    obstacle.kind = Obstacle::Kind::given_up_in_time;
  if (!obstacle.what.empty()) pause_ = std::min(pause_, Lookout::interval);
  const Result<> has_cluster = loss_watch_.check(obstacle);
  if (obstacle.kind == Obstacle::Kind::hopeless && loss_watch_.has_hope())
    obstacle.kind = Obstacle::Kind::given_up_in_time;
  if (const Result<> patient =
          has_cluster.and_then([&] { return narrator_.note_wait(obstacle, limits_.give_up_after); });
      !patient)
    result_ = fail(patient.error());
}

void Launcher::look_for_missed_end() {
  if (boot_time() - served_at_ < time_to_serve || told_of_finish_) return;
  served_at_ = boot_time();
  const auto end = whereabouts_.noted_end(site_);
  // A launcher that has joined no run may be the first of the next, unless its plain command cannot begin
  // one.
  const bool only_rejoins = run_ == 0 && !order_.fresh && !order_.resume && !order_.continues &&
                            order_.batch_job.requeues == 0 && has_taken_part(site_);
  if (!only_rejoins && (!end || (run_ != 0 ? end->run != run_ : end->status != 0))) return;
  if (2 * reports_from(site_, hosts_).size() > hosts_.size()) return;
  if (!end) {
    result_ = fail(
        "this cluster's job has finished or stopped, since most of its hosts do not run it. To wait for them "
        "and go on with it, add --continue");
    return;
  }
  if (end->status != 0) {
    result_ =
        Ending{end->status,
               fmt::format("it {} while this host was away; see the other hosts for the cause. To go on with "
                           "it, add --continue on every host",
                           end->status == job::stopped_status ? "stopped" : "failed")};
    return;
  }
  // With these options the command may as well mean the next run, whose other hosts are late.
  told_of_finish_ = run_ == 0 && (order_.fresh || order_.resume);
  if (told_of_finish_)
    return say("this cluster's last job has finished, so this host waits for the others to start the next");
  const std::string story =
      "this cluster's job has finished while this host was away, and the others have gone";
  if (run_ != 0) say("{}", story);
  result_ = run_ != 0 ? Result<Ending>{} : fail(story);
}

Tried<> Launcher::advance() {
  const auto record = job::read_record(*connection_, call_timeout_);
  JOB_TRY(record);
  record_ = *record;
  served_at_ = boot_time();
  if (run_ == 0) return seek_admission();
  if (owes_ring_) JOB_TRY(job::ring_bell(*connection_, call_timeout_));
  owes_ring_ = false;
  if (record_.run != run_) return follow_newer_run();
  order_.on_record(record_);

  while (const std::optional<job::AskToStop> stop = stop_to_ask_for()) JOB_TRY(submit(*stop));
  if (record_.stop == job::Stop::saved) {
    // With their wrappers, before the nodes end only the programs.
    supervisor_.kill_ranks();
    JOB_TRY(submit(job::EndRun{run_, job::stopped_status}));
    result_ = Ending{record_.status, record_.reason.get()};
    return {};
  }
  JOB_TRY(replace_straggler());
  if (record_.move == job::Stop::saved) {
    supervisor_.kill_ranks();
    JOB_TRY(lose_attempt(1, ""));
    attempt_.reset();
  }
  if (!own_ending_ && nodes_have_ended_attempt()) {
    attempt_->stop_ranks();
    note_casualty();
  }
  if (attempt_ && !record_.runs(attempt_->number())) {
    supervisor_.kill_ranks();
    attempt_.reset();
  }
  if (attempt_ && attempt_->unattached() && job::apply(record_, *attempt_->unattached()))
    return submit(*attempt_->unattached());
  if (own_ending_) {
    const Ending& ending = *own_ending_;
    JOB_TRY(submit(job::EndRun{run_, ending.status, ending.reason}));
    result_ = ending.status != 0 ? ending : Ending{record_.status, record_.reason.get()};
    return {};
  }
  narrator_.follow(record_, leads(), attempt_.has_value());
  lookout_.follow(record_);
  job_watch_.follow(record_, leads());
  archiving_.follow(record_, leads());
  ring_->follow(record_, situation_);
  drained_nodes_.follow(record_, situation_);
  switch (record_.state) {
    case State::abandoned:
      return lose_attempt(1, "the launchers were out of touch");
    case State::starting:
      JOB_TRY(offer_own_nodes());
      return record_.state == State::starting ? start_attempt() : Tried<>{};
    case State::running:
      JOB_TRY(offer_own_nodes());
      return record_.state == State::running ? attend_attempt() : Tried<>{};
    default:
      result_ = Ending{record_.status, record_.reason.get()};
      return {};
  }
}

Tried<> Launcher::seek_admission() {
  if (was_stopped_before_requeue(record_, order_)) {
    order_.on_record(record_);
    result_ = Ending{
        job::stopped_status,
        fmt::format("{} before Slurm started this batch job again. Submit it anew to go on", stop_was_given)};
    return {};
  }
  const auto verdict = admission_.seek(*connection_, record_);
  JOB_TRY(verdict);
  Tried<> joined;
  std::visit(Overloaded{[&](Admission::Join) { joined = join_run(); },
                        [&](Admission::AskAgain later) { pause_ = later.after; },
                        [&](Admission::Ended) { result_ = Ending{record_.status, record_.reason.get()}; },
                        [&](const Error& refusal) { result_ = fail(refusal); }},
             *verdict);
  return joined;
}

// Only a record that is read after the note shows that the note is not of this run's end.
Tried<> Launcher::forget_earlier_end() {
  if (!whereabouts_.has_noted_end(site_)) return {};
  const auto latest = job::read_record(*connection_, call_timeout_);
  JOB_TRY(latest);
  if (latest->active()) whereabouts_.forget_end(site_);
  return {};
}

Tried<> Launcher::join_run() {
  JOB_TRY(object_to_starting_over(*connection_, record_, order_, call_timeout_));
  // A folder that is put back from a backup uses the numbers of runs again.
  if (const auto end = whereabouts_.noted_end(site_); end && end->run == record_.run)
    JOB_TRY(forget_earlier_end());
  run_ = record_.run;
  auto presence = job::show_presence_here(site_.folder.root, run_);
  if (presence) {
    presence_ = std::move(*presence);
  } else {
    result_ = fail(presence.error());
  }
  ring_.emplace(supervisor_, order_, run_, limits_.wait_for_hosts);
  pause_ = {};
  narrator_.join(record_);
  if (record_.state == State::running && has_ranks_on(record_, own_nodes_)) {
    attempt_.emplace(supervisor_, record_, order_, call_timeout_);
    attempt_->lose(fmt::format("host {} was restarted", site_.address()));
  }
  return {};
}

Tried<> Launcher::follow_newer_run() {
  supervisor_.kill_ranks();
  const bool next = record_.run == run_ + 1;
  if (next && record_.previous_state != State::abandoned) {
    result_ = Ending{record_.previous_status,
                     record_.previous_status == 0 ? "" : "see the other hosts for the cause"};
  } else if (next && is_same_run(record_, order_) && !record_.unlaunched) {
    attempt_.reset();
    order_.continues = true;  // That run was let in, and may be ours to lead.
    return join_run();
  } else {
    result_ = fail("another run has taken over the cluster while this host was out of touch");
  }
  return {};
}

Tried<> Launcher::offer_own_nodes() {
  job::NodeSet usable = situation_.up | situation_.starting;
  for (const NodeId node : site_.nodes)
    usable[raw(node)] = usable[raw(node)] && takes_ranks(site_.config.hosts[raw(node)]);
  JOB_TRY(submit(job::OfferNodes{run_, self_, own_nodes_, usable, ring_->holds_own_lock(), !has_offered_}));
  has_offered_ = has_offered_ || record_.launchers[raw(self_)];
  return {};
}

Tried<> Launcher::replace_straggler() {
  const std::optional<job::ReplaceStraggler> move = job_watch_.take_move();
  if (!move || inputs_.consumed()) return {};
  JOB_TRY(submit(*move));
  if ((record_.slow & move->nodes).any()) job_watch_.note_move();
  return {};
}

Tried<> Launcher::start_attempt() {
  waiting_for_ = "the job to start";
  if (situation_.starting.any() || record_.usable.none()) {
    waiting_for_ = wait_for_own_nodes();
    return {};
  }
  if (!leads()) {
    if (record_.launchers.any())
      waiting_for_ = fmt::format("the host of {} to start the job",
                                 site_.config.name(job::members(record_.launchers).front()));
    return {};
  }
  if (record_.attempts == 0) {
    const auto missing = preparation_.hosts_to_wait_for(*connection_, record_);
    JOB_TRY(missing);
    if (!missing->empty()) {
      waiting_for_ = fmt::format("{} {}", same_command, *missing);
      return {};
    }
  }
  if (!record_.begun && !archiving_.prepare(record_)) {
    waiting_for_ = "the archive to be checked, or its last writer to fall silent";
    pause_ = retry_pause;
    return {};
  }
  JOB_TRY(preparation_.prepare_block(*connection_, record_));
  if (!record_.begun) {
    const auto repeats = repeats_erasure(*connection_, record_, order_, call_timeout_);
    JOB_TRY(repeats);
    JOB_TRY(hear_objection(*connection_, record_, order_.missing_work, call_timeout_));
    if (order_.missing_work.empty()) order_.missing_work = whereabouts_.doubt_when_gathered(site_);
    JOB_TRY(preparation_.complete_findings(*connection_, record_, order_));
    const job::Event start = job_start(record_, order_, *repeats);
    // The record has no room for all of a long refusal.
    if (const auto* end = std::get_if<job::EndRun>(&start);
        end != nullptr && end->why.size() >= record_.reason.letters.size())
      say("{}", end->why);
    if (std::holds_alternative<job::BeginJob>(start)) narrator_.tell_start(describe_start(record_, order_));
    JOB_TRY(submit(start));
    if (record_.erasing() || record_.rewinding || !record_.begun || record_.state != State::starting)
      return {};
  }
  const auto latest = job::read_record(*connection_, call_timeout_);
  JOB_TRY(latest);
  const job::NodeSet suspects = preparation_.suspects(*latest);
  const std::optional<Era> era = connection_->era();
  if (!era) return tl::unexpected{Outcome::unavailable};
  // A node may have died while we waited.
  if (supervisor_.situation().up != situation_.up) return {};
  return submit(job::BeginAttempt{run_, record_.attempt, record_.restore, era->ended, suspects,
                                  has_loaded_a_result(record_, order_)});
}

Tried<> Launcher::take_up_attempt() {
  const std::vector<NodeId> placement = job::placement(record_);
  const job::NodeSet needed = job::set_of(placement) & own_nodes_;
  if ((needed & situation_.starting).any()) {
    waiting_for_ = wait_for_own_nodes();
    return {};
  }
  pause_ = {};
  const std::uint32_t attempt = record_.attempt;
  JOB_TRY(forget_earlier_end());
  const bool has_rank_zero = own_nodes_[raw(placement.front())];
  // The record learns of the input before rank zero can read any of it.
  if (has_rank_zero && record_.input == 0 && record_.filling == 0) {
    input_noted_in_ = attempt;
    JOB_TRY(submit(job::NoteInput{attempt, raw(inputs_.mark_of_standard())}));
  }
  if (!record_.runs(attempt)) return {};
  if (has_rank_zero) JOB_TRY(input_watch_.consult_mirror(*connection_, record_, call_timeout_));
  const job::CoreCounts shares = supervisor_.shares_of_cores(placement);
  const auto core_counts = job::settle_core_counts(*connection_, record_, shares, call_timeout_);
  JOB_TRY(core_counts);
  if (has_rank_zero && record_.attempts == 1 && core_counts->at(0) < shares.at(0)) {
    say("rank 0 keeps the {} that it began with, and not {}, since other threads may give other bits. "
        "--resume takes them all",
        counted(core_counts->at(0), "core"), shares.at(0));
  }
  const RankInputs::Share share{
      needed.any(), has_rank_zero,
      input_noted_in_ == attempt ? std::nullopt : std::optional{InputMark{record_.input}}};
  const auto start_ranks = [&](RankInput input) {
    if (record_.filling == 0) std::ranges::copy(input_watch_.follow(), std::back_inserter(input.environment));
    if (record_.filling == 0) *order_.has_started_ranks = true;
    return supervisor_.start_ranks({record_.cluster, attempt}, placement, *core_counts, input);
  };
  attempt_.emplace(supervisor_, record_, order_, call_timeout_);
  if (!succession_watch_) succession_watch_.emplace(supervisor_);
  if (record_.attempts == 1) whereabouts_.note_visit(site_);
  if (!std::exchange(hosts_noted_, true)) whereabouts_.note_hosts(site_, record_);
  if (hosts_.size() > 1 && !has_taken_part(site_)) note_taking_part(site_, true);
  if (const job::NodeSet missing = needed & ~situation_.up; missing.any()) {
    attempt_->lose(fmt::format("node {} was lost", raw(job::members(missing).front())));
  } else if (digest_of_program(supervisor_.program().path, order_.command) != order_.program_digest) {
    end_run({1, "the program has changed since the job started; --resume carries on with the new one"});
  } else if (const std::string why =
                 input_watch_.objection(record_, order_, site_.folder.root, has_rank_zero);
             !why.empty()) {
    end_run({1, why});
  } else if (const Result<> started = (record_.filling != 0 ? RankInput{.standard = null_device(),
                                                                        .command = archiving_.loader(
                                                                            record_, limits_.give_up_after)}
                                                            : inputs_.open(share))
                                          .and_then(start_ranks);
             !started) {
    supervisor_.kill_ranks();
    end_run({started.error().code == ENOENT ? 127 : 126, started.error().message});
  }
  return {};
}

Tried<> Launcher::attend_attempt() {
  if (!attempt_) return take_up_attempt();
  if (const std::optional<Casualty>& casualty = attempt_->casualty()) {
    // Nodes fence the bystanders with the same signal, and the cause may be out of our sight.
    const bool bystander = casualty->cause == Casualty::Cause::bystander &&
                           (record_.launchers.count() > 1 || situation_.paused.any());
    const std::string why = bystander ? ended_by_nodes : casualty->story;
    return lose_attempt(casualty->status, why);
  }
  if (attempt_->saving(situation_)) {
    waiting_for_ = "the ranks' last stores to be saved";
    pause_ = retry_pause;
  }
  pause_ = std::min(pause_, attempt_->stand_in_for_finishers(situation_, record_.cluster));
  if (!attempt_->done_here(situation_)) return {};
  if (!attempt_->loads() && !attempt_->reported_done() && record_.can_restart() && !order_.may_finish())
    return {};
  const Tried<bool> finished = attempt_->report_done(*connection_, record_.launchers);
  JOB_TRY(finished);
  return *finished ? submit(job::EndRun{run_, 0, "", stage()}) : Tried<>{};
}

Tried<> Launcher::submit(const job::Event& event) {
  const auto changed = job::change_record(*connection_, record_, event, call_timeout_);
  owes_ring_ = owes_ring_ || !changed;
  JOB_TRY(changed);
  if (changed->revision != record_.revision) pause_ = {};
  if (changed->run != run_) return tl::unexpected{Outcome::unavailable};  // The next round sorts that out.
  record_ = *changed;
  return {};
}

Tried<> Launcher::lose_attempt(int status, std::string why) {
  return submit(job::LoseAttempt{run_, stage(), {status, std::move(why), order_.most_stalls}});
}

/// The first host in the record does what only one need do. If it is lost, the next is the first.
bool Launcher::leads() const {
  return record_.launchers.any() && job::members(record_.launchers).front() == self_;
}

void Launcher::depart(Duration time_for_ranks, Duration time_for_hosts) {
  if (all_departed_) return;
  const job::NodeSet hosts = run_ != 0 ? record_.launchers : job::NodeSet{};
  const Time ranks_due = boot_time() + time_for_ranks;
  Departure departure{[this] { return link_.get(); }, run_, self_, job::members(hosts), call_timeout_};
  supervisor_.await_no_ranks(ranks_due - boot_time());
  supervisor_.kill_ranks();

  // Nodes that stay go on saving by themselves, but their keepers on other hosts may not stay.
  const Situation now = supervisor_.situation();
  const bool stops_nodes = (now.up & ~now.adopted).any();
  if ((stops_nodes || hosts.count() > 1) && !save_all_stores(site_.folder, job::members(now.up)))
    say("some stores on this host could not be saved, because the cluster does not serve");
  departure.report_ready();
  // After a signal, our leaving the record would also end the other hosts' ranks.
  const bool needed = stops_nodes || time_for_ranks != Duration{};
  all_departed_ =
      !needed || departure.await_others(time_for_hosts, [this] { return supervisor_.situation().hurried; });
}

void Launcher::take_leave() {
  ring_.reset();
  succession_watch_.reset();
  const bool seen_the_end = run_ != 0 && record_.run == run_ && !record_.active();
  whereabouts_.forget_hosts_if_done(site_, record_, seen_the_end);
  if (seen_the_end && record_.last_job.finished) input_watch_.remove_notes();
  if (seen_the_end && !record_.has_checkpoint && !record_.last_job.finished) note_taking_part(site_, false);
  depart({}, seen_the_end ? 2 * call_timeout_ : Duration{});
  if (seen_the_end && record_.state != State::abandoned &&
      (all_departed_ == false || record_.launchers.count() < hosts_.size()))
    whereabouts_.note_end(site_,
                          {run_, record_.state == State::finished ? 0 : std::max<int>(record_.status, 1)});
  if ((run_ != 0 || connection_ != nullptr) && hosts_.size() > 1 &&
      (situation_.up & ~situation_.adopted).any())
    std::this_thread::sleep_for(run_ != 0 ? time_to_linger : time_to_share_refusal);
}

}  // namespace fdsm::launch
