// The node processes of this host.
#pragma once

#include <map>

#include "client/connection/connection.h"
#include "cluster/site.h"
#include "launch/processes/process.h"
#include "system/poller.h"

namespace fdsm::launch {

/// Starts nodes, or takes over those that run already, and starts them again when they die. For the poller's
/// thread.
class NodeGroup {
 public:
  struct Policy {
    bool stay = false;  ///< Nodes that we start outlive us. Those that ran before always do.
    bool restart = true;
  };
  enum class State : std::uint8_t { starting, up, paused, down };

  NodeGroup(const Site& site, Poller& poller, Policy policy)
      : site_(site), poller_(poller), policy_(policy) {}
  ~NodeGroup() { stop(); }
  NodeGroup(const NodeGroup&) = delete;
  NodeGroup& operator=(const NodeGroup&) = delete;

  void start(std::span<const NodeId> ids);
  /// Nodes that outlive the job are left alone.
  void bind(NodeId id, const Cores& cores) const;
  /// Ends those whose sockets have gone, as with their disk. Every attempt would fail there.
  void end_unreachable() const;
  /// From now on only we stop the nodes that we started.
  void ask_to_stay() const;
  /// Stops the nodes that were not meant to stay, and lets go of the others.
  void stop();
  /// Call it after each poll. Returns how long the next may take.
  [[nodiscard]] Duration tend();

  [[nodiscard]] std::vector<NodeId> in_state(State state) const;
  /// Those that ran before we came.
  [[nodiscard]] std::vector<NodeId> adopted() const;
  /// How often the node has died.
  [[nodiscard]] unsigned deaths(NodeId id) const { return nodes_.at(id).deaths; }
  /// Why a node could not start in the first place.
  [[nodiscard]] const std::optional<Error>& failure() const { return failure_; }

 private:
  struct Node {
    std::optional<Process> process;
    State state = State::down;
    bool adopted = false;
    bool has_served = false;
    unsigned deaths = 0;
    unsigned failed_starts = 0;  ///< In a row.
    Time next_start = never;
    std::optional<Time> stopped_since;
    std::string stopped_with{};  ///< Its mark_of_running() then.
  };

  void launch(NodeId id, Node& node);
  [[nodiscard]] Result<Process> spawn(NodeId id, bool detached) const;
  void on_exit(NodeId id, Node& node);
  void start_failed(NodeId id, Node& node, const std::string& cause);
  void look_for_pause(NodeId id, Node& node, Time now);

  const Site& site_;
  Poller& poller_;
  Policy policy_;
  std::map<NodeId, Node> nodes_;
  std::optional<Error> failure_;
  Time next_readiness_check_{};
  Time next_pause_check_{};
};

/// It runs on this machine, and no signal or debugger has stopped it.
[[nodiscard]] bool is_awake(const ClusterFolder& folder, NodeId node);
/// Has those of the nodes that run on this machine save their stores, for as long as they get on with it.
/// False if some are left unsaved.
bool save_all_stores(const ClusterFolder& folder, std::span<const NodeId> nodes);

/// Stops those of the nodes that run on this machine, once they and all others have had a chance to save
/// their stores. False if some of their own are lost.
[[nodiscard]] bool stop_nodes(const ClusterFolder& folder, std::span<const NodeId> nodes);

}  // namespace fdsm::launch
