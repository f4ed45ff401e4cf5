#include "launch/order.h"

#include <xxhash.h>

#include <random>

#include "launch/cluster/site.h"
#include "launch/story.h"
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

bool has_had_no_job(const JobRecord& record) { return record.last_job.ranks == 0 && !record.has_checkpoint; }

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
  return in_same_batch_job(record, order) && record.erasures.requeues < order.batch_job.requeues;
}

bool follows_erasure(const JobRecord& record, const Order& order) {
  return record.fresh && in_same_batch_job(record, order) && !first_since_requeue(record, order);
}

void note_erasures(job::BeginJob& event, const JobRecord& record, const Order& order, bool repeats) {
  job::Erasures& erasures = event.erasures = record.erasures;
  event.erased_for = record.erased_for;
  if (record.fresh) {
    const bool another = follows_erasure(record, order);
    // A script that was requeued may give its one --fresh again, but that did not begin the earlier run.
    const bool other_run =
        another || (in_same_batch_job(record, order) && (erasures.count == 0 || is_series(record)));
    const bool twice = other_run && (repeats || (record.erased_for & ~erased_twice) == erasure_mark(order));
    erasures = {.batch_job = order.batch_job.id, .count = another ? erasures.count + 1 : 1};
    event.erased_for = erasure_mark(order) | (twice ? erased_twice : 0);
  } else if (!in_same_batch_job(record, order) &&
             (order.batch_job.id != 0 || !asks_to_continue(record, order))) {
    // A batch job's first run counts among its runs, though it erases nothing.
    erasures = {.batch_job = order.batch_job.id};
    event.erased_for = erasure_mark(order);
  } else if (in_same_batch_job(record, order) &&
             (record.last_job.finished || !same_command(record.last_job, order))) {
    // So does one that carries on from another.
    event.erased_for |= erased_twice;
  }
  if (order.batch_job.id != 0 && erasures.batch_job == order.batch_job.id)
    erasures.requeues = order.batch_job.requeues;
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
  const auto digest = digest_of({order.step, std::to_string(order.surroundings), order.strict ? "strict" : "",
                                 std::to_string(order.max_lost.count())});
  return static_cast<std::uint32_t>(digest) | 1;
}

bool is_same_run(const JobRecord& record, const Order& order) {
  return is_same_job(record, order) && record.terms == terms_of(order);
}

bool asks_to_continue(const JobRecord& record, const Order& order) {
  return order.continues || order.resume || first_since_requeue(record, order);
}

bool erases(const JobRecord& record, const Order& order) {
  // A script that makes several runs erases each once it has finished. One that makes a single run does not.
  const bool only_run =
      record.erasures.count == 1 && same_command(record.last_job, order) && same_surroundings(record, order);
  const bool spent = first_since_requeue(record, order) && record.restores && record.has_checkpoint &&
                     record.filling == 0 && (!record.last_job.finished || only_run);
  return order.fresh && !spent;
}

Result<> check_may_follow(const JobRecord& record, const Order& order) {
  const job::LastJob& last = record.last_job;
  const auto copy = copy_to_start_from(record, order);
  FDSM_TRY(copy);
  if (*copy != nullptr || erases(record, order)) return {};
  if (const std::string_view why = why_not(BlockUse::job, record.block.now); !why.empty())
    return fail(std::string{why});
  if (record.contents == Contents::overwritten && !order.accept_loss &&
      !(same_command(last, order) && same_program(last, order))) {
    return fail(
        fmt::format("`{}` has written to the block of an unfinished job without calling fdsm_restore, and a "
                    "restore would undo "
                    "that. Keep the block as it stands with `fdsm dump --accept-loss`, or go back with `fdsm "
                    "dump --restore`",
                    record.command.get()));
  }
  const std::string job = fmt::format("{} of `{}`", counted(last.ranks, "rank"), record.command.get());
  if (record.contents == Contents::kept && !order.accept_loss) {
    return fail(fmt::format(
        "the block was changed by {}, which never called fdsm_restore, so nothing would undo that. Others "
        "may "
        "have written too. To go back to its checkpoint at step {}, run `fdsm dump --restore` and then give "
        "--resume. Add --accept-loss to keep the block as it stands, or --fresh to erase it",
        job, record.step));
  }
  if (last.ranks == 0 || order.resume) return {};
  const std::string choice =
      order.fresh
          ? "This batch job did that work before it was requeued, so its --fresh erases nothing. Submit it "
            "anew to erase the block, or give --resume in place of --fresh to carry on from it"
          : fmt::format("Add --resume to carry on from its {}, or --fresh to erase it",
                        stays_as_left(record)   ? "block as it stands"
                        : record.has_checkpoint ? fmt::format("checkpoint at step {}", record.step)
                                                : "block");
  // What it may do from its archive, it may do from a folder, which could yet turn out to have lost pages.
  const bool any_ranks = can_go_on_from_archive(order) && last.command_digest == digest_of(order.command);
  if (!same_command(last, order) && !any_ranks)
    return fail(fmt::format("this cluster holds another job: {}. {}", job, choice));
  if (!same_program(last, order))
    return fail(fmt::format("the program has changed since this cluster ran {}. {}", job, choice));
  if (last.finished) return fail(fmt::format("this cluster's job has finished: {}. {}", job, choice));
  if (record.surroundings == 0) {
    return fail(
        fmt::format("an earlier version of fdsm ran {}, and did not record whether others have written to "
                    "the block since. A restore would undo that. {}",
                    job, choice));
  }
  if (!same_surroundings(record, order)) {
    return fail(fmt::format(
        "the working folder or the index in a job array has changed since this cluster ran {}. {}", job,
        choice));
  }
  // A requeued script begins at its first line, whose --continue does not mean a later line's run.
  const bool requeued = !order.fresh && first_since_requeue(record, order);
  if (((order.fresh || requeued) && is_series(record)) || (requeued && record.erasures.count > 1))
    return fail(fmt::format("this cluster holds one of several runs of {}, and this may be another. {}", job,
                            choice));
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
    return fail(
        fmt::format("this cluster's job has stopped at step {}. Add --continue to go on from there with the "
                    "same inputs, or --fresh to erase it. It is {}",
                    record.step, job));
  }
  return {};
}

