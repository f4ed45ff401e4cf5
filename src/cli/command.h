// What subcommands share. Each has a file of its own, a declaration here and a line in main.cpp.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "core/types.h"
#include "system/result.h"

namespace fdsm::cli {

/// Runs `action` if the command line chooses `command`. Its value is the exit status. An error is printed as
/// "fdsm: ..." and gives status 1.
void on_run(CLI::App& command, std::function<Result<int>()> action);

/// Options that take "64G" and "1.5s". The variable's value is the default, and it must outlive the parse.
CLI::Option* add_size(CLI::App& command, const std::string& name, std::uint64_t& bytes,
                      const std::string& help);
CLI::Option* add_duration(CLI::App& command, const std::string& name, Duration& duration,
                          const std::string& help);
/// For the check() of a value that chooses something. An empty one is most likely an unset shell variable.
[[nodiscard]] std::string not_empty(const std::string& value);
/// For the transform() of a whole number. The parser would take a leading zero for octal, and nothing for 0.
[[nodiscard]] std::string without_leading_zeros(const std::string& number);
/// The required --dir of a command that works on an existing cluster.
CLI::Option* add_dir(CLI::App& command, std::string& dir);

void add_run(CLI::App& app);
void add_batch(CLI::App& app);
void add_join(CLI::App& app);
void add_rehearse(CLI::App& app);
void add_stop(CLI::App& app);
void add_let_go(CLI::App& app);
void add_stand_in(CLI::App& app);
void add_cluster(CLI::App& app);
void add_node(CLI::App& app);
void add_job(CLI::App& app);
void add_status(CLI::App& app);
void add_where(CLI::App& app);
void add_top(CLI::App& app);
void add_doctor(CLI::App& app);
void add_arrays(CLI::App& app);
void add_dump(CLI::App& app);
void add_load(CLI::App& app);
void add_archive(CLI::App& app);
void add_bench(CLI::App& app);
/// After all those. It keeps a command that runs under `fdsm rehearse` from the user's cluster.
void heed_rehearsal(CLI::App& app);

}  // namespace fdsm::cli
