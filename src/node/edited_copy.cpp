#include "node/edited_copy.h"

#include <fmt/format.h>

#include <sstream>

#include "core/hashing.h"
#include "system/files.h"

namespace fdsm {
namespace {

struct LastStart {
  std::uint64_t place = 0;  ///< A digest of the folder's path and inode.
  std::uint64_t self = 0;   ///< One of the cluster, its move and the node's own address.
  std::size_t nodes = 0;
  std::uint64_t addresses = 0;  ///< One of those nodes'.
  bool operator==(const LastStart&) const = default;
};

std::uint64_t digest_of_addresses(std::span<const HostConfig> nodes, std::uint64_t digest = 0) {
  for (const HostConfig& node : nodes)
    digest = XXH3_64bits_withSeed(node.address.data(), node.address.size(), digest + node.port);
  return digest;
}

std::uint64_t digest_of_place(const std::filesystem::path& folder) {
  std::error_code ignored;
  const std::string path = std::filesystem::canonical(folder, ignored);
  struct stat status{};
  ::stat(folder.c_str(), &status);
  return XXH3_64bits_withSeed(path.data(), path.size(), status.st_ino);
}

}  // namespace

Result<> check_is_no_edited_copy(const ClusterFolder& folder, const ClusterConfig& config, NodeId node) {
  const std::span hosts{config.hosts};
  const LastStart now{digest_of_place(folder.node(node)),
                      digest_of_addresses(hosts.subspan(raw(node), 1), config.id + config.move), hosts.size(),
                      digest_of_addresses(hosts)};
  const std::filesystem::path note = folder.node(node) / "last-start";
  LastStart last;
  std::istringstream words{read_file(note).value_or("")};
  if (words >> last.place >> last.self >> last.nodes >> last.addresses && last.place != now.place &&
      last.self == now.self && last.nodes <= now.nodes &&
      last.addresses != digest_of_addresses(hosts.first(last.nodes))) {
    return fail(
        fmt::format("this folder has been copied or moved, and other nodes' addresses edited. If it is to "
                    "run beside the original, "
                    "give `move` a new number in its cluster.toml, the same on every host. If it replaces "
                    "the original, remove {}",
                    note.string()));
  }
  if (last == now) return {};
  const Fd file{::open(note.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW | O_CLOEXEC, 0600)};
  ::dprintf(file.get(), "%s",
            fmt::format("{} {} {} {}\n", now.place, now.self, now.nodes, now.addresses).c_str());
  return {};
}

}  // namespace fdsm
