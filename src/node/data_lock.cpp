#include "node/data_lock.h"

#include <fmt/format.h>

#include <climits>
#include <condition_variable>
#include <random>
#include <sstream>

#include "config/disks.h"
#include "node/fresh_files.h"
#include "system/clock.h"
#include "system/files.h"
#include "system/text.h"
#include "transport/observer.h"

namespace fdsm {
namespace {

constexpr Duration folder_lease = std::chrono::seconds{10};
constexpr Duration look_pause = std::chrono::milliseconds{50};
/// A lease gets this name when it is ended, until its holder's descriptors lead nowhere.
constexpr const char* ended_lease = "lease.ended";

/// The entry with the highest number names the holder, or is empty once that has let go.
struct DataHolder {
  std::string machine;
  std::string address;
  std::uint16_t port = 0;
  std::string lease;
};

Result<std::vector<std::filesystem::path>> files_in(const std::filesystem::path& holders) {
  std::vector<std::filesystem::path> files;
  std::error_code error;
  for (std::filesystem::directory_iterator entry{holders, error}, end; entry != end; entry.increment(error))
    files.push_back(*entry);
  if (error) return fail_errno("cannot read " + holders.string(), error.value());
  return files;
}

std::uint64_t last_entry(const std::vector<std::filesystem::path>& files) {
  std::uint64_t last = 0;
  for (const std::filesystem::path& file : files) {
    if (!file.has_extension())
      last = std::max<std::uint64_t>(last, std::strtoull(file.filename().c_str(), nullptr, 10));
  }
  return last;
}

// This is no proof. It spares a holder that is only paused, whose host still takes its connections.
bool seems_ended(const DataHolder& last, const DataHolder& self, ClusterConfig config, NodeId node,
                 const ClusterKey& key) {
  const bool loopback =
      last.address.starts_with("127.") || last.address == "::1" || last.address == "localhost";
  if (loopback && last.machine != self.machine) return false;
  config.hosts[raw(node)].address = last.address;
  config.hosts[raw(node)].port = last.port;
  const auto reports =
      observe(config, key, {}, std::chrono::seconds{2}, [node](NodeId asked) { return asked == node; });
  if (!reports || (*reports)[raw(node)]) return false;
  const int cause = (*reports)[raw(node)].error().code;
  return cause == ECONNREFUSED || cause == ETIMEDOUT || cause == EHOSTUNREACH || cause == ENETUNREACH;
}

// The file server orders our rename() and the holder's, whatever either host has cached. If ours finds the
// name that we saw, the lease has run out and cannot be renewed. So have those that the node gave as a
// keeper.
bool end_lease(const DataHolder& last, const std::vector<std::filesystem::path>& files, Duration lease) {
  const auto seen = std::ranges::find_if(files, [&](const auto& file) { return file.stem() == last.lease; });
  if (seen == files.end()) return false;
  const Time end = boot_time() + folder_lease + folder_lease / 32 + 2 * lease;
  for (; boot_time() < end; std::this_thread::sleep_for(look_pause)) {
    if (::access(seen->c_str(), F_OK) != 0) return false;
  }
  return ::rename(seen->c_str(), (seen->parent_path() / ended_lease).c_str()) == 0;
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
  std::random_device random;
  const DataHolder self{machine.data(), config.hosts[raw(node)].address, config.hosts[raw(node)].port,
                        fmt::format("lease-{:08x}{:08x}", random(), random())};
  const std::string own = fmt::format("{} {} {} {}\n", self.machine, self.address, self.port, self.lease);

  const auto before = files_in(holders);
  FDSM_TRY(before);
  const std::uint64_t number = last_entry(*before) + 1;
  const auto text = number == 1 ? Result<std::string>{} : read_file(entry(number - 1));
  FDSM_TRY(text);
  DataHolder last;
  std::istringstream{*text} >> last.machine >> last.address >> last.port >> last.lease;
  const bool ours = last.machine == self.machine && last.address == self.address;  // We have its file lock.
  if (!text->empty() && !ours &&
      !(seems_ended(last, self, config, node, key) && end_lease(last, *before, config.lease))) {
    return fail(fmt::format(
        "node {} may still run on {} ({}), and this file system's locks do not reach other hosts. If it is "
        "certain to have stopped, remove {}",
        raw(node), printable(last.machine), printable(last.address), holders.string()));
  }
  FDSM_TRY(write_private_file(entry(number), own, IfExists::keep));
  // A taker that was slow may have got a number that a later holder has cleared away.
  const auto after = files_in(holders);
  FDSM_TRY(after);
  if (read_file(entry(number)) != own || last_entry(*after) != number)
    return fail(fmt::format("another host has just started node {}", raw(node)));
  // If the copy fails, this lets go, and the ended lease tells the next taker to copy.
  auto lock = std::make_unique<DataLock>(entry(number), holders / (self.lease + ".0"), folder.data(node));
  if (names_reach_all_hosts_at_once(holders)) {
    lock->way_ = holders / ("way-of-" + self.lease);
    lock->data_ = lock->way_ / lock->data_.filename();
    if (::symlink("..", lock->way_.c_str()) != 0) return fail_errno("cannot make " + lock->way_.string());
    FDSM_TRY(lock->begin_lease());
  }
  for (const std::filesystem::path& old : *before) {
    if (old.filename() != ended_lease && ::unlink(old.c_str()) != 0 && errno != ENOENT && errno != EISDIR)
      return fail_errno("cannot remove " + old.string());
  }
  if (std::ranges::count(*after, holders / ended_lease) != 0) {
    FDSM_TRY(replace_by_copies(lock->data_));
    ::unlink((lock->data_.parent_path() / holders.filename() / ended_lease).c_str());
  }
  return lock;
}

Result<> DataLock::begin_lease() {
  if (renewer_.joinable()) return {};
  until_ = boot_time() + folder_lease;
  if (!Fd{::open(lease_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600)})
    return fail_errno("cannot write " + lease_.string());
  renewer_ = std::jthread{[this](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock{mutex};
    std::condition_variable_any stopped;
    while (lost_by_ == 0 &&
           !stopped.wait_for(lock, stop, folder_lease / 4, [&] { return stop.stop_requested(); })) {
      if (const int cause = renew(); cause == ENOENT || boot_time() > until_.load()) lost_by_ = cause;
    }
  }};
  return {};
}

int DataLock::renew() {
  const Time asked_at = boot_time();
  const auto next = std::filesystem::path{lease_}.replace_extension(std::to_string(renewals_ + 1));
  if (::rename(lease_.c_str(), next.c_str()) != 0) {
    // NFS can report a failure for a rename that it has repeated.
    if (const int cause = errno; ::access(next.c_str(), F_OK) != 0) return cause;
  } else {
    until_ = asked_at + folder_lease;
  }
  lease_ = next;
  ++renewals_;
  return 0;
}

Result<> DataLock::confirm(Time time) const {
  for (; lost_by_ == 0; std::this_thread::sleep_for(look_pause)) {
    if (time < until_.load()) return {};
  }
  return fail_errno("another host may have this node's data, as its lease could not be renewed in " +
                        entry_.parent_path().string(),
                    lost_by_);
}

DataLock::~DataLock() {
  const bool leased = renewer_.joinable();
  renewer_ = {};
  ::unlink(way_.c_str());
  if (!leased || ::unlink(lease_.c_str()) == 0) std::ignore = ::truncate(entry_.c_str(), 0);
}

}  // namespace fdsm
