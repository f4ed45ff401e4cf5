#include "faults.h"

#include <algorithm>

#include "programs/workload.h"
#include "world/show.h"

namespace fdsm::sim {
namespace {
/// The promises assume that no more of a shard's disks than this are lost or go back in time.
constexpr std::size_t most_damaged = 2;

/// Favours the steps of a reset, which few batches carry.
std::size_t any_message(Random& random) {
  if (random.percent(50)) return random.below(std::variant_size_v<Message>);
  return random.one_of({index_of<msg::Recall>, index_of<msg::Recalled>, index_of<msg::Seal>,
                        index_of<msg::Sealed>, index_of<msg::Mend>, index_of<msg::Accept>,
                        index_of<msg::Accepted>, index_of<msg::Open>, index_of<msg::Save>});
}

}  // namespace

Faults::Faults(Cluster& cluster) : cluster_(cluster), world_(cluster.world()), random_(world_.random) {
  cluster.fabric().tap = [this](NodeId from, NodeId to, const Batch& batch) {
    return spring_traps(from, to, batch) && !censored(from, to, batch);
  };
}

void Faults::plan_storm(Duration beat, std::uint64_t beats) {
  static constexpr std::array<Kind, 28> all{{
      {"power cut that costs disks", &Faults::cut_power_and_disks},
      {"instant restart", &Faults::bounce},
      {"flapping links", &Faults::flap_links},
      {"rival stewards", &Faults::split_keepers},
      {"censored messages", &Faults::censor},
      {"crash", &Faults::crash},
      {"crash within a turn", &Faults::crash_within_turn},
      {"old disk", &Faults::crash_to_old_disk},
      {"empty disk", &Faults::crash_to_empty_disk},
      {"host gone for good", &Faults::crash_for_good},
      {"power cut", &Faults::cut_power},
      {"paused node", &Faults::pause_node},
      {"starved node", &Faults::starve_node},
      {"paused programs", &Faults::pause_programs},
      {"paused host", &Faults::pause_host},
      {"killed program", &Faults::kill_program},
      {"isolated host", &Faults::isolate},
      {"partition", &Faults::partition},
      {"one-way cut", &Faults::cut_one_way},
      {"partial cut", &Faults::cut_some_links},
      {"lossy host", &Faults::lose_packets},
      {"broken connections", &Faults::break_connections},
      {"slow disk", &Faults::slow_disk},
      {"failing disk", &Faults::fail_disk},
      {"full disks", &Faults::fill_disks},
      {"added host", &Faults::add_host},
      {"retired host", &Faults::retire_host},
      {"upset replacement", &Faults::upset_replacement},
  }};
  std::vector<Kind> kinds(random_.between(1, 5));
  for (Kind& kind : kinds) kind = random_.pick(all);
  if (random_.percent(40))
    ambush_.emplace(random_.below(20),
                    random_.percent(50) ? Kind{"power cut", &Faults::cut_power} : kinds.front());
  for (std::uint64_t count = random_.one_of({1, 2, 3, 5, 8, 12}); count > 0; --count) {
    plan(random_.pick(kinds), beat * random_.below(beats) + until_next_beat(world_, beat));
  }
}

void Faults::plan_losses(Duration beat, std::uint64_t beats) {
  for (std::uint64_t count = random_.one_of({0, 2, 6}); count > 0; --count) {
    plan(random_.one_of<Kind>({{"crash", &Faults::crash},
                               {"instant restart", &Faults::bounce},
                               {"isolated host", &Faults::isolate}}),
         beat * random_.below(beats) + until_next_beat(world_, beat));
  }
}

void Faults::plan_one_failure(Duration beat) {
  lasting_ = true;
  plan(random_.one_of<Kind>({{"crash", &Faults::crash},
                             {"two crashes at once", &Faults::crash_two},
                             {"paused host", &Faults::pause_host},
                             {"isolated host", &Faults::isolate},
                             {"one-way cut", &Faults::cut_one_way},
                             {"broken link", &Faults::cut_one_link},
                             {"partial cut", &Faults::cut_some_links},
                             {"slow disk", &Faults::slow_disk},
                             {"failing disk", &Faults::fail_disk}}),
       beat * random_.between(1, 3) + until_next_beat(world_, beat));
}

void Faults::choose_spares() {
  for (std::size_t count = 0; count < most_damaged; ++count)
    spares_.insert(random_.pick(cluster_.machines()).id());
}

void Faults::plan_for_spares(Duration beat, std::uint64_t beats) {
  for (std::uint64_t count = random_.between(2, 10); count > 0; --count) {
    plan(random_.one_of<Kind>({{"crash", &Faults::crash},
                               {"instant restart", &Faults::bounce},
                               {"instant restart", &Faults::bounce},
                               {"empty disk", &Faults::crash_to_empty_disk},
                               {"paused host", &Faults::pause_host},
                               {"retired host", &Faults::retire_host}}),
         beat * random_.below(beats) + until_next_beat(world_, beat));
  }
}

void Faults::notice_half_saved() {
  if (!ambush_ || ambush_->first-- > 0) return;
  after(random_.scaled(2ms), [this, kind = ambush_->second] {
    world_.count(fmt::format("{} with a checkpoint half saved",
                             kind.inflict == &Faults::cut_power ? "power cut" : "fault"));
    strike(kind, random_.pick(cluster_.machines()));
  });
  ambush_.reset();
}

void Faults::notice_memory_work() {
  if (memory_ambushes_ == 0 || !random_.percent(20)) return;
  --memory_ambushes_;
  const auto kind = random_.one_of<Kind>({{"two crashes at once", &Faults::crash_two},
                                          {"two crashes at once", &Faults::crash_two},
                                          {"instant restart", &Faults::bounce},
                                          {"isolated host", &Faults::isolate}});
  after(random_.scaled(30ms), [this, kind] {
    world_.count("fault around a memory checkpoint");
    strike(kind, random_.pick(cluster_.machines()));
  });
}

Duration Faults::interrupt_briefly(Machine& victim) {
  if (!interrupts_) return {};
  const Duration lease = cluster_.settings().lease;
  const Duration outage = lease * 3 / 4 + random_.up_to(lease);
  after(1ms + random_.scaled(10ms), [this, &victim, outage] {
    if (!victim.up()) return;
    outage_ = outage;
    strike(random_.one_of<Kind>({{"paused node", &Faults::pause_node}, {"isolated host", &Faults::isolate}}),
           victim);
    outage_.reset();
    // The few pages here would be saved long before the meeting is over. A real rank's are not.
    if (random_.percent(60))
      censors_.push_back({index_of<msg::Save>, 0, 100, world_.now() + outage + random_.up_to(outage / 2)});
    world_.count("short fault at a step's meeting");
  });
  return outage - lease / 8 + random_.up_to(lease / 4);
}

void Faults::overload() {
  const Duration lease = cluster_.settings().lease;
  cluster_.fabric().conditions.latency = random_.up_to(lease / 40);
  const Duration longest = lease / random_.one_of({3, 5, 10});
  for (Machine& machine : cluster_.machines()) {
    machine.disk().latency = random_.up_to(lease / 3);
    stall_repeatedly(machine, longest);
  }
}

void Faults::stall_repeatedly(Machine& machine, Duration longest) {
  machine.pause();
  const Duration stall = random_.up_to(longest);
  after(stall, [&machine] { machine.resume(); });
  after(stall + 2ms + random_.scaled(longest),
        [this, &machine, longest] { stall_repeatedly(machine, longest); });
}

void Faults::plan(Kind kind, Duration delay) {
  if (random_.percent(50)) {
    after(delay + random_.scaled(20ms), [this, kind] { strike(kind, random_.pick(cluster_.machines())); });
    return;
  }
  after(std::max<Duration>(delay - 1ms, 0ns), [this, kind] {
    traps_.push_back({any_message(random_), random_.one_of<std::uint64_t>({0, 0, 1, 2, 5}), kind});
  });
}

bool Faults::spring_traps(NodeId from, NodeId to, const Batch& batch) {
  for (auto trap = traps_.begin(); trap != traps_.end(); ++trap) {
    if (!carries(batch, trap->message) || trap->skip-- > 0) continue;
    const Kind kind = trap->kind;
    world_.count("fault at " + message_name(trap->message));
    traps_.erase(trap);
    Machine& victim = cluster_.machine(random_.one_of({from, from, to}));
    if (random_.percent(30)) {
      after(random_.scaled(1ms), [this, kind, &victim] { strike(kind, victim); });
      return true;
    }
    strike(kind, victim);
    return cluster_.machine(from).up() || random_.percent(50);
  }
  return true;
}

bool Faults::censored(NodeId from, NodeId to, const Batch& batch) const {
  return std::ranges::any_of(censors_, [&](const Censor& censor) {
    const std::uint64_t link = scramble(censor.salt + (std::uint64_t{raw(from)} << 16) + raw(to));
    return world_.now() < censor.until && link % 100 < censor.percent && carries(batch, censor.message);
  });
}

void Faults::strike(Kind kind, Machine& victim) {
  if (!spares_.empty() && !spares_.contains(victim.id()))
    return strike(kind, cluster_.machine(random_.percent(50) ? *spares_.begin() : *spares_.rbegin()));
  if (!victim.up()) return;
  victim.trace("FAULT: {}", kind.name);
  world_.count(fmt::format("fault: {}", kind.name));
  ++struck_;
  victims_.insert(victim.id());
  troubled_.insert(victim.id());
  (this->*kind.inflict)(victim);
}

void Faults::after(Duration delay, World::Action action) {
  world_.after(delay, [this, freezes = freezes_, action = std::move(action)] {
    if (freezes == freezes_) action();
  });
}

// Outages that end just as a lease does are the most interesting.
void Faults::eventually(World::Action action) {
  if (lasting_) return;
  if (outage_) return after(*outage_, std::move(action));
  const Duration lease = cluster_.settings().lease;
  after(random_.one_of(
            {random_.scaled(lease), lease * 3 / 4 + random_.up_to(lease / 2), random_.up_to(5 * lease)}),
        std::move(action));
}

void Faults::freeze() {
  memory_ambushes_ = 0;
  interrupts_ = false;
  ++freezes_;
  traps_.clear();
  censors_.clear();
  cluster_.fabric().conditions.lossy_hosts.clear();
  ambush_.reset();
}

void Faults::heal() {
  world_.trace("ALL HEALS");
  Duration& latency = cluster_.fabric().conditions.latency;
  latency = std::min<Duration>(latency, 500us);
  freeze();
  cluster_.fabric().heal();
  for (Machine& machine : cluster_.machines()) {
    machine.disk().latency = std::min<Duration>(machine.disk().latency, 1ms);
    machine.disk().make_room();
    machine.call_off_crash();
    if (machine.disk().failed()) machine.crash();
    machine.resume();
    restart(machine);
  }
}

void Faults::forgive() {
  damaged_.clear();
  troubled_.clear();
  struck_ = 0;
}

void Faults::restart(Machine& machine) {
  if (machine.up() || gone_.contains(machine.id())) return;
  if (machine.disk().failed()) machine.disk().wipe();
  machine.start();
}

bool Faults::may_damage(const Machine& machine) {
  if (damaged_.size() < most_damaged) damaged_.insert(machine.id());
  return damaged_.contains(machine.id());
}

std::size_t Faults::usable_hosts() const {
  return std::ranges::count_if(cluster_.machines(), [this](const Machine& machine) {
    return !cluster_.hosts()[raw(machine.id())].retired && !gone_.contains(machine.id());
  });
}

void Faults::crash(Machine& victim) {
  troubled_.insert(victim.id());
  victim.refuses_connections = random_.percent(50);
  victim.crash();
  for (Machine& other : cluster_.machines()) {
    if (victim.refuses_connections && other.up()) cluster_.fabric().report_loss(other.id(), victim.id());
  }
  eventually([this, &victim] { restart(victim); });
}

void Faults::crash_two(Machine& victim) {
  crash(victim);
  if (Machine* other = cluster_.any_up()) strike({"crash", &Faults::crash}, *other);
}

void Faults::crash_within_turn(Machine& victim) {
  victim.crash_after_effects(random_.below(12));
  after(cluster_.settings().lease, [this, &victim] { eventually([this, &victim] { restart(victim); }); });
}

void Faults::crash_to_old_disk(Machine& victim) {
  if (may_damage(victim)) victim.disk().roll_back_at_next_start();
  crash(victim);
}

void Faults::crash_to_empty_disk(Machine& victim) {
  if (may_damage(victim)) victim.disk().fail();
  crash(victim);
}

void Faults::crash_for_good(Machine& victim) {
  if (may_damage(victim)) gone_.insert(victim.id());
  crash(victim);
  if (usable_hosts() < keeper_count) cluster_.add_host();
}

void Faults::cut_power(Machine& /*victim*/) {
  for (Machine& machine : cluster_.machines()) {
    if (machine.up()) crash(machine);
  }
}

void Faults::cut_power_and_disks(Machine& victim) {
  crash_to_old_disk(victim);
  if (Machine* other = cluster_.any_up()) crash_to_old_disk(*other);
  cut_power(victim);
}

void Faults::bounce(Machine& victim) {
  random_.percent(50) ? crash_to_old_disk(victim) : crash(victim);
  after(1ns + random_.scaled(1ms), [this, &victim] { restart(victim); });
}

void Faults::pause_node(Machine& victim) {
  victim.pause();
  eventually([&victim] { victim.resume(); });
}

void Faults::starve_node(Machine& victim) {
  victim.starve();
  eventually([&victim] { victim.resume(); });
}

void Faults::pause_programs(Machine& victim) {
  victim.pause_programs();
  eventually([&victim] { victim.resume(); });
}

void Faults::pause_host(Machine& victim) {
  victim.pause_programs();
  pause_node(victim);
}

void Faults::kill_program(Machine& victim) {
  if (const auto processes = victim.processes(); !processes.empty()) random_.pick(processes)->kill();
}

void Faults::isolate(Machine& victim) {
  cluster_.fabric().isolate({victim.id()});
  eventually([this] { cluster_.fabric().heal(); });
}

void Faults::partition(Machine& victim) {
  std::set<NodeId> side{victim.id()};
  for (const Machine& machine : cluster_.machines()) {
    if (random_.percent(35)) side.insert(machine.id());
  }
  cluster_.fabric().isolate(side);
  eventually([this] { cluster_.fabric().heal(); });
}

void Faults::cut_one_way(Machine& victim) {
  const bool deaf = random_.percent(50);
  for (const Machine& other : cluster_.machines()) {
    cluster_.fabric().cut(deaf ? other.id() : victim.id(), deaf ? victim.id() : other.id());
  }
  eventually([this] { cluster_.fabric().heal(); });
}

void Faults::cut_one_link(Machine& victim) {
  unharmed_ = true;
  const NodeId other = cluster_.any_up()->id();
  cluster_.fabric().cut(victim.id(), other);
  if (random_.percent(50)) cluster_.fabric().cut(other, victim.id());
}

void Faults::cut_some_links(Machine& victim) {
  for (const Machine& other : cluster_.machines()) {
    if (random_.percent(35)) cluster_.fabric().cut(victim.id(), other.id());
    if (random_.percent(35)) cluster_.fabric().cut(other.id(), victim.id());
  }
  eventually([this] { cluster_.fabric().heal(); });
}

void Faults::flap_links(Machine& victim) {
  cluster_.fabric().heal();
  if (random_.percent(15)) return;
  const std::uint64_t percent = random_.one_of({20, 40, 60});
  for (const Machine& from : cluster_.machines()) {
    for (const Machine& to : cluster_.machines()) {
      if (random_.percent(percent)) cluster_.fabric().cut(from.id(), to.id());
    }
  }
  struck_ += 2;  // Many links are more than one failure.
  after(random_.up_to(cluster_.settings().lease), [this, &victim] { flap_links(victim); });
}

// A reset is needed, and a steward on each side of the victim can reach a quorum only through it.
void Faults::split_keepers(Machine& victim) {
  std::set<NodeId> side;
  std::set<NodeId> rest{victim.id()};
  for (const Machine& machine : cluster_.machines()) (random_.percent(50) ? side : rest).insert(machine.id());
  cluster_.fabric().isolate(side);
  side.insert(victim.id());
  cluster_.fabric().heal_within(side);
  cluster_.fabric().heal_within(rest);
  for (int kinds = 0; kinds < 2; ++kinds) censor(victim);
  if (Machine* other = cluster_.any_up()) bounce(*other);
  eventually([this] { cluster_.fabric().heal(); });
}

void Faults::censor(Machine& /*victim*/) {
  censors_.push_back({any_message(random_), random_.next(), random_.one_of<std::uint64_t>({30, 60, 90}),
                      world_.now() + random_.up_to(4 * cluster_.settings().lease)});
}

void Faults::break_connections(Machine& victim) {
  for (const Machine& other : cluster_.machines()) {
    if (&other != &victim && random_.percent(60)) cluster_.fabric().break_connection(victim.id(), other.id());
  }
}

void Faults::lose_packets(Machine& victim) {
  cluster_.fabric().conditions.lossy_hosts[victim.id()] = random_.one_of({30, 60, 60, 80});
  after(random_.up_to(6 * cluster_.settings().lease),
        [this, &victim] { cluster_.fabric().conditions.lossy_hosts.erase(victim.id()); });
}

void Faults::slow_disk(Machine& victim) {
  unharmed_ = true;
  victim.disk().latency = random_.up_to(2 * cluster_.settings().lease);
  eventually([&victim] { victim.disk().latency = 1ms; });
}

void Faults::fail_disk(Machine& victim) {
  unharmed_ = true;
  if (!may_damage(victim)) return;
  victim.disk().fail();
}

// Nodes often share a file system.
void Faults::fill_disks(Machine& victim) {
  const std::uint64_t sharing = random_.one_of({0, 30, 100});
  for (Machine& machine : cluster_.machines()) {
    if (&machine != &victim && !random_.percent(sharing)) continue;
    troubled_.insert(machine.id());
    machine.disk().fill();
    eventually([&machine] { machine.disk().make_room(); });
  }
}

void Faults::add_host(Machine& /*victim*/) { cluster_.add_host(); }

void Faults::retire_host(Machine& victim) {
  if (usable_hosts() <= keeper_count) cluster_.add_host();
  cluster_.retire(victim.id());
}

// A keeper retires, and others fail just as its successor's record goes round.
void Faults::upset_replacement(Machine& victim) {
  retire_host(victim);
  for (int traps = 0; traps < 2; ++traps) {
    traps_.push_back({random_.one_of({index_of<msg::Accept>, index_of<msg::Accept>, index_of<msg::Accepted>}),
                      random_.below(3),
                      random_.one_of<Kind>({{"crash", &Faults::crash},
                                            {"host gone for good", &Faults::crash_for_good},
                                            {"isolated host", &Faults::isolate},
                                            {"partition", &Faults::partition}})});
  }
}

}  // namespace fdsm::sim
