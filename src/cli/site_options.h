#pragma once

#include "cli/command.h"
#include "cluster/site.h"

namespace fdsm::cli {

/// The options that `run` and `cluster up` share, apart from --dir. `nodes` is the command's count of nodes.
void add_site_options(CLI::App& command, launch::SiteOptions& options, CLI::Option* nodes);

}  // namespace fdsm::cli
