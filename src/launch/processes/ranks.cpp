#include "launch/processes/ranks.h"

#include <fmt/format.h>

#include <csignal>

#include "system/files.h"

namespace fdsm::launch {
namespace {

// Whole or not at all, but not synced: a pid means nothing after a power cut.
void write_pid(const std::filesystem::path& file, int pid) {
  const std::string draft = fmt::format("{}.{}", file.string(), pid);
  const Fd opened{::open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600)};
  if (::dprintf(opened.get(), "%d\n", pid) < 0 || ::rename(draft.c_str(), file.c_str()) != 0)
    ::unlink(draft.c_str());
}

// In a shared folder the file may be from the host that has taken the rank over.
void remove_pid(const std::filesystem::path& file, int pid) {
  if (read_file(file).value_or("") == fmt::format("{}\n", pid)) ::unlink(file.c_str());
}

}  // namespace

std::vector<std::string> rank_environment(const job::Ticket& ticket, std::uint32_t ranks,
                                          const std::filesystem::path& socket) {
  std::vector<std::string> environment = ticket.to_environment();
  environment.push_back(fmt::format("FDSM_RANKS={}", ranks));
  environment.push_back("FDSM_SOCKET=" + socket.string());
  return environment;
}

Result<> RankGroup::start(const job::Ticket& ticket, std::uint32_t local_rank, NodeId node,
                          const RankInput& input, const Cores& cores, bool patient) {
  const std::uint32_t rank = ticket.rank;
  Command command{.program = input.command.empty() ? program_.path : input.command.front(),
                  .arguments = input.command.empty() ? program_.arguments : input.command,
                  .environment = rank_environment(ticket, program_.ranks, folder_.socket(node)),
                  .input = input.standard,
                  .wires = input.wires,
                  .guardian = &guardian_,
                  .rank = true,
                  .ignored_signal = program_.stop_on,
                  .cores = cores,
                  .patient = patient};
  command.environment.push_back("FDSM_ARCHIVE=" + program_.archive);
  command.environment.push_back(fmt::format("FDSM_LOCAL_RANK={}", local_rank));
  std::ranges::copy(input.environment, std::back_inserter(command.environment));

  std::array<std::unique_ptr<LabelledOutput>, 2> streams;
  std::array<Fd, 2> inlets;
  const std::array targets{&command.output, &command.errors};
  for (std::size_t i = 0; program_.label && i < streams.size(); ++i) {
    const std::size_t width = std::to_string(program_.ranks - 1).size();
    streams[i] = std::make_unique<LabelledOutput>(poller_, fmt::format("[{:>{}}] ", rank, width), *targets[i],
                                                  output_error_);
    auto inlet = streams[i]->open();
    FDSM_TRY(inlet);
    inlets[i] = std::move(*inlet);
    *targets[i] = inlets[i].get();
  }

  auto started = Process::start(command);
  FDSM_TRY(started);
  const Process& process =
      ranks_.emplace(rank, Rank{std::move(*started), node, std::move(streams)}).first->second.process;
  FDSM_TRY(poller_.watch(process.fd(), EPOLLIN, [this, rank](auto) { bury(rank); }));
  errands_.run(std::to_string(process.pid()), std::bind_front(write_pid, pid_file(rank), process.pid()));
  return {};
}

Result<Process> start_stand_in(std::vector<std::string> environment, bool detached) {
  return Process::start({.program = "/proc/self/exe",
                         .arguments = {"fdsm", "stand-in"},
                         .environment = std::move(environment),
                         .input = null_device(),
                         .output = null_device(),
                         .errors = null_device(),
                         .detached = detached});
}

void RankGroup::start_stand_in(const job::Ticket& ticket, NodeId node) {
  auto started = launch::start_stand_in(rank_environment(ticket, program_.ranks, folder_.socket(node)));
  if (started) stand_ins_.push_back(std::move(*started));
}

void RankGroup::signal_all(int number) const {
  for (const auto& [id, rank] : ranks_) rank.process.signal_group(number);
}

void RankGroup::kill_those_on(NodeId node) const {
  for (const auto& [id, rank] : ranks_) {
    if (rank.node == node) rank.process.signal_group(SIGKILL);
  }
}

std::map<std::uint32_t, int> RankGroup::pids() const {
  std::map<std::uint32_t, int> pids;
  for (const auto& [id, rank] : ranks_) pids[id] = rank.process.pid();
  return pids;
}

void RankGroup::kill_all() {
  signal_all(SIGKILL);
  while (!ranks_.empty()) bury(ranks_.begin()->first);
  for (const Process& stand_in : stand_ins_) stand_in.signal(SIGKILL);
  for (const Process& stand_in : std::exchange(stand_ins_, {})) stand_in.reap();
}

void RankGroup::bury(std::uint32_t rank) {
  const Rank dead = std::move(ranks_.extract(rank).mapped());
  poller_.forget(dead.process.fd());
  dead.process.signal_group(SIGKILL);  // Before the reaping, while the group's number is still taken.
  guardian_.forget(dead.process.pid());
  errands_.run(std::to_string(dead.process.pid()),
               std::bind_front(remove_pid, pid_file(rank), dead.process.pid()));
  const bool was_wrapper = dead.process.was_wrapper();
  const Exit exit = dead.process.reap().value_or(Exit{.signal = SIGKILL});
  exits_.push_back({rank, dead.node, exit, was_wrapper});
}

std::filesystem::path RankGroup::pid_file(std::uint32_t rank) const {
  return folder_.root / fmt::format("rank-{}.pid", rank);
}

}  // namespace fdsm::launch
