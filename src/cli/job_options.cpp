#include "cli/job_options.h"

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
  const auto* program =
      command.add_option("program", order.command, "The program and its arguments, after --")
          ->required()
          ->type_name("");
  command.positionals_at_end();
  on_run(command, [&command, &order, program, start = std::move(start)] {
    // The end of our command line, as it was given. The parser would take "[a,b]" for a list and split it.
    return own_arguments().and_then([&](const std::vector<std::string>& words) {
      order.command.assign(words.end() - std::ranges::count(command.parse_order(), program), words.end());
      order.resume = order.resume || order.accept_loss;
      order.uses_block = order.continues;
      return order.max_lost > Duration{}
                 ? start()
                 : fail("--max-lost must be above zero; to save every step, call fdsm_checkpoint");
    });
  });
}

}  // namespace fdsm::cli
