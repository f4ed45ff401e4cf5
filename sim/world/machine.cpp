#include "world/machine.h"

#include "world/cluster.h"
#include "world/random_advisor.h"
#include "world/show.h"

namespace fdsm::sim {
namespace {
/// Half a percent each way, so that two clocks differ by up to one percent.
constexpr std::int64_t most_drift_ppm = 5000;
constexpr std::int64_t million = 1'000'000;
constexpr std::uint64_t most_idle_turns = 20'000;
}  // namespace

Machine::Machine(World& world, Cluster& cluster, NodeId id)
    : world_(world), cluster_(cluster), peer_{id, {}}, disk_(world, *this) {}

Time Machine::clock() const { return clock_offset_ + world_.now() + world_.now() * drift_ppm_ / million; }

void Machine::stop_drift() { clock_offset_ += world_.now() * std::exchange(drift_ppm_, 0) / million; }

void Machine::start() {
  if (engine_) return;
  const Incarnation last = std::exchange(peer_.incarnation, cluster_.next_incarnation());
  clock_offset_ = 1ns + world_.random.scaled(1000s) - world_.now() / 2;
  time_lost_ = {};
  drift_ppm_ = world_.random.one_of<std::int64_t>({-most_drift_ppm, 0, most_drift_ppm});
  if (world_.random.steady) stop_drift();
  trace("starts as incarnation {} with drift {} ppm", raw(peer_.incarnation), drift_ppm_);
  memory_ = std::make_unique<FakeMemory>(world_, *this);
  memory_->looks_at_unmapping = cluster_.looks_at_unmapping;
  const AdvisorMaker at_random = [this](Advice& advice) {
    return std::make_unique<RandomAdvisor>(advice, world_.random.next(), [this](Duration stay) {
      cluster_.own_delays.emplace(world_.now(), stay);
    });
  };
  engine_ =
      std::make_unique<Engine>(cluster_.settings(), hosts_at_start.value_or(cluster_.hosts()), peer_,
                               disk_.recover(), Ports{*this, *memory_, disk_, *this}, clock(),
                               world_.random.next(), cluster_.random_advice ? at_random : AdvisorMaker{});
  run_within(0ns);
  if (refuses_connections) later(world_.random.scaled(100ms), [this, last] { input().outlived(last); });
  cluster_.started(*this);
}

void Machine::crash() {
  if (!engine_) return;
  if (in_turn_) {
    dying_ = true;
    return;
  }
  trace("CRASHES");
  dying_ = true;
  for (Process* process : processes()) process->kill();
  count_paths();
  engine_.reset();
  disk_.lose_unsynced();
  next_turn_ = never;
  alarms_.clear();
  effects_left_.reset();
  dying_ = paused_ = false;
}

void Machine::pause() {
  trace("PAUSES");
  paused_ = up();
  starved_ = held_up_ = false;
}

void Machine::starve() {
  pause();
  starved_ = true;
}

void Machine::hold_up() {
  starve();
  held_up_ = true;
}

void Machine::pause_programs() {
  trace("PAUSES its programs");
  for (Process* process : processes()) process->pause();
}

void Machine::resume() {
  for (Process* process : processes()) process->resume();
  if (!std::exchange(paused_, false)) return;
  trace("RESUMES");
  next_turn_ = never;
  run_within(world_.random.scaled(1ms));
}

Process& Machine::spawn() { return processes_.emplace_back(world_, *this, ProcessId{processes_.size() + 1}); }

std::vector<Process*> Machine::processes() {
  std::vector<Process*> living;
  for (Process& process : processes_) {
    if (process.alive()) living.push_back(&process);
  }
  return living;
}

Engine& Machine::input() {
  idle_turns_ = 0;
  run_within(world_.random.up_to(cluster_.turn_delay));
  return *engine_;
}

void Machine::run_within(Duration delay) {
  next_turn_ = std::min(next_turn_, world_.now() + delay);
  // An earlier alarm will set the next one, so that most turns add no timer of their own.
  if (!alarms_.empty() && *alarms_.begin() <= next_turn_) return;
  alarms_.insert(next_turn_);
  later(next_turn_ - world_.now(), [this] {
    alarms_.erase(world_.now());
    if (paused_ || next_turn_ == never) return;
    if (next_turn_ > world_.now()) return run_within(next_turn_ - world_.now());
    take_turn();
  });
}

void Machine::take_turn() {
  next_turn_ = never;
  in_turn_ = true;
  const Time now = clock();
  const Time again = engine_->run(now);
  in_turn_ = false;
  if (dying_) return crash();
  world_.require(++idle_turns_ < most_idle_turns, "liveness: node {} spins", raw(id()));
  world_.require(!engine_->superseded_by(), "contract: node {} thinks that it is superseded", raw(id()));
  if (const auto missed = engine_->missed_time()) {
    world_.require(may_misjudge_clock || *missed <= time_lost_ + time_lost_ / 16,
                   "contract: node {} thinks that its clock stood still", raw(id()));
    crash();
    return start();
  }
  if (again == never) return;
  const Duration sleep = std::clamp<Duration>(again - now, 0ns, 100s);
  if (sleep > 1ms) idle_turns_ = 0;
  run_within(sleep * million / (million + drift_ppm_) + 5us);
}

bool Machine::survives_effect() {
  if (effects_left_ && (*effects_left_)-- == 0) {
    world_.count("crashes within a turn");
    dying_ = true;
  }
  return !dying_;
}

void Machine::about_to_protect(PageId page) {
  if (!dying_ && cluster_.before_protect) cluster_.before_protect(*this, page);
}

void Machine::count_paths() {
  if (!engine_) return;
  const Counters& counters = engine_->counters();
#define FDSM_COUNT(name, help) world_.count(#name, counters.name);
  FDSM_COUNTERS(FDSM_COUNT)
#undef FDSM_COUNT
}

void Machine::send(NodeId to, Batch batch) {
  if (survives_effect()) cluster_.fabric().send(id(), to, std::move(batch));
}

void Machine::send_together(NodeId to, std::vector<Batch> batches) {
  std::erase_if(batches, [this](const Batch&) { return !survives_effect(); });
  cluster_.fabric().send(id(), to, std::move(batches));
}

void Machine::ask_deputy(NodeId node, Time now) { cluster_.fabric().ask_deputy(id(), node, now); }

void Machine::answer(CallId call, Answer answer) {
  if (!survives_effect()) return;
  if (world_.tracing()) trace("answers call {:x}: {}", raw(call), show(answer));
  if (const auto by = engine_->confirmable()) engine_->confirm(Process::caller_of(call), *by);
  Process& caller = processes_.at(raw(Process::caller_of(call)) - 1);
  if (answer.outcome == Outcome::fenced && caller.lost_stores)
    engine_->confirm(caller.id(), *caller.lost_stores);
  caller.answer(call, std::move(answer));
}

void Machine::note_loss(ProcessId process, Time stored, bool survives) {
  if (survives) processes_.at(raw(process) - 1).lost_stores = stored;
}

void Machine::fence(ProcessId process, std::string_view reason) {
  trace("fences process {}: {}", raw(process), reason);
  processes_.at(raw(process) - 1).fence(reason);
}

std::vector<Desk*> Machine::desks(std::uint32_t attempt, std::uint32_t rank) {
  std::vector<Desk*> all;
  for (Process& process : processes_) {
    if (process.desk && process.attempt_and_rank == std::pair{attempt, rank})
      all.push_back(process.desk.get());
  }
  return all;
}

void Machine::note(Severity /*severity*/, std::string text) { trace("notes: {}", text); }

}  // namespace fdsm::sim
