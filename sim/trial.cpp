#include "trial.h"

#include <algorithm>
#include <ranges>

#include "checks/copies.h"
#include "faults.h"
#include "programs/clients.h"
#include "programs/job.h"
#include "programs/lifetime.h"
#include "wear.h"

namespace fdsm::sim {
namespace {

/// What one writer may add to the wait for a page that all write: a save, and the handoff.
constexpr Duration turn_at_a_page = 5ms;

Settings choose_settings(Random& random, std::size_t hosts, bool shares_memory) {
  Settings settings;
  settings.block_pages = hosts > 16 ? 16 * random.between(2, 5) : random.one_of({16, 16, 32, 48});
  settings.founders = hosts;
  settings.grouped = true;
  settings.shares_memory = shares_memory;
  const bool seat_writers = random.percent(50);
  settings.least_seated_shard = 0;
  if (random.percent(15)) settings.lease = 400ms;
  if (random.percent(50)) settings.replace_after = 2 * settings.lease;
  if (random.percent(20)) settings.resident_limit = random.between(4, 12);
  if (random.percent(20)) settings.dirty_limit = random.between(2, 4);
  settings.tuning = {.ship_operations = random.percent(75),
                     .combine_operations = random.percent(85),
                     .pass_by = random.percent(85),
                     .invalidation_tree = random.percent(75),
                     .relay_reads = random.percent(75),
                     .reclaim = random.percent(85),
                     .prefetch = random.percent(75),
                     .seat_writers = seat_writers,
                     .hold = random.one_of<Duration>({0us, 20us, 20us, 1ms})};
  settings.rash_early_saves = random.percent(70);
  if (random.percent(70)) settings.extent_pages = random.between(1, 12);
  if (random.percent(40)) settings.parcel_bytes = random.between(1, 3 * page_size);
  // The defaults are far above what a few hosts reach.
  settings.crowd = random.one_of<std::size_t>({1, 2, 3, 24});
  settings.least_behind_gateways = 2;
  settings.line_lead = std::min(settings.crowd, settings.line_lead);
  settings.tolerated_waste = random.one_of({0, 1, 16});
  if (random.percent(50)) settings.direct_peers = random.one_of<std::size_t>({0, 2, 2});
  if (random.percent(40)) {
    settings.direct_invalidations = random.between(0, 2);
    settings.copies_per_burst = random.one_of<std::size_t>({0, 0, 2});
    settings.first_relays = random.between(1, 2);
  }
  settings.meetings_a_lap = random.one_of<std::uint64_t>({1, 1, 2, 8});
  settings.longest_run = random.one_of<std::size_t>({1, 2, 3, 16, 16});
  settings.run_pages_a_turn = random.one_of<std::size_t>({1, 4, 96});
  settings.expect_writers_back = random.percent(30);
  settings.registered_reads = random.one_of<std::size_t>({0, 0, 1, 32});
  settings.leases_before_rest = random.one_of({0.02, 0.2, 1.0, 16.0});
  settings.ranks_dirty_memory = random.percent(50);
  settings.pages_in_recalls = random.one_of<std::uint64_t>({1, 1, 4, 1 << 15});
  settings.least_fill = random.one_of<std::uint64_t>({0, 1, 1, 8});
  if (random.percent(70)) settings.least_pulsed_hosts = 0;
  return settings;
}

/// The low ones, which tests count through, have a test of their own for `steps`.
bool is_fresh(std::uint64_t seed) { return seed > UINT32_MAX; }

Load choose_load(Random& random, std::uint64_t seed) {
  const Load load =
      random.percent(50)
          ? Load::clients
          : random.one_of({Load::job, Load::job, Load::lifetime, Load::lifetime, Load::lifetime});
  return is_fresh(seed) && scramble(seed) % 7 == 0 ? Load::steps : load;
}

Weather choose_weather(Random& random, Load load) {
  if (load == Load::lifetime && random.percent(15)) return Weather::spares_fail;
  return random.percent(62) ? Weather::storm
                            : random.one_of({Weather::calm, Weather::one_failure, Weather::overload});
}

std::size_t choose_hosts(Random& random) {
  return random.below(200) == 0 ? random.between(40, 70) : random.one_of({5, 5, 5, 5, 6, 6, 7, 8, 9});
}

std::size_t nodes_a_machine(std::uint64_t seed) { return seed % 5 == 1 ? 2 + seed / 5 % 4 : 1; }

Task write_and_read(Process& process, Address address) {
  co_await learn_era(process);
  const Answer written = co_await process.fetch_add(address, 1);
  const Answer read = co_await process.read(address.page);
  process.machine().cluster().world().require(
      written.outcome == Outcome::ok && word_of(read.bytes, address.word) == written.value + 1,
      "liveness: a quorum refused a write, or lost it");
}

class Trial {
 public:
  Trial(std::uint64_t seed, const Options& options)
      : seed_(seed),
        world_(seed, options.trace),
        random_(world_.random),
        load_(options.load.value_or(options.weather == Weather::spares_fail ? Load::lifetime
                                                                            : choose_load(random_, seed))),
        weather_(options.weather.value_or(choose_weather(random_, load_))),
        cluster_(world_,
                 choose_settings(random_, options.hosts.value_or(choose_hosts(random_)),
                                 load_ == Load::steps && seed % 2 == 1),
                 nodes_a_machine(seed)),
        faults_(cluster_),
        lease_(cluster_.settings().lease),
        beat_(lease_ / random_.one_of({2, 3, 5})),
        beats_(random_.between(4, 14) * (load_ == Load::lifetime ? 2 : 1)) {}

