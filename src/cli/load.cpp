// fdsm load. Everything is checked before the first change. From then until its checkpoint the job record
// says that the block is being loaded, so that nobody else writes to it, or takes a part for the whole.
#include <xxhash.h>

#include <charconv>

#include "arrays/stamp.h"
#include "arrays/tiled.h"
#include "cli/load_plan.h"
#include "cli/lost_shards.h"
#include "cli/progress.h"
#include "config/config.h"
#include "dump/step.h"
#include "job/dead_holders.h"
#include "job/loading.h"
#include "system/text.h"

namespace fdsm::cli {
namespace {

using arrays::Array;
using job::JobRecord;
using Names = job::Load::Names;

/// The file's cells go in as a plain array's, and the next job cuts them into tiles.
Result<> untile(const Situation& now, const DataSession& session) {
  if (!now.options.array) return {};
  const auto premises = in_words(session.directory().list().and_then(
      [&](const auto& all) { return arrays::Premises::find(*now.options.array, all); }));
  FDSM_TRY(premises);
  if (!premises->tiled()) return {};
  return in_words(premises->write_heading(session.cluster(), {arrays::Heading::State::plain}));
}

/// For the holder of the load lock.
class Loader {
 public:
  Loader(Format format, const Situation& now, Plan plan, const DataSession& session, const JobRecord& record)
      : whole_(format == Format::image),
        now_(now),
        options_(now.options),
        plan_(std::move(plan)),
        session_(session),
        record_(record) {}

  /// Returns what was done, in words.
  Result<std::string> run() {
    const JobRecord planned = record_;
    FDSM_TRY(take(job::finish_restore(session_.connection(), record_, timeout())));
    FDSM_TRY(whole_ ? check_names() : check_the_rest());
    FDSM_TRY(now_.file.check_unchanged());
    // Sections can end unharmed only now. A restore takes their locks away instead.
    if (whole_ || !options_.restore) FDSM_TRY(await_sections(/*is_closed=*/false));
    FDSM_TRY(prepare());
    if (record_.attempt != planned.attempt) return fail("a job has started meanwhile");
    FDSM_TRY(check_damage());
    job::CancelLoad cancel{.found = record_.block.now, .target = record_.load.target};
    if (has_way_back_ && !record_.has_checkpoint) cancel.before_checkpoint = record_.contents;
    FDSM_TRY(close_block());
    // Others could write, and create arrays, until now.
    const auto hold_locks = [&] { return await_sections(/*is_closed=*/true); };
    if (const Result<> known = check_names().and_then([&] { return find_step(); }).and_then(hold_locks);
        !known) {
      cancel.seen = seen();
      FDSM_TRY(change(cancel));
      return tl::unexpected{known.error()};
    }
    return carry_out().map_error([&](const Error& error) {
      const Result<JobRecord> after = session_.job();
      if (after && after->attempt != record_.attempt) return Error{"`fdsm run --fresh` has erased the block"};
      return Error{error.message + ". The block may hold part of the file; load it again"};
    });
  }

 private:
  [[nodiscard]] Timeout timeout() const { return session_.cluster().timeout; }

  Result<> take(const job::Tried<JobRecord>& record) {
    FDSM_TRY(in_words(record));
    record_ = *record;
    return {};
  }

  /// Unless another has taken the block since `record_`.
  Result<> change(const job::Event& event) {
    const auto changed = in_words(job::submit(session_.connection(), record_, event, timeout()));
    FDSM_TRY(changed);
    if (!changed->applied) return fail("a job, a checkpoint or a restore has started meanwhile");
    record_ = changed->record;
    return {};
  }
  [[nodiscard]] job::Seen seen() const { return job::Seen::in(record_); }

  /// The same holds for this, however long the process or its node is paused.
  Result<> checkpoint(std::uint64_t step, bool way_back = false) {
    const call::Checkpoint take{.purpose = {.kind = Purpose::Kind::checkpoint, .argument = step},
                                .follows = record_.milestones(),
                                .only_then = true,
                                .way_back = way_back};
    FDSM_TRY(in_words(job::ask(session_.connection(), take, timeout())));
    return {};
  }

