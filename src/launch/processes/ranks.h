// The rank processes of this host.
#pragma once

#include <map>

#include "config/config.h"
#include "job/participant.h"
#include "launch/processes/guardian.h"
#include "launch/processes/labelled_output.h"
#include "launch/reports/errands.h"

namespace fdsm::launch {

struct Program {
  std::string path;
  std::vector<std::string> arguments;  ///< With its name first.
  std::uint32_t ranks = 0;
  bool label = false;   ///< Each line of output starts with its rank.
  bool bind = true;     ///< Each rank is kept on cores of its own.
  int stop_on = 0;      ///< See StopOptions::signal.
  std::string archive;  ///< Its copies need those of kept files.
};

struct RankExit {
  std::uint32_t rank = 0;
  NodeId node{};
  Exit exit;
  bool was_wrapper = false;
  bool lost_its_node = false;  ///< At any time since the rank started.
  bool operator==(const RankExit&) const = default;
};

/// What tells a process that it is that rank, as NAME=value.
[[nodiscard]] std::vector<std::string> rank_environment(const job::Ticket& ticket, std::uint32_t ranks,
                                                        const std::filesystem::path& socket);

/// For a rank that has exited with zero, with that rank's `environment`. It tells the others so, should they
/// make a collective call. Its node ends it with the attempt.
[[nodiscard]] Result<Process> start_stand_in(std::vector<std::string> environment, bool detached = false);
/// For the other ranks of a job that is finishing as it should, before one is started.
inline constexpr Duration time_to_finish = std::chrono::milliseconds{300};

/// For the poller's thread. A rank leads a process group, and whatever is left of that is killed when it
/// ends.
class RankGroup {
 public:
  RankGroup(const Program& program, ClusterFolder folder, Poller& poller, Guardian& guardian)
      : program_(program), folder_(std::move(folder)), poller_(poller), guardian_(guardian) {}
  ~RankGroup() { kill_all(); }
  RankGroup(const RankGroup&) = delete;
  RankGroup& operator=(const RankGroup&) = delete;

  [[nodiscard]] Result<> start(const job::Ticket& ticket, std::uint32_t local_rank, NodeId node,
                               const RankInput& input, const Cores& cores, bool patient);
  /// For a rank that has exited with zero. Without one the job is only slower to see a mistake.
  void start_stand_in(const job::Ticket& ticket, NodeId node);
  void signal_all(int number) const;
  void kill_those_on(NodeId node) const;
  /// Returns when they are gone.
  void kill_all();

  [[nodiscard]] const Program& program() const { return program_; }
  [[nodiscard]] std::size_t running() const { return ranks_.size(); }
  [[nodiscard]] std::map<std::uint32_t, int> pids() const;
  /// In the order of their ends.
  [[nodiscard]] const std::vector<RankExit>& exits() const { return exits_; }
  /// Why labelled output was lost, or zero.
  [[nodiscard]] int output_error() const { return output_error_; }
  void forget_exits() { exits_.clear(); }

 private:
  struct Rank {
    Process process;
    NodeId node;
    std::array<std::unique_ptr<LabelledOutput>, 2> streams;
  };

  void bury(std::uint32_t rank);
  [[nodiscard]] std::filesystem::path pid_file(std::uint32_t rank) const;

  const Program& program_;
  ClusterFolder folder_;
  Poller& poller_;
  Guardian& guardian_;
  Errands errands_;
  int output_error_ = 0;
  std::map<std::uint32_t, Rank> ranks_;
  std::vector<Process> stand_ins_;
  std::vector<RankExit> exits_;
};

}  // namespace fdsm::launch