  Verdict run() {
    const int rounds = weather_ == Weather::storm ? random_.one_of({1, 1, 1, 1, 2, 4}) : 1;
    boot();
    start_workload(rounds);
    for (int round = 0; round < rounds; ++round) {
      for (const auto phase : {&Trial::endure, &Trial::serve_with_a_quorum, &Trial::recover}) {
        if (!world_.violation()) (this->*phase)();
      }
    }
    if (!world_.violation()) audit();
    if (world_.violation()) cluster_.describe();
    for (Machine& machine : cluster_.machines()) machine.count_paths();
    const auto misses = world_.tally().find("memory_misses");
    world_.require(misses == world_.tally().end() || misses->second == 0,
                   "memory: a listing has missed a page that had changed");
    return {world_.violation(), world_.tally()};
  }

 private:
  /// What one failure may cost a request. That is within 2 s at the default lease.
  [[nodiscard]] Duration failure_bound() const { return lease_ * 4 / 3; }

  [[nodiscard]] Duration patience() const { return 2 * cluster_.settings().replace_after + 30 * lease_; }

  [[nodiscard]] bool any_may_fail() const { return weather_ == Weather::storm || weather_ == Weather::wear; }

  void boot() {
    const Settings& settings = cluster_.settings();
    const Tuning& tuning = settings.tuning;
    world_.trace("weather {} load {} hosts {} pages {} lease {} resident {} dirty {} ship {} prefetch {}",
                 raw(weather_), raw(load_), cluster_.size(), settings.block_pages, seconds(lease_),
                 settings.resident_limit, settings.dirty_limit, tuning.ship_operations, tuning.prefetch);
    cluster_.random_advice = random_.percent(25);
    world_.trace("random advice {}", cluster_.random_advice);
    cluster_.looks_at_unmapping = seed_ % 4;
    cluster_.turn_delay = random_.one_of<Duration>({2us, 20us, 200us});
    Conditions& conditions = cluster_.fabric().conditions;
    conditions.latency = random_.one_of<Duration>({20us, 100us, 500us});
    conditions.reorders = random_.percent(30);
    conditions.cuts_buffer = random_.percent(50);
    for (Machine& machine : cluster_.machines()) {
      machine.disk().latency = random_.one_of<Duration>({10us, 200us, 1ms});
      world_.after(random_.scaled(lease_ / 4), [&machine] { machine.start(); });
    }
    world_.run_for(lease_ / 4);
    booted_ = weather_ != Weather::storm || random_.percent(85);
    if (booted_)
      world_.require(cluster_.becomes_whole(NodeId{0}, 5 * lease_), "liveness: a new cluster is not whole");
  }

  void start_workload(int rounds) {
    if (weather_ == Weather::spares_fail) faults_.choose_spares();
    const bool ranks_fail = weather_ == Weather::one_failure || any_may_fail();
    if (load_ == Load::job) {
      workload_ = std::make_unique<Job>(cluster_, beat_, rounds * beats_ / 2, ranks_fail);
    } else if (load_ == Load::steps) {
      auto job =
          std::make_unique<Job>(cluster_, beat_, cluster_.size() > 16 ? 3 : rounds * beats_, ranks_fail);
      job->rely_on_steps();
      job->on_memory_work = [this] { faults_.notice_memory_work(); };
      if (seed_ % 2 == 1) job->keep_ranks_waiting(std::bind_front(&Faults::interrupt_briefly, &faults_));
      workload_ = std::move(job);
    } else if (load_ == Load::lifetime) {
      workload_ = std::make_unique<Lifetime>(cluster_, beat_,
                                             ranks_fail ? std::nullopt : std::optional{faults_.spares()});
      workload_->on_half_saved = [this] { faults_.notice_half_saved(); };
    } else {
      workload_ = std::make_unique<Clients>(cluster_, beat_);
    }
    if (weather_ == Weather::calm) workload_->on_wait = std::bind_front(&Trial::require_no_stall, this);
    if (weather_ == Weather::one_failure && load_ == Load::clients)
      workload_->on_wait = std::bind_front(&Trial::require_prompt, this);
  }

