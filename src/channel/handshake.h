// The little that crosses a program's socket: the node's welcome with its files, and later the program's
// ledger and userfaultfd. After that, the socket only tells each side when the other has gone.
#pragma once

#include <span>
#include <vector>

#include "core/types.h"
#include "system/fd.h"
#include "system/result.h"
#include "system/tcp_socket.h"

namespace fdsm {

/// Tells the clusters of one machine apart, by whatever path a program reaches their sockets.
struct ClusterName {
  std::uint64_t id = 0;
  std::uint64_t first_host =
      0;  ///< A digest of its address and port, since a copy of the cluster has its id.
  bool operator==(const ClusterName&) const = default;
};

/// Digests of a node's network namespace and of its cluster's folder.
struct Surroundings {
  std::uint64_t network = 0;
  std::uint64_t folder = 0;

  /// Then two nodes whose clusters have one name are of one cluster.
  [[nodiscard]] bool overlap(const Surroundings& other) const {
    return network == other.network || folder == other.folder;
  }
};

/// How a rank may reach others without the nodes.
struct Neighbourhood {
  std::uint64_t machine = 0;  ///< Ranks that have the same share memory, unless it is zero.
  HostAddress host{};         ///< Where it listens for the rest. All zeros if it is not to.
  Duration shortest_trunk{};  ///< As in Tuning.
};

struct Welcome {
  static constexpr std::uint64_t expected_magic = 0x6664736d'70726f67;
  /// Of everything in this folder. The library and the node must agree on it.
  static constexpr std::uint32_t current_version = 6;
  /// The descriptors that come with it, in order. One more is a ledger that the node has kept for the
  /// process.
  enum File : std::uint8_t { block, table, channel, doorbell, token, undo_list, file_count };

  std::uint64_t magic = expected_magic;
  std::uint32_t version = current_version;
  std::uint32_t node = 0;
  std::uint64_t block_pages = 0;
  std::uint64_t founders = 0;
  Duration lease{};
  Time sent_at{};
  ClusterName cluster{};
  Surroundings surroundings{};
  std::uint64_t node_start = 0;  ///< Tells this start of this node from all others on the machine.
  Neighbourhood neighbourhood{};
};

/// The one byte of a program's message, which says what files come with it.
enum class Enclosure : std::uint8_t { userfault, ledger };

/// Never blocks.
[[nodiscard]] Result<> send_with_files(int socket, std::span<const std::byte> message,
                                       std::span<const int> files);

struct Received {
  std::size_t length = 0;  ///< Zero if the other side has gone.
  std::vector<Fd> files;
};

/// Never blocks: the error's code is EAGAIN if nothing has arrived. Files beyond `most_files` are never
/// opened.
[[nodiscard]] Result<Received> receive_with_files(int socket, std::span<std::byte> message,
                                                  std::size_t most_files = Welcome::file_count + 1);

}  // namespace fdsm