std::string describe_start(const JobRecord& record, const Order& order) {
  if (const archive::Copy* copy = copy_to_start_from(record, order).value_or(nullptr)) {
    return fmt::format("resuming from the checkpoint of step {}, in the archive {}{}", copy->step,
                       copy->folder.parent_path().string(),
                       order.archive.folder.empty() ? ". This job makes no copies; see --from-archive" : "");
  }
  if (record.fresh) return "";
  if (record.erasing())
    return "an earlier --fresh had begun to erase the block, so the job starts on an empty one";
  if (record.has_checkpoint && (order.accept_loss || stays_as_left(record))) {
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
  return {.last_run = record.run,
          .gathers_again = record.active(),
          .cluster = config.id,
          .command_digest = digest_of(order.command),
          .program_digest = order.program_digest,
          .terms = terms_of(order),
          .ranks = order.ranks,
          .homes = static_cast<std::uint32_t>(config.hosts.size()),
          .host_runs = host_runs_in(config),
          .launchers = job::set_of(working_hosts(config)),
          .usable = usable,
          .fresh = erases(record, order),
          .strict = order.strict,
          .max_lost = order.max_lost};
}

bool has_same_hosts(const JobRecord& record, const ClusterConfig& config) {
  return record.homes == config.hosts.size() && record.host_runs == host_runs_in(config);
}

// The page has the last run to which a host has objected.
job::Tried<> object_to_starting_over(Connection& connection, const JobRecord& record, const Order& order,
                                     Timeout timeout) {
  if (!has_had_no_job(record) || order.missing_work.empty()) return {};
  const PageId page = connection.layout().control_page(job::objection_page);
  JOB_TRY(
      job::ask(connection, call::Modify{page, {.data = job::bytes_of(std::uint64_t{record.run})}}, timeout));
  return {};
}

job::Tried<> hear_objection(Connection& connection, const JobRecord& record, std::string& missing_work,
                            Timeout timeout) {
  if (!has_had_no_job(record) || !missing_work.empty()) return {};
  const auto last = job::ask(
      connection, call::Wait{.page = connection.layout().control_page(job::objection_page)}, timeout);
  JOB_TRY(last);
  if (last->value == record.run) missing_work = work_is_elsewhere;
  return {};
}

job::Event job_start(const JobRecord& record, const Order& order, bool erasure_repeats) {
  // The block may have been loaded or written while the hosts gathered.
  Result<> allowed = check_may_follow(record, order);
  const job::LastJob& last = record.last_job;
  const archive::Copy* copy = copy_to_start_from(record, order).value_or(nullptr);
  if (allowed && copy == nullptr && has_had_no_job(record) && !order.missing_work.empty())
    allowed = fail(order.missing_work);
  if (!allowed)
    return job::EndRun{record.run, 1, allowed.error().message, job::Stage{record.state, record.attempt}};
  using Start = job::BeginJob::Start;
  job::BeginJob event{
      .revision = record.revision,
      .start = record.fresh        ? (order.blank ? Start::blank : Start::erase)
               : order.accept_loss ? Start::accept_loss
               : order.resume      ? Start::resume
                                   : Start::in_turn,
      .same_job = same_command(last, order) && same_program(last, order) && same_surroundings(record, order),
      .command = fmt::format("{}", fmt::join(order.command, " ")),
      .surroundings = order.surroundings};
  note_erasures(event, record, order, erasure_repeats);
  std::random_device random;
  event.lineage = std::uniform_int_distribution<std::uint64_t>{1}(random);
  event.job_id = event.run_id = std::uniform_int_distribution<std::uint64_t>{}(random) | 1;
  if (copy == nullptr) return event;
  event.start = order.blank ? Start::blank : Start::erase;
  event.filling = {copy->number, copy->manifest.steps_before};
  event.branches = !order.archived.newest;
  event.origin = event.branches ? origin_of(order.archive) : copy->manifest.origin;
  if (!event.branches) event.lineage = copy->manifest.lineage;
  return event;
}

}  // namespace fdsm::launch
