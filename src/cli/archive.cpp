// fdsm archive
#include <fmt/chrono.h>

#include <ranges>

#include "archive/copy.h"
#include "cli/command.h"
#include "cli/progress.h"
#include "system/local_time.h"
#include "system/text.h"

namespace fdsm::cli {
namespace {

struct ListingOptions {
  std::string folder;
  bool verify = false;
};

Result<> check_copy(archive::Copy& copy, bool verify) {
  FDSM_TRY(copy.inspect());
  if (!verify) return {};
  Progress progress{fmt::format("checking step {}", copy.step), copy.manifest.stored_bytes(), false};
  return copy.verify([&, told = std::uint64_t{0}](std::uint64_t done) mutable {
    progress(done - std::exchange(told, done));
  });
}

Result<int> list_copies(const ListingOptions& options) {
  if (::access(options.folder.c_str(), F_OK) != 0) return fail_errno("cannot read " + options.folder);
  auto copies = archive::copies_in(options.folder);
  FDSM_TRY(copies);
  if (copies->empty()) fmt::print(stderr, "fdsm: {} holds no copy\n", printable(options.folder));
  int status = 0;
  for (archive::Copy& copy : *copies | std::views::reverse) {
    if (const Result<> whole = check_copy(copy, options.verify); !whole) {
      fmt::print(stderr, "fdsm: {}\n", printable(copy.describe(whole.error())));
      status = options.verify ? 1 : 0;
      continue;
    }
    const archive::Manifest& manifest = copy.manifest;
    const std::uint32_t ranks = manifest.record.last_job.ranks;
    fmt::print("{:<10} {:%F %T}  {:>10}  {} rank{} of {}\n", copy.step, local_time(manifest.time),
               approximate_size(static_cast<double>(manifest.stored_bytes())), ranks, ranks == 1 ? "" : "s",
               printable(manifest.record.command.get()));
  }
  return status;
}

}  // namespace

void add_archive(CLI::App& app) {
  const auto options = std::make_shared<ListingOptions>();
  CLI::App& command =
      *app.add_subcommand("archive", "List the copies that `fdsm run --archive` has made, oldest first");
  command.add_option("DIR", options->folder, "The archive")->required()->check(not_empty);
  command.add_flag("--verify", options->verify, "Read every byte, and exit with 1 if a copy is damaged");
  on_run(command, [options] { return list_copies(*options); });
}

}  // namespace fdsm::cli
