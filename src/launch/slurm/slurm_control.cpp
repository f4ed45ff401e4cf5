#include "launch/slurm/slurm_control.h"

#include <fmt/format.h>
#include <sys/mman.h>

#include <boost/algorithm/string/trim.hpp>
#include <charconv>
#include <map>
#include <set>
#include <sstream>

#include "launch/processes/process.h"
#include "system/clock.h"
#include "system/environment.h"
#include "system/files.h"

namespace fdsm::launch::slurm {
namespace {

using namespace std::chrono_literals;

constexpr Duration time_to_answer = 20s;

Result<std::string> output_of(const std::vector<std::string>& words, const std::stop_token& dismissed = {}) {
  const auto program = find_program(words.front());
  FDSM_TRY(program);
  const Fd output{::memfd_create("output", MFD_CLOEXEC)}, errors{::memfd_create("errors", MFD_CLOEXEC)};
  const auto child = Process::start({.program = *program,
                                     .arguments = words,
                                     .environment = {"SLURM_TIME_FORMAT=%s"},
                                     .withheld = {"SQUEUE_", "SCONTROL_", "SCANCEL_", "SLURM_CLUSTERS="},
                                     .input = null_device(),
                                     .output = output.get(),
                                     .errors = errors.get()});
  FDSM_TRY(child);
  for (const Time due = boot_time() + time_to_answer; !child->ends_within(50ms);) {
    if (dismissed.stop_requested() || boot_time() > due) child->signal_group(SIGKILL);
  }
  const Exit exit = child->reap().value_or(Exit{});
  const int said = exit.status() == 0 ? output.get() : errors.get();
  ::lseek(said, 0, SEEK_SET);
  std::string text = boost::trim_copy(read_all(said, words.front()).value_or(""));
  if (exit.status() == 0) return text;
  return fail(Error{fmt::format("{} {}: {}", words.front(), exit.describe(), text),
                    exit.signal == SIGTERM ? EINTR : 0});
}

/// One field of squeue's --format.
Result<std::string> about_job(const std::string& field, const std::stop_token& dismissed = {}) {
  const std::string job{environment_variable("SLURM_JOB_ID")};
  const auto answer = output_of({"squeue", "-h", "-t", "all", "-j", job, "-o", "%A " + field}, dismissed);
  FDSM_TRY(answer);
  // The number of an array's last member also stands for the whole array.
  std::istringstream lines{*answer};
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(job + " ")) return line.substr(job.size() + 1);
  }
  return fail("squeue does not tell of job " + job);
}

/// From [[DAYS-]HOURS:]MINUTES:SECONDS.
std::optional<Duration> parse_time_left(std::string_view text) {
  Duration left{};
  for (const Duration unit : {Duration{1s}, Duration{1min}, Duration{1h}, Duration{24h}}) {
    const std::size_t start = text.find_last_of(":-") + 1;
    unsigned count = 0;
    if (std::from_chars(text.data() + start, text.data() + text.size(), count).ec != std::errc{}) break;
    left += count * unit;
    if (start == 0) return left;
    text = text.substr(0, start - 1);
  }
  return std::nullopt;
}

Result<> end_job_with(std::vector<std::string> words) {
  const auto member = about_job("%i");
  FDSM_TRY(member);
  words.push_back(*member);
  // The command is one of the processes that it has Slurm end.
  const auto done = output_of(words);
  return done || was_ended_with_job(done.error()) ? Result<>{} : fail(done.error());
}

/// Among NAME=value words.
std::string value_in(const std::string& line, const std::string& name) {
  std::istringstream words{line};
  for (std::string word; words >> word;) {
    if (word.starts_with(name + "=")) return word.substr(name.size() + 1);
  }
  return "";
}

std::int64_t number_in(const std::string& line, const std::string& name) {
  return std::strtoll(value_in(line, name).c_str(), nullptr, 10);
}

bool is_running(const std::string& job) {
  return value_in(job, "JobState") == "RUNNING" || value_in(job, "JobState") == "SUSPENDED";
}

