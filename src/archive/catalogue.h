// A copy's list of arrays. It also says where their cells lie, so that a reader need know nothing of tiles.
#pragma once

#include "arrays/cells.h"
#include "system/result.h"

namespace fdsm::archive {

struct Listed {
  arrays::Array array{};
  std::vector<arrays::Cells::Place> places;  ///< Empty if the cells cannot be found.
};

[[nodiscard]] std::string write_catalogue(std::span<const Listed> all);
[[nodiscard]] Result<std::vector<arrays::Array>> read_catalogue(std::string_view text);

}  // namespace fdsm::archive
