// fdsm dump
#include "arrays/stamp.h"
#include "cli/data.h"
#include "cli/health.h"
#include "cli/lost_shards.h"
#include "cli/own_files.h"
#include "cli/progress.h"
#include "dump/image.h"
#include "dump/npy.h"
#include "dump/step.h"
#include "dump/tiled.h"
#include "dump/versions.h"
#include "job/dead_holders.h"
#include "job/pin.h"
#include "system/files.h"

namespace fdsm::cli {
namespace {

/// A try is void if a job starts, or what it reads is written or rearranged meanwhile.
constexpr int most_tries = 5;

/// One file of a dump. There are several only if each has an array.
struct DumpTarget {
  std::string file;
  std::optional<std::string> array;
  Format format{};
  // Once it is written.
  std::uint64_t size = 0;
  std::string outcome{};
};

class Dump {
 public:
  Dump(DataOptions options, std::vector<DumpTarget> targets, const DataSession& session)
      : options_(std::move(options)), targets_(std::move(targets)), session_(session) {}

  /// Before the first try.
  Result<> note_record() {
    return session_.job().map([&](const job::JobRecord& record) { first_ = record; });
  }

  /// False if the try was void. The files are then as they were.
  Result<bool> try_once() {
    std::vector<dump::OutputFile> files;
    for (const DumpTarget& target : targets_) {
      FDSM_TRY(array_once_settled(target));
      auto file = dump::OutputFile::create(target.file);
      FDSM_TRY(file);
      files.push_back(std::move(*file));
    }
    const auto pin = pin_running_job();
    FDSM_TRY(pin);
    const auto found = session_.job();
    FDSM_TRY(found);
    // The options were meant for the block as the command found it, and not for the result of a later job.
    if (found->last_job.finished && (first_.active() || found->attempt != first_.attempt)) spend_options();
    const auto before = *pin ? found : session_.settle(options_, *found);
    FDSM_TRY(before);

    step_ = *pin               ? std::optional{(*pin)->step}
            : options_.restore ? std::optional{before->step}
                               : std::nullopt;
    if (!*pin) spend_options();
    if (*pin) pinned_changes_ = (*pin)->changes;
    const bool restored = !*pin && step_;
    const auto stamp = in_words(arrays::Stamp::read(session_.cluster()));
    FDSM_TRY(stamp);
    const auto written = *pin || options_.as_is
                             ? write_all(files, *pin ? (*pin)->pin : Pin{}, *before).map([] { return true; })
                             : write_one_moment(files, *before);
    auto stood_still = *pin ? in_words(job::unpin(session_.connection(), **pin, session_.cluster().timeout))
                            : no_job_since(*before, *stamp, restored);
    for (const DumpTarget& target : targets_) {
      if (!*pin && stood_still && *stood_still) stood_still = same_cuts_since(target, *stamp);
    }
    if (stood_still && !*stood_still) return false;
    FDSM_TRY(written);
    FDSM_TRY(stood_still);
    if (!*written) return false;
    for (std::size_t index = 0; index < files.size(); ++index) {
      const DumpTarget& target = targets_[index];
      FDSM_TRY(files[index].commit(target.size));
      say(fmt::format("wrote {}: {}{}", target.file, target.outcome, describe_step(target, *before)));
    }
    return true;
  }

  /// Deals with a cluster that has lost shards or pages. False if that makes no difference to this dump.
  Result<bool> try_despite_loss() {
    const ClusterFolder folder{options_.dir};
    const auto config = load_cluster(folder);
    FDSM_TRY(config);
    const auto forgotten = std::ranges::count(config->hosts, true, &HostConfig::lost);
    if (!options_.salvage && static_cast<std::size_t>(forgotten) <= keeper_count - quorum) return false;
    const auto health = survey(folder, *config, {});
    FDSM_TRY(health);
    if (health->lost.empty() && health->copyless.empty()) return false;
    for (const DumpTarget& target : targets_) {
      if (auto salvaged = try_despite_loss(target, *health, *config); salvaged != false) return salvaged;
    }
    return false;
  }

  void say(std::string_view words) const {
    if (!options_.quiet) fmt::print(stderr, "{}\n", words);
  }

