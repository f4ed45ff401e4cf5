#include "launch/slurm/slurm.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <charconv>

#include "launch/slurm/slurm_control.h"
#include "system/environment.h"
#include "system/files.h"

namespace fdsm::launch::slurm {
namespace {

std::string_view first_set(std::initializer_list<const char*> names) {
  for (const char* name : names) {
    if (const std::string_view value = environment_variable(name); !value.empty()) return value;
  }
  return "";
}

/// The number that the text starts with, or zero.
std::uint32_t number_at(std::string_view text) {
  std::uint32_t number = 0;
  std::from_chars(text.begin(), text.end(), number);
  return number;
}

std::uint32_t job_number() { return number_at(first_set({"SLURM_JOB_ID"})); }

const Result<JobStatus>& status_at_start() {
  const auto ask = [](auto&&...) { return job_status(); };
  static const Result<JobStatus> status = has_controller() ? ask().or_else(ask).or_else(ask) : fail("");
  return status;
}

/// "4(x2),3" gives 4, 4 and 3.
std::vector<unsigned> tasks_by_host() {
  std::vector<std::string> parts;
  boost::split(parts, first_set({"SLURM_STEP_TASKS_PER_NODE", "SLURM_TASKS_PER_NODE"}),
               boost::is_any_of(","));
  std::vector<unsigned> counts;
  for (const std::string_view part : parts) {
    const std::size_t times = part.find('x');
    const std::size_t repeats = times == std::string::npos ? 1 : number_at(part.substr(times + 1));
    counts.resize(std::min(counts.size() + repeats, job::most_nodes), number_at(part));
  }
  return counts;
}

Cores mask_from(std::string_view hexadecimal) {
  Cores mask;
  for (std::size_t cpu = 0; cpu < std::min(4 * hexadecimal.size(), mask.size()); ++cpu) {
    const char* const letter = &hexadecimal[hexadecimal.size() - 1 - cpu / 4];
    unsigned digit = 0;
    std::from_chars(letter, letter + 1, digit, 16);
    mask[cpu] = (digit >> cpu % 4 & 1) != 0;
  }
  return mask;
}

unsigned tasks_here() {
  const std::vector<unsigned> counts = tasks_by_host();
  const std::size_t host = number_at(first_set({"SLURM_NODEID"}));
  return host < counts.size() ? counts[host] : 0;
}

}  // namespace

Result<HostList> hosts(unsigned slots, std::size_t nodes_needed) {
  const std::string_view names = first_set({"SLURM_STEP_NODELIST", "SLURM_JOB_NODELIST"});
  if (names.empty()) return fail("--slurm needs $SLURM_JOB_NODELIST; start this command with srun");
  auto list = parse_host_list(names, "Slurm's list of hosts", slots);
  const std::vector<unsigned> counts = tasks_by_host();
  if (!list || slots != 0 || counts.size() != list->size()) return list;
  const std::size_t most = std::min(job::most_nodes / list->size(), (nodes_needed - 1) / list->size() + 1);
  for (std::size_t i = 0; i < counts.size(); ++i)
    (*list)[i].slots = std::clamp(counts[i], 1U, static_cast<unsigned>(most));
  return list;
}

std::uint32_t tasks() { return number_at(first_set({"SLURM_STEP_NUM_TASKS", "SLURM_NTASKS"})); }

std::string_view array_index() {
  const std::string_view index = first_set({"SLURM_ARRAY_TASK_ID", "PBS_ARRAY_INDEX", "PBS_ARRAYID"});
  if (!index.empty()) return index;
  // Grid Engine and LSF count from 1, and set theirs outside arrays too.
  const std::string_view other = first_set({"SGE_TASK_ID", "LSB_JOBINDEX"});
  return number_at(other) != 0 ? other : "";
}

bool index_is_inherited() {
  return !first_set({"SLURM_ARRAY_TASK_ID"}).empty() && status_at_start() && !status_at_start()->in_array;
}

std::uint32_t restarts() {
  // Slurm sets this only after a restart. Until then it is that of the job which has submitted ours.
  const std::uint32_t told = number_at(first_set({"SLURM_RESTART_COUNT"}));
  return told != 0 && status_at_start() ? status_at_start()->restarts : told;
}

BatchJob batch_job() { return {job_number(), restarts(), std::string{array_index()}}; }

std::uint32_t job_of_script() { return first_set({"ENVIRONMENT"}) == "BATCH" ? job_number() : 0; }

BatchJob submission(bool chain) {
  // Slurm sets these only in an array. Elsewhere they are those of the job which has submitted ours.
  const bool seems_member = !first_set({"SLURM_ARRAY_TASK_ID", "SLURM_ARRAY_JOB_ID"}).empty();
  if (!seems_member || (status_at_start() && !status_at_start()->in_array)) return {job_number(), restarts()};
  if (!chain) return batch_job();
  constexpr std::uint32_t starts_a_member = 1024;
  const std::uint32_t place = number_at(first_set({"SLURM_ARRAY_TASK_ID"})) -
                              number_at(first_set({"SLURM_ARRAY_TASK_MIN", "SLURM_ARRAY_TASK_ID"}));
  return {number_at(first_set({"SLURM_ARRAY_JOB_ID", "SLURM_JOB_ID"})), place * starts_a_member + restarts()};
}

std::string step() {
  return fmt::format("{}.{}", first_set({"SLURM_JOB_ID"}), first_set({"FDSM_LAUNCH", "SLURM_STEP_ID"}));
}

std::uint16_t base_port() {
  // Above the ports of clusters on one machine, and below those that the kernel gives to connections. Jobs
  // that follow each other are five ranges apart, for hosts with more nodes than one has ports.
  constexpr std::uint64_t first = 13000, ranges = 307, width = 64;
  const std::uint64_t job = job_number();
  return job == 0 ? 0 : static_cast<std::uint16_t>(first + 5 * job % ranges * width);
}

int step_daemon() {
  for (int pid = job_number() != 0 ? ::getppid() : 0; pid > 1;) {
    const std::string status = read_file(fmt::format("/proc/{}/status", pid)).value_or("");
    if (status.starts_with("Name:\tslurmstepd\n")) return pid;
    constexpr std::string_view label = "\nPPid:\t";
    const std::size_t at = status.find(label);
    pid = at == std::string::npos ? 0 : static_cast<int>(number_at(status.substr(at + label.size())));
  }
  return 0;
}

std::vector<Cores> masks_of_tasks() {
  const std::string_view type = first_set({"SLURM_CPU_BIND_TYPE"});
  std::vector<Cores> masks;
  for (unsigned task = 0; type == "rank" && task < tasks_here(); ++task) masks.push_back(Cores{1} << task);
  std::vector<std::string> entries;
  boost::split(entries, first_set({"SLURM_CPU_BIND_LIST"}), boost::is_any_of(","));
  std::erase(entries, "");
  for (const std::string& entry : entries) {
    if (boost::contains(type, "map_cpu")) masks.push_back(Cores{1} << number_at(entry));
    if (boost::contains(type, "mask_cpu")) masks.push_back(mask_from(entry));
  }
  return masks;
}

bool act_for_host() {
  if (number_at(first_set({"SLURM_LOCALID"})) != 0) return false;
  if (std::ranges::any_of(tasks_by_host(), [](unsigned count) { return count > 1; })) {
    Cores all = own_cores();
    for (const Cores& mask : masks_of_tasks()) all |= mask;
    // Slurm binds by locality domains only in a job that has the whole host.
    keep_on(boost::contains(first_set({"SLURM_CPU_BIND_TYPE"}), "ldom") ? ~Cores{} : all);
  }
  return true;
}

}  // namespace fdsm::launch::slurm
