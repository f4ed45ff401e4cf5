#pragma once

#include "storage/store.h"

namespace fdsm::storage {

/// Stands for a disk that could not be read at the start. It has failed for good, and touches nothing.
[[nodiscard]] std::unique_ptr<Store> make_failed_store(std::string cause);

}  // namespace fdsm::storage
