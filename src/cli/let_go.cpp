// fdsm let-go
#include <fmt/format.h>

#include "cli/command.h"
#include "job/claim.h"
#include "system/hidden_files.h"
#include "system/text.h"

namespace fdsm::cli {
namespace {

Result<int> let_go(const std::vector<std::string>& paths) {
  std::vector<std::filesystem::path> anchors;
  for (const std::string& path : paths) {
    const std::size_t before = anchors.size();
    std::error_code error;
    for (const std::filesystem::path& anchor :
         {without_links(path, error), anchor_of_prefix(whole_prefix(path, error)),
          anchor_of_prefix(whole_prefix(path + "/", error))}) {
      if (!is_own_file(beside(anchor, note_ending))) continue;
      if (!claim_file(anchor, 0))
        return fail(printable(path) + " is kept by a job that is running; stop that first");
      anchors.push_back(anchor);
    }
    if (anchors.size() == before) {
      return fail("no job of yours has kept '" + printable(path) +
                  "'; name it as the program does in fdsm_keep_file or fdsm_keep_files");
    }
  }
  for (const std::filesystem::path& anchor : anchors)
    FDSM_TRY(write_private_file(beside(anchor, leave_ending), ""));
  fmt::print(stderr, "the next run goes on from what it finds there\n");
  return 0;
}

}  // namespace

void add_let_go(CLI::App& app) {
  const auto paths = std::make_shared<std::vector<std::string>>();
  CLI::App& command = *app.add_subcommand("let-go", "Let a job go on with kept files as they are");
  command.add_option("PATH", *paths, "As given to fdsm_keep_file or fdsm_keep_files")
      ->required()
      ->check(not_empty);
  command.footer("The next restore then leaves them, so they may lack steps or have some twice.");
  on_run(command, [paths] { return let_go(*paths); });
}

}  // namespace fdsm::cli
