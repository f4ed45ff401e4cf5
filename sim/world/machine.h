// One host: a drifting clock, a disk, and the real engine while the host is up.
#pragma once

#include <deque>

#include "engine/engine.h"
#include "world/disk.h"
#include "world/memory.h"
#include "world/process.h"

namespace fdsm::sim {

class Cluster;

class Machine final : private Network, private Programs {
 public:
  Machine(World& world, Cluster& cluster, NodeId id);

  [[nodiscard]] NodeId id() const { return peer_.node; }
  [[nodiscard]] Peer peer() const { return peer_; }
  [[nodiscard]] bool up() const { return engine_ && !dying_; }
  [[nodiscard]] bool paused() const { return paused_; }
  [[nodiscard]] bool starved() const { return paused_ && starved_; }
  [[nodiscard]] bool held_up() const { return starved() && held_up_; }
  [[nodiscard]] Time clock() const;
  [[nodiscard]] Cluster& cluster() { return cluster_; }
  [[nodiscard]] FakeDisk& disk() { return disk_; }
  [[nodiscard]] FakeMemory& memory() { return *memory_; }
  [[nodiscard]] const Engine& engine() const { return *engine_; }
  /// The engine, for giving it an input. It will be run soon after.
  [[nodiscard]] Engine& input();

  void start();
  /// During a turn, the turn's remaining effects are lost.
  void crash();
  void crash_after_effects(std::uint64_t effects) { effects_left_ = effects; }
  void call_off_crash() { effects_left_.reset(); }
  /// Stops the node only. Its programs run on until the deadline, unless they are paused too.
  void pause();
  /// The same for want of a processor, so its deputy still answers.
  void starve();
  /// Its clock goes on from where it is, at the true rate.
  void stop_drift();
  /// The same for a program's call that keeps its address space locked, and is getting on.
  void hold_up();
  void pause_programs();
  /// Its clock has missed that much time, as a suspended virtual machine's can.
  void lose_time(Duration time) { clock_offset_ -= time, time_lost_ += time; }
  /// Wakes the node and its programs.
  void resume();

  Process& spawn();
  [[nodiscard]] std::vector<Process*> processes();
  /// Forgotten if this incarnation ends first.
  template <class Action>
  void later(Duration delay, Action action) {
    world_.after(delay, [this, peer = peer_, action = std::move(action)]() mutable {
      if (up() && peer_ == peer) action();
    });
  }
  /// Counts one effect of a turn. False if the machine has died before it.
  [[nodiscard]] bool survives_effect();
  /// Lets a racing thread get one last store in.
  void about_to_protect(PageId page);
  /// Adds the engine's counters to the tally.
  void count_paths();

  template <class... Args>
  void trace(fmt::format_string<Args...> format, Args&&... args) const {
    if (world_.tracing()) world_.trace("n{} {}", raw(id()), fmt::format(format, std::forward<Args>(args)...));
  }

  /// Only processes died, not the kernel. So senders hear that it is down, and its next start sees their end.
  bool refuses_connections = false;
  bool may_misjudge_clock = false;  ///< Its node may take a peer's leap for a standstill, and start again.
  std::optional<std::vector<Host>> hosts_at_start;  ///< In place of the cluster's list.
  /// The reason for the last fence that only a failure of this host could justify.
  std::optional<std::string> undeserved_fence;

 private:
  void send(NodeId to, Batch batch) override;
  void send_together(NodeId to, std::vector<Batch> batches) override;
  void ask_deputy(NodeId node, Time now) override;
  void answer(CallId call, Answer answer) override;
  void hold_back(std::vector<LockLimit> limits) override { memory_->hold_back(std::move(limits)); }
  void fence(ProcessId process, std::string_view reason) override;
  void note_loss(ProcessId process, Time stored, bool survives) override;
  std::uint64_t exchange_credits(ProcessId process, std::uint64_t credits) override {
    return std::exchange(processes_.at(raw(process) - 1).credits, credits);
  }
  std::vector<Desk*> desks(std::uint32_t attempt, std::uint32_t rank) override;
  void note(Severity severity, std::string text) override;

  void run_within(Duration delay);
  void take_turn();

  World& world_;
  Cluster& cluster_;
  Peer peer_;
  Duration clock_offset_{};
  Duration time_lost_{};
  std::int64_t drift_ppm_ = 0;
  FakeDisk disk_;
  std::unique_ptr<FakeMemory> memory_;
  std::unique_ptr<Engine> engine_;
  /// Of every incarnation, since events may still refer to them. A process's id is its position plus one.
  std::deque<Process> processes_;
  Time next_turn_ = never;
  std::set<Time> alarms_;
  std::uint64_t idle_turns_ = 0;
  std::optional<std::uint64_t> effects_left_;
  bool in_turn_ = false;
  bool dying_ = false;
  bool paused_ = false;
  bool starved_ = false;
  bool held_up_ = false;
};

}  // namespace fdsm::sim
