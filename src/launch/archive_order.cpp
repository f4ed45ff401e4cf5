#include "launch/archive_order.h"

#include "launch/order.h"
#include "launch/story.h"

namespace fdsm::launch {
namespace {

using archive::Copy;

Result<Copy> find_origin(const ArchiveOptions& options) {
  auto copies = archive::copies_in(options.source);
  FDSM_TRY(copies);
  std::string trouble = fmt::format("the archive {} has no copy of step {}; `fdsm archive` lists them",
                                    options.source, options.from.value_or(0));
  for (Copy& copy : *copies) {
    if (copy.step != options.from) continue;
    const Result<> whole = copy.inspect();
    if (whole) return copy;
    trouble = copy.describe(whole.error());
  }
  return fail(trouble);
}

bool holds_work(const job::JobRecord& record) {
  return record.filling == 0 &&
         (record.has_checkpoint || record.last_job.finished || record.contents != job::Contents::whole);
}

bool is_requeue_of(const Copy& copy, const Order& order) {
  return order.batch_job.requeues != 0 && order.batch_job.id == copy.manifest.batch_job;
}

/// The work has gone on elsewhere, or the folder is from a backup.
bool is_from_elsewhere(const Copy& copy, const job::JobRecord& record) {
  return record.cluster != copy.manifest.cluster || record.checkpoint < copy.manifest.checkpoint;
}

bool is_behind(const job::JobRecord& record, const Copy& copy) {
  return is_from_elsewhere(copy, record) && record.distance() < copy.manifest.distance();
}

/// Another job has carried on from an earlier checkpoint than the folder's.
bool has_forked(const job::JobRecord& record, const Copy& copy) {
  const archive::JobName& job = copy.manifest.job;
  return copy.number > record.copy_seen && is_from_elsewhere(copy, record) && !is_behind(record, copy) &&
         (job.command_digest != record.last_job.command_digest ||
          job.program_digest != record.last_job.program_digest);
}

/// It has no finished job's result, and nobody else has written here since.
bool holds_only_a_checkpoint(const job::JobRecord& record) {
  return (record.starts_from_checkpoint() || record.contents == job::Contents::at_checkpoint) &&
         !record.loading();
}

Result<const Copy*> if_it_fits(const Copy& copy, const Order& order) {
  if (order.block_bytes == 0 || copy.manifest.used_bytes <= order.block_bytes) return &copy;
  return fail(fmt::format("the copy of step {} needs a block of {}, and this cluster's has {}", copy.step,
                          format_size(copy.manifest.used_bytes), format_size(order.block_bytes)));
}

Result<const Copy*> choose_beside(const Copy& newest, const job::JobRecord& record, const Order& order) {
  const bool stranger = holds_work(record) ? record.lineage != newest.manifest.lineage ||
                                                 erases(record, order) || has_forked(record, newest)
                                           : order.fresh && !is_requeue_of(newest, order);
  if (stranger || (order.archive.from && newest.manifest.origin != origin_of(order.archive))) {
    return fail(
        fmt::format("the archive {} holds another job's copies, up to step {} of `{}`. Give this job an "
                    "archive of its own",
                    order.archive.folder, newest.step, newest.manifest.command));
  }
  if (holds_work(record) && !is_behind(record, newest)) return nullptr;
  if (holds_work(record) && (order.accept_loss || !holds_only_a_checkpoint(record))) {
    return fail(fmt::format(
        "the archive {} has gone on to step {} of `{}`. This folder is at step {}, and may hold "
        "results that are in no copy. To go on from the archive, give another --dir, or remove this one",
        order.archive.folder, newest.step, newest.manifest.command, record.step));
  }
  return check_may_load(newest, order).and_then([&] { return if_it_fits(newest, order); });
}

}  // namespace

ArchiveFindings look_into(const ArchiveOptions& options, std::uint64_t verify_after,
                          const std::function<void()>& progress) {
  ArchiveFindings found;
  if (options.from) found.origin = find_origin(options);
  if (options.folder.empty()) return found;
  const auto copies = archive::copies_in(options.folder);
  if (!copies) found.doubt = copies.error().message;
  for (Copy copy : copies.value_or(std::vector<Copy>{})) {
    Result<> whole = copy.inspect();
    if (whole && copy.manifest.distance() > verify_after)
      whole = copy.verify([&](std::uint64_t) { progress(); });
    if (whole) return found.newest = std::move(copy), found;
    found.damage.push_back(copy.describe(whole.error()));
    found.doubt = fmt::format("no copy in the archive {} can be loaded", options.folder);
  }
  return found;
}

Result<> check_may_load(const Copy& copy, const Order& order) {
  if (order.resume) return {};
  const std::string holds = fmt::format("the archive {} holds step {} of `{}`", order.archive.folder,
                                        copy.step, copy.manifest.command);
  const archive::JobName& job = copy.manifest.job;
  const std::string_view change = job.command_digest != digest_of(order.command) ? "command"
                                  : job.program_digest != order.program_digest   ? "build of the program"
                                  : job.surroundings != order.surroundings
                                      ? "working folder, or index in a job array"
                                      : "";
  if (!change.empty()) {
    return fail(
        fmt::format("{}, and this job has another {}. Add --resume to carry on from there, or give it an "
                    "archive of its own",
                    holds, change));
  }
  if (!job.restores)
    return fail(holds +
                ", which never called fdsm_restore. Add --resume to start on that block all the same");
  if (order.continues || is_requeue_of(copy, order)) return {};
  return fail(holds + ". Add --continue to go on from there, or give this job an archive of its own");
}

bool can_go_on_from_archive(const Order& order) {
  return order.archived.newest && check_may_load(*order.archived.newest, order);
}

Result<const Copy*> copy_to_start_from(const job::JobRecord& record, const Order& order) {
  const ArchiveFindings& found = order.archived;
  if (!found.rival.empty()) return fail(found.rival);
  if (found.newest) return choose_beside(*found.newest, record, order);
  if (!found.doubt.empty() && !holds_work(record) &&
      (order.continues || order.resume || order.batch_job.requeues != 0 || !found.damage.empty()))
    return fail(found.doubt +
                ", and these hosts have no work to go on with. To start over, give another --archive");
  const bool keeps_work = holds_work(record) && !erases(record, order);
  if (order.archive.from && !keeps_work) {
    FDSM_TRY(found.origin);
    return if_it_fits(*found.origin, order);
  }
  if (order.archive.from && record.origin != origin_of(order.archive)) {
    return fail(
        fmt::format("--from starts a new folder, and this one holds step {} of `{}`. Give another --dir, or "
                    "add --fresh to erase it",
                    record.step, record.command.get()));
  }
  if (record.filling != 0 && !order.fresh) {
    return fail(
        "a load from an archive was cut short here. Give its `fdsm run --archive` again, or --fresh to erase "
        "the block");
  }
  return nullptr;
}

std::uint64_t origin_of(const ArchiveOptions& options) {
  return options.from ? digest_of({options.source, std::to_string(*options.from)}) : 0;
}

}  // namespace fdsm::launch