 private:
  Result<bool> try_despite_loss(const DumpTarget& target, const Health& health, const ClusterConfig& config) {
    if (names_are_lost(health) && target.array)
      return fail(
          "the arrays' names were lost with three keepers; --salvage without --array copies the bytes that "
          "are left");
    if (names_are_lost(health) && options_.restore)
      return fail("the block cannot be restored, as the job record was lost with three keepers");

    const auto array = options_.restore ? array_once_settled(target) : chosen_array(target);
    FDSM_TRY(array);
    const std::string header = header_of(target, *array);
    const dump::Extent extent = extent_of(*array, header);
    const auto [first, end] = *array ? (*array)->bounds() : std::pair{extent.in_block, extent.bytes};
    auto lost = lost_ranges(health, config, {first, end});
    const char* const cause = lost.empty() ? "have no good copy" : "went with three forgotten keepers";
    if (options_.salvage) {
      std::ranges::copy(unreadable_ranges(session_.cluster(), {first, end}), std::back_inserter(lost));
      std::ranges::sort(lost, {}, &ByteRange::begin);
    }
    if (lost.empty()) return false;
    if (targets_.size() > 1)
      return fail(fmt::format("{} {}; dump the arrays one at a time", describe(lost), cause));
    if (*array && (*array)->tiled()) {
      return fail(
          fmt::format("{} {}, and the array is tiled. --salvage --format raw, "
                      "without --array, copies the rest of the block",
                      describe(lost), cause));
    }
    if (!options_.salvage || target.format == Format::image) {
      return fail(fmt::format("{} {}. --salvage, with --format raw or --array, copies the rest",
                              describe(lost), cause));
    }
    auto file = dump::OutputFile::create(target.file);
    FDSM_TRY(file);
    if (options_.restore)
      FDSM_TRY(
          session_.job().and_then([&](const job::JobRecord& now) { return session_.settle(options_, now); }));
    if (options_.accept_loss) FDSM_TRY(settle_without_record());
    FDSM_TRY(file->write(0, std::as_bytes(std::span{header})));
    Progress progress{"dumping", extent.bytes, options_.quiet};
    FDSM_TRY(salvage(session_.cluster(), *file, extent, lost, std::ref(progress)));
    FDSM_TRY(file->commit(extent.in_file + extent.bytes));
    say(fmt::format("wrote {}: {}", target.file, progress.outcome()));
    fmt::print(stderr, "{} has bytes of 0xff in place of {}\n", target.file, describe(lost));
    return true;
  }

  void spend_options() { options_.restore = options_.accept_loss = false; }

  /// Lifts the refusal of Rewind::attempt. The job record may be gone, so the nodes are told directly.
  Result<> settle_without_record() const {
    std::optional<Era> era = session_.connection().era();
    if (!era) return fail(last_error());
    era->settled = std::max({era->settled, era->lender, era->ended});
    if (session_.connection().raise_era(*era) != Outcome::ok) return fail(last_error());
    return {};
  }

  Result<std::optional<arrays::Premises>> chosen_array(const DumpTarget& target) const {
    if (!target.array) return std::nullopt;
    return in_words(session_.directory().list()).and_then([&](const auto& all) {
      return chosen_among(target, all);
    });
  }

  static Result<std::optional<arrays::Premises>> chosen_among(const DumpTarget& target,
                                                              const std::vector<arrays::Array>& all) {
    const auto array = arrays::Premises::find(target.array.value_or(""), all);
    if (!array) return fail(array.error().cause + "; see `fdsm arrays`");
    return *array;
  }

  /// Before anything is changed. Going back from a load brings back the names as they were.
  Result<std::optional<arrays::Premises>> array_once_settled(const DumpTarget& target) const {
    if (!target.array) return std::nullopt;
    const auto record = session_.job();
    FDSM_TRY(record);
    const auto all = options_.restore && record->loading()
                         ? session_.lasting_names(*record, /*goes_back=*/true)
                         : in_words(session_.directory().list());
    FDSM_TRY(all);
    return chosen_among(target, *all);
  }

  [[nodiscard]] static std::string header_of(const DumpTarget& target,
                                             const std::optional<arrays::Premises>& array) {
    return array && target.format == Format::npy ? dump::npy_header(array->array()) : "";
  }

  [[nodiscard]] dump::Extent extent_of(const std::optional<arrays::Premises>& array,
                                       std::string_view header) const {
    return array ? dump::Extent{array->array().offset, header.size(), array->array().bytes}
                 : dump::Extent{.bytes = session_.block_bytes()};
  }

  Result<std::optional<job::Pinned>> pin_running_job() const {
    const auto record = session_.job();
    FDSM_TRY(record);
    if (options_.as_is || !record->active()) return std::nullopt;
    if (!record->restores || !record->has_checkpoint) say("waiting for the running job's next checkpoint");
    return in_words(job::pin(session_.connection(), session_.cluster().timeout, [this] {
      say("waiting for another dump of the running job, which may be paused");
    }));
  }

