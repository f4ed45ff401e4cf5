// The C API's calls about the job.
#include <mutex>

#include "client/attachment.h"
#include "client/farewell.h"
#include "client/guard/thread_timers.h"
#include "client/guard/vouching.h"
#include "client/output/flushing.h"
#include "job/participant.h"
#include "job/refused_inputs.h"

namespace fdsm {
namespace {

struct JobPlace : Place {
  explicit JobPlace(Connection& connection) : participant(connection) {}

  std::mutex one_thread;
  job::Participant participant;
  std::optional<RankHandle> rank_handle;
  bool holds_block = false;  ///< Its job has restored, so nobody else writes.
  /// Outside a job, if the last checkpoint or restore was given up: the count of the process's changes for as
  /// long as it has made none since that began.
  std::optional<std::uint64_t> given_up;
  std::optional<std::uint64_t> timed_out_at;  ///< The step of the last checkpoint, if it did.
  // Of the last checkpoint.
  PrivateState::Taken taken = PrivateState::Taken::nothing;
  std::string flaw_in_copies;
};

template <class T>
int code_of(const job::Tried<T>& tried) {
  return tried ? int{FDSM_OK} : raw(tried.error());
}

template <class Body>
int by_itself(Attachment& self, JobPlace& place, Body body) {
  const Caller::Changes before = Caller::changes();
  job::Participant alone{*self.link};
  if (place.given_up != before.of_process) alone.begin_anew();
  const int code = code_of(body(self, alone));
  // What other handles have given up has been made good, so their next call is a new one.
  if (code == FDSM_OK) Caller::note_change();
  const bool goes_on = code == FDSM_UNKNOWN || (code == FDSM_UNAVAILABLE && !alone.begins_anew());
  // The call may itself change the job record.
  const std::uint64_t own = Caller::changes().of_thread - before.of_thread;
  place.given_up = goes_on ? std::optional{before.of_process + own} : std::nullopt;
  return code;
}

template <class Body>
int as_participant(fdsm_t* dsm, Body body) {
  return as_one_call(dsm, [&](Attachment& self) -> int {
    auto& place = static_cast<JobPlace&>(*self.place);
    const std::lock_guard guard{place.one_thread};
    if (place.in_job && job::used_refused_input())
      end_process("it has read an input that its launcher refuses");
    return place.in_job ? code_of(body(self, place.participant)) : by_itself(self, place, body);
  });
}

int prepare(fdsm_t* dsm, std::uint64_t step) {
  return with_attachment(dsm, [&](Attachment& self) -> int {
    if (self.link->inherited()) return FDSM_OK;  // It is refused next.
    auto& place = static_cast<JobPlace&>(*self.place);
    std::unique_lock guard{place.one_thread};
    const bool goes_on = place.in_job || place.given_up == Caller::changes().of_process;
    if (goes_on && place.timed_out_at == step) return FDSM_OK;
    guard.unlock();
    PrivateState::Taken taken{};
    int code = prepare_checkpoint(place.in_job ? static_cast<std::size_t>(place.ranks) : 1);
    if (code == FDSM_OK) code = self.private_state.take(self, step, taken);
    guard.lock();
    place.taken = taken;
    place.flaw_in_copies.clear();
    return code;
  });
}

using Occasion = call::Checkpoint::Occasion;

job::Tried<> take_part(Attachment& self, job::Participant& participant, call::Checkpoint made) {
  using Copies = call::Checkpoint::Copies;
  auto& place = static_cast<JobPlace&>(*self.place);
  if (place.taken != PrivateState::Taken::nothing) made.copies = Copies::taken;
  for (bool checked = false;; checked = true) {
    if (!place.flaw_in_copies.empty()) made.copies = Copies::overwritten;
    const auto answer = participant.take_part(made, self.timeout());
    // The other ranks are waiting for this one.
    if (checked && code_of(answer) == FDSM_UNAVAILABLE) return tl::unexpected{Outcome::unknown};
    if (code_of(answer) == FDSM_INVALID && made.copies == Copies::overwritten)
      return job::refuse(place.flaw_in_copies);
    JOB_TRY(answer);
    if (!place.in_job || *answer != call::Checkpoint::check_copies) return {};
    if (PrivateState::check_copies(self, place.taken) != FDSM_OK) place.flaw_in_copies = last_error();
  }
}

/// Where others may write, they can do so until the commit.
int check_committed(Attachment& self) {
  auto& place = static_cast<JobPlace&>(*self.place);
  const std::lock_guard guard{place.one_thread};
  return place.holds_block ? FDSM_OK : PrivateState::check_copies(self, place.taken);
}

int checkpoint(fdsm_t* dsm, Purpose::Kind kind, std::uint64_t step, Occasion occasion) {
  const Time began = boot_time();
  const int prepared = prepare(dsm, step);
  if (prepared != FDSM_OK && occasion == Occasion::call) return prepared;
  const std::string cause = prepared != FDSM_OK ? last_error() : "";
  vouching::vouch(vouching::Occasion::checkpoint);
  const int code = as_participant(dsm, [&](Attachment& self, job::Participant& participant) {
    show_step(self, step);
    const job::Tried<> taken =
        take_part(self, participant,
                  {.purpose = {.kind = kind, .argument = step},
                   .occasion = prepared == FDSM_OK ? occasion : Occasion::step_unprepared});
    const bool timed_out = code_of(taken) == FDSM_UNKNOWN || code_of(taken) == FDSM_UNAVAILABLE;
    static_cast<JobPlace&>(*self.place).timed_out_at =
        timed_out && prepared == FDSM_OK ? std::optional{step} : std::nullopt;
    if (taken) self.steps.note_checkpoint(began);
    return taken;
  });
  if (code == FDSM_OK)
    return with_attachment(
        dsm, [](Attachment& self) { return self.private_state.note_checkpoint(), check_committed(self); });
  return code == FDSM_INVALID && prepared != FDSM_OK ? fail(Outcome::invalid, cause) : code;
}

int start_checkpoint(fdsm_t* dsm, std::uint64_t step, Occasion occasion) {
  return checkpoint(dsm, Purpose::Kind::checkpoint_start, step, occasion);
}

/// With which this process, or one that it was forked from, last became a rank. Under exclusively().
constinit std::optional<job::Ticket> used_ticket;

int join_with(const std::optional<job::Ticket>& ticket, bool checks_environment, Attachment& self) {
  auto joined = std::make_unique<JobPlace>(*self.link);
  if (const auto entered = joined->participant.enter(ticket); !entered) return code_of(entered);
  if (const int code = checks_environment ? code_of(joined->participant.check_environment()) : FDSM_OK;
      code != FDSM_OK)
    return code;
  if (joined->participant.in_job()) thread_timers::exclusively([&] { used_ticket = ticket; });
  if (joined->participant.in_job()) joined->rank_handle.emplace(*self.link, *ticket);
  joined->rank = static_cast<int>(joined->participant.rank());
  joined->ranks = static_cast<int>(joined->participant.ranks());
  joined->in_job = joined->participant.in_job();
  joined->loads_copy = joined->participant.loads_copy();
  joined->came_during_load = !joined->in_job && self.link->era().value_or(Era{}).block.now == Block::loading;
  self.place = std::move(joined);
  return FDSM_OK;
}

}  // namespace

int join_job(Attachment& self, bool default_socket) {
  const auto ticket = job::Ticket::from_environment();
  // A rank may well attach to another cluster by its socket. One that has no ticket at all has no such
  // excuse.
  return join_with(ticket, default_socket || !ticket, self);
}

int join_parents_job(Attachment& self) {
  std::optional<job::Ticket> ticket;
  thread_timers::exclusively([&] { ticket = used_ticket; });
  return join_with(ticket, false, self);
}

int check_loaded(Attachment& self) {
  // A visit to another process's node has no place.
  if (!self.place || !self.place->came_during_load) return FDSM_OK;
  const auto record = job::read_record(*self.link, self.timeout());
  if (!record) return code_of(record);
  if (record->loading()) return fail(Outcome::invalid, why_not(BlockUse::copy, Block::loading));
  self.place->came_during_load = false;
  return FDSM_OK;
}

}  // namespace fdsm

