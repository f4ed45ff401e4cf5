// One host's part in a run. It compares the job record with what its own processes are doing, and changes
// whichever is behind. Every host runs the same loop, and none is in charge.
#pragma once

#include "cluster/lost_cluster.h"
#include "cluster/whereabouts.h"
#include "launch/admission.h"
#include "launch/archiving.h"
#include "launch/attempt.h"
#include "launch/drained_nodes.h"
#include "launch/inputs/input_watch.h"
#include "launch/preparation.h"
#include "launch/processes/rank_inputs.h"
#include "launch/reports/job_watch.h"
#include "launch/reports/lookout.h"
#include "launch/reports/narrator.h"
#include "launch/reports/succession_watch.h"
#include "launch/ring.h"

namespace fdsm::launch {

struct Limits {
  /// For the other hosts, before the first attempt starts with most of them.
  Duration wait_for_hosts = std::chrono::seconds{30};
  /// For whatever holds the job up.
  Duration give_up_after = std::chrono::minutes{10};
  /// That holds too while all ranks wait for a wake-up, which may be meant to come from outside.
  bool give_up_on_ranks = false;
};

struct Ending {
  int status = 0;
  std::string reason;  ///< Empty after a success.
  std::uint32_t restarts = 0;
  std::string caveat{};  ///< What a status of zero does not tell.
};

class Launcher {
 public:
  Launcher(Supervisor& supervisor, Order order, const Whereabouts& whereabouts, RankInputs& inputs,
           Limits limits, bool quiet);
  ~Launcher() { supervisor_.on_stop({}); }
  Launcher(const Launcher&) = delete;
  Launcher& operator=(const Launcher&) = delete;

  /// Returns when the job has ended, or this host has left it. No rank runs then.
  [[nodiscard]] Result<Ending> run();
  /// Saves our nodes' stores, and stays until the other hosts have done so too, since they need our nodes.
  void take_leave();
  /// After run(): the job has an archive, and that may lack some of what the block holds.
  [[nodiscard]] bool archive_lacks_result() const { return archiving_.lacks_result(); }
  /// The other hosts' nodes that the job can use, if this host speaks for all.
  [[nodiscard]] job::NodeSet nodes_spoken_for() const {
    return leads() && record_.run == run_ ? record_.usable & ~own_nodes_ : job::NodeSet{};
  }

 private:
  void rest(std::uint64_t seen);
  void look_at_ranks();
  [[nodiscard]] bool nodes_have_ended_attempt();
  /// Why the job should stop, if the record has yet to hear of that.
  [[nodiscard]] std::optional<job::AskToStop> stop_to_ask_for();
  void note_casualty();
  void end_run(Ending ending);
  void leave_on_signal();
  /// `before` is the record in which no host had left yet.
  void archive_if_all_leave(const job::JobRecord& before);
  void depart(Duration time_for_ranks, Duration time_for_hosts);
  [[nodiscard]] std::string wait_for_own_nodes() const;
  void note_wait();
  void look_for_missed_end();

  job::Tried<> advance();
  job::Tried<> seek_admission();
  job::Tried<> join_run();
  job::Tried<> forget_earlier_end();
  job::Tried<> follow_newer_run();
  job::Tried<> offer_own_nodes();
  job::Tried<> replace_straggler();
  job::Tried<> start_attempt();
  job::Tried<> take_up_attempt();
  /// A file that keeps this attempt from going on where the last one stopped, or nothing.
  job::Tried<> attend_attempt();

  job::Tried<> submit(const job::Event& event);
  [[nodiscard]] job::Stage stage() const { return {record_.state, record_.attempt}; }
  job::Tried<> lose_attempt(int status, std::string why);
  [[nodiscard]] bool leads() const;

  Supervisor& supervisor_;
  const Site& site_;
  Order order_;
  const Whereabouts& whereabouts_;
  RankInputs& inputs_;
  const Limits limits_;
  const NodeId self_;
  const job::NodeSet own_nodes_;
  const std::vector<NodeId> hosts_;
  const Timeout call_timeout_;

  Admission admission_{site_, order_, call_timeout_};
  Preparation preparation_{site_, call_timeout_, limits_.give_up_after};
  InputWatch input_watch_{whereabouts_.input_note(site_), site_.host(),
                          site_.folder.node(site_.nodes.front())};
  Narrator narrator_;
  Lookout lookout_{supervisor_, call_timeout_};
  LossWatch loss_watch_{site_, order_};
  DrainedNodes drained_nodes_{site_, supervisor_.situation().adopted};
  Archiving archiving_;
  JobWatch job_watch_;
  StopWatch stop_watch_{order_.stop, site_.folder.root};
  Link link_;
  Errand bell_;
  std::optional<Ring> ring_;
  std::optional<SuccessionWatch> succession_watch_;

  // As of this round.
  Connection* connection_ = nullptr;
  Situation situation_;
  job::JobRecord record_;
  std::string waiting_for_;
  Duration pause_{};

  std::uint32_t run_ = 0;  ///< Zero until we have joined one.
  Fd presence_;
  /// The attempt whose ranks we started, or should have but for an earlier launcher on this host.
  std::optional<Attempt> attempt_;
  std::uint32_t input_noted_in_ = 0;  ///< The last attempt for which we gave the record our input's mark.
  bool owes_ring_ = false;            ///< A change timed out, so it may have been made and not announced.

  /// Known here, but perhaps not yet in the record. We try to put it there until the deadline.
  std::optional<Ending> own_ending_;
  Time own_ending_deadline_{};
  std::optional<Result<Ending>> result_;
  std::optional<bool> all_departed_;  ///< Set once this host has departed.
  bool told_of_finish_ = false;
  bool hosts_noted_ = false;
  bool has_offered_ = false;
  Time served_at_ = boot_time();  ///< When the cluster last did, or we last asked why not.
};

}  // namespace fdsm::launch