  /// Nor a restore or a load. A checkpoint changes no byte, but the one that we have `restored` is then not
  /// the last.
  Result<bool> no_job_since(const job::JobRecord& before, const arrays::Stamp& stamp, bool restored) const {
    if (options_.as_is && !step_) return true;
    const auto now = session_.job();
    FDSM_TRY(now);
    if (nothing_ran(before, *now)) return true;
    if (restored || now->active() || now->attempt != before.attempt || now->restore != before.restore)
      return false;
    return in_words(arrays::Stamp::read(session_.cluster())).map([&](const arrays::Stamp& later) {
      return !stamp.replacing() && !later.replacing() && !now->loading() && later.loads == stamp.loads;
    });
  }

  /// A process outside any job may rearrange tiles too.
  Result<bool> same_cuts_since(const DumpTarget& target, const arrays::Stamp& before) const {
    const auto array = chosen_array(target);
    FDSM_TRY(array);
    if (*array ? !(*array)->tiled() : options_.as_is) return true;
    return in_words(arrays::Stamp::read(session_.cluster())).map([&](const arrays::Stamp& now) {
      return now.same_cuts(before);
    });
  }

  [[nodiscard]] std::string describe_step(const DumpTarget& target, const job::JobRecord& record) const {
    if (step_) return record.has_checkpoint ? fmt::format(", the checkpoint at step {}", *step_) : "";
    if (target.format != Format::image) return "";
    return fmt::format(
        ". The block has been written since its checkpoint at step {}, so the image has no step, and `fdsm "
        "load` will need --step",
        record.step);
  }

  /// False if a program has written meanwhile.
  Result<bool> write_one_moment(std::span<const dump::OutputFile> files, const job::JobRecord& record) {
    std::vector<dump::Extent> places;
    for (const DumpTarget& target : targets_) {
      const auto array = chosen_array(target);
      FDSM_TRY(array);
      places.push_back(extent_of(*array, ""));
      for (const arrays::Array& part : *array ? (*array)->tile_room() : std::vector<arrays::Array>{})
        places.push_back({.in_block = part.offset, .bytes = part.bytes});
    }
    const auto before = dump::digest_of_versions(session_.cluster(), places);
    FDSM_TRY(before);
    if (!*before) return false;
    FDSM_TRY(write_all(files, {}, record));
    const auto after = dump::digest_of_versions(session_.cluster(), places);
    FDSM_TRY(after);
    return *after == *before;
  }

  Result<> write_all(std::span<const dump::OutputFile> files, Pin pin, const job::JobRecord& record) {
    for (std::size_t index = 0; index < files.size(); ++index)
      FDSM_TRY(write(targets_[index], files[index], pin, record));
    return {};
  }

  Result<std::set<std::uint32_t>> broken_locks(dump::Cluster cluster, const job::JobRecord& record) const {
    // A half step of a job may have been cut in any section.
    const std::uint32_t changes = cluster.pin.checkpoint != 0 ? pinned_changes_
                                  : record.half_done()        ? UINT32_MAX
                                                              : record.changes_at_checkpoint;
    return in_words(job::broken_locks(cluster.connection, cluster.pin, changes, cluster.timeout));
  }

  Result<> write(DumpTarget& target, const dump::OutputFile& file, Pin pin, const job::JobRecord& record) {
    const auto array = chosen_array(target);
    FDSM_TRY(array);
    const std::string header = header_of(target, *array);
    FDSM_TRY(file.write(0, std::as_bytes(std::span{header})));
    const dump::Extent extent = extent_of(*array, header);
    Progress progress{"dumping", extent.bytes, options_.quiet};
    const dump::Cluster cluster{session_.connection(), session_.cluster().timeout, pin};
    auto locks = target.format == Format::image ? broken_locks(cluster, record) : std::set<std::uint32_t>{};
    FDSM_TRY(locks);
    const auto summary =
        *array && (*array)->tiled()
            ? dump::copy_out(cluster, **array, file, extent.in_file, std::ref(progress)).map([] {
                return dump::Summary{};
              })
            : dump::copy_out(cluster, file, extent, std::ref(progress));
    FDSM_TRY(summary);
    target.outcome = progress.outcome();
    target.size = extent.in_file + extent.bytes;
    if (target.format != Format::image) return {};

    // After the reading, so that it sees any write that the reading saw.
    if (pin.checkpoint == 0) {
      FDSM_TRY(
          broken_locks(cluster, record).map([&](std::set<std::uint32_t> later) { locks->merge(later); }));
      const auto step = dump::step_of_block(session_.cluster(), record);
      FDSM_TRY(step);
      const auto now = session_.job();
      FDSM_TRY(now);
      step_ = now->checkpoint == record.checkpoint ? *step : std::nullopt;
    }
    const auto all = in_words(session_.directory().list());
    FDSM_TRY(all);
    const auto trailer =
        dump::image_trailer({extent.bytes, step_, summary->checksum, *all, {locks->begin(), locks->end()}});
    target.size = extent.bytes + trailer.size();
    return file.write(extent.bytes, trailer);
  }