Result<std::string> job_description() {
  return about_job("%i")
      .and_then([](const std::string& member) { return output_of({"scontrol", "show", "job", member}); })
      .map([](std::string text) {
        // The job's name ends its line, and may look like anything.
        const std::size_t name = std::min(text.find("JobName="), text.size());
        return text.erase(name, text.find('\n', name) - name);
      });
}

}  // namespace

bool has_controller() { return !environment_variable("SLURM_CLUSTER_NAME").empty(); }

bool was_ended_with_job(const Error& error) { return error.code == EINTR; }

Result<Time> time_limit(const std::stop_token& dismissed) {
  const Time asked = boot_time();
  return about_job("%L", dismissed).map([&](const std::string& left) {
    if (const auto length = parse_time_left(left)) return asked + *length;
    return left == "INVALID" ? asked : never;  // That is a limit that has passed.
  });
}

Result<HostList> allocated_hosts() {
  return about_job("%N").and_then(
      [](const std::string& names) { return parse_host_list(names, "Slurm's list of hosts", 1); });
}

Result<> requeue() { return end_job_with({"scontrol", "requeue"}); }

Result<JobStatus> job_status() {
  return job_description().map([](const std::string& job) {
    const auto limit = parse_time_left(value_in(job, "TimeLimit"));
    return JobStatus{
        .running = is_running(job),
        .may_be_requeued = value_in(job, "BatchFlag") != "0" && value_in(job, "Requeue") != "0",
        .preempted = number_in(job, "PreemptTime") >= std::max<std::int64_t>(number_in(job, "StartTime"), 1),
        .in_array = !value_in(job, "ArrayTaskId").empty(),
        .restarts = static_cast<std::uint32_t>(number_in(job, "Restarts")),
        .time_left = limit ? *limit - parse_time_left(value_in(job, "RunTime")).value_or(Duration{})
                           : Duration::max()};
  });
}

bool end_job_if_batch_host_is_lost(std::time_t since) {
  const auto job = job_description();
  if (!job) return was_ended_with_job(job.error());
  if (value_in(*job, "BatchFlag") == "0") return false;
  if (!is_running(*job)) return true;
  const auto hosts = parse_host_list(value_in(*job, "NodeList"), "Slurm's list of hosts", 1);
  const std::string host = value_in(*job, "BatchHost");
  // Our clock may be behind the controller's.
  since = std::max<std::time_t>(since, number_in(*job, "StartTime"));
  if (!hosts) return false;
  if (std::ranges::count(*hosts, host, &ListedHost::name) != 0) {
    const auto node = output_of({"scontrol", "show", "node", host});
    if (!node) return was_ended_with_job(node.error());
    if (number_in(*node, "BootTime") <= since) return false;
  }
  return (value_in(*job, "Requeue") == "0" ? end_job_with({"scancel"}) : requeue()).has_value();
}

Result<> add_domains(HostList& hosts) {
  if (environment_variable("SLURM_TOPOLOGY_ADDR_PATTERN").find('.') == std::string::npos ||
      !find_program("scontrol"))
    return {};
  // A host that went on without the answer would have another host list than the others.
  const auto ask = [](auto&&...) { return output_of({"scontrol", "show", "topology"}); };
  return ask().or_else(ask).or_else(ask).map([&](const std::string& text) { add_domains(hosts, text); });
}

void add_domains(HostList& hosts, const std::string& topology) {
  std::map<std::string, std::string> leaves;
  std::istringstream lines{topology};
  for (std::string line; std::getline(lines, line);) {
    const std::string leaf = value_in(line, value_in(line, "Level") == "0" ? "SwitchName" : "BlockName");
    if (leaf.empty()) continue;
    for (const ListedHost& host : parse_host_list(value_in(line, "Nodes"), leaf, 1).value_or(HostList{}))
      leaves.try_emplace(host.name, leaf);
  }
  std::set<std::string> used;
  for (const ListedHost& host : hosts) used.insert(leaves[host.name]);
  if (used.size() < 2) return;
  for (ListedHost& host : hosts) host.domain = leaves[host.name];
}

}  // namespace fdsm::launch::slurm
