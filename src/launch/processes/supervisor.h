// The launcher's hands: a thread that looks after this host's processes and never waits for the cluster.
#pragma once

#include <future>
#include <thread>

#include "job/core_counts.h"
#include "launch/processes/binding.h"
#include "launch/processes/nodes.h"
#include "launch/processes/ranks.h"
#include "launch/processes/topology.h"
#include "launch/processes/wakeup.h"

namespace fdsm::launch {

struct Situation {
  job::NodeSet up;
  job::NodeSet starting;
  job::NodeSet paused;
  job::NodeSet adopted;
  bool ranks_running = false;
  std::map<std::uint32_t, int> rank_pids;
  std::vector<RankExit> exits;  ///< Since the ranks were last started, in the order of their ends.
  int output_error = 0;         ///< Why some of the ranks' output could not be written.
  int stop_signal = 0;          ///< It has been passed on to the ranks. A second one kills them.
  bool hurried = false;         ///< That second one has come.
  bool stop_on_came = false;    ///< The signal for a clean stop, which is not passed on.
  std::string failure;          ///< Why a node could not start in the first place.
  bool operator==(const Situation&) const = default;
};

/// Takes over the process's signals, so make it before any other thread. Destroying it ends the ranks, and
/// the nodes that did not run before.
class Supervisor {
 public:
  [[nodiscard]] static Result<std::unique_ptr<Supervisor>> start(const Site& site, const Program& program,
                                                                 bool restart_nodes, Guardian& guardian);
  Supervisor(const Site& site, const Program& program, bool restart_nodes, Guardian& guardian, Poller poller);
  ~Supervisor();
  Supervisor(const Supervisor&) = delete;
  Supervisor& operator=(const Supervisor&) = delete;

  [[nodiscard]] const Topology& topology() const { return topology_; }
  [[nodiscard]] const Site& site() const { return site_; }
  [[nodiscard]] const Program& program() const { return ranks_.program(); }
  [[nodiscard]] Situation situation();
  /// Notified whenever the situation changes.
  [[nodiscard]] Wakeup& wakeup() { return wakeup_; }

  /// `handler` runs on the supervisor's thread, when a signal asks the job to stop.
  void on_stop(std::function<void()> handler);

  // For one thread. The situation is up to date when they return.
  /// How many cores this host would give to each of the ranks that `placement` puts on its nodes.
  [[nodiscard]] job::CoreCounts shares_of_cores(const std::vector<NodeId>& placement) const;
  /// Starts those ranks, with so many cores. The first of them gets `input`.
  [[nodiscard]] Result<> start_ranks(job::Ticket ticket, const std::vector<NodeId>& placement,
                                     const job::CoreCounts& counts, RankInput input);
  void start_stand_in(const job::Ticket& ticket, NodeId node);
  /// And their stand-ins.
  void kill_ranks();
  void await_no_ranks(Duration patience);

 private:
  [[nodiscard]] std::filesystem::path folder_for_library() const;
  [[nodiscard]] std::vector<std::uint32_t> ranks_here(const std::vector<NodeId>& placement) const;
  [[nodiscard]] Binding binding_for(const std::vector<NodeId>& placement) const;
  Result<> listen();
  void serve();
  void on_signal();
  void publish();
  void on_own_thread(const std::function<void()>& work);

  const Site& site_;
  const Topology topology_{own_cores()};
  Poller poller_;
  NodeGroup nodes_;
  RankGroup ranks_;
  std::map<NodeId, unsigned> deaths_before_ranks_;
  int stop_signal_ = 0;
  bool hurried_ = false;
  bool stop_on_came_ = false;
  std::function<void()> on_stop_;
  bool serving_ = true;
  Fd signals_;
  Fd doorbell_;

  std::mutex mutex_;
  std::packaged_task<void()> work_;
  Situation situation_;
  Wakeup wakeup_;
  std::thread thread_;
};

}  // namespace fdsm::launch