  DataOptions options_;
  job::JobRecord first_;
  std::vector<DumpTarget> targets_;
  const DataSession& session_;
  std::optional<std::uint64_t> step_;
  std::uint32_t pinned_changes_ = 0;
};

struct DumpOptions {
  DataOptions data;
  std::vector<std::string> arrays;
  std::vector<std::string> more_files;
};

Result<std::vector<DumpTarget>> targets_of(const DumpOptions& options) {
  const std::size_t count = 1 + options.more_files.size();
  if (std::max<std::size_t>(options.arrays.size(), 1) != count)
    return fail("give one FILE for each --array, as in --array ice ice.npy --array salt salt.npy");
  const auto words = own_arguments();
  FDSM_TRY(words);
  std::vector<DumpTarget> targets;
  for (std::size_t index = 0; index < count; ++index) {
    DataOptions one{.file = index == 0 ? options.data.file : options.more_files[index - 1],
                    .chosen_format = options.data.chosen_format};
    if (!options.arrays.empty()) one.array = options.arrays[index];
    if (one.file.empty()) return fail("a FILE's name is empty");
    // The parser takes "[a]" for a list.
    if (std::ranges::count(*words, one.file) == 0) return fail("put ./ before a FILE that is in brackets");
    if (std::ranges::any_of(
            targets, [&](const DumpTarget& other) { return plain_path(other.file) == plain_path(one.file); }))
      return fail(one.file + " is given twice");
    FDSM_TRY(check_may_replace(one.file, {options.data.dir}));
    const auto format = one.format(/*name_must_fit=*/true);
    FDSM_TRY(format);
    targets.push_back({one.file, one.array, *format});
  }
  return targets;
}

Result<int> run_dump(DataOptions options, std::vector<DumpTarget> targets) {
  options.as_is = options.as_is || (options.salvage && !options.restore);
  const auto session = DataSession::open(options);
  FDSM_TRY(session);
  Dump dump{options, std::move(targets), *session};
  const auto salvaged = dump.try_despite_loss();
  FDSM_TRY(salvaged);
  if (*salvaged) return 0;
  FDSM_TRY(dump.note_record());
  for (int tries = 0; tries < most_tries; ++tries) {
    const auto done = dump.try_once();
    FDSM_TRY(done);
    if (*done) return 0;
    if (tries + 1 < most_tries) dump.say("the block has changed meanwhile, so it is read again");
  }
  return fail(
      fmt::format("the block changed during each of {} tries, so no file was written. Stop the programs that "
                  "write to it, or pass --as-is to take each page as it comes",
                  most_tries));
}

}  // namespace

void add_dump(CLI::App& app) {
  auto options = std::make_shared<DumpOptions>();
  CLI::App& command = *app.add_subcommand("dump", "Copy the block, or some of its arrays, to files");
  options->data.add_to(command, "The file to write. It is replaced only once the dump is whole");
  command.add_option("MORE", options->more_files, "The files of further arrays, in their order");
  command
      .add_option("--array", options->arrays,
                  "An array, instead of the whole block. Repeat it for several of one step")
      ->allow_extra_args(false)
      ->check(not_empty)
      ->type_name("NAME");
  command.add_flag(
      "--salvage", options->data.salvage,
      "Put bytes of 0xff in place of ranges that are lost for good. Without --restore, as --as-is");
  command.footer(
      "A running job goes on, and the dump is exactly its last checkpoint. Otherwise it is one moment of the "
      "block.\n"
      "  fdsm dump --dir cluster block.fdsm\n"
      "  fdsm dump --dir cluster --array ice ice.npy --array salt salt.npy");
  on_run(command, [options] {
    return targets_of(*options).and_then(
        [&](std::vector<DumpTarget> targets) { return run_dump(options->data, std::move(targets)); });
  });
}

}  // namespace fdsm::cli