  [[nodiscard]] std::uint32_t target() const {
    if (whole_) return 0;
    const std::array place{plan_.copy.in_block, plan_.copy.bytes};
    return static_cast<std::uint32_t>(XXH3_64bits(place.data(), sizeof place)) | 1;
  }

  /// What a partial load does not replace goes into its checkpoint too.
  Result<> check_the_rest() {
    if (record_.erasing()) return fail(std::string{why_not(BlockUse::copy, Block::erasing)});
    if (record_.filling != 0) return fail(std::string{why_not(BlockUse::copy, Block::filling)});
    if (!options_.step && !options_.array && record_.step != 0) {
      return fail(fmt::format("raw bytes have no step, and the last checkpoint is at step {}; give --step",
                              record_.step));
    }
    if (options_.restore) return {};
    if (record_.loading() && record_.load.target != target()) {
      return fail(
          "another load was cut short, and this one would keep what that left. Load that again, or an image, "
          "or "
          "pass --restore to go back to the last checkpoint first");
    }
    FDSM_TRY(check_not_mid_step(record_, options_));
    if (record_.left_unrestorable() && !options_.as_is) {
      return fail(
          "the last job changed the block and did not finish, and this load would keep what it left. Pass "
          "--as-is "
          "for that, or load an image, or erase the block with `fdsm run --fresh`");
    }
    return find_step();
  }

  /// Another program may have taken the place that was planned for a new array, or one that an image wipes.
  [[nodiscard]] Result<> check_names() const {
    const bool adds_one = options_.array && arrays::array_named(now_.arrays, *options_.array) == nullptr;
    if (!whole_ && !adds_one) return {};
    const auto all = session_.lasting_names(record_, /*goes_back=*/false);
    FDSM_TRY(all);
    if (all->size() == now_.arrays.size()) return {};
    return fail("another program has created an array meanwhile, so nothing was loaded; try again");
  }

  Result<> find_step() {
    if (whole_ || options_.step) return {};
    // The rest of a last page that raw bytes do not fill stays too.
    const std::uint64_t bytes = options_.array ? plan_.copy.bytes : plan_.copy.bytes / page_size * page_size;
    std::vector<dump::Extent> replaced{{plan_.copy.in_block, 0, bytes}};
    // An earlier try has said there that the cells are no longer cut.
    if (const auto premises = arrays::Premises::find(options_.array.value_or(""), now_.arrays);
        premises && premises->tiled())
      replaced.push_back({premises->heading_offset(), 0, page_size});
    const auto step = dump::step_of_block(session_.cluster(), record_, replaced);
    FDSM_TRY(step);
    plan_.step = *step;
    if (plan_.step) return {};
    return fail(fmt::format(
        "the block has been written since its checkpoint at step {}, and a load ends with a checkpoint. Give "
        "--step with the number of steps that the block has done, or --restore to go back first",
        record_.step));
  }

  Result<> prepare() {
    if (record_.erasing()) {
      FDSM_TRY(in_words(job::ask(session_.connection(), call::Restore{record_.rewind_due()}, timeout())));
    } else if (options_.restore && !whole_) {
      FDSM_TRY(session_.go_back(record_).map([&](const JobRecord& record) { record_ = record; }));
    } else if (!record_.has_checkpoint && !is_partly_loaded(record_.block.now) &&
               !record_.left_unrestorable()) {
      // Something to go back to, if this load is cut short.
      FDSM_TRY(checkpoint(0, /*way_back=*/true));
      has_way_back_ = true;
      FDSM_TRY(take(job::read_record(session_.connection(), timeout())));
    }
    return {};
  }

  /// Waits for programs to leave their locks' sections. None begins once the block is closed, so it then
  /// returns with none under way, and holds the image's broken locks.
  Result<> await_sections(bool is_closed) {
    Connection& connection = session_.connection();
    std::set wanted(plan_.broken_locks.begin(), plan_.broken_locks.end());
    // Only a lock's next holder finds out whether its last one is alive, so dead ones are listed too.
    for (std::vector<std::uint32_t> held;;) {
      auto in_use = in_words(job::broken_locks(connection, {}, UINT32_MAX, timeout()));
      FDSM_TRY(in_use);
      wanted.merge(*in_use);
      if (wanted.size() == held.size()) break;
      job::give_locks_back(connection, held, timeout());
      held.assign(wanted.begin(), wanted.end());
      FDSM_TRY(in_words(job::hold_locks(connection, held, timeout())));
      // Otherwise it looks again, since a section may have gone on under another lock.
      if (!is_closed) break;
    }
    if (is_closed) {
      for (const std::uint32_t id : plan_.broken_locks) wanted.erase(id);
    }
    job::give_locks_back(connection, std::vector(wanted.begin(), wanted.end()), timeout());
    return {};
  }

