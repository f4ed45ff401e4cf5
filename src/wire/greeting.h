// The first bytes each way on a connection. They travel in the clear, so that both ends can say why they do
// not match. The dialler's greeting is also its TLS identity, so the handshake proves it.
#pragma once

#include "core/types.h"
#include "system/result.h"
#include "wire/buffer.h"

namespace fdsm::wire {

/// Raise it when a message changes its meaning. A change of form shows in the fingerprint by itself.
inline constexpr std::uint16_t protocol_version = 8;
/// Stands for the sender when that is no node, but a command such as `fdsm top`.
inline constexpr NodeId observer{0xffff};
/// In place of a cluster id, from an observer that asks in order to learn it.
inline constexpr std::uint64_t any_cluster = 0;

/// Its size, and its first two fields, are the same in every version.
struct Greeting {
  std::uint32_t magic = 0x6d736466;  // "fdsm"
  std::uint16_t version = protocol_version;
  NodeId from{};
  std::uint32_t fingerprint = 0;
  /// A digest of all addresses and ports in the sender's host list, or zero from an observer. It tells a copy
  /// whose addresses were edited from the cluster. Lists only grow, so the end with the longer one compares.
  std::uint32_t addresses = 0;
  std::uint64_t cluster = 0;
  std::uint32_t move = 0;  ///< As in cluster.toml. A copy that has moved has the same id and key.
  // The promises hold only if all nodes agree on these.
  std::uint32_t pages = 0;
  Duration lease{};
  std::uint16_t founders = 0;
  std::uint16_t listed = 0;  ///< How many nodes `addresses` has.
  std::uint8_t grouped = 0;
  std::uint8_t durability = 0;
  NodeId to{};
};
static_assert(sizeof(Greeting) == 48 && std::has_unique_object_representations_v<Greeting>);

[[nodiscard]] inline Bytes bytes_of(const Greeting& greeting) {
  return std::as_bytes(std::span{&greeting, 1});
}

/// Says why a node that greets with `ours` cannot work with one that greets with `theirs`.
[[nodiscard]] Result<> check_greeting(const Greeting& ours, const Greeting& theirs);

}  // namespace fdsm::wire
