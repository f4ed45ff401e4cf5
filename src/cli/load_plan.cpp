#include "cli/load_plan.h"

#include "cli/progress.h"
#include "dump/image.h"
#include "dump/npy.h"

namespace fdsm::cli {
namespace {

using arrays::Array;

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
  if (image->step_unchecked && !now.options.step) {
    return fail(fmt::format(
        "{} was dumped by fdsm 0.1.0, which noted step {} even if the job had gone past it. Give --step with "
        "the number of steps that it has done",
        now.file.name(), *image->step));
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
  FDSM_TRY(check_fit(now, std::max(found->used_bytes, arrays::end_of_all(image->arrays))));
  return Plan{.copy = {.bytes = found->used_bytes},
              .checksum = found->checksum,
              .erase = {.in_block = found->used_bytes, .bytes = now.block_bytes - found->used_bytes},
              .forget_names = stranger != now.arrays.end(),
              .names = image->arrays,
              .step = image->step,
              .broken_locks = image->broken_locks};
}

Result<Plan> plan_npy(const Situation& now) {
  const auto contents = dump::inspect_npy(now.file, *now.options.array);
  FDSM_TRY(contents);
  FDSM_TRY(in_words(arrays::check_unreserved(*now.options.array)));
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

}  // namespace

Result<Plan> plan_load(Format format, const Situation& now) {
  return format == Format::image ? plan_image(now) : format == Format::npy ? plan_npy(now) : plan_raw(now);
}

}  // namespace fdsm::cli