  void endure() {
    if (weather_ == Weather::wear) return wear_out(cluster_, patience());
    if (weather_ == Weather::one_failure) faults_.plan_one_failure(beat_);
    if (weather_ == Weather::overload) faults_.overload();
    if (weather_ == Weather::spares_fail) faults_.plan_for_spares(beat_, beats_);
    if (weather_ == Weather::storm) {
      faults_.plan_storm(beat_, beats_);
      if (load_ == Load::lifetime) faults_.plan_losses(beat_, beats_);
      if (load_ == Load::steps) faults_.plan_for_memory_work();
      Conditions& conditions = cluster_.fabric().conditions;
      conditions.loss_percent = random_.one_of({0, 0, 0, 1, 10});
      conditions.repeat_percent = random_.one_of({0, 0, 1, 10});
      conditions.straggler_percent = random_.one_of({0, 0, 1, 10});
    }
    const bool lasting = weather_ == Weather::one_failure || weather_ == Weather::overload;
    world_.run_for(beats_ * beat_ + (lasting ? 3 * lease_ : 0ns));
    faults_.freeze();
    Conditions& conditions = cluster_.fabric().conditions;
    conditions.loss_percent = conditions.repeat_percent = conditions.straggler_percent = 0;
  }

  // Timers are for failures. One that a fault-free run waits for hides a missing message or wake-up.
  // Random advice asks for timers, and the bound has room for two of its longest. A wait that meets more may
  // take little longer than those. The stops of unlucky ranks count as such timers.
  void require_no_stall(NodeId node, Duration waited, bool for_lock) {
    Duration advised{};
    Time counted_from = world_.now();  // Stays that overlap count once.
    for (const auto& [end, stay] : cluster_.own_delays | std::views::reverse) {
      if (end <= world_.now() - waited) break;
      const Time start = std::max(end - stay, world_.now() - waited);
      advised += std::max(std::min(end, counted_from) - start, Duration{});
      counted_from = std::min(counted_from, start);
    }
    const Duration round = static_cast<int>(cluster_.size()) * turn_at_a_page;
    const Duration bound = std::max({lease_ / 7, advised + lease_ / 20, advised + round});
    world_.require(waited < (for_lock || lease_ < 1s ? failure_bound() : bound),
                   "calm: node {} stalled for {:.3f} s", raw(node), seconds(waited));
  }

  void require_prompt(NodeId node, Duration waited, bool for_lock) {
    if (!faults_.may_ask(node)) return;
    // A request that only the healing set free has waited until then.
    if (healed_at_) waited -= world_.now() - *healed_at_;
    const Duration bound = failure_bound() * (for_lock ? 2 : 1);
    world_.require(waited <= bound, "bounded time: healthy node {} waited {:.3f} s{}", raw(node),
                   seconds(waited), for_lock ? " for a lock" : "");
  }

