// Making and reading the files of a cluster's folder.
#include <arpa/inet.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <openssl/rand.h>

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <fstream>
#include <numeric>
#include <random>

#include "config/config.h"
#include "config/disks.h"
#include "system/files.h"

namespace fdsm {
namespace {

bool port_is_free(std::uint32_t address, std::uint16_t port) {
  const Fd probe{::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  const sockaddr_in place{.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(address)}};
  return ::bind(probe.get(), reinterpret_cast<const sockaddr*>(&place), sizeof place) == 0;
}

/// What a reader of /proc is refused, such as another user's files, counts as not open.
bool has_open(int pid, int file) {
  namespace fs = std::filesystem;
  struct stat wanted{};
  if (::fstat(file, &wanted) != 0) return false;
  std::error_code gone;
  // Each thread, because a killed process keeps its files until the last one has ended.
  for (fs::directory_iterator thread{fmt::format("/proc/{}/task", pid), gone}, end; thread != end;
       thread.increment(gone)) {
    for (fs::directory_iterator link{thread->path() / "fd", gone}; link != end; link.increment(gone)) {
      struct stat found{};
      if (fs::read_symlink(*link, gone).filename() == "pid" && ::stat(link->path().c_str(), &found) == 0 &&
          found.st_dev == wanted.st_dev && found.st_ino == wanted.st_ino) {
        return true;
      }
    }
  }
  return false;
}

/// A reader of /proc is refused the files of its own user's process in another group, but not its command.
bool runs_node(int pid, NodeId id) {
  using namespace std::string_literals;
  const std::string command = read_file(fmt::format("/proc/{}/cmdline", pid)).value_or("");
  return ::access(fmt::format("/proc/{}/cwd", pid).c_str(), F_OK) != 0 && errno == EACCES &&
         command.find("\0node\0"s) != std::string::npos &&
         command.find("\0--node\0"s + std::to_string(raw(id)) + '\0') != std::string::npos;
}

/// For a folder that is about to get its description. Which nodes are this host's is not known here, and
/// each checks again for itself.
Result<> check_some_node_durable(const ClusterFolder& folder, const ClusterConfig& config) {
  Result<> durable = check_durable(folder, config, NodeId{});
  for (std::size_t i = 1; !durable && i < config.hosts.size(); ++i)
    durable = check_durable(folder, config, static_cast<NodeId>(i));
  return durable;
}

}  // namespace

bool ClusterFolder::holds_cluster() const { return ::access(description().c_str(), F_OK) == 0; }

Result<ClusterConfig> load_cluster(const ClusterFolder& folder) {
  const auto text = read_file(folder.description());
  if (!text && text.error().code == ENOENT) {
    return fail(Error{
        fmt::format("{} holds no cluster (it has no cluster.toml); `fdsm cluster up -n NODES` makes one",
                    folder.root.string()),
        ENOENT});
  }
  FDSM_TRY(text);
  // Root may look at anyone's cluster, and stop it. It can start nothing there: see make_private_folder().
  if (::geteuid() != 0) FDSM_TRY(check_own_folder(folder.root));
  if (struct stat file{}, root{};
      ::stat(folder.description().c_str(), &file) == 0 && ::stat(folder.root.c_str(), &root) == 0 &&
      (root.st_mode & (S_IXGRP | S_IXOTH)) != 0 && others_may_write(folder.description(), file)) {
    return fail(
        fmt::format("other users may change {}; run `chmod go-w` on it", folder.description().string()));
  }
  return parse_cluster(*text, folder.description());
}

Result<> save_cluster(const ClusterFolder& folder, const ClusterConfig& config) {
  FDSM_TRY(validate(config));
  FDSM_TRY(check_own_folder(folder.root));
  if (!folder.holds_cluster()) FDSM_TRY(check_some_node_durable(folder, config));
  return write_private_file(folder.description(), to_toml(config));
}

Result<ClusterKey> load_key(const std::filesystem::path& file, KeyUse use) {
  const Fd opened{::open(file.c_str(), O_RDONLY | O_CLOEXEC)};
  struct stat status{}, folder{};
  if (!opened || ::fstat(opened.get(), &status) != 0) return fail_errno("cannot open " + file.string());
  if ((status.st_mode & 077) != 0)
    return fail(fmt::format("other users can reach the cluster key {}; give it mode 600", file.string()));
  const bool of_their_cluster = use == KeyUse::look &&
                                ::stat((file.parent_path() / ".").c_str(), &folder) == 0 &&
                                folder.st_uid == status.st_uid;
  if (status.st_uid != ::geteuid() && !of_their_cluster) {
    return fail(
        fmt::format("the cluster key {} belongs to another user ({}), who can read it; name one of your own",
                    file.string(), status.st_uid));
  }
  auto text = read_all(opened.get(), file.string());
  FDSM_TRY(text);
  boost::trim(*text);
  ClusterKey key{};
  if (text->size() != 2 * key.size() || !boost::all(*text, boost::is_xdigit())) {
    return fail(fmt::format("{} is not a cluster key, which is 64 hexadecimal digits", file.string()));
  }
  boost::algorithm::unhex(*text, key.begin());
  return key;
}

Result<> ensure_key(const std::filesystem::path& file) {
  if (::access(file.c_str(), F_OK) == 0) return {};
  ClusterKey key{};
  if (RAND_priv_bytes(key.data(), key.size()) != 1)
    return fail("cannot get random bytes for the cluster key");
  return write_private_file(file, fmt::format("{:02x}\n", fmt::join(key, "")), IfExists::keep);
}

Result<std::vector<HostConfig>> loopback_hosts(std::size_t count) {
  // Each cluster has its own address, and ports outside the range that the kernel gives to connections. So
  // neither a cluster that starts at the same moment nor a stray connection takes the port of a node that is
  // down. The first are below the usual ranges too, since the folder may move to another machine.
  constexpr unsigned first_port = 12400;
  constexpr unsigned lowest_port = 1024;
  std::vector<std::uint16_t> ports(UINT16_MAX + 1 - lowest_port);
  std::iota(ports.begin(), ports.end(), lowest_port);
  std::ranges::rotate(ports, ports.begin() + (first_port - lowest_port));
  std::pair<unsigned, unsigned> given_out;
  std::ifstream{"/proc/sys/net/ipv4/ip_local_port_range"} >> given_out.first >> given_out.second;
  std::ranges::stable_partition(
      ports, [&](unsigned port) { return port < given_out.first || port > given_out.second; });

  std::random_device random;
  std::uniform_int_distribution<std::uint32_t> octet{1, 254};
  const std::array octets{octet(random), octet(random), octet(random)};
  const std::uint32_t address = 127U << 24 | octets[0] << 16 | octets[1] << 8 | octets[2];
  const std::string text = fmt::format("127.{}", fmt::join(octets, "."));

  std::vector<HostConfig> hosts;
  for (const std::uint16_t port : ports) {
    if (hosts.size() == count) break;
    if (port_is_free(address, port)) hosts.push_back({.address = text, .port = port});
  }
  if (hosts.size() < count)
    return fail(fmt::format("cannot find {} free ports on the loopback interface", count));
  return hosts;
}

Result<ClusterConfig> create_cluster(const ClusterFolder& folder, ClusterConfig config,
                                     const std::function<Result<>()>& prepare) {
  if (folder.holds_cluster()) return fail(folder.root.string() + " already holds a cluster");
  std::random_device random;
  if (config.id == 0) config.id = std::uniform_int_distribution<std::uint64_t>{1}(random);
  if (config.founders == 0) config.found();
  config.size = (config.size + page_size - 1) / page_size * page_size;
  FDSM_TRY(validate(config));
  FDSM_TRY(check_some_node_durable(folder, config));
  FDSM_TRY(make_private_folder(folder.root));
  FDSM_TRY(ensure_key(folder.key()));
  if (prepare) FDSM_TRY(prepare());
  FDSM_TRY(write_private_file(folder.description(), to_toml(config), IfExists::keep));
  auto written = load_cluster(folder);
  if (written && written->id != config.id) return fail(folder.root.string() + " already holds a cluster");
  return written;
}

storage::Identity store_identity(const ClusterConfig& config, NodeId id) {
  return {fmt::format("{:016x},size={},founders={}{},domains={:08x},{}", config.id, format_size(config.size),
                      config.founders, config.grouped ? ",grouped" : "", config.founders_grouping(),
                      name_of(config.durability)),
          id};
}

Result<> format_node(const ClusterFolder& folder, const ClusterConfig& config, NodeId id) {
  FDSM_TRY(check_durable(folder, config, id));
  FDSM_TRY(check_own_folder(folder.root));
  FDSM_TRY(make_private_folder(folder.node(id)));
  return storage::format(folder.data(id), store_identity(config, id));
}

int running_pid(const ClusterFolder& folder, NodeId id) {
  const Fd file{::open(folder.pid(id).c_str(), O_RDONLY | O_CLOEXEC)};
  flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (!file || ::fcntl(file.get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return 0;
  // Lustre and others give the number that the holder has on its own host, which here is anyone's.
  return lock.l_pid > 0 && (has_open(lock.l_pid, file.get()) || runs_node(lock.l_pid, id)) ? lock.l_pid : 0;
}

}  // namespace fdsm
