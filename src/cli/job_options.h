// The options that `run` and `join` share.
#pragma once

#include "cli/command.h"
#include "launch/order.h"

namespace fdsm::cli {

/// Adds the program and what it may do with the block. `start` runs once `order` has them.
void add_job(CLI::App& command, launch::Order& order, std::function<Result<int>()> start);

}  // namespace fdsm::cli
