#include "cli/job_options.h"

#include <csignal>

#include "system/files.h"

namespace fdsm::cli {

void add_job(CLI::App& command, launch::Order& order, std::function<Result<int>()> start) {
  auto* go_on = command.add_flag("--continue", order.continues,
                                 "Go on with DIR's job if it has stopped, or start it if there is none");
  auto* resume = command.add_flag("--resume", order.resume,
                                  "Carry on from DIR's block although its job has finished, or differs");
  auto* accept_loss = command.add_flag("--accept-loss", order.accept_loss,
                                       "Give up an unfinished job, and start on the block as it stands");
  command
      .add_flag("--fresh", order.fresh, "Erase DIR's block, checkpoint and array names when the job starts")
      ->excludes(go_on, resume, accept_loss);
  command.add_flag(
      "--no-lending,!--lending", order.strict,
      "Save each store before another node sees it, which is slower. By default, or with --lending, "
      "the ranks of a job that restores may load each other's stores first");
  add_duration(command, "--max-lost", order.max_lost,
               "The most work that a failure may undo, in a program that calls fdsm_step");
  command
      .add_option("--may-change", order.may_change,
                  "A file that the job reads, and that may differ when it goes on; * and ? match")
      ->allow_extra_args(false)
      ->type_name("FILE");
  static const std::map<std::string, int> signals{
      {"USR1", SIGUSR1}, {"SIGUSR1", SIGUSR1}, {std::to_string(SIGUSR1), SIGUSR1},
      {"USR2", SIGUSR2}, {"SIGUSR2", SIGUSR2}, {std::to_string(SIGUSR2), SIGUSR2}};
  command
      .add_option_function<std::string>(
          "--stop-on", [&order](const std::string& name) { order.stop.signal = signals.at(name); },
          "On USR1 or USR2, end the job at its next step or checkpoint, saved, with status 75")
      ->type_name("SIGNAL")
      ->check([](const std::string& name) { return signals.contains(name) ? "" : "give USR1 or USR2"; });
  const auto* stop_before = add_duration(command, "--stop-before", order.stop.before,
                                         "The same, this long before Slurm's time limit");
  const auto* program =
      command.add_option("program", order.command, "The program and its arguments, after --")
          ->required()
          ->type_name("");
  command.positionals_at_end();
  on_run(command, [&command, &order, program, stop_before, start = std::move(start)] {
    // The end of our command line, as it was given. The parser would take "[a,b]" for a list and split it.
    return own_arguments().and_then([&](const std::vector<std::string>& words) -> Result<int> {
      order.command.assign(words.end() - std::ranges::count(command.parse_order(), program), words.end());
      order.resume = order.resume || order.accept_loss;
      order.uses_block = order.continues;
      if (!stop_before->empty() && order.stop.before <= Duration{})
        return fail("--stop-before must be above zero, and leave time for a step and its checkpoint");
      return order.max_lost > Duration{}
                 ? start()
                 : fail("--max-lost must be above zero; to save every step, call fdsm_checkpoint");
    });
  });
}

}  // namespace fdsm::cli
