// fdsm arrays
#include <fmt/format.h>

#include "cli/data.h"
#include "config/units.h"
#include "system/text.h"

namespace fdsm::cli {
namespace {

Result<int> list_arrays(const DataOptions& options) {
  const auto all = DataSession::open(options).and_then(
      [](const DataSession& session) { return in_words(session.directory().list()); });
  FDSM_TRY(all);
  static constexpr std::string_view row = "{:<24} {:<28} {:>12} {:>10}\n";
  fmt::print(row, "NAME", "TYPE AND SHAPE", "OFFSET", "SIZE");
  for (const arrays::Array& array : *all) {
    fmt::print(row, printable(array.name), arrays::form_of(array), array.offset,
               approximate_size(static_cast<double>(array.bytes)));
  }
  return 0;
}

}  // namespace

void add_arrays(CLI::App& app) {
  auto options = std::make_shared<DataOptions>();
  CLI::App& command = *app.add_subcommand("arrays", "List the block's named arrays");
  add_dir(command, options->dir);
  on_run(command, [options] { return list_arrays(*options); });
}

}  // namespace fdsm::cli
