#pragma once

#include <iostream>
#include <nlohmann/json.hpp>

namespace fdsm::cli {

/// Paths and names need not be UTF-8; such bytes are replaced. Only ASCII is printed, so no control character
/// is.
inline void print_json(const nlohmann::ordered_json& json) {
  std::cout << json.dump(2, ' ', true, nlohmann::json::error_handler_t::replace) << '\n';
}

}  // namespace fdsm::cli
