// About how many bytes a message takes on the wire, for choosing its route.
#pragma once

#include "core/messages.h"

namespace fdsm {

inline constexpr std::size_t header_weight = 180;

[[nodiscard]] inline std::size_t weight(const Message& message) {
  constexpr std::size_t fields = 100;
  constexpr std::size_t entry = 28;
  const auto page = [](const SharedBytes& bytes) { return bytes ? page_size : 0; };
  const auto values = [](const Tally& tally) { return tally.partials.size() * tally.first.purpose.bytes; };
  return std::visit(
      [&](const auto& kind) {
        std::size_t sum = fields;
        if constexpr (requires { kind.bytes; }) sum += page(kind.bytes);
        if constexpr (requires { kind.body; }) sum += page(kind.body.bytes);
        if constexpr (requires { kind.copy_set; }) sum += entry * kind.copy_set.size();
        if constexpr (requires { kind.others; }) sum += entry * kind.others.size();
        if constexpr (requires { kind.sequels; }) {
          for (const msg::Sequel& sequel : kind.sequels)
            sum += entry * (2 + sequel.readers.size()) + page(sequel.bytes);
        }
        using Kind = std::decay_t<decltype(kind)>;
        if constexpr (requires { kind.extent; })
          sum += 2 * entry * kind.extent.pages.size() + kind.extent.bytes.size;
        if constexpr (std::same_as<Kind, msg::Push>) {
          for (const msg::PushedPage& copy : kind.copies) sum += entry + page(copy.bytes);
        }
        if constexpr (std::same_as<Kind, msg::Sealed>)
          sum += entry * (kind.confirmed.size() + kind.unconfirmed.size() + kind.held.size());
        if constexpr (requires { kind.versions; }) sum += entry * kind.versions.size();
        if constexpr (std::same_as<Kind, msg::Unsettled>) sum += sizeof(std::uint64_t) * kind.numbers.size();
        if constexpr (std::same_as<Kind, msg::Reclaim>) sum += entry * kind.held.size();
        if constexpr (std::same_as<Kind, msg::Reclaimed>) sum += entry * kind.current.size();
        if constexpr (std::same_as<Kind, msg::Recalled>) sum += entry * kind.released.size();
        if constexpr (std::same_as<Kind, msg::Listing>)
          sum += entry * kind.changes.size() / 2 + fields * kind.views.size();
        if constexpr (std::same_as<Kind, msg::Released>) sum += entry * kind.tenants.size();
        if constexpr (std::same_as<Kind, msg::Arrive>) sum += values(kind.tally);
        if constexpr (std::same_as<Kind, msg::Depart>) sum += values(kind.whole);
        if constexpr (requires { kind.operations; }) {
          for (const Operation& operation : kind.operations) sum += entry + operation.data.size();
        }
        return sum;
      },
      message);
}

}  // namespace fdsm
