// fdsm load. Everything is checked, and a plan made, before the first change.
#include "arrays/tiled.h"
#include "cli/data.h"
#include "cli/progress.h"
#include "dump/image.h"
#include "dump/npy.h"
#include "dump/step.h"
#include "job/participant.h"
#include "system/text.h"

namespace fdsm::cli {
namespace {

using arrays::Array;

struct LoadOptions : DataOptions {
  std::optional<std::uint64_t> step;
  bool replace = false;
};

struct Plan {
  dump::Extent copy;
  dump::Source source;  ///< Only if the file's bytes are not copied as they are.
  dump::Extent erase;
  bool forget_names = false;
  std::vector<Array> names;           ///< To create, if they are missing.
  std::optional<std::uint64_t> step;  ///< Of the checkpoint that it ends with.
  std::string caveat;
};

/// What a plan is made from.
struct Situation {
  const LoadOptions& options;
  const dump::InputFile& file;
  std::span<const Array> arrays;
  std::uint64_t block_bytes;
};

Result<> check_fit(const Situation& now, std::uint64_t needed) {
  if (needed <= now.block_bytes) return {};
  return fail(fmt::format("{} needs a block of {}, and this cluster's has {}", now.file.name(),
                          format_size(needed), format_size(now.block_bytes)));
}

Result<Plan> plan_image(const Situation& now) {
  const auto image = dump::inspect_image(now.file);
  FDSM_TRY(image);
  if (!image->step && !now.options.step) {
    return fail(now.file.name() +
                " was dumped after writes that followed the last checkpoint, so only you know its step. Give "
                "--step with the number of steps that it has done, or dump again with --restore");
  }
  const auto stranger = std::ranges::mismatch(now.arrays, image->arrays, arrays::same).in1;
  if (stranger != now.arrays.end() && !now.options.replace) {
    return fail(
        fmt::format("this cluster has {} {}, which {} does not have in that place; pass --replace to lose it",
                    arrays::label_of(stranger->name), arrays::form_of(*stranger), now.file.name()));
  }
  Progress progress{"checking", image->block_bytes, now.options.quiet};
  const auto found = dump::summarise(now.file, {.bytes = image->block_bytes}, std::ref(progress));
  FDSM_TRY(found);
  if (found->checksum != image->checksum)
    return fail(now.file.name() + " is damaged: its data fails its checksum");
  FDSM_TRY(check_fit(
      now, std::max(found->used_bytes, image->arrays.empty() ? 0 : arrays::end_of(image->arrays.back()))));
  return Plan{.copy = {.bytes = found->used_bytes},
              .erase = {.in_block = found->used_bytes, .bytes = now.block_bytes - found->used_bytes},
              .forget_names = stranger != now.arrays.end(),
              .names = image->arrays,
              .step = image->step,
              .caveat = image->step_unchecked && !now.options.step
                            ? ". fdsm 0.1.0 wrote that step: if the job went past it, load again with --step"
                            : ""};
}

Result<Plan> plan_npy(const Situation& now) {
  const auto contents = dump::inspect_npy(now.file, *now.options.array);
  FDSM_TRY(contents);
  const auto array = in_words(arrays::place(contents->array, now.arrays, now.block_bytes));
  FDSM_TRY(array);
  const auto source = contents->lies_as_in_block() ? dump::Source{} : dump::rearranged(now.file, *contents);
  FDSM_TRY(source);
  return Plan{.copy = {array->offset, now.file.size() - array->bytes, array->bytes},
              .source = *source,
              .names = {*array}};
}

Result<Plan> plan_raw(const Situation& now) {
  if (now.file.size() == 0) return fail(now.file.name() + " is empty");
  if (!now.options.array) {
    FDSM_TRY(check_fit(now, now.file.size()));
    return Plan{.copy = {.bytes = now.file.size()}};
  }
  const std::string label = arrays::label_of(*now.options.array);
  const Array* array = arrays::array_named(now.arrays, *now.options.array);
  if (array == nullptr)
    return fail("there is no " + label + ", and raw bytes have no shape; a .npy file would make it");
  if (array->bytes != now.file.size()) {
    return fail(fmt::format("{} has {} bytes, but {} is {}, which takes {}", now.file.name(), now.file.size(),
                            label, arrays::form_of(*array), array->bytes));
  }
  return Plan{.copy = {array->offset, 0, array->bytes}};
}

/// For a load that leaves the rest of the block as it is.
Result<std::uint64_t> step_after_partial_load(const Plan& plan, const LoadOptions& options,
                                              const DataSession& session, const job::JobRecord& record) {
  if (!options.array && record.step != 0) {
    return fail(fmt::format("raw bytes have no step, and the last checkpoint is at step {}; give --step",
                            record.step));
  }
  // The rest of a last page that raw bytes do not fill stays too.
  const std::uint64_t replaced = options.array ? plan.copy.bytes : plan.copy.bytes / page_size * page_size;
  const auto step =
      dump::step_of_block(session.cluster(), record, {.in_block = plan.copy.in_block, .bytes = replaced});
  FDSM_TRY(step);
  if (*step) return **step;
  return fail(fmt::format(
      "the block has been written since its checkpoint at step {}, and a load ends with a checkpoint. Give "
      "--step with the number of steps that the block has done, or --restore to go back first",
      record.step));
}

Result<> name_arrays(const Plan& plan, const DataSession& session) {
  arrays::Directory directory = session.directory();
  if (plan.forget_names) FDSM_TRY(in_words(directory.clear()));
  for (const Array& planned : plan.names) {
    const auto made = in_words(directory.create(planned, session.block_bytes()));
    FDSM_TRY(made);
    if (!arrays::same(*made, planned)) return fail("another program is creating arrays");
  }
  return {};
}

/// The file's cells go in as a plain array's, and the next job cuts them into tiles.
Result<> untile(const Situation& now, const DataSession& session) {
  if (!now.options.array) return {};
  const auto premises = in_words(session.directory().list().and_then(
      [&](const auto& all) { return arrays::Premises::find(*now.options.array, all); }));
  FDSM_TRY(premises);
  if (!premises->tiled()) return {};
  return in_words(premises->write_heading(session.cluster(), {arrays::Heading::State::plain}));
}

/// Returns what was done, in words.
Result<std::string> carry_out(const Plan& plan, const Situation& now, const DataSession& session,
                              job::JobRecord before) {
  // With no checkpoint to go back to, a restore would take a load that was cut short for step zero.
  if (!before.has_checkpoint) {
    FDSM_TRY(in_words(job::Participant{session.connection()}.checkpoint(0, session.cluster().timeout)));
    FDSM_TRY(session.job().map([&](const job::JobRecord& record) { before = record; }));
  }
  Progress progress{"loading", plan.copy.bytes + plan.erase.bytes, now.options.quiet};
  // New names claim their place first. Old ones stay as long as the old checkpoint that they describe.
  if (!plan.forget_names) FDSM_TRY(name_arrays(plan, session));
  FDSM_TRY(untile(now, session));
  FDSM_TRY(plan.source ? dump::copy_in(plan.source, session.cluster(), plan.copy, std::ref(progress))
                       : dump::copy_in(now.file, session.cluster(), plan.copy, std::ref(progress)));
  FDSM_TRY(dump::fill_with_zeros(session.cluster(), plan.erase, std::ref(progress)));
  const auto after = session.job();
  FDSM_TRY(after);
  if (!nothing_ran(before, *after)) return fail("a job, a checkpoint or a restore has started meanwhile");
  if (plan.forget_names) FDSM_TRY(name_arrays(plan, session));
  const std::uint64_t step = now.options.step.value_or(plan.step.value_or(0));
  FDSM_TRY(in_words(job::Participant{session.connection()}.checkpoint(step, session.cluster().timeout)));
  return fmt::format("loaded {}: {}, kept as the checkpoint at step {}{}", now.file.name(),
                     progress.outcome(), step, plan.caveat);
}

Result<int> run_load(const LoadOptions& options) {
  // An image says what it is, whatever its name.
  const auto format = options.format(/*name_must_fit=*/options.array.has_value());
  FDSM_TRY(format);
  const auto file = dump::InputFile::open(options.file);
  FDSM_TRY(file);
  const auto session = DataSession::open(options);
  FDSM_TRY(session);
  auto record = session->job();
  FDSM_TRY(record);
  if (record->active())
    return fail("a job is running (" + printable(record->command.get()) + "); load once it has ended");
  const auto all = in_words(session->directory().list());
  FDSM_TRY(all);

  const Situation now{options, *file, *all, session->block_bytes()};
  auto plan = *format == Format::image ? plan_image(now)
              : *format == Format::npy ? plan_npy(now)
                                       : plan_raw(now);
  FDSM_TRY(plan);
  if (*format != Format::image) {  // An image leaves nothing of what was there.
    FDSM_TRY(record = session->settle(options));
    if (!options.step) {
      const auto step = step_after_partial_load(*plan, options, *session, *record);
      FDSM_TRY(step);
      plan->step = *step;
    }
  }
  const auto done = carry_out(*plan, now, *session, *record);
  if (!done) return fail(done.error().message + ". The block may hold part of the file; load it again");
  if (!options.quiet) fmt::print(stderr, "{}\n", *done);
  return 0;
}

}  // namespace

void add_load(CLI::App& app) {
  auto options = std::make_shared<LoadOptions>();
  CLI::App& command =
      *app.add_subcommand("load", "Fill the block, or one array, from a file, and take a checkpoint");
  options->add_to(command, "The file to read");
  command
      .add_option("--step", options->step,
                  "The checkpoint's step. By default an image's own, or the last checkpoint's if nothing was "
                  "written since")
      ->check(CLI::NonNegativeNumber.description(""));
  command.add_flag("--replace", options->replace,
                   "Load an image even though the cluster has other arrays, and lose those");
  command.footer(
      "No job may be running. A .npy file makes its array if that is missing.\n"
      "  fdsm load --dir cluster block.fdsm\n"
      "  fdsm load --dir cluster --array ice ice.npy");
  on_run(command, [options] { return run_load(*options); });
}

}  // namespace fdsm::cli
