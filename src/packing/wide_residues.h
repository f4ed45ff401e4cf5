// Residues eight words at a time, on processors that have AVX-512 with VBMI2. The bytes are those of
// residues.cpp.
#pragma once

#include "packing/residues.h"

namespace fdsm {

/// Null on any other processor.
[[nodiscard]] const ResidueCoder* wide_residue_coder();

}  // namespace fdsm
