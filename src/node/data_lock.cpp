#include "node/data_lock.h"

#include <fmt/format.h>

#include <climits>
#include <set>
#include <sstream>

#include "config/disks.h"
#include "system/files.h"
#include "system/text.h"
#include "transport/observer.h"

namespace fdsm {
namespace {

/// The entry with the highest number names the holder, or is empty once that has let go.
struct DataHolder {
  std::string machine;
  std::string address;
  std::uint16_t port = 0;
};

Result<std::set<std::uint64_t>> entries_in(const std::filesystem::path& holders) {
  std::set<std::uint64_t> numbers{0};
  std::error_code error;
  for (std::filesystem::directory_iterator entry{holders, error}, end; entry != end; entry.increment(error)) {
    const std::filesystem::path name = entry->path().filename();
    if (!name.has_extension()) numbers.insert(std::strtoull(name.c_str(), nullptr, 10));
  }
  if (error) return fail_errno("cannot read " + holders.string(), error.value());
  return numbers;
}

// Silence proves nothing: the holder may be paused, or cut off from us but not from the file server.
bool has_ended(const DataHolder& last, const DataHolder& self, ClusterConfig config, NodeId node,
               const ClusterKey& key) {
  if (last.machine == self.machine && last.address == self.address) return true;  // We have its file lock.
  const bool loopback =
      last.address.starts_with("127.") || last.address == "::1" || last.address == "localhost";
  if (loopback && last.machine != self.machine) return false;
  config.hosts[raw(node)].address = last.address;
  config.hosts[raw(node)].port = last.port;
  const auto reports =
      observe(config, key, {}, std::chrono::seconds{2}, [node](NodeId asked) { return asked == node; });
  return reports && !(*reports)[raw(node)] && (*reports)[raw(node)].error().code == ECONNREFUSED;
}

}  // namespace

Result<std::unique_ptr<DataLock>> DataLock::take(const ClusterFolder& folder, const ClusterConfig& config,
                                                 NodeId node, const ClusterKey& key) {
  if (locks_reach_all_hosts(folder.data(node))) return nullptr;
  const std::filesystem::path holders = folder.node(node) / "holders";
  const auto entry = [&](std::uint64_t number) { return holders / std::to_string(number); };
  FDSM_TRY(make_private_folder(holders));
  std::array<char, HOST_NAME_MAX + 1> machine{};
  ::gethostname(machine.data(), HOST_NAME_MAX);
  const DataHolder self{machine.data(), config.hosts[raw(node)].address, config.hosts[raw(node)].port};
  const std::string own = fmt::format("{} {} {}\n", self.machine, self.address, self.port);

  const auto before = entries_in(holders);
  FDSM_TRY(before);
  const std::uint64_t number = *before->rbegin() + 1;
  const auto text = number == 1 ? Result<std::string>{} : read_file(entry(number - 1));
  FDSM_TRY(text);
  if (DataHolder last; std::istringstream{*text} >> last.machine >> last.address >> last.port &&
                       !has_ended(last, self, config, node, key)) {
    return fail(fmt::format(
        "node {} may still run on {} ({}), and this file system's locks do not reach other hosts. If it is "
        "certain to have stopped, remove {}",
        raw(node), printable(last.machine), printable(last.address), holders.string()));
  }
  FDSM_TRY(write_private_file(entry(number), own, IfExists::keep));
  // A taker that was slow may have got a number that a later holder has cleared away.
  const auto after = entries_in(holders);
  FDSM_TRY(after);
  if (read_file(entry(number)) != own || *after->rbegin() != number)
    return fail(fmt::format("another host has just started node {}", raw(node)));
  for (const std::uint64_t old : *before) ::unlink(entry(old).c_str());
  return std::make_unique<DataLock>(entry(number));
}

DataLock::~DataLock() { std::ignore = ::truncate(entry_.c_str(), 0); }

}  // namespace fdsm