  // Heals no more than the promise asks for: a requester, and three of one shard's caught-up keepers.
  void serve_with_a_quorum() {
    Machine* requester = cluster_.any_up();
    if (weather_ != Weather::storm || load_ != Load::clients || requester == nullptr) return;
    const PageId page{requester->engine().era().informed ? random_.below(cluster_.layout().block_pages())
                                                         : 0};
    const ShardId shard = cluster_.layout().shard_of(page);
    if (!cluster_.witness().view(shard).opened) return;
    std::vector<NodeId> keepers;
    for (const Seat& seat : cluster_.witness().view(shard).seats) {
      Machine& keeper = cluster_.machine(seat.node);
      if (keeper.up() && keeper.disk().healthy() && cluster_.witness().caught_up(shard, keeper.peer())) {
        keepers.insert(keepers.begin() + random_.below(keepers.size() + 1), seat.node);
      }
    }
    if (keepers.size() < 3) return;
    const std::set<NodeId> healthy{requester->id(), keepers[0], keepers[1], keepers[2]};
    world_.trace("ONLY A QUORUM HEALS: requester n{}, keepers n{} n{} n{} of s{}", raw(requester->id()),
                 raw(keepers[0]), raw(keepers[1]), raw(keepers[2]), raw(shard));
    world_.count("liveness phases");
    if (std::ranges::any_of(std::span(keepers).first(3),
                            [&](NodeId node) { return faults_.damaged().contains(node); }))
      world_.count("liveness phases with a refilled keeper");
    std::uint64_t failures = std::max<std::uint64_t>(1, faults_.struck());
    cluster_.fabric().heal_within(healthy);
    if (random_.percent(60)) {
      cluster_.fabric().isolate(healthy);
      failures += std::min<std::uint64_t>(cluster_.size() - healthy.size(), 3);
    }
    // A node that is only starved has not failed, and is waited for. Now it fails.
    for (Machine& machine : cluster_.machines()) {
      if (machine.starved()) machine.pause();
    }
    for (const NodeId node : healthy) {
      cluster_.machine(node).call_off_crash();
      cluster_.machine(node).resume();
    }
    const Duration bound = failures * failure_bound();
    const Generation in_force = cluster_.witness().view(shard).generation;
    const Generation under_way = cluster_.witness().newest_seal(shard);
    const bool served = finishes(
        *requester, [page](Process& process) { return write_and_read(process, {page, page_words - 1}); },
        bound);
    // A known limit: a replacement was cut short. One that is sealed later has no excuse.
    const bool unseated = std::any_of(keepers.begin(), keepers.begin() + 3, [&](NodeId node) {
      return cluster_.witness().unseated(shard, node, in_force, under_way);
    });
    world_.require(served || unseated,
                   "liveness: three healthy keepers did not serve page {} within {:.1f} s", raw(page),
                   seconds(bound));
  }

  void recover() {
    healed_at_ = world_.now();
    faults_.heal();

    const NodeId surveyor = cluster_.any_up()->id();

    // Too few keepers that never stopped need all five, or an operator's word that the others are lost.
    if (!faults_.gone().empty() && (!booted_ || faults_.troubled().size() > 2) &&
        !cluster_.becomes_whole(surveyor, random_.up_to(8 * lease_))) {
      world_.count("hosts declared lost");
      for (const NodeId node : faults_.gone()) cluster_.declare_lost(node);
    }
    world_.require(cluster_.becomes_whole(surveyor, patience()),
                   "liveness: the healed cluster does not become whole");
    require_three_copies(cluster_);
    faults_.forgive();
    booted_ = true;
  }

  void audit() {
    workload_->wind_down();
    world_.require(world_.run_until([this] { return workload_->finished(); }, 60s),
                   "liveness: programs are stuck in a healed cluster");
    world_.require(
        finishes(
            *cluster_.any_up(), [this](Process& process) { return workload_->audit(process); }, 20 * lease_),
        "liveness: the final reads are stuck");
    for (const Machine& machine : cluster_.machines()) {
      if (any_may_fail() || faults_.victims().contains(machine.id())) continue;
      world_.require(!machine.undeserved_fence,
                     "fencing: node {} fenced a process, although it was healthy: {}", raw(machine.id()),
                     machine.undeserved_fence.value_or(""));
      if (weather_ != Weather::calm) continue;
      const Counters& counters = machine.engine().counters();
      const std::uint64_t replacements =
          counters.replacements - counters.writers_seated - counters.keepers_homed;
      world_.require(counters.lapses + counters.evictions + replacements == 0,
                     "calm: node {} saw {} lapses, {} evictions and {} replacements", raw(machine.id()),
                     counters.lapses, counters.evictions, replacements);
    }
    if (weather_ != Weather::calm || cluster_.lock_abandoned) return;
    const std::uint64_t broken = cluster_.total(&Counters::locks_broken);
    world_.require(broken <= cluster_.sections_restored,
                   "calm: {} locks were broken, and restores explain only {}", broken,
                   cluster_.sections_restored);
  }

  bool finishes(Machine& machine, const std::function<Task(Process&)>& program, Duration limit) {
    Process& process = machine.spawn();
    process.start_thread(program(process));
    world_.run_until([&process] { return !process.alive(); }, limit);
    return process.exited();
  }

  std::uint64_t seed_;
  World world_;
  Random& random_;
  Load load_;
  Weather weather_;
  Cluster cluster_;
  Faults faults_;
  Duration lease_;
  Duration beat_;
  std::uint64_t beats_;
  std::unique_ptr<Workload> workload_;
  bool booted_ = false;
  std::optional<Time> healed_at_;
};

}  // namespace

Verdict run_trial(std::uint64_t seed, const Options& options) { return Trial{seed, options}.run(); }

}  // namespace fdsm::sim
