// NumPy's .npy files: a header, and then the elements.
#pragma once

#include "arrays/array.h"
#include "dump/transfer.h"

namespace fdsm::dump {

/// One page long, so that pages of zeros can be holes.
[[nodiscard]] std::string npy_header(const arrays::Array& array);

struct NpyFile {
  arrays::Array array;  ///< The file's last `bytes` bytes are the elements.
  bool fortran_order = false;
  bool big_endian = false;

  [[nodiscard]] bool lies_as_in_block() const { return !fortran_order && !big_endian; }
};

/// What the file holds, as an array called `name`.
[[nodiscard]] Result<NpyFile> inspect_npy(const InputFile& file, std::string_view name);

/// Gives the elements as the block holds them: little-endian, and in C order.
[[nodiscard]] Result<Source> rearranged(const InputFile& file, const NpyFile& contents);

}  // namespace fdsm::dump
