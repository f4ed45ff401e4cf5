// fdsm doctor: checks this machine, and its reach to the others, and says what to change.
#include <fmt/format.h>
#include <poll.h>
#include <sys/statfs.h>
#include <sys/utsname.h>
#include <sys/wait.h>

#include <csignal>
#include <map>

#include "cli/command.h"
#include "cli/local_node.h"
#include "config/disks.h"
#include "launch/processes/address_space.h"
#include "paging/probe.h"
#include "system/clock.h"
#include "system/files.h"
#include "system/limits.h"
#include "system/text.h"
#include "transport/observer.h"

namespace fdsm::cli {
namespace {

using namespace std::chrono_literals;

constexpr Duration disk_patience = 10s;

enum class Verdict : std::uint8_t { ok, note, fail };

class Findings {
 public:
  /// `advice` is shown only if the check did not pass, and the verdict is then `otherwise`.
  void check(std::string_view topic, bool passed, const std::string& fact, Verdict otherwise,
             const std::string& advice) {
    add(passed ? Verdict::ok : otherwise, topic, passed ? fact : fact + "; " + advice);
  }
  void add(Verdict verdict, std::string_view topic, const std::string& text) {
    constexpr std::array labels{"ok", "note", "FAIL"};
    fmt::print("{:<4}  {:<8}  {}\n", labels[raw(verdict)], topic, printable(text));
    failed_ |= verdict == Verdict::fail;
  }
  [[nodiscard]] bool failed() const { return failed_; }
  /// Runs those checks in a process of their own, since no signal ends some calls to a disk that hangs.
  /// False if that gave no answer.
  bool check_apart(const std::filesystem::path& folder, const std::function<void()>& checks);