  /// A write waits for its page's old bytes, and would keep the block closed for as long.
  [[nodiscard]] Result<> check_damage() const {
    const ByteRange written = whole_ ? ByteRange{0, session_.block_bytes()}
                                     : ByteRange{plan_.copy.in_block, plan_.copy.in_block + plan_.copy.bytes};
    const auto damaged = unreadable_ranges(session_.cluster(), written);
    if (damaged.empty()) return {};
    return fail(
        describe(damaged) +
        " have no good copy, and cannot be written. Save the rest with `fdsm dump --salvage`, and load "
        "into a new cluster, or after `fdsm run --fresh`");
  }

  Result<> close_block() {
    FDSM_TRY(change(job::BeginLoad{seen(), target(), has_way_back_}));
    FDSM_TRY(in_words(arrays::Stamp::note_load(session_.cluster())));
    // Every node has then heard, and has no write under way, not even an earlier load's.
    FDSM_TRY(in_words(job::ask(session_.connection(), call::Flush{}, timeout())));
    return {};
  }

  Result<std::string> carry_out() {
    Progress progress{"loading", plan_.copy.bytes + plan_.erase.bytes, options_.quiet};
    const dump::Cluster cluster = session_.cluster();
    if (arrays::array_named(now_.arrays, options_.array.value_or("")) != nullptr)
      FDSM_TRY(untile(now_, session_));
    const auto copied = plan_.source ? dump::copy_in(plan_.source, cluster, plan_.copy, std::ref(progress))
                                     : dump::copy_in(now_.file, cluster, plan_.copy, std::ref(progress));
    FDSM_TRY(copied);
    FDSM_TRY(check_copy(*copied));
    FDSM_TRY(dump::fill_with_zeros(cluster, plan_.erase, std::ref(progress)));
    FDSM_TRY(in_words(job::break_locks(session_.connection(), plan_.broken_locks, timeout())));
    FDSM_TRY(name_arrays());
    // A new array may have found the annex of an opening that was cut short.
    FDSM_TRY(untile(now_, session_));
    FDSM_TRY(in_words(arrays::Stamp::note_load(cluster)));
    const std::uint64_t step = options_.step.value_or(plan_.step.value_or(0));
    FDSM_TRY(checkpoint(step));
    return fmt::format("loaded {}: {}, kept as the checkpoint at step {}", now_.file.name(),
                       progress.outcome(), step);
  }

  /// Stores through a mapping need not change a file's time, so two readings must agree.
  [[nodiscard]] Result<> check_copy(const dump::Summary& copied) const {
    FDSM_TRY(now_.file.check_unchanged());
    Progress progress{"checking", plan_.copy.bytes, options_.quiet};
    const Result<dump::Summary> other = plan_.checksum ? dump::Summary{.checksum = *plan_.checksum}
                                        : plan_.source
                                            ? dump::summarise(plan_.source, plan_.copy, std::ref(progress))
                                            : dump::summarise(now_.file, plan_.copy, std::ref(progress));
    FDSM_TRY(other);
    return other->checksum == copied.checksum ? Result<>{} : fail(now_.file.changed());
  }

  /// Keeps a copy for the way back, unless an erasure has left none.
  Result<> give_up_names(arrays::Directory& directory) {
    const job::Load before = record_.load;
    const std::size_t count = before.names == Names::kept ? now_.arrays.size() : before.names_before;
    const bool keeps = before.names != Names::replaced;
    if (keeps && before.names == Names::added) FDSM_TRY(in_words(directory.clear(count)));
    if (keeps && before.names != Names::set_aside) {
      FDSM_TRY(in_words(directory.set_aside()));
      if (directory.list().map([&](const auto& all) { return all.size() != count; }).value_or(false))
        return fail("another program is creating arrays");
    }
    return change(job::NoteNames{seen(), keeps ? Names::set_aside : Names::replaced,
                                 static_cast<std::uint16_t>(keeps ? count : 0)});
  }

