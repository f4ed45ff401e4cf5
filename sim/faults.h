// Everything that goes wrong on purpose.
#pragma once

#include "world/cluster.h"

namespace fdsm::sim {

class Faults {
 public:
  explicit Faults(Cluster& cluster);

  /// Plans faults of a few kinds, each undone after a while. Some strike just after a beat, and some at the
  /// moment when a chosen kind of message is sent.
  void plan_storm(Duration beat, std::uint64_t beats);
  /// Plans some more, which take a host's unsaved stores away.
  void plan_losses(Duration beat, std::uint64_t beats);
  /// Plans that one host will crash, pause, be cut off or have a bad disk, or two crash at once, and stay so.
  void plan_one_failure(Duration beat);
  /// From now on faults strike only one or two hosts, the spares.
  void choose_spares();
  void plan_for_spares(Duration beat, std::uint64_t beats);
  /// A checkpoint is being saved, and some storms wait for that.
  void notice_half_saved();
  /// So many times, hosts fail just after notice_memory_work().
  void plan_for_memory_work() {
    memory_ambushes_ = random_.one_of({0, 1, 3});
    interrupts_ = true;
  }
  /// A memory checkpoint is about to be taken and sent, or put back.
  void notice_memory_work();
  /// In a storm, cuts the host off or pauses it for about a lease, just after its rank has come to a step.
  /// Returns about how long that lasts.
  Duration interrupt_briefly(Machine& victim);
  /// From now on the network and the disks are slow, and nodes stall again and again for up to a third of a
  /// lease.
  void overload();
  /// None of the planned faults strikes any more, and none is undone.
  void freeze();
  /// Undoes everything, except that hosts which are gone for good stay away.
  void heal();
  /// The cluster is whole again, so two more disks may be lost.
  void forgive();

  [[nodiscard]] std::uint64_t struck() const { return struck_; }
  /// The hosts that faults were aimed at.
  [[nodiscard]] const std::set<NodeId>& victims() const { return victims_; }
  /// After one failure: the node still runs and reaches its keepers, so its own requests must be served.
  [[nodiscard]] bool may_ask(NodeId node) const { return unharmed_ || !victims_.contains(node); }
  /// Those that may have stopped keeping since the cluster was last whole.
  [[nodiscard]] const std::set<NodeId>& troubled() const { return troubled_; }
  /// Those that have lost pages, which may not all have been copied back yet.
  [[nodiscard]] const std::set<NodeId>& damaged() const { return damaged_; }
  [[nodiscard]] const std::set<NodeId>& gone() const { return gone_; }
  [[nodiscard]] const std::set<NodeId>& spares() const { return spares_; }

 private:
  struct Kind {
    const char* name;
    void (Faults::*inflict)(Machine&);
  };
  struct Trap {
    std::size_t message;
    std::uint64_t skip;
    Kind kind;
  };

  /// Loses the batches that carry one kind of message, on some of the links.
  struct Censor {
    std::size_t message;
    std::uint64_t salt;
    std::uint64_t percent;
    Time until;
  };

  void plan(Kind kind, Duration delay);
  [[nodiscard]] bool censored(NodeId from, NodeId to, const Batch& batch) const;
  bool spring_traps(NodeId from, NodeId to, const Batch& batch);
  void strike(Kind kind, Machine& victim);
  void eventually(World::Action action);
  void after(Duration delay, World::Action action);
  [[nodiscard]] bool may_damage(const Machine& machine);
  [[nodiscard]] std::size_t usable_hosts() const;
  void restart(Machine& machine);
  void stall_repeatedly(Machine& machine, Duration longest);

  void crash(Machine& victim);
  void crash_two(Machine& victim);
  void crash_within_turn(Machine& victim);
  void crash_to_old_disk(Machine& victim);
  void crash_to_empty_disk(Machine& victim);
  void crash_for_good(Machine& victim);
  void cut_power(Machine& victim);
  void cut_power_and_disks(Machine& victim);
  void bounce(Machine& victim);
  void pause_node(Machine& victim);
  void starve_node(Machine& victim);
  void pause_programs(Machine& victim);
  void pause_host(Machine& victim);
  void kill_program(Machine& victim);
  void isolate(Machine& victim);
  void partition(Machine& victim);
  void cut_one_way(Machine& victim);
  void cut_one_link(Machine& victim);
  void cut_some_links(Machine& victim);
  void flap_links(Machine& victim);
  void split_keepers(Machine& victim);
  void censor(Machine& victim);
  void break_connections(Machine& victim);
  void lose_packets(Machine& victim);
  void slow_disk(Machine& victim);
  void fail_disk(Machine& victim);
  void fill_disks(Machine& victim);
  void add_host(Machine& victim);
  void retire_host(Machine& victim);
  void upset_replacement(Machine& victim);

  Cluster& cluster_;
  World& world_;
  Random& random_;
  std::vector<Trap> traps_;
  std::vector<Censor> censors_;
  std::uint64_t struck_ = 0;
  std::set<NodeId> victims_;
  std::set<NodeId> troubled_;
  std::set<NodeId> damaged_;
  std::set<NodeId> gone_;
  std::set<NodeId> spares_;
  /// Strikes after so many more ranks have gone on from a checkpoint.
  std::optional<std::pair<std::uint64_t, Kind>> ambush_;
  int memory_ambushes_ = 0;
  bool interrupts_ = false;
  std::optional<Duration> outage_;  ///< Of the fault that strikes now, unless that is left to chance.
  bool lasting_ = false;
  bool unharmed_ = false;
  std::uint64_t freezes_ = 0;
};

}  // namespace fdsm::sim