 private:
  bool failed_ = false;
};

bool Findings::check_apart(const std::filesystem::path& folder, const std::function<void()>& checks) {
  std::array ends{-1, -1};
  std::ignore = std::fflush(stdout);
  const pid_t child = ::pipe(ends.data()) == 0 ? ::fork() : -1;
  if (child == 0) {
    for (const int output : {STDOUT_FILENO, STDERR_FILENO}) ::dup2(ends[1], output);
    checks();
    ::_exit(std::fflush(stdout) != 0 || failed_ ? 1 : 0);
  }
  if (child < 0) {
    add(Verdict::fail, "disk", fail_errno("cannot start its check").value().message);
    return false;
  }
  const Fd said{ends[0]};
  ::close(ends[1]);
  if (pollfd end{.fd = said.get()}; ::poll(&end, 1, disk_patience / 1ms) != 1) {
    ::kill(child, SIGKILL);
    add(Verdict::fail, "disk",
        fmt::format("{} has not answered for {} s; check that disk", folder.string(), disk_patience / 1s));
    return false;
  }
  fmt::print("{}", read_all(said.get(), "a pipe").value_or(""));
  int status = 0;
  ::waitpid(child, &status, 0);
  failed_ |= status != 0;
  return true;
}

void check_kernel(Findings& findings) {
  utsname system{};
  ::uname(&system);
  const PagingSupport paging = probe_paging();
  if (!paging.problem.empty())
    return findings.add(Verdict::fail, "kernel", fmt::format("Linux {}: {}", system.release, paging.problem));
  findings.add(Verdict::ok, "kernel", fmt::format("Linux {} lets programs map the block", system.release));
  if (!paging.shared_copies) {
    findings.add(Verdict::note, "kernel",
                 "processes of one node take turns with a page that they all read; give each rank a node, "
                 "or use Linux 6.4");
  }
  if (!paging.kernel_faults) {
    findings.add(
        Verdict::note, "kernel",
        "system calls cannot wait for absent pages, so only the usual file calls take buffers in the block; "
        "the setting vm.unprivileged_userfaultfd=1 lifts that");
  }
}

void check_limits(Findings& findings, const ClusterConfig& config) {
  const std::uint64_t files = raise_descriptor_limit();
  const std::uint64_t needed = 2 * config.hosts.size() + 512;
  findings.check("limits", files >= needed, fmt::format("a node may open {} files", files), Verdict::fail,
                 fmt::format("raise the hard limit to {} (`ulimit -Hn`, or LimitNOFILE in systemd)", needed));
  if (const Result<> room = launch::check_address_space(config, 1); !room)
    findings.check("limits", false, "address space is limited", Verdict::fail, room.error().message);
  if (rlimit limit{}; ::getrlimit(RLIMIT_FSIZE, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY) {
    findings.check("limits", limit.rlim_cur > config.size,
                   fmt::format("file size is limited to {}", format_size(limit.rlim_cur)), Verdict::fail,
                   fmt::format("a block of {} needs more (`ulimit -f unlimited`)", format_size(config.size)));
  }
}

/// The median time to make a small write durable. Fails if the folder's files cannot be locked.
Result<Duration> time_syncs(const std::filesystem::path& folder) {
  std::string name = folder / ".fdsm-doctor-XXXXXX";
  const Fd file{::mkostemp(name.data(), O_CLOEXEC)};
  if (!file) return fail_errno("choose another --dir: cannot write in " + folder.string());
  ::unlink(name.c_str());
  struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (::fcntl(file.get(), F_SETLK, &lock) != 0) return fail_to_lock(folder);
  const PageBytes page{};
  std::vector<Duration> times;
  for (const Time end = boot_time() + disk_patience / 10;
       times.empty() || (times.size() < 9 && boot_time() < end);) {
    const Time start = boot_time();
    if (::pwrite(file.get(), page.data(), page.size(), 0) < 0 || ::fdatasync(file.get()) != 0) {
      return fail_errno("cannot write in " + folder.string());
    }
    times.push_back(boot_time() - start);
  }
  std::ranges::sort(times);
  return times[times.size() / 2];
}

/// For the file system that holds the data of so many of this machine's nodes.
void check_disk(Findings& findings, const std::filesystem::path& folder, std::size_t nodes,
                const ClusterConfig& config) {
  const auto sync = time_syncs(folder);
  if (!sync) return findings.add(Verdict::fail, "disk", sync.error().message);
  if (config.durability == Durability::memory || nodes == 0) return;
  findings.check("disk", *sync < 5ms,
                 fmt::format("a synced write in {} takes {} us", folder.string(), *sync / 1us), Verdict::note,
                 "every save waits that long, so use a local SSD or --durability memory");
  const Backing backing = backing_of(folder);
  if (backing.kind == Backing::Kind::memory) {
    findings.add(
        Verdict::fail, "disk",
        "that folder is in memory, so a reboot loses it; choose another --dir, or --durability memory");
  }
  if (backing.kind == Backing::Kind::network) {
    findings.add(
        Verdict::note, "disk",
        fmt::format("that folder is on a network file system ({}), so all copies there fail together; "
                    "link each node-I/data to a local disk",
                    printable(backing.holder)));
  }
  struct statfs system{};
  if (::statfs(folder.c_str(), &system) != 0) return;
  // Three copies of a page's newest version and of its checkpoint, on this machine's share of the nodes.
  const double share =
      config.hosts.empty() ? 1 : static_cast<double>(nodes) / static_cast<double>(config.hosts.size());
  const double needed = 2 * quorum * static_cast<double>(config.size) * share;
  const double room = static_cast<double>(system.f_bavail) * static_cast<double>(system.f_bsize);
  findings.check("disk", room >= needed, approximate_size(room) + " are free", Verdict::note,
                 fmt::format("a full block of {} keeps {} or more here", format_size(config.size),
                             approximate_size(needed)));
}

/// Those that run here, or else all that have a folder here.
std::vector<NodeId> nodes_with_data_here(const ClusterFolder& folder, const ClusterConfig& config) {
  std::vector<NodeId> running;
  std::vector<NodeId> stored;
  for (std::size_t index = 0; index < config.hosts.size(); ++index) {
    const auto node = static_cast<NodeId>(index);
    if (running_pid(folder, node) != 0) running.push_back(node);
    if (::access(folder.data(node).c_str(), F_OK) == 0) stored.push_back(node);
  }
  return running.empty() ? stored : running;
}

/// A node's data may be a link to another disk.
void check_disks(Findings& findings, const ClusterFolder& folder, const ClusterConfig& config) {
  struct Place {
    std::filesystem::path path;
    dev_t device = 0;
    std::size_t nodes = 0;
  };
  const auto place_of = [](const std::filesystem::path& path) {
    struct stat status{};
    return Place{path, ::stat(path.c_str(), &status) == 0 ? status.st_dev : 0};
  };
  // `fdsm run` makes the folders that are missing, but not the target of a link.
  std::filesystem::path root = folder.root;
  for (struct stat status{};
       ::lstat(root.c_str(), &status) != 0 && errno == ENOENT && root.has_relative_path();)
    root = plain_path(root).parent_path();
  // A server that hangs does not even say which file system it is.
  for (std::size_t node = 0; node < config.hosts.size(); ++node) {
    const std::filesystem::path data = folder.data(static_cast<NodeId>(node));
    if (!findings.check_apart(data, [&] {
          if (::access(data.c_str(), F_OK) == 0) place_of(data);
        }))
      return;
  }
  std::vector places{place_of(root)};
  const std::vector<NodeId> nodes = nodes_with_data_here(folder, config);
  if (nodes.empty()) places.front().nodes = 1;
  for (const NodeId node : nodes) {
    const Place place = place_of(folder.data(node));
    const auto known = std::ranges::find(places, place.device, &Place::device);
    ++(known != places.end() ? *known : places.emplace_back(place)).nodes;
  }
  for (const Place& place : places)
    findings.check_apart(place.path, [&] { check_disk(findings, place.path, place.nodes, config); });
}

void check_reach(Findings& findings, const ClusterFolder& folder, const ClusterConfig& config, bool pending) {
  const auto reports = load_key(folder.key()).and_then([&](const ClusterKey& key) {
    return observe(config, key, {.pending = pending}, 3s);
  });
  if (!reports) return findings.add(Verdict::fail, "network", reports.error().message);
  std::vector<unsigned> reached;
  std::vector<unsigned> without_udp;
  std::map<std::string, std::vector<unsigned>> troubles;
  for (unsigned i = 0; i < reports->size(); ++i) {
    const Result<NodeReport>& report = (*reports)[i];
    if (report) {
      reached.push_back(i);
      if (!report->disk_trouble.empty()) {
        findings.add(Verdict::fail, "disk",
                     fmt::format("{} keeps no pages: {}", config.name(static_cast<NodeId>(i)),
                                 printable(report->disk_trouble)));
      } else if (report->disk_in_doubt) {
        findings.add(Verdict::fail, "disk",
                     fmt::format("{}: {}", config.name(static_cast<NodeId>(i)), NodeReport::doubt));
      }
      if ((*report)["deputies_unheard"] > 0) without_udp.push_back(i);
    } else if (!config.hosts[i].retired && !config.hosts[i].lost) {
      const int code = report.error().code;
      const char* advice = code == ECONNREFUSED ? "; start it"
                           : code != 0          ? "; check the host, its address and firewalls"
                                                : "";
      troubles[report.error().message + advice].push_back(i);
    }
  }
  if (!reached.empty())
    findings.add(Verdict::ok, "network",
                 fmt::format("nodes {} answer, with this key, version and settings", ranges_of(reached)));
  if (!without_udp.empty()) {
    findings.add(Verdict::note, "network",
                 fmt::format("nodes {} get no UDP from some peers, and may give up one that is only "
                             "overloaded; open the nodes' ports for UDP",
                             ranges_of(without_udp)));
  }
  for (const auto& [trouble, nodes] : troubles) {
    const std::string first = config.name(static_cast<NodeId>(nodes.front()));
    findings.add(Verdict::fail, "network",
                 fmt::format("{}{}: {}", first, nodes.size() == 1 ? "" : ", like all of " + ranges_of(nodes),
                             trouble));
  }
  if (!pending) return;
  for (const unsigned i : reached)
    fmt::print("\n{}:\n{}\n", config.name(static_cast<NodeId>(i)), (*reports)[i]->pending);
}

struct DoctorArguments {
  std::string dir = ".";
  ClusterConfig planned;
  bool pending = false;
};

Result<int> run(const DoctorArguments& arguments) {
  const ClusterFolder folder{arguments.dir};
  Findings findings;
  std::ignore = std::signal(SIGCHLD, SIG_DFL);
  check_kernel(findings);
  const auto config = folder.holds_cluster() ? load_cluster(folder) : arguments.planned;
  if (!config) {
    findings.add(Verdict::fail, "cluster", config.error().message);
    return 1;
  }
  check_limits(findings, *config);
  check_disks(findings, folder, *config);
  if (config->hosts.empty()) {
    findings.add(Verdict::note, "network", "not checked: give --dir with a cluster's folder");
  } else {
    check_reach(findings, folder, *config, arguments.pending);
  }
  return findings.failed() ? 1 : 0;
}

}  // namespace

void add_doctor(CLI::App& app) {
  auto arguments = std::make_shared<DoctorArguments>();
  CLI::App& command = *app.add_subcommand(
      "doctor", "Check the kernel, limits, disk and reachability, and say what to change");
  command.footer("Exits with 1 if any check fails.");
  add_dir(command, arguments->dir)
      ->required(false)
      ->description("A cluster's folder, or one that is meant to become one")
      ->capture_default_str();
  add_size(command, "--size", arguments->planned.size,
           "The block to check for, if the folder holds no cluster");
  command.add_flag("--pending", arguments->pending, "Also print what each node is waiting for");
  on_run(command, [arguments] { return run(*arguments); });
}

}  // namespace fdsm::cli
