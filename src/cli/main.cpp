#include "cli/command.h"
#include "system/fd.h"

int main(int argc, char** argv) try {
  fdsm::fill_closed_standard_descriptors();
  CLI::App app{"One block of memory, shared by programs on many hosts, that survives failures.", "fdsm"};
  app.set_version_flag("--version", "fdsm " FDSM_VERSION);
  app.require_subcommand(0, 1);

  // Running jobs and clusters.
  fdsm::cli::add_run(app);
  fdsm::cli::add_batch(app);
  fdsm::cli::add_join(app);
  fdsm::cli::add_rehearse(app);
  fdsm::cli::add_stop(app);
  fdsm::cli::add_let_go(app);
  fdsm::cli::add_stand_in(app);
  fdsm::cli::add_cluster(app);
  fdsm::cli::add_node(app);

  // Looking inside.
  fdsm::cli::add_job(app);
  fdsm::cli::add_status(app);
  fdsm::cli::add_where(app);
  fdsm::cli::add_top(app);
  fdsm::cli::add_doctor(app);

  // Moving data.
  fdsm::cli::add_arrays(app);
  fdsm::cli::add_dump(app);
  fdsm::cli::add_load(app);
  fdsm::cli::add_archive(app);

  // Measuring.
  fdsm::cli::add_bench(app);

  fdsm::cli::heed_rehearsal(app);
  // Last, or the commands would inherit it.
  app.footer("`fdsm COMMAND --help` says more. To begin: fdsm run -n 4 -- PROGRAM");
  CLI11_PARSE(app, argc, argv);
  if (!app.get_subcommands().empty()) return 0;
  std::cerr << app.help();
  return 2;
} catch (const std::exception& error) {
  std::cerr << "fdsm: " << error.what() << '\n';
  return 1;
}
