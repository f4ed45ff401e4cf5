// The machines and the network between them.
#pragma once

#include <map>

#include "checks/witness.h"
#include "world/fabric.h"
#include "world/machine.h"

namespace fdsm::sim {

class Cluster {
 public:
  /// Formats `settings.founders` machines, none of them started yet. So many in a row share a domain.
  Cluster(World& world, const Settings& settings, std::size_t domain_size = 1);
  /// The same, with the founders in those places.
  Cluster(World& world, const Settings& settings, const std::vector<Host>& founders);

  [[nodiscard]] World& world() { return world_; }
  [[nodiscard]] const Settings& settings() const { return settings_; }
  [[nodiscard]] const Layout& layout() const { return layout_; }
  [[nodiscard]] Fabric& fabric() { return fabric_; }
  [[nodiscard]] Witness& witness() { return witness_; }
  [[nodiscard]] std::size_t size() const { return machines_.size(); }
  [[nodiscard]] std::deque<Machine>& machines() { return machines_; }
  [[nodiscard]] Machine& machine(NodeId id) { return machines_.at(raw(id)); }
  /// Null if none is up.
  [[nodiscard]] Machine* any_up();

  [[nodiscard]] const std::vector<Host>& hosts() const { return hosts_; }
  /// By default it continues the row of the founders.
  Machine& add_host(std::optional<Host> place = {});
  void retire(NodeId node);
  void declare_lost(NodeId node);

  /// Asks `node` for surveys until every shard is whole.
  [[nodiscard]] bool becomes_whole(NodeId node, Duration limit);
  void note_holder(PageId page, NodeId node) { holders_[page].insert(node); }
  /// Fails the run if a program on another machine could make a conflicting access at this instant.
  void require_exclusive(const Machine& user, PageId page, Access access);
  /// Over the machines that are up.
  [[nodiscard]] std::uint64_t total(std::uint64_t Counters::* counter) const;
  /// Traces what every engine is waiting for.
  void describe();

  [[nodiscard]] Incarnation next_incarnation() { return Incarnation{++incarnations_}; }
  void started(Machine& machine);

  /// The longest that an input waits for its node's next turn.
  Duration turn_delay = 20us;
  bool random_advice = false;  ///< For the nodes that start from now on.
  /// As in FakeMemory, for nodes that start from now on.
  std::uint64_t looks_at_unmapping = 0;
  /// Delays that the simulator itself has caused, by their ends: the longest stays that random advice has
  /// asked for, and the stops of unlucky ranks.
  std::multimap<Time, Duration> own_delays;
  bool lock_abandoned = false;  ///< A process has ended or been fenced while it held or awaited a lock.
  /// Locks that were found broken after a restore, which may have brought back a part of a section.
  std::uint64_t sections_restored = 0;
  std::function<void(Machine&)> on_start;
  std::function<void(Machine&, PageId)> before_protect;

 private:
  void require_attempt_over(const Machine& user, Machine& other, PageId page, Access access);
  Machine& add_machine(std::optional<Host> place = {});
  void announce_hosts();

  World& world_;
  Settings settings_;
  std::size_t domain_size_;
  Layout layout_;
  Witness witness_;
  Fabric fabric_;
  std::vector<Host> hosts_;
  std::deque<Machine> machines_;
  std::unordered_map<PageId, std::set<NodeId>> holders_;  ///< Those that have ever held it.
  std::uint64_t incarnations_ = 0;
};

}  // namespace fdsm::sim
