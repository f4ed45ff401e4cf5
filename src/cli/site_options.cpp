#include "cli/site_options.h"

#include "job/record.h"

namespace fdsm::cli {

void add_site_options(CLI::App& command, launch::SiteOptions& options, CLI::Option* nodes) {
  // Zero stands for an option that was not given.
  const auto above_zero = [](auto parse) {
    return [parse](const std::string& text) {
      const auto value = parse(text);
      return std::string{value && *value == std::decay_t<decltype(*value)>{} ? "it must be above zero" : ""};
    };
  };
  nodes->check(CLI::Range(keeper_count, job::most_nodes).description(""));

  command.option_defaults()->group("The cluster");
  add_size(command, "--size", options.size, "Size of a new block; only what is written takes room [1G]")
      ->check(above_zero(parse_size));
  command
      .add_option("--durability", options.durability,
                  "disk syncs each save; memory survives any two crashes, but no power cut [disk]")
      ->check(not_empty)
      ->type_name("disk|memory");
  add_duration(command, "--lease", options.lease, "How long a silent host is waited for [1.25s]")
      ->check(above_zero(parse_duration));
  add_size(command, "--memory,--memory-limit", options.memory,
           "Most memory for one node's pages [half of the machine's, shared]")
      ->check(above_zero(parse_size));
  command.add_option("--tune", options.tuning, "Set a line of the [tuning] table; may be repeated")
      ->type_name("NAME=VALUE")
      ->allow_extra_args(false);

  command.option_defaults()->group("Several hosts (give the same command on each)");
  auto* hosts =
      command
          .add_option("--hosts", options.host_file,
                      "Lists the hosts: `name`, `name slots=4`, `name:4` or `n[001-400]`")
          ->type_name("FILE")
          ->check([](const std::string& path) { return path.empty() ? "the file name is empty" : ""; })
          ->excludes(nodes);
  command.add_flag("--slurm", options.slurm, "Take the hosts from Slurm's environment")
      ->excludes(hosts, nodes);
  command
      .add_option("--slots", options.slots,
                  "Nodes on each host whose line gives no count [one a rank, up to 1,000 in all]")
      ->transform(without_leading_zeros)
      ->type_name("N")
      ->check(CLI::Range(std::size_t{1}, job::most_nodes).description(""));
  command.add_option("--host", options.host, "Which of them this is [found by name, then by address]")
      ->check(not_empty)
      ->type_name("NAME");
  command
      .add_option("--port", options.port,
                  "The first host listens here at formatting, and nodes on the ports after it [7400; with "
                  "--slurm, by job]")
      ->transform(without_leading_zeros)
      ->type_name("BASE")
      ->check(CLI::Range(1, 65534).description(""));
  command
      .add_option("--suffix", options.suffix, "Added to each name to choose a network, as in --suffix=-ib")
      ->type_name("TEXT");
  command.add_option("--interface", options.interface, "Nodes listen only on this interface or address")
      ->type_name("NAME");
  command
      .add_option("--key", options.key,
                  "The secret that all hosts must share; made if missing [~/.config/fdsm/key]")
      ->type_name("FILE");
}

}  // namespace fdsm::cli
