#include "cli/data.h"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>

#include "arrays/connected.h"
#include "cli/local_node.h"
#include "config/config.h"
#include "dump/later_writes.h"
#include "job/loading.h"
#include "job/participant.h"
#include "job/presence.h"

namespace fdsm::cli {

void DataOptions::add_to(CLI::App& command, const std::string& file_help) {
  command.add_option("FILE", file, file_help)->required();
  add_dir(command, dir);
  static const std::map<std::string, Format> formats{
      {"image", Format::image}, {"npy", Format::npy}, {"raw", Format::raw}};
  command
      .add_option_function<std::string>(
          "--format", [this](const std::string& name) { chosen_format = formats.at(name); },
          "By default npy if FILE ends in .npy, raw for an array, and image (with names) for the block")
      ->check(CLI::IsMember(formats));
  auto* restoring = command.add_flag("--restore", restore,
                                     "First put the block back to its last checkpoint, undoing later writes");
  command.add_flag("--as-is", as_is, "Take the block as it stands, even in the middle of a step")
      ->excludes(restoring);
  command
      .add_flag_callback(
          "--accept-loss", [this] { accept_loss = as_is = true; },
          "As --as-is, and give up an unfinished job")
      ->excludes(restoring);
  add_duration(command, "--timeout", timeout,
               "How long to wait for pages that are out of reach; 0 is for ever");
  command.add_flag("-q,--quiet", quiet, "Print only errors");
}

Result<Format> DataOptions::format(bool name_must_fit) const {
  static constexpr auto foreign = std::to_array<std::string_view>(
      {".nc",   ".nc4",   ".cdf", ".netcdf", ".h5",   ".hdf",  ".hdf5",    ".he5", ".grb",
       ".grib", ".grib2", ".npz", ".zarr",   ".mat",  ".fits", ".vtk",     ".tif", ".tiff",
       ".png",  ".csv",   ".tsv", ".txt",    ".json", ".xlsx", ".parquet", ".pkl", ".gz",
       ".tgz",  ".bz2",   ".xz",  ".zst",    ".lz4",  ".zip",  ".tar"});
  const std::string ending = boost::to_lower_copy(std::filesystem::path{file}.extension().string());
  if (name_must_fit && !chosen_format && std::ranges::count(foreign, ending) != 0) {
    return fail(fmt::format(
        "fdsm neither reads nor writes {} files. Use a .npy file with --array, and convert it with NumPy; or "
        "keep this name, and give --format npy, raw or image",
        ending));
  }
  const Format usual = ending == ".npy" ? Format::npy : array ? Format::raw : Format::image;
  const Format format = chosen_format.value_or(usual);
  if (format == Format::npy && !array) return fail("a .npy file holds one array; name it with --array");
  if (format == Format::image && array) return fail("an image holds the whole block; leave out --array");
  return format;
}

Result<DataSession> DataSession::open(const DataOptions& options) {
  const ClusterFolder folder{options.dir};
  const auto config = load_cluster(folder);
  FDSM_TRY(config);
  auto connection = attach_locally(folder, *config);
  FDSM_TRY(connection);
  DataSession session;
  session.connection_ = std::move(*connection);
  session.timeout_ = std::chrono::ceil<Timeout>(options.timeout);
  return session;
}

arrays::Directory DataSession::directory() const { return arrays::directory_behind(*connection_, timeout_); }

Result<job::JobRecord> DataSession::job() const {
  auto record = job::current_job(*connection_, timeout_);
  if (!record) return fail(fmt::format("cannot read the job record: {}; see `fdsm status`", last_error()));
  return *record;
}

Result<std::vector<arrays::Array>> DataSession::lasting_names(const job::JobRecord& record,
                                                              bool goes_back) const {
  using Names = job::Load::Names;
  const Names names = record.loading() ? record.load.names : Names::kept;
  if (goes_back && names == Names::set_aside)
    return in_words(directory().list_aside(record.load.names_before));
  auto all = in_words(directory().list());
  FDSM_TRY(all);
  if (record.erasing()) all->clear();
  if (names != Names::kept) all->resize(std::min<std::size_t>(all->size(), record.load.names_left()));
  return all;
}

Result<job::JobRecord> DataSession::go_back(const job::JobRecord& record) const {
  const auto mend_names = [this](const job::Load& load) {
    const bool aside = load.names == job::Load::Names::set_aside;
    return (aside ? directory().take_back(load.names_before) : directory().clear(load.names_before))
        .map_error(
            [](const arrays::Refusal& refusal) { return static_cast<Outcome>(arrays::report(refusal)); });
  };
  if (record.loading()) return in_words(job::undo_load(*connection_, timeout_, mend_names));
  if (!record.has_checkpoint) return fail("there is no checkpoint to go back to");
  FDSM_TRY(in_words(job::Participant{*connection_}.restore(timeout_, record.milestones())));
  auto after = job();
  if (after && (after->attempt != record.attempt || after->checkpoint != record.checkpoint ||
                !why_not(BlockUse::copy, after->block.now).empty())) {
    return fail("another command began to change the block as soon as it was restored; try again");
  }
  return after;
}

namespace {

constexpr std::chrono::seconds time_for_note{10};

Result<> check_may_copy(const job::JobRecord& record, const DataOptions& options) {
  if (record.filling != 0 && !options.as_is)
    return fail("a load from an archive was cut short here; give its `fdsm run --archive` again");
  if (const std::string_view why = why_not(BlockUse::copy, record.block.now); !why.empty() && !options.as_is)
    return fail(std::string{why});
  return {};
}

}  // namespace

Result<job::JobRecord> DataSession::settle(const DataOptions& options, const job::JobRecord& found) const {
  Result<job::JobRecord> record = found;
  if (options.restore && record->loading()) {
    FDSM_TRY(in_words(job::take_load_lock(*connection_, timeout_)));
    auto back = job().and_then([&](const job::JobRecord& now) { return go_back(now); });
    FDSM_TRY(in_words(job::release_load_lock(*connection_, timeout_)));
    return back;
  }
  FDSM_TRY(check_may_copy(*record, options));
  if (options.restore) return go_back(*record);
  if (options.accept_loss) {
    // A dump of one array needs no other shard. Without the note, --resume errs on the side of refusing.
    if ((record->held() || record->contents == job::Contents::kept) && !record->active())
      (void)dump::note_block_as_left({*connection_, std::min<Timeout>(timeout_, time_for_note)},
                                     record->checkpoint);
    FDSM_TRY(record = in_words(job::change_record(*connection_, *record, job::AcceptLoss{}, timeout_)));
    if (record->active()) return fail("a job is running, and cannot be given up");
  }
  if (record->block.now == Block::restoring)
    FDSM_TRY(record = in_words(job::finish_restore(*connection_, *record, timeout_)));
  // A load may have begun as soon as the restore ended.
  FDSM_TRY(check_may_copy(*record, options));
  FDSM_TRY(check_not_mid_step(*record, options));
  return record;
}

Result<> check_not_mid_step(const job::JobRecord& record, const DataOptions& options) {
  if (!options.as_is && record.half_done()) {
    return fail(
        fmt::format("the last job did not finish, so the block may hold a half-done step. Pass --restore to "
                    "go back to its checkpoint at step {}, as the job itself would, or --as-is",
                    record.step));
  }
  return {};
}

}  // namespace fdsm::cli
