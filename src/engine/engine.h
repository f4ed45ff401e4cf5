// One node's whole protocol, with no I/O, clock or threads of its own.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "core/calls.h"
#include "core/contention.h"
#include "core/counters.h"
#include "core/fallback.h"
#include "core/kin.h"
#include "core/ports.h"
#include "core/settings.h"

namespace fdsm {

class Advice;
class Advisor;
/// Makes an advisor to stand in for the prefetcher, as the simulator does to show that no advice can do harm.
using AdvisorMaker = std::function<std::unique_ptr<Advisor>(Advice&)>;

/// One thread drives it: give it whatever has happened, then read the clock, then call run(). Inputs only
/// queue work, and all effects leave through the ports during run().
class Engine {
 public:
  Engine(const Settings& settings, std::vector<Host> hosts, Peer self, const Recovered& recovered,
         Ports ports, Time now, std::uint64_t seed, const AdvisorMaker& make_advisor = {});
  ~Engine();
  Engine(const Engine&) = delete;
  Engine& operator=(const Engine&) = delete;

  /// `now` must be read after the inputs arrived: a lease that was checked earlier proves nothing about
  /// them. Returns the latest time at which to call again.
  [[nodiscard]] Time run(Time now);

  void receive(Batch batch);
  /// The connection to that node broke, so what was sent lately may be lost. Only hastens a resend.
  void connection_lost(NodeId node);
  /// Nothing listens at that node's port, so no job need wait for it beyond its lease.
  void connection_refused(NodeId node);
  /// Whether that node may be sent a probe or a fresh dial now. The later its machine is, the fewer.
  [[nodiscard]] bool take_probe(NodeId node);
  void deputy_answered(DeputyAnswer answer);
  /// How long this node has lately been held up by load. It and its peers grow more patient with each other.
  void set_strain(Duration strain);
  /// What it now adds to its timeouts, because of that or of a full network.
  [[nodiscard]] Duration grace() const;
  void set_hosts(std::vector<Host> hosts);
  /// While it is, its seats move to other hosts, if any can take them.
  void set_drained(bool drained);
  /// That earlier start of this node has ended for certain, and so has every process that was attached to it.
  void outlived(Incarnation predecessor);

  void committed(std::uint64_t ticket);
  /// Empty if the version could not be read.
  void loaded(std::uint64_t token, std::optional<Body> body);
  /// The disk is full or failing. The node keeps nothing meanwhile, but still serves its programs.
  void disk_failed();
  /// The disk has lost nothing, and carries out all that it was given before and since it failed.
  void disk_resumed();
  /// Some of what it holds has been damaged. The rest is sound.
  void disk_spoilt(Spoilt spoilt);

  void attach(ProcessId process);
  /// Before it maps the block. The handles of one process share its locks, and are fenced together. Those of
  /// one family share its stores.
  void relate(ProcessId process, const Kin& kin);
  /// Makes an attached process a rank.
  void join(ProcessId process, Membership membership);
  /// The process is about to map the block.
  void map(ProcessId process);
  /// The process is gone, or has unmapped the block for good. Its calls get no answers, its stores are saved,
  /// and its locks pass on as a dead holder's. It has `synced` if a sync after its last store has succeeded.
  void detach(ProcessId process, bool synced = false);
  /// For a rank: a sync has saved its last store.
  [[nodiscard]] bool is_synced(ProcessId process) const;
  /// A thread waits for access that the page does not give. The core answers by changing the Memory.
  void fault(ProcessId process, PageId page, Access access);
  void prefetch(ProcessId process, PageId first, std::uint64_t pages, Access access);
  /// A process's later calls have higher ids.
  void call(ProcessId process, CallId id, Call call);
  /// The caller has timed out. Unless it was answered already, it gets `unavailable` or `unknown`.
  void cancel(CallId id);
  /// Only inside Programs::answer, and only for an answer that vouches for the stores of that name.
  [[nodiscard]] std::optional<Time> confirmable() const;
  /// The program has been told so. Until then, a restore that undoes those stores gets it fenced.
  void confirm(ProcessId process, Time stored);
  /// Tells the core what the job record says. Changes other than a checkpoint are announced to all nodes.
  void raise_era(Era era);

  /// For a node that is about to stop: has the stores that it holds now saved, and those of the running nodes
  /// that may need it as a keeper.
  void save_stores();
  [[nodiscard]] bool others_saved() const;
  [[nodiscard]] bool stores_saved() const;

  [[nodiscard]] Era era() const;
  /// Until then an input is due at any moment, and someone waits for it.
  [[nodiscard]] Time input_due_by() const;
  /// As Context::distance.
  [[nodiscard]] Duration distance() const;
  [[nodiscard]] const Counters& counters() const;
  void count_board_meetings(std::uint64_t more);
  /// The most contended pages since the last call, worst first.
  [[nodiscard]] std::vector<Contention> take_contention(std::size_t most);
  /// Of the ranks that are here, or were last.
  [[nodiscard]] std::vector<SlowEdge> slow_edges() const;
  /// Set if peers know a higher incarnation of this node, as after a clock was set back. The node can do
  /// nothing until it starts again with a higher one still.
  [[nodiscard]] std::optional<Incarnation> superseded_by() const;
  /// A peer's host list says that this node is lost.
  [[nodiscard]] bool disowned() const;
  /// The host's clock has stood still for at least so long, so its programs may have used stale bytes. The
  /// engine does nothing more. End them, with nothing saved, and start the node again.
  [[nodiscard]] std::optional<Duration> missed_time() const;
  /// Pending work, in words, for a failing test or a stuck node.
  [[nodiscard]] std::string describe() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace fdsm
