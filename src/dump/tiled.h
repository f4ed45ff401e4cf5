// Puts a tiled array's cells back in the order of the whole array, on their way to a file.
#pragma once

#include "arrays/tiled.h"
#include "dump/transfer.h"

namespace fdsm::dump {

[[nodiscard]] Result<> copy_out(Cluster from, const arrays::Premises& premises, const OutputFile& to,
                                std::uint64_t in_file, const OnProgress& progress);

}  // namespace fdsm::dump