using namespace fdsm;

int fdsm_checkpoint(fdsm_t* dsm, uint64_t step) {
  return fdsm::checkpoint(dsm, Purpose::Kind::checkpoint, step, Occasion::call);
}

int fdsm_checkpoint_start(fdsm_t* dsm, uint64_t step) { return start_checkpoint(dsm, step, Occasion::call); }

int fdsm_step(fdsm_t* dsm, uint64_t step) {
  return with_attachment(dsm, [&](Attachment& self) {
    bool due = false;
    int code = self.steps.decide(self, step, Steps::Asker::step, due);
    if (code == FDSM_OK && due)
      code = start_checkpoint(dsm, step,
                              self.place->in_job && !is_preparing() ? Occasion::step : Occasion::call);
    if (code == FDSM_INVALID) self.steps.note_refusal();
    return code;
  });
}

int fdsm_checkpoint_wait(fdsm_t* dsm) {
  return with_attachment(dsm, [&](Attachment& self) -> int {
    return raw(self.link->call(call::AwaitCommit{}, self.timeout()).outcome);
  });
}

int fdsm_restore(fdsm_t* dsm, uint64_t* step) {
  if (const int flushed =
          with_attachment(dsm, [](Attachment& self) { return self.private_state.before_restore(); });
      flushed != FDSM_OK)
    return flushed;
  std::uint64_t restored_step = 0;
  const int code = as_participant(dsm, [&](Attachment& self, job::Participant& participant) {
    flushing::watch_runtimes();
    const auto restored = participant.restore(self.timeout());
    if (restored) show_step(self, *restored);
    if (restored) static_cast<JobPlace&>(*self.place).holds_block = self.place->in_job;
    restored_step = restored.value_or(0);
    if (restored && step != nullptr) *step = *restored;
    return restored;
  });
  if (code != FDSM_OK) return code;
  return with_attachment(dsm, [&](Attachment& self) {
    int last_failure = FDSM_OK;
    Listing::visit_all([&](Attachment& handle) {
      if (const int result = handle.tiles.after_restore(handle); result != FDSM_OK) last_failure = result;
    });
    const int put_back = self.private_state.put_all_back(self, restored_step);
    return put_back != FDSM_OK ? put_back : last_failure;
  });
}
