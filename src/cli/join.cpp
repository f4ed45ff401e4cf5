#include "launch/join/join.h"

#include "cli/job_options.h"
#include "launch/join/relaunch.h"
#include "rehearsal/stand_ins.h"
#include "system/files.h"

namespace fdsm::cli {
namespace {

/// As they were given, without those that are only for the process outside the launcher.
Result<std::vector<std::string>> options_for_ranks(const CLI::App& command, std::size_t program_words) {
  constexpr auto outer = std::to_array<std::string_view>(
      {"--launcher", "--max-restarts", "--host", "--continue", "--resume", "--accept-loss", "--fresh"});
  const auto words = own_arguments();
  FDSM_TRY(words);
  std::vector<std::string> kept;
  for (std::size_t at = 0; at + program_words < words->size(); ++at) {
    std::string word = (*words)[at];
    const std::string name = word.substr(0, word.find('='));
    const CLI::Option* option = name.starts_with("--") ? command.get_option_no_throw(name) : nullptr;
    if (option == nullptr) continue;
    if (name == word && option->get_items_expected_min() > 0) word += "=" + words->at(++at);
    if (std::ranges::count(outer, name) == 0) kept.push_back(std::move(word));
  }
  return kept;
}

}  // namespace

void add_join(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("join", "Be one rank of a job that mpirun or srun starts, on a cluster that is up");
  const auto options = std::make_shared<launch::JoinOptions>();
  options->site.starts_nodes = false;
  add_dir(command, options->site.dir);
  command.add_option("--host", options->site.host, "Which of the cluster's hosts this is [found by name]")
      ->check(not_empty)
      ->type_name("NAME");
  add_duration(command, "--give-up-after", options->site.patience,
               "The longest wait for other ranks, or a cluster that does not serve; if given, also while all "
               "ranks wait")
      ->each([options](const std::string&) { options->give_up_on_ranks = true; });
  const auto launcher = std::make_shared<std::string>();
  auto* launches =
      command
          .add_option(
              "--launcher", *launcher,
              "Start all ranks with this shell command, and again after a rank or host is lost. In it, "
              "$FDSM_HOSTS lists the hosts that answer")
          ->check(not_empty)
          ->type_name("COMMAND");
  command
      .add_option("--max-restarts", options->order.most_stalls,
                  "Restarts in a row that may reach no new checkpoint [10]")
      ->transform(without_leading_zeros)
      ->type_name("N")
      ->needs(launches);
  command.add_flag("--restarts", *options->order.has_started_ranks)->group("");
  add_job(command, options->order, [&command, options, launcher]() -> Result<int> {
    FDSM_TRY(rehearsal::prepare_join(*options, !launcher->empty()));
    if (launcher->empty()) return launch::join_job(*options);
    return options_for_ranks(command, options->order.command.size())
        .and_then([&](std::vector<std::string> words) {
          return launch::launch_until_done(*options, {*launcher, std::move(words)});
        });
  });
  command.footer(
      "Examples: mpirun -n 16 fdsm join --dir c -- ./model\n"
      "          fdsm join --dir c --launcher 'mpirun -n 16' -- ./model");
}

}  // namespace fdsm::cli
