// fdsm rehearse
#include "cli/command.h"
#include "rehearsal/rehearsal.h"
#include "rehearsal/stand_ins.h"
#include "system/files.h"
#include "system/text.h"

namespace fdsm::cli {
namespace {

/// Whatever the command, it cannot name the user's cluster or archive, nor reach other hosts.
void keep_within(const job::Rehearsal& run, CLI::App& command) {
  static const std::string one_machine = "a rehearsal runs on one machine; give it `fdsm run` with no hosts";
  for (CLI::Option* const option : command.get_options()) {
    if (option->check_lname("dir") || option->check_lname("archive")) {
      option->transform([run](const std::string& path) -> std::string {
        if (path.empty()) return "";
        const auto stand_in = rehearsal::stand_in_for(run, path);
        if (!stand_in) throw CLI::ValidationError{printable(stand_in.error().message)};
        return *stand_in;
      });
    }
    if (option->check_lname("hosts") || option->check_lname("slurm"))
      option->check([](const std::string&) { return one_machine; });
  }
  if (command.get_name() == "batch")
    command.preparse_callback([](std::size_t) { throw CLI::ValidationError{"batch", one_machine}; });
  for (CLI::App* const inner : command.get_subcommands({})) keep_within(run, *inner);
}

}  // namespace

void add_rehearse(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("rehearse", "Run a short job unbroken and with restarts, and name what differs");
  const auto options = std::make_shared<rehearsal::Options>();
  command
      .add_option_function<std::string>(
          "--steps",
          [options](const std::string& text) {
            options->steps = job::StepRange::parse(text);
            if (!options->steps)
              throw CLI::ValidationError{"--steps", "give a step, or a range such as 28-33"};
          },
          "Restart once from each of these [the first eight]")
      ->type_name("FIRST-LAST");
  command
      .add_option("--ignore", options->ignored,
                  "A variable, array, file, printed line or page's offset that may differ; * and ? match")
      ->allow_extra_args(false)
      ->type_name("NAME");
  command.add_option("--may-write", options->writable, "Let the job write there too, which is not compared")
      ->allow_extra_args(false)
      ->check(CLI::ExistingPath.description(""))
      ->type_name("PATH");
  add_size(command, "--copy-limit", options->copy_limit, "The largest working folder that is copied");
  const auto* words = command.add_option("command", options->command, "What starts the job, after --")
                          ->required()
                          ->type_name("");
  command.positionals_at_end();
  command.footer(
      "Each run has a copy of the working folder, and a blank cluster of its own.\n"
      "The status is 0 if restarts change nothing, 1 if they do, and 2 if it cannot tell.\n"
      "Example: fdsm rehearse -- fdsm run -n 4 -- ./model --steps 20");
  on_run(command, [&command, options, words] {
    // As they were given. The parser would take "[a,b]" for a list and split it.
    const Result<int> status = own_arguments().and_then([&](const std::vector<std::string>& all) {
      options->command.assign(all.end() - std::ranges::count(command.parse_order(), words), all.end());
      return rehearsal::rehearse(*options);
    });
    if (!status) std::cerr << "fdsm: " + printable_lines(status.error().message) + "\n";
    return status.value_or(rehearsal::cannot_tell);
  });
}

void heed_rehearsal(CLI::App& app) {
  if (const auto run = job::Rehearsal::current()) keep_within(*run, app);
}

}  // namespace fdsm::cli
