// About how many bytes a message takes on the wire, for choosing its route.
#pragma once

#include "core/messages.h"

namespace fdsm {

inline constexpr std::size_t header_weight = 180;

[[nodiscard]] inline std::size_t weight(const Message& message) {
  constexpr std::size_t fields = 100;
  constexpr std::size_t entry = 28;
  const auto page = [](const SharedBytes& bytes) { return bytes ? page_size : 0; };
  return std::visit(
      [&](const auto& kind) {
        std::size_t sum = fields;
        if constexpr (requires { kind.bytes; }) sum += page(kind.bytes);
        if constexpr (requires { kind.body; }) sum += page(kind.body.bytes);
        if constexpr (requires { kind.copy_set; }) sum += entry * kind.copy_set.size();
        if constexpr (requires { kind.others; }) sum += entry * kind.others.size();
        if constexpr (requires { kind.listed; }) sum += entry * (kind.listed.size() + kind.spare.size());
        if constexpr (requires { kind.record; }) sum += entry * kind.record.versions.size();
        if constexpr (requires { kind.released; }) sum += sizeof(Incarnation) * kind.released.size();
        if constexpr (requires { kind.operations; }) {
          for (const Operation& operation : kind.operations) sum += entry + operation.data.size();
        }
        return sum;
      },
      message);
}

}  // namespace fdsm