  /// Last of all, because no restore puts names back.
  Result<> name_arrays() {
    arrays::Directory directory = session_.directory();
    if (plan_.forget_names || record_.load.names == Names::set_aside) FDSM_TRY(give_up_names(directory));
    if (record_.load.names != Names::kept) FDSM_TRY(in_words(directory.clear(record_.load.names_left())));
    const auto all = in_words(directory.list());
    FDSM_TRY(all);
    const auto is_new = [&](const Array& array) { return arrays::array_named(*all, array.name) == nullptr; };
    if (record_.load.names == Names::kept && std::ranges::any_of(plan_.names, is_new)) {
      if (all->size() != now_.arrays.size()) return fail("another program is creating arrays");
      FDSM_TRY(change(job::NoteNames{seen(), Names::added, static_cast<std::uint16_t>(all->size())}));
    }
    for (const Array& planned : plan_.names) {
      const auto made = in_words(directory.create(planned, session_.block_bytes()));
      FDSM_TRY(made);
      if (!arrays::same(*made, planned)) return fail("another program is creating arrays");
    }
    return {};
  }

  bool whole_;  ///< It leaves nothing of what was there.
  const Situation& now_;
  const LoadOptions& options_;
  Plan plan_;
  const DataSession& session_;
  JobRecord record_;
  bool has_way_back_ = false;
};

/// An image has the highest number for no step.
std::string in_decimal(const std::string& text) {
  std::uint64_t step = 0;
  const char* const end = text.data() + text.size();
  const auto [stop, error] = std::from_chars(text.data(), end, step);
  if (error != std::errc{} || stop != end || step == UINT64_MAX)
    throw CLI::ValidationError{"a step is a decimal number from 0 to 2^64 - 2"};
  return std::to_string(step);
}

Result<int> run_load(const LoadOptions& options) {
  // An image says what it is, whatever its name.
  const auto format = options.format(/*name_must_fit=*/options.array.has_value());
  FDSM_TRY(format);
  const auto file = dump::InputFile::open(options.file);
  FDSM_TRY(file);
  const auto session = DataSession::open(options);
  FDSM_TRY(session);
  FDSM_TRY(in_words(job::take_load_lock(session->connection(), session->cluster().timeout)));
  const auto record = session->job();
  FDSM_TRY(record);
  if (record->active())
    return fail("a job is running (" + printable(record->command.get()) + "); load once it has ended");
  const auto all = session->lasting_names(*record, options.restore && *format != Format::image);
  FDSM_TRY(all);

  const Situation now{options, *file, *all, session->block_bytes()};
  auto plan = plan_load(*format, now);
  FDSM_TRY(plan);
  const auto done = Loader{*format, now, std::move(*plan), *session, *record}.run();
  FDSM_TRY(done);
  if (!options.quiet) fmt::print(stderr, "{}\n", *done);
  return 0;
}

}  // namespace

void add_load(CLI::App& app) {
  auto options = std::make_shared<LoadOptions>();
  CLI::App& command =
      *app.add_subcommand("load", "Fill the block, or one array, from a file, and take a checkpoint");
  options->add_to(command, "The file to read");
  command.add_option("--array", options->array, "One array, instead of the whole block")
      ->check(not_empty)
      ->type_name("NAME");
  command
      .add_option("--step", options->step,
                  "The checkpoint's step. By default an image's own, or the last checkpoint's if nothing was "
                  "written since")
      ->transform(in_decimal);
  command.add_flag("--replace", options->replace,
                   "Load an image even though the cluster has other arrays, and lose those");
  command.footer(
      "No job may be running. A .npy file makes its array if that is missing.\n"
      "  fdsm load --dir cluster block.fdsm\n"
      "  fdsm load --dir cluster --array ice ice.npy");
  on_run(command, [options] { return run_load(*options); });
}

}  // namespace fdsm::cli
