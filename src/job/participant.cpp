#include "job/participant.h"

#include <unistd.h>

#include <charconv>
#include <csignal>
#include <cstdio>
#include <cstring>

#include "job/pin.h"
#include "job/presence.h"

namespace fdsm::job {
namespace {

using Clock = std::chrono::steady_clock;

template <class Number>
bool read_variable(const char* name, Number& number) {
  const char* text = std::getenv(name);
  if (text == nullptr) return false;
  const char* end = text + std::strlen(text);
  const auto [stop, error] = std::from_chars(text, end, number);
  return error == std::errc{} && stop == end;
}

[[noreturn]] void end_rank(const Ticket& ticket) {
  std::fprintf(stderr, "fdsm: rank %u is ended: attempt %u of its job is over\n", ticket.rank,
               ticket.attempt);
  ::kill(::getpid(), SIGKILL);
  ::_exit(128 + SIGKILL);
}

Tried<> checked(Outcome outcome) {
  if (outcome != Outcome::ok) return tl::unexpected{outcome};
  return {};
}

}  // namespace

std::optional<Ticket> Ticket::from_environment() {
  Ticket ticket;
  if (read_variable("FDSM_CLUSTER", ticket.cluster) && read_variable("FDSM_ATTEMPT", ticket.attempt) &&
      read_variable("FDSM_RANK", ticket.rank)) {
    return ticket;
  }
  return std::nullopt;
}

std::vector<std::string> Ticket::to_environment() const {
  return {"FDSM_CLUSTER=" + std::to_string(cluster), "FDSM_ATTEMPT=" + std::to_string(attempt),
          "FDSM_RANK=" + std::to_string(rank)};
}

Tried<> Participant::enter(const std::optional<Ticket>& ticket) {
  if (!ticket) return enter_alone();
  JOB_TRY(learn(read_record(connection_)));
  if (record_.cluster != ticket->cluster) return enter_alone();
  if (!record_.runs(ticket->attempt)) end_rank(*ticket);

  auto placed = nodes_of_ranks(connection_, record_);
  JOB_TRY(placed);
  std::vector<NodeId> nodes = std::move(*placed);
  if (ticket->rank >= nodes.size() || nodes[ticket->rank] != connection_.node()) {
    return refuse("rank " + std::to_string(ticket->rank) + " does not belong on node " +
                  std::to_string(raw(connection_.node())) + "; a rank must attach to $FDSM_SOCKET");
  }
  ticket_ = ticket;
  const Outcome joined = connection_.join({ticket->attempt, ticket->rank, std::move(nodes)});
  if (joined == Outcome::fenced || joined == Outcome::unavailable) end_rank(*ticket);
  return checked(joined);
}

Tried<> Participant::check_environment() const {
  const auto claims = [](const char* name) { return std::getenv(name) != nullptr; };
  if (!ticket_ && (claims("FDSM_RANK") || claims("FDSM_RANKS"))) {
    return refuse(
        "FDSM_RANK or FDSM_RANKS is set, but this process is no rank of a job on this cluster, and its "
        "barriers "
        "would wait for nobody; start it with `fdsm run` or `fdsm join`, or unset both");
  }
  if (std::uint32_t count = 0;
      claims("FDSM_RANKS") && (!read_variable("FDSM_RANKS", count) || count != ranks()))
    return refuse("FDSM_RANKS has been changed; this job has " + std::to_string(ranks()) + " ranks");
  return {};
}

Tried<> Participant::enter_alone() {
  std::optional<Era> era = connection_.era();
  if (!era) return tl::unexpected{Outcome::unavailable};
  if (!era->informed) {
    JOB_TRY(learn(read_record(connection_)));
    era = record_.era();
  }
  // A job whose launchers were killed would keep the block read-only. Others may still read if this fails.
  if (era->exclusive % 2 == 1)
    (void)current_job(connection_, std::chrono::ceil<Timeout>(connection_.lease()));
  return {};
}

Tried<> Participant::checkpoint(std::uint64_t step, Timeout timeout) {
  if (stages_.empty()) {
    task_ = Task::checkpoint;
    meetings_ = 0;
    step_ = step;
    if (!ticket_) stages_.push_back(Stage::find_no_job);
    plan_checkpoint();
  }
  if (task_ == Task::checkpoint && step != step_)
    return refuse("the checkpoint of step " + std::to_string(step_) +
                  " timed out; call it again to finish it");
  return carry_out(Task::checkpoint, timeout);
}

Tried<std::uint64_t> Participant::restore(Timeout timeout) {
  if (stages_.empty()) {
    task_ = Task::restore;
    meetings_ = 0;
    if (!ticket_) stages_.push_back(Stage::find_no_job);
    if (rank() == 0) stages_.push_back(Stage::announce_restore);
    if (ticket_ && rank() == 0 && others_may_write()) stages_.push_back(Stage::spread);
    stages_.insert(stages_.end(), {Stage::barrier, Stage::choose_restore});
  }
  return carry_out(Task::restore, timeout).map([&] { return step_; });
}

Purpose Participant::purpose() const {
  if (task_ == Task::restore) return {.kind = Purpose::Kind::restore, .part = meetings_};
  return {.kind = Purpose::Kind::checkpoint, .argument = step_, .part = meetings_};
}

void Participant::plan_checkpoint() {
  stages_.insert(stages_.end(), {Stage::freeze, Stage::barrier});
  if (rank() == 0) stages_.insert(stages_.end(), {Stage::commit, Stage::outlast_pin});
  // The barrier tells only the ranks' nodes. Any other would take its next writes for part of the checkpoint.
  if (rank() == 0 && others_may_write()) stages_.push_back(Stage::spread);
  stages_.push_back(Stage::barrier);
  if (rank() != 0) stages_.push_back(Stage::learn_checkpoint);
  stages_.push_back(Stage::thaw);
}

Tried<> Participant::carry_out(Task task, Timeout timeout) {
  if (task != task_) {
    return refuse(task == Task::restore ? "a checkpoint timed out; call fdsm_checkpoint again to finish it"
                                        : "a restore timed out; call fdsm_restore again to finish it");
  }
  const auto deadline = Clock::now() + timeout;
  bool begun = false;
  while (!stages_.empty()) {
    const Stage stage = stages_.front();
    const Timeout left = std::max(Timeout{1}, std::chrono::ceil<Timeout>(deadline - Clock::now()));
    const Tried<> done = perform(stage, timeout == Timeout{} ? timeout : left);
    if (done) {
      begun = true;
      stages_.pop_front();
      continue;
    }
    // Nothing is in doubt until the first stage is done, and a lone process has nobody to keep in step with.
    const bool first_stage =
        stage == Stage::find_no_job || (stage == Stage::freeze && (!ticket_ || task == Task::checkpoint));
    if (first_stage || done.error() == Outcome::invalid) {
      if (!first_stage) (void)connection_.call(call::Thaw{});
      stages_.clear();
      return done;
    }
    return begun && done.error() == Outcome::unavailable ? tl::unexpected{Outcome::unknown} : done;
  }
  return {};
}

Tried<> Participant::perform(Stage stage, Timeout timeout) {
  const auto make = [&](const Call& call) { return checked(connection_.call(call, timeout).outcome); };
  switch (stage) {
    case Stage::find_no_job:
      JOB_TRY(learn(current_job(connection_, timeout)));
      return change([](JobRecord&) { return false; }, timeout);
    case Stage::freeze:
      if (record_.checkpoint >= most_checkpoints)
        return refuse("this cluster has used up its checkpoint numbers; `fdsm dump` it, and load a new one");
      if (record_.unsettled() && (!ticket_ || record_.lender != ticket_->attempt))
        return refuse("the last job did not finish, and some of its pages may be lost; restore first");
      // The node's number, since another handle of this rank may have taken checkpoints.
      return ask(connection_, call::Freeze{}, timeout).map([&](const Answer& frozen) {
        next_checkpoint_ = std::max(record_.checkpoint, static_cast<std::uint32_t>(frozen.value)) + 1;
      });
    case Stage::spread:
      return make(call::Spread{});
    case Stage::thaw:
      return make(call::Thaw{});
    case Stage::barrier:
      return ranks() == 1 ? Tried<>{} : make(call::Barrier{purpose()}).map([&] { ++meetings_; });
    case Stage::commit:
      return commit(timeout);
    case Stage::outlast_pin:
      return record_.pin == PinState::granted ? learn(outlast_pin(connection_, record_, timeout)) : Tried<>{};
    case Stage::learn_checkpoint:
      record_.checkpoint = next_checkpoint_;
      return checked(connection_.raise_era(record_.era()));
    case Stage::announce_restore:
      return change(
          [&](JobRecord& record) {
            ++record.restore;
            if (ticket_) record.restores = true;
            record.set_exclusive(ticket_.has_value());
            return true;
          },
          timeout);
    case Stage::choose_restore:
      return choose_restore(timeout);
    case Stage::rewind:
      return make(call::Restore{
          {record_.restore, record_.checkpoint, ticket_ && !record_.strict ? ticket_->attempt : 0},
          rank(),
          ranks()});
    case Stage::reread:
      return learn(read_record(connection_, timeout));
    case Stage::settle:
      return change(
          [&](JobRecord& record) {
            ticket_ && !record.strict ? void(record.lender = ticket_->attempt) : record.settle();
            return true;
          },
          timeout);
  }
  return {};
}

Tried<> Participant::commit(Timeout timeout) {
  return change(
      [&](JobRecord& record) {
        // A rank may find its own commit, from before a timeout. A lone process may find another's.
        if (ticket_ && record.checkpoint == next_checkpoint_) return false;
        ++record.checkpoint;
        record.step = step_;
        record.has_checkpoint = true;
        record.wiping = false;
        record.stalls = 0;
        if (record.pin == PinState::wanted) record.pin = PinState::granted;
        return true;
      },
      timeout);
}

Tried<> Participant::choose_restore(Timeout timeout) {
  if (rank() != 0) JOB_TRY(learn(read_record(connection_, timeout)));
  const bool lends = ticket_ && !record_.strict;
  step_ = record_.has_checkpoint ? record_.step : 0;
  if (!record_.has_checkpoint) plan_checkpoint();
  if (record_.has_checkpoint || lends) stages_.insert(stages_.end(), {Stage::rewind, Stage::barrier});
  if (rank() == 0) stages_.push_back(Stage::settle);
  stages_.push_back(Stage::barrier);
  if (rank() != 0) stages_.push_back(Stage::reread);
  return {};
}

Tried<> Participant::change(const std::function<bool(JobRecord&)>& edit, Timeout timeout) {
  JOB_TRY(learn(change_record(
      connection_, record_, [&](JobRecord& record) { return entitled(record) && edit(record); }, timeout)));
  if (entitled(record_)) return {};
  if (ticket_) end_rank(*ticket_);
  return refuse("a job is running (" + record_.command.get() +
                "), and only its ranks may checkpoint or restore");
}

Tried<> Participant::learn(const Tried<JobRecord>& record) {
  return record.map([&](const JobRecord& latest) { record_ = latest; });
}

bool Participant::entitled(const JobRecord& record) const {
  return ticket_ ? record.runs(ticket_->attempt) : !record.active();
}

}  // namespace fdsm::job
