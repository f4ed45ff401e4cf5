#include "launch/going_on.h"

#include "launch/story.h"
#include "record/ancestry.h"

namespace fdsm::launch {
namespace {

using archive::Copy;
using job::JobRecord;
using Choice = Result<const Copy*>;

bool holds_work(const JobRecord& record) {
  return record.filling == 0 &&
         (record.has_checkpoint || record.last_job.finished || record.contents != job::Contents::whole);
}

/// It has no finished job's result, and nobody else has written here since.
bool holds_only_a_checkpoint(const JobRecord& record) {
  return (record.starts_from_checkpoint() || record.contents == job::Contents::at_checkpoint) &&
         !record.loading();
}

/// What a folder's checkpoint is to a copy's.
enum class Kinship : std::uint8_t {
  descendant,  ///< Or the same.
  ancestor,
  same_job,  ///< One job has gone on twice from some checkpoint, as when hosts were lost between two copies.
  stranger,
};

Kinship kinship(const JobRecord& folder, const Copy& newest) {
  const JobRecord& copy = newest.manifest.record;
  const bool one_job = folder.lineage == copy.lineage && folder.job_id == copy.job_id;
  // Inferred ancestry hides forks. Another job's copy then counts only if this folder has made or seen it.
  if (!one_job && job::has_inferred_ancestry(folder) && newest.number > folder.copy_seen &&
      folder.distance() != copy.distance() &&
      (folder.cluster != copy.cluster || folder.checkpoint < copy.checkpoint))
    return Kinship::stranger;
  if (job::descends_from(folder, copy)) return Kinship::descendant;
  if (job::descends_from(copy, folder)) return Kinship::ancestor;
  return one_job ? Kinship::same_job : Kinship::stranger;
}

Choice refuse_stranger(const Copy& newest, const JobRecord& record, const Order& order) {
  return fail(
      fmt::format("the archive {} holds another job's copies, up to step {} of `{}`{}. Give this job an "
                  "archive of its own",
                  order.archive.folder, newest.step, newest.manifest.record.command.get(),
                  holds_work(record) && !order.fresh
                      ? fmt::format(", which this folder's step {} of `{}` has not come from", record.step,
                                    record.command.get())
                      : ""));
}

Choice stay_with_folder(const JobRecord& record, const Order& order) {
  if (erases(record, order)) return nullptr;
  FDSM_TRY(check_may_build_on(record, order));
  // Another command may never restore, and is ended if it does.
  if (order.block_is_written && record.stake.kind == job::Stake::Kind::restores &&
      record.stake.command_digest == digest_of(order.command))
    return fail(job::why_not_restore(record));
  const auto& newest = order.archived.newest;
  const bool is_newest_copy = newest && job::have_same_checkpoint(record, newest->manifest.record);
  // A checkpoint that was loaded by hand is how work is carried over.
  const bool by_hand = job::is_outsiders(record.run_id);
  const bool same_job =
      record.last_job.command_digest == digest_of(order.command) && !record.last_job.finished;
  const std::string& later = same_job ? order.later_run : order.later_job;
  if (!later.empty() && holds_work(record) && !is_newest_copy && !by_hand) return fail(later);
  return nullptr;
}

Choice load(const Copy& copy, const JobRecord& record, const Order& order) {
  if (order.block_bytes != 0 && copy.manifest.used_bytes > order.block_bytes) {
    return fail(fmt::format("the copy of step {} needs a block of {}, and this cluster's has {}", copy.step,
                            format_size(copy.manifest.used_bytes), format_size(order.block_bytes)));
  }
  if ((order.block_is_written || (record.loading() && record.filling == 0)) && !holds_work(record) &&
      !order.fresh) {
    return fail(
        fmt::format("this cluster's block has been written outside any job, and the copy of step {} would "
                    "replace that. Give another --dir, or remove this one",
                    copy.step));
  }
  return &copy;
}

Choice go_on_from(const Copy& newest, const JobRecord& record, const Order& order) {
  if (erases(newest.manifest.record, order)) return refuse_stranger(newest, record, order);
  FDSM_TRY(check_may_build_on(newest.manifest.record, order, order.archive.folder));
  return load(newest, record, order);
}

Choice choose_between(const Copy& newest, const JobRecord& record, const Order& order) {
  const JobRecord& copy = newest.manifest.record;
  const Kinship kin = kinship(record, newest);
  if (kin == Kinship::stranger) return refuse_stranger(newest, record, order);
  if (kin == Kinship::descendant) {
    const bool finished_elsewhere =
        copy.job_id == record.job_id && copy.last_job.finished && !record.last_job.finished;
    if (finished_elsewhere) FDSM_TRY(check_may_build_on(copy, order, order.archive.folder));
    return stay_with_folder(record, order);
  }
  if (record.distance() > copy.distance()) {
    return fail(
        fmt::format("this folder is at step {} of `{}`, but the job has also gone on elsewhere from an "
                    "earlier step, to step {} "
                    "in the archive {}. To go on from the archive, give another --dir. To go on from the "
                    "folder, give another --archive",
                    record.step, record.command.get(), newest.step, order.archive.folder));
  }
  if (accepts_loss(record, order) || !holds_only_a_checkpoint(record)) {
    return fail(fmt::format(
        "the archive {} has gone on to step {} of `{}`. This folder is at step {}, and may hold "
        "results that are in no copy. To go on from the archive, give another --dir, or remove this one",
        order.archive.folder, newest.step, copy.command.get(), record.step));
  }
  if (!order.archived.doubt.empty())
    return fail(order.archived.doubt + ", and it has gone further than this folder");
  return go_on_from(newest, record, order);
}

Choice choose_beside(const Copy& newest, const JobRecord& record, const Order& order, Look look) {
  const JobRecord& copy = newest.manifest.record;
  if (order.archive.from && copy.origin != origin_of(order.archive))
    return refuse_stranger(newest, record, order);
  if (!holds_work(record)) return go_on_from(newest, record, order);
  if (record.lineage != copy.lineage || erases(record, order)) return refuse_stranger(newest, record, order);
  Choice choice = choose_between(newest, record, order);
  // The copy may yet turn out to be damaged.
  return !choice && look == Look::first && stay_with_folder(record, order) ? nullptr : choice;
}

/// No copy is in sight, which does not show that there is none.
Result<> check_none_is_hidden(const JobRecord& record, const Order& order) {
  const ArchiveFindings& found = order.archived;
  if (found.others_see_more && found.damage.empty()) {
    return fail(fmt::format(
        "other hosts see copies in the archive {}, and the first host sees none. Mount it on every host",
        order.archive.folder));
  }
  if (holds_work(record) && !erases(record, order)) return {};
  FDSM_TRY(found.in_reach);
  if (found.doubt.empty() || holds_work(record) || (!may_mean_to_go_on(order) && found.damage.empty()))
    return {};
  return fail(found.doubt +
              ", and these hosts have no work to go on with. To start over, give another --archive");
}

/// An earlier start's --fresh has erased what it was given for, here or elsewhere.
Result<> check_fresh_is_unspent(const JobRecord& record, const Order& order) {
  if (!erases(record, order) || record.erasures.batch_job == order.batch_job.id || has_had_no_job(record))
    return {};
  if (order.batch_job.has_run_here && holds_work(record)) {
    return fail(
        "another submission or run has used this folder since this batch job's last start, and --fresh would "
        "erase "
        "its work. Submit this one anew, with a --dir of its own");
  }
  return order.missing_work.empty() ? Result<>{} : fail(order.missing_work);
}

}  // namespace

Choice choose_start(const JobRecord& record, const Order& order, Look look) {
  const ArchiveFindings& found = order.archived;
  if (!found.rival.empty()) return fail(found.rival);
  FDSM_TRY(check_fresh_is_unspent(record, order));
  if (found.newest) return choose_beside(*found.newest, record, order, look);
  FDSM_TRY(check_none_is_hidden(record, order));
  // Until then a host objects instead. Were it to leave, hosts that know less would start without it.
  if (look == Look::last && has_had_no_job(record) && !order.missing_work.empty())
    return fail(order.missing_work);
  if (!order.archive.from) return stay_with_folder(record, order);
  if (!holds_work(record) || erases(record, order)) {
    FDSM_TRY(found.origin);
    return load(*found.origin, record, order);
  }
  if (record.origin == origin_of(order.archive)) return stay_with_folder(record, order);
  return fail(
      fmt::format("--from starts a new folder, and this one holds step {} of `{}`. Give another --dir, or "
                  "add --fresh to erase it",
                  record.step, record.command.get()));
}

bool must_look_for_later_writes(const JobRecord& record, const Order& order) {
  return record.stake && !record.held() && !record.watched() && !accepts_loss(record, order);
}

std::string archives_refusal(const Order& order) {
  if (!order.archived.newest) return "";
  const Choice choice = choose_beside(*order.archived.newest, {}, order, Look::first);
  return choice ? "" : choice.error().message;
}

bool has_loaded_a_result(const JobRecord& record, const Order& order) {
  const auto& newest = order.archived.newest;
  return record.attempts == 0 && record.filling == 0 && record.at_start && !record.restores && order.resume &&
         newest && newest->manifest.record.last_job.finished &&
         job::have_same_checkpoint(record, newest->manifest.record);
}

bool can_go_on_from_archive(const Order& order) {
  return order.archived.newest && archives_refusal(order).empty();
}

bool may_mean_to_go_on(const Order& order) {
  return order.continues || order.resume || order.batch_job.requeues != 0;
}

std::uint64_t origin_of(const ArchiveOptions& options) {
  return options.from ? digest_of({options.source, std::to_string(*options.from)}) : 0;
}

}  // namespace fdsm::launch
