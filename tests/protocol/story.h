// Lets a test tell one story on a simulated cluster, a step at a time. Each step advances simulated time.
#pragma once

#include <gtest/gtest.h>

#include "world/cluster.h"

namespace fdsm::sim {

/// A call or an access that has begun. It has a value once it has finished.
template <class T>
using Pending = std::shared_ptr<std::optional<T>>;

inline Call checkpoint(std::uint64_t step) {
  return call::Checkpoint{{.kind = Purpose::Kind::checkpoint, .argument = step}};
}
inline Call start_checkpoint(std::uint64_t step) {
  return call::Checkpoint{{.kind = Purpose::Kind::checkpoint_start, .argument = step}};
}
inline Call restore() { return call::Checkpoint{{.kind = Purpose::Kind::restore}}; }

template <class Kind>
bool carries(const Batch& batch) {
  return carries(batch, index_of<Kind>);
}

/// The test fails if any of the simulator's own checks does. FDSM_TRACE=1 prints every message.
/// FDSM_SHAKE=N moves the random numbers, as any change to the engine would. A story must pass with every N.
class Story {
 public:
  /// The stories' times are written for the longest lease at which one failure may cost only `bound`.
  static constexpr Duration lease = 1500ms;
  static constexpr Duration bound = 2s;
  static constexpr Address word{PageId{3}, 0};

  /// Returns once the cluster is whole.
  explicit Story(std::size_t hosts, std::uint64_t seed = 1, std::uint64_t shards = 1,
                 std::size_t domain_size = 1, std::uint64_t resident_limit = Settings{}.resident_limit,
                 Tuning tuning = {});
  /// The same, with the founders in those places.
  Story(const std::vector<Host>& founders, std::uint64_t seed, std::uint64_t shards);
  /// With the stories' own lease.
  explicit Story(Settings settings);
  /// The same, with those random numbers from the start.
  Story(const Settings& settings, Random random);
  ~Story();

  [[nodiscard]] Cluster& cluster() { return cluster_; }
  [[nodiscard]] Fabric& fabric() { return cluster_.fabric(); }
  [[nodiscard]] Machine& host(NodeId node) { return cluster_.machine(node); }
  /// Of the shard that holds `word`.
  [[nodiscard]] View view() { return cluster_.witness().view(cluster_.layout().shard_of(word.page)); }
  [[nodiscard]] std::vector<NodeId> keepers();
  [[nodiscard]] std::vector<NodeId> bystanders();

  Process& attach(NodeId node);
  Process& map(NodeId node);
  /// A child that maps the block too. The parent must be nobody's child.
  Process& fork(Process& parent);
  /// Begins the job's next attempt, and gives its ranks, which map the block.
  std::vector<Process*> start_job(const std::vector<NodeId>& nodes, bool strict = false);
  /// Has them all make the call. Gives the first one's answer, if all succeed in time.
  std::optional<std::uint64_t> all_call(const std::vector<Process*>& ranks, const Call& call,
                                        Duration limit = bound);
  [[nodiscard]] Time now() const { return world_.now(); }
  void wait(Duration time) { world_.run_for(time); }
  bool wait_until(const std::function<bool()>& done, Duration limit) { return world_.run_until(done, limit); }

  template <class T>
  Pending<T> begin(Eventual<T> step) {
    auto result = std::make_shared<std::optional<T>>();
    step.then([result](T value) { *result = std::move(value); });
    return result;
  }
  /// Empty if it has not finished within the limit. It may still finish later.
  template <class T>
  std::optional<T> finish(const Pending<T>& pending, Duration limit = bound) {
    world_.run_until([&pending] { return pending->has_value(); }, limit);
    return *pending;
  }
  std::optional<Outcome> outcome(const Pending<Answer>& pending, Duration limit = bound);
  std::optional<Outcome> outcome(Eventual<Answer> call, Duration limit = bound) {
    return outcome(begin(std::move(call)), limit);
  }

  /// These use `word`. Reads and writes come from a new process each time.
  bool write(NodeId node, std::uint64_t value, Duration limit = bound);
  std::optional<std::uint64_t> read(NodeId node, Duration limit = bound);
  bool store(Process& process, std::uint64_t value, Duration limit = bound);
  std::optional<std::uint64_t> load(Process& process, Duration limit = bound);
  std::optional<NodeId> owner_according_to(NodeId node);
  /// Leaves the value on these three keepers and nowhere else: its writer, the first bystander, is destroyed.
  void write_only_to(const std::set<NodeId>& holders, std::uint64_t value);

  /// Loses the batches that match, by their first sender and last receiver, so that no relay helps.
  void lose(std::function<bool(NodeId from, NodeId to, const Batch&)> matches);
  /// From now on each kind of delay is always as long, and no clock drifts. Nothing then overtakes by chance.
  void steady();
  void lose_nothing() { fabric().tap = nullptr; }
  /// The host and its disk are gone.
  void destroy(NodeId node);
  /// Stops the node and its programs.
  void pause(NodeId node);
  std::optional<Health> survey(NodeId asking);
  bool becomes_whole(NodeId asking) { return cluster_.becomes_whole(asking, 60s); }

  Duration max_lost = Cadence{}.max_lost;  ///< Of the jobs that it starts.
  MemoryPolicy memory_policy{};

 private:
  void boot();

  World world_;
  Cluster cluster_;
};

}  // namespace fdsm::sim
