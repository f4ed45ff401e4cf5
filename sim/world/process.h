// A program attached to a node, with what the client library would give it.
#pragma once

#include "core/calls.h"
#include "core/desk.h"
#include "core/roster.h"
#include "core/task.h"
#include "world/eventual.h"
#include "world/words.h"
#include "world/world.h"

namespace fdsm::sim {

class Machine;

/// What a thread finds at the instant when it may use a mapped page.
struct Mapped {
  SharedBytes bytes;
  /// Otherwise the bytes may yet be lost, together with this process.
  bool saved = false;
  bool lent = false;
};

/// The reasons for a fence that need no failure of the process's own host.
enum class Fence : std::uint8_t { attempt_ended, lock_restored };

class Process {
 public:
  Process(World& world, Machine& machine, ProcessId id);

  [[nodiscard]] ProcessId id() const { return id_; }
  [[nodiscard]] Machine& machine() { return machine_; }
  [[nodiscard]] bool alive() const { return alive_; }
  [[nodiscard]] bool running() const { return alive_ && !paused_; }
  /// Every thread ran to its end.
  [[nodiscard]] bool exited() const { return !alive_ && unfinished_ == 0; }
  [[nodiscard]] bool fenced() const { return fenced_; }
  [[nodiscard]] bool maps() const { return maps_; }
  /// When the node gave the answer that a thread has just taken. A pause may lie in between.
  [[nodiscard]] Time answered_at() const { return answered_at_; }

  void map();
  void join(Membership membership);
  Roster& make_roster();
  /// Null unless it has made one.
  [[nodiscard]] Roster* roster() const { return roster_.get(); }
  [[nodiscard]] bool may_open_late(PageRun run) const {
    return late_openings.may_reach(roster_->opening, run);
  }
  /// The process exits when its last thread has finished.
  void start_thread(Task thread);
  void kill();
  void pause() { paused_ = true; }
  void resume();

  /// A timeout of zero waits.
  Eventual<Answer> call(Call call, Duration timeout = {});
  /// Uses a cached page when the library would.
  Eventual<Answer> read(PageId page, Duration timeout = {});
  Eventual<Answer> write(Address address, std::uint64_t value, Duration timeout = {});
  Eventual<Answer> fetch_add(Address address, std::uint64_t delta, Duration timeout = {});
  Eventual<Answer> compare_swap(Address address, std::uint64_t expected, std::uint64_t desired,
                                Duration timeout = {});
  /// Resumes at an instant when the access is allowed. With write access, store() may follow at once.
  /// `lower` is a page that the same instruction needs.
  Eventual<Mapped> touch(PageId page, Access access, std::optional<PageId> lower = {});
  void store(Address address, std::uint64_t value);
  void fill(PageId page, const PageBytes& bytes);
  Eventual<bool> sleep(Duration time);
  [[nodiscard]] bool spend_credit() {
    if (credits == 0) return false;
    --credits;
    return true;
  }

  /// Put off while the process is paused, and forgotten if it dies.
  void later(Duration delay, World::Action action);

  [[nodiscard]] static ProcessId caller_of(CallId call) { return ProcessId{raw(call) >> call_bits}; }
  void answer(CallId call, Answer answer);
  void fence(std::string_view reason);

  std::uint64_t credits = 0;
  LateCalls late_openings;
  LateCalls late_mappings;
  std::pair<std::uint32_t, std::uint32_t> attempt_and_rank;
  Time joined_at{};            ///< By its host's clock.
  std::unique_ptr<Desk> desk;  ///< If it may meet on lanes.
  /// Names the stores that it was fenced for.
  std::optional<Time> lost_stores;
  /// Its program checks for itself that a call was rightly refused.
  bool checks_refusals = false;
  /// Says whether the program has brought such a fence on itself.
  std::function<bool(Fence)> deserves = [](Fence) { return false; };
  /// Told how long each read, write, sync, lock or mapped access took.
  std::function<void(Duration waited, bool for_lock)> on_wait;

 private:
  static constexpr int call_bits = 20;

  Task run_thread(Task thread);
  void report_wait(Time since, bool for_lock) const;

  World& world_;
  Time answered_at_{};
  Machine& machine_;
  ProcessId id_;
  std::unique_ptr<Roster> roster_;
  std::uint64_t calls_made_ = 0;
  std::map<CallId, Eventual<Answer>::Deliver> calls_;
  std::vector<World::Action> put_off_;
  std::vector<Task> threads_;
  std::size_t unfinished_ = 0;
  /// Those that it holds or has asked for.
  std::size_t locks_ = 0;
  bool alive_ = true;
  bool paused_ = false;
  bool fenced_ = false;
  bool maps_ = false;
  bool rank_ = false;
};

}  // namespace fdsm::sim
