#include "launch/order.h"

#include <xxhash.h>

#include <random>

#include <fmt/ranges.h>
#include "cluster/site.h"
#include "launch/going_on.h"
#include "launch/story.h"
#include "record/ancestry.h"
#include "record/placement.h"

namespace fdsm::launch {
namespace {

using job::Contents;
using job::JobRecord;

template <class Job>
bool same_command(const Job& job, const Order& order) {
  return job.ranks == order.ranks && job.command_digest == digest_of(order.command);
}

template <class Job>
bool same_program(const Job& job, const Order& order) {
  return job.program_digest == 0 || job.program_digest == order.program_digest;
}

bool same_surroundings(const JobRecord& record, const Order& order) {
  return record.surroundings == order.surroundings;
}

/// It has changes that are in no checkpoint, and the launcher would not undo them.
bool stays_as_left(const JobRecord& record) {
  return !record.starts_from_checkpoint() && (record.left_unrestorable() || record.half_done());
}

job::HostRuns host_runs_in(const ClusterConfig& config) {
  std::vector<std::size_t> slots;
  for (std::size_t node = 0; node < config.hosts.size(); ++node) {
    if (node == 0 || config.hosts[node].address != config.hosts[node - 1].address) slots.push_back(0);
    ++slots.back();
  }
  return job::host_runs_of(slots);
}

constexpr std::uint32_t erased_twice = 1U << 31;

std::uint32_t erasure_mark(const Order& order) {
  return (static_cast<std::uint32_t>(digest_of(order.command) ^ order.surroundings) | 1) & ~erased_twice;
}

/// A script has given one command for several runs, so the command does not say which of them this is.
bool is_series(const JobRecord& record) {
  return record.erased_for == 0 ? record.erasures.count > 1 : (record.erased_for & erased_twice) != 0;
}

bool in_same_batch_job(const JobRecord& record, const Order& order) {
  return order.batch_job.id != 0 && record.erasures.batch_job == order.batch_job.id;
}

bool first_since_requeue(const JobRecord& record, const Order& order) {
  return in_same_batch_job(record, order) && order.batch_job.requeues != 0 &&
         record.erasures.requeues != order.batch_job.requeues;
}

bool is_own_job(const JobRecord& record, const Order& order) {
  return order.own_job != 0 && record.job_id == order.own_job;
}

/// --resume and --accept-loss are for the start that the user has made. A relaunch, a requeue or a boot only
/// repeats the word.
bool has_leave(const JobRecord& record, const Order& order) {
  const job::LastJob& last = record.last_job;
  const bool repeats = *order.has_started_ranks || order.is_unit || first_since_requeue(record, order);
  const bool is_spent = record.resumed && !last.finished && last.command_digest == digest_of(order.command) &&
                        same_surroundings(record, order);
  return order.resume && !(repeats && is_spent);
}

/// With any number of ranks.
bool continues_job(const JobRecord& record, const Order& order) {
  const job::LastJob& last = record.last_job;
  return record.job_id != 0 && !last.finished && !accepts_loss(record, order) &&
         last.command_digest == digest_of(order.command) && same_program(last, order) &&
         same_surroundings(record, order);
}

std::string_view way_to_start_anew(bool is_copy) {
  return is_copy ? "give this job an archive of its own" : "--fresh to erase it";
}

std::string ways_on(const JobRecord& record, const Order& order, bool is_copy) {
  if (order.fresh) {
    return fmt::format(
        "This batch job did that work before it was requeued, so its --fresh erases nothing. Submit it "
        "anew {}, or give --resume in place of --fresh to carry on from it",
        is_copy ? "with another --archive" : "to erase the block");
  }
  return fmt::format("Add --resume to carry on from its {}, or {}",
                     stays_as_left(record) && !is_copy ? "block as it stands"
                     : record.has_checkpoint           ? fmt::format("checkpoint at step {}", record.step)
                                                       : "block",
                     way_to_start_anew(is_copy));
}

bool follows_erasure(const JobRecord& record, const Order& order) {
  return record.fresh && in_same_batch_job(record, order) && !first_since_requeue(record, order);
}

void note_erasures(job::BeginJob& event, const JobRecord& record, const Order& order, bool repeats) {
  job::Erasures& erasures = event.erasures = record.erasures;
  event.erased_for = record.erased_for;
  const bool carries_on = record.last_job.finished || !same_command(record.last_job, order);
  if (record.fresh) {
    const bool another = follows_erasure(record, order);
    // A script that was requeued may give its one --fresh again, but that did not begin the earlier run.
    const bool other_run =
        another || (in_same_batch_job(record, order) && (erasures.count == 0 || is_series(record)));
    const bool twice = other_run && (repeats || (record.erased_for & ~erased_twice) == erasure_mark(order));
    erasures = {.batch_job = order.batch_job.id, .count = another ? erasures.count + 1 : 1};
    event.erased_for = erasure_mark(order) | (twice ? erased_twice : 0);
  } else if (!in_same_batch_job(record, order) &&
             (order.batch_job.id != 0 || carries_on || !asks_to_continue(record, order))) {
    // A batch job's first run counts among its runs, though it erases nothing.
    erasures = {.batch_job = order.batch_job.id};
    event.erased_for = erasure_mark(order);
  } else if (in_same_batch_job(record, order) && carries_on) {
    // So does one that carries on from another.
    event.erased_for |= erased_twice;
  }
  if (order.batch_job.id != 0 && erasures.batch_job == order.batch_job.id)
    erasures.requeues = order.batch_job.requeues;
}

constexpr std::uint16_t objection_for_note = 0;
constexpr std::uint16_t objection_for_copy = sizeof(std::uint64_t);

job::Tried<bool> has_objection(Connection& connection, const JobRecord& record, std::uint16_t offset,
                               Timeout timeout) {
  const call::Wait look{.page = connection.layout().control_page(job::objection_page), .offset = offset};
  return job::ask(connection, look, timeout).map([&](const Answer& last) {
    return last.value == record.run;
  });
}

}  // namespace

std::uint64_t digest_of(const std::vector<std::string>& command) {
  std::string words;
  for (const std::string& word : command) words.append(word).push_back('\0');
  return XXH3_64bits(words.data(), words.size());
}

bool is_same_command(const JobRecord& record, const Order& order) { return same_command(record, order); }

bool is_same_job(const JobRecord& record, const Order& order) {
  return same_command(record, order) && same_program(record, order);
}

std::uint32_t terms_of(const Order& order) {
  const auto digest =
      digest_of({order.step, std::to_string(order.surroundings), order.strict ? "strict" : "",
                 std::to_string(order.max_lost.count()), order.archive.folder.empty() ? "" : "archive",
                 order.archive.from ? std::to_string(*order.archive.from) : ""});
  return static_cast<std::uint32_t>(digest) | 1;
}

bool is_same_run(const JobRecord& record, const Order& order) {
  return is_same_job(record, order) && record.terms == terms_of(order);
}

bool asks_to_continue(const JobRecord& record, const Order& order) {
  return order.continues || order.resume || first_since_requeue(record, order) || is_own_job(record, order);
}

bool accepts_loss(const JobRecord& record, const Order& order) {
  return order.accept_loss && has_leave(record, order);
}

bool was_asked_by_hand(const JobRecord& record, const Order& order) {
  if (order.batch_job.requeues != 0 || *order.has_started_ranks) return false;
  if (order.is_unit) return order.resume && record.build.dates_from(record.run_id);
  return order.resume || (order.uses_block && !order.unasked);
}

bool erases(const JobRecord& record, const Order& order) {
  // A script that makes several runs erases each once it has finished. The line that has made its only
  // erasure does not, whatever later lines have built on that.
  const bool own_line = same_command(record.last_job, order) && same_surroundings(record, order);
  const bool built_on = !own_line && record.erased_for == (erasure_mark(order) | erased_twice);
  const bool only_erasure = record.erasures.count == 1 && (built_on || (own_line && record.restores));
  const bool goes_on = (record.restores || record.held()) && !record.last_job.finished;
  const bool spent = first_since_requeue(record, order) && record.has_checkpoint && record.filling == 0 &&
                     (goes_on || only_erasure);
  return order.fresh && !spent && !is_own_job(record, order);
}

bool has_had_no_job(const JobRecord& record) { return record.last_job.ranks == 0 && !record.has_checkpoint; }

Result<> check_may_follow(const JobRecord& record, const Order& order) {
  return choose_start(record, order, Look::first).map([](const archive::Copy*) {});
}

Result<> check_may_build_on(const JobRecord& record, const Order& order, std::string_view archive) {
  const job::LastJob& last = record.last_job;
  const std::string place = archive.empty() ? "this cluster" : fmt::format("the archive {}", archive);
  const std::string its_job = archive.empty() ? "this cluster's job" : "the job in " + place;
  const std::string ran = archive.empty() ? "this cluster ran" : place + " got its copy of";
  if (const std::string_view why = why_not(BlockUse::job, record.block.now); !why.empty())
    return fail(std::string{why});
  if (record.contents == Contents::overwritten && !accepts_loss(record, order) &&
      !(same_command(last, order) && same_program(last, order))) {
    return fail(
        fmt::format("`{}` has written to the block of an unfinished job without calling fdsm_restore, and a "
                    "restore would undo "
                    "that. Keep the block as it stands with `fdsm dump --accept-loss`, or go back with `fdsm "
                    "dump --restore`",
                    record.command.get()));
  }
  const std::string job = fmt::format("{} of `{}`", counted(last.ranks, "rank"), record.command.get());
  if (record.contents == Contents::kept && !accepts_loss(record, order)) {
    return fail(fmt::format(
        "the block was changed by {}, which never called fdsm_restore, so nothing would undo that. Others "
        "may "
        "have written too. To go back to its checkpoint at step {}, run `fdsm dump --restore` and then give "
        "--resume. Add --accept-loss to keep the block as it stands, or --fresh to erase it",
        job, record.step));
  }
  if (order.resume && !has_leave(record, order) && !same_program(last, order)) {
    return fail(
        fmt::format("the program has changed since {} {}, and its --resume was for that start. To "
                    "carry on with the new one, give --resume by hand, or in a new submission",
                    ran, job));
  }
  if (last.ranks == 0 || order.resume) return {};
  const std::string choice = ways_on(record, order, !archive.empty());
  // What it may do from its archive, it may do from a folder, which could yet turn out to have lost pages.
  const bool any_ranks =
      (!archive.empty() || can_go_on_from_archive(order)) && last.command_digest == digest_of(order.command);
  if (!same_command(last, order) && !any_ranks)
    return fail(fmt::format("{} holds another job: {}. {}", place, job, choice));
  if (!same_program(last, order))
    return fail(fmt::format("the program has changed since {} {}. {}", ran, job, choice));
  if (last.finished) return fail(fmt::format("{} has finished: {}. {}", its_job, job, choice));
  if (record.surroundings == 0) {
    return fail(
        fmt::format("an earlier version of fdsm ran {}, and did not record whether others have written to "
                    "the block since. A restore would undo that. {}",
                    job, choice));
  }
  if (!same_surroundings(record, order)) {
    return fail(fmt::format("the working folder or the index in a job array has changed since {} {}. {}", ran,
                            job, choice));
  }
  if (is_own_job(record, order) && record.restores) return {};
  // A requeued script begins at its first line, whose --continue does not mean a later line's run.
  const bool requeued = !order.fresh && first_since_requeue(record, order);
  if (((order.fresh || requeued) && (is_series(record) || order.batch_job.made_series)) ||
      (requeued && record.erasures.count > 1))
    return fail(
        fmt::format("{} holds one of several runs of {}, and this may be another. {}", place, job, choice));
  if (record.contents == Contents::beyond_recall)
    return fail(
        fmt::format("the block was changed by {}, which has no checkpoint to go back to. {}", job, choice));
  if (record.left_unrestorable()) {
    return fail(fmt::format(
        "the block was changed by {}, which never called fdsm_restore, so nothing would undo that. {}", job,
        choice));
  }
  if (record.contents == Contents::given_up && !record.has_checkpoint)
    return fail(fmt::format("{} needed --resume, and stopped before it changed the block. {}", job, choice));
  if (record.contents == Contents::given_up) {
    return fail(fmt::format(
        "{} was given up, or has not restored since its checkpoint or its --resume. Other programs may have "
        "written to the block, and its restore would undo that. {}",
        job, choice));
  }
  if (record.has_checkpoint && !asks_to_continue(record, order)) {
    return fail(fmt::format(
        "{} has stopped at step {}. Add --continue to go on from there with the same inputs, or {}. It is {}",
        its_job, record.step, way_to_start_anew(!archive.empty()), job));
  }
  return {};
}

std::string describe_start(const JobRecord& record, const Order& order) {
  if (const archive::Copy* copy = choose_start(record, order, Look::last).value_or(nullptr)) {
    return fmt::format("resuming from the checkpoint of step {}, in the archive {}{}", copy->step,
                       copy->folder.parent_path().string(),
                       order.archive.folder.empty() ? ". This job makes no copies; see --from-archive" : "");
  }
  if (record.fresh) return "";
  if (record.erasing())
    return "an earlier --fresh had begun to erase the block, so the job starts on an empty one";
  if (record.has_checkpoint && (accepts_loss(record, order) || stays_as_left(record))) {
    return fmt::format("resuming on the block as the last job left it; its checkpoint is of step {}",
                       record.step);
  }
  if (record.has_checkpoint) {
    return fmt::format("resuming from the checkpoint of step {}{}", record.step,
                       order.fresh ? "; --fresh erased the block before this batch job was requeued" : "");
  }
  if (record.last_job.ranks != 0) return "resuming on the block as the last job left it, with no checkpoint";
  return order.resume ? "there is no earlier job or checkpoint to resume, so this one starts at step 0" : "";
}

// The page lists the marks of the batch job's erasures in order, but for the last, which the record has.
job::Tried<bool> repeats_erasure(Connection& connection, const JobRecord& record, const Order& order,
                                 Timeout timeout) {
  if (!follows_erasure(record, order) || record.erasures.count == 0) return false;
  std::array<std::uint32_t, page_size / sizeof(std::uint32_t)> marks{};
  const std::size_t last = record.erasures.count - 1;
  if (last >= marks.size()) return true;
  const PageId page = connection.layout().control_page(job::erasures_page);
  const Operation note{.offset = static_cast<std::uint16_t>(last * sizeof(std::uint32_t)),
                       .data = job::bytes_of(record.erased_for & ~erased_twice)};
  JOB_TRY(job::ask(connection, call::Modify{page, note}, timeout));
  const auto list = job::ask(connection, call::Read{page}, timeout);
  JOB_TRY(list);
  if (list->bytes) std::memcpy(marks.data(), list->bytes->data(), page_size);
  return std::ranges::count(std::span{marks}.first(last), erasure_mark(order)) != 0;
}

job::BeginRun run_start(const JobRecord& record, const Order& order, const ClusterConfig& config) {
  job::NodeSet usable;
  for (std::size_t node = 0; node < config.hosts.size(); ++node)
    usable[node] = takes_ranks(config.hosts[node]);
  const job::HostRuns host_runs = host_runs_in(config);
  std::size_t described = 0;
  for (const auto& [hosts, slots] : host_runs) described += std::size_t{hosts} * slots;
  // A record that only guesses at where machines end would gather the ranks of several on one.
  const bool knows_machines = described == config.hosts.size();
  return {.last_run = record.run,
          .gathers_again = record.active(),
          .cluster = config.id,
          .command_digest = digest_of(order.command),
          .program_digest = order.program_digest,
          .terms = terms_of(order),
          .ranks = order.ranks,
          .homes = static_cast<std::uint32_t>(config.hosts.size()),
          .host_runs = host_runs,
          .sockets = knows_machines ? order.sockets : std::uint16_t{},
          .launchers = job::set_of(working_hosts(config)),
          .usable = usable,
          .fresh = erases(record, order),
          .strict = order.strict,
          .max_lost = order.max_lost,
          .memory_policy = order.most_stalls != 0 ? order.memory_policy : MemoryPolicy::off};
}

bool has_same_hosts(const JobRecord& record, const ClusterConfig& config) {
  return record.homes == config.hosts.size() && record.host_runs == host_runs_in(config);
}

// The page has the last run to which a host has objected for a note, and then the last for a copy.
job::Tried<> object_to_starting_over(Connection& connection, const JobRecord& record, const Order& order,
                                     Timeout timeout) {
  const auto& newest = order.archived.newest;
  const bool for_copy = !record.begun && newest && !job::descends_from(record, newest->manifest.record);
  if (!for_copy && (!has_had_no_job(record) || order.missing_work.empty())) return {};
  const Operation note{.offset = for_copy ? objection_for_copy : objection_for_note,
                       .data = job::bytes_of(std::uint64_t{record.run})};
  JOB_TRY(job::ask(connection, call::Modify{connection.layout().control_page(job::objection_page), note},
                   timeout));
  return {};
}

job::Tried<bool> others_see_a_copy(Connection& connection, const JobRecord& record, Timeout timeout) {
  return has_objection(connection, record, objection_for_copy, timeout);
}

job::Tried<> hear_objection(Connection& connection, const JobRecord& record, std::string& missing_work,
                            Timeout timeout) {
  if (!has_had_no_job(record) || !missing_work.empty()) return {};
  const auto objected = has_objection(connection, record, objection_for_note, timeout);
  JOB_TRY(objected);
  if (*objected) missing_work = work_is_elsewhere;
  return {};
}

job::Event job_start(const JobRecord& record, const Order& order, bool erasure_repeats) {
  // The block may have been loaded or written while the hosts gathered.
  const auto chosen = choose_start(record, order, Look::last);
  if (!chosen)
    return job::EndRun{record.run, 1, chosen.error().message, job::Stage{record.state, record.attempt}};
  const archive::Copy* copy = *chosen;
  const bool branches = copy != nullptr && !order.archived.newest;
  // What the job follows.
  JobRecord before = copy != nullptr && !branches ? copy->manifest.record : record;
  before.fresh = record.fresh && (copy == nullptr || branches);
  const bool continues = !before.fresh && !branches && continues_job(before, order);

  using Start = job::BeginJob::Start;
  std::random_device random;
  std::uniform_int_distribution<std::uint64_t> draw{1};
  job::BeginJob event{.revision = record.revision,
                      .start = record.fresh || copy != nullptr ? (order.blank ? Start::blank : Start::erase)
                               : accepts_loss(before, order)   ? Start::accept_loss
                               : order.resume                  ? Start::resume
                                                               : Start::in_turn,
                      .same_job = same_command(before.last_job, order) &&
                                  same_program(before.last_job, order) && same_surroundings(before, order),
                      .command = fmt::format("{}", fmt::join(order.command, " ")),
                      .surroundings = order.surroundings,
                      .run_id = draw(random) | 1,
                      .lineage = draw(random),
                      .branches = branches};
  event.job_id = continues ? before.job_id : event.run_id;
  if (continues && before.has_checkpoint && !has_leave(before, order)) event.build = before.build;
  event.build.take_up(event.run_id);
  event.resumes = order.resume;
  event.guarded = !accepts_loss(before, order);
  event.untouched = order.block_is_as_given_up;
  note_erasures(event, before, order, erasure_repeats);
  if (branches) {
    event.filling = {copy->number};
    event.origin = origin_of(order.archive);
  } else if (copy != nullptr) {
    event.filling = {copy->number, before.steps_before, before.legs};
    event.origin = before.origin;
    event.lineage = before.lineage;
    event.restores = before.restores && (continues || event.same_job);
  }
  return event;
}

}  // namespace fdsm::launch
