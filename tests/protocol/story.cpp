#include "story.h"

#include <algorithm>

#include "keeping/directory.h"
#include "programs/job_record.h"

namespace fdsm::sim {
namespace {

Settings with_lease(Settings settings) {
  settings.lease = Story::lease;
  return settings;
}

World shaken_world(std::uint64_t seed) {
  World world{seed, std::getenv("FDSM_TRACE") != nullptr};
  const char* shake = std::getenv("FDSM_SHAKE");
  if (const std::uint64_t by = shake != nullptr ? std::stoull(shake) : 0; by != 0)
    world.random = Random{world.random.next() + by};
  return world;
}

}  // namespace

Story::Story(std::size_t hosts, std::uint64_t seed, std::uint64_t shards, std::size_t domain_size,
             std::uint64_t resident_limit, Tuning tuning)
    : world_(shaken_world(seed)),
      cluster_(world_,
               {.block_pages = 16 * shards,
                .founders = hosts,
                .lease = lease,
                .resident_limit = resident_limit,
                .tuning = tuning},
               domain_size) {
  boot();
}

Story::Story(const std::vector<Host>& founders, std::uint64_t seed, std::uint64_t shards)
    : world_(shaken_world(seed)),
      cluster_(world_, {.block_pages = 16 * shards, .founders = founders.size(), .lease = lease}, founders) {
  boot();
}

Story::Story(Settings settings) : world_(shaken_world(1)), cluster_(world_, with_lease(settings), 1) {
  boot();
}

void Story::boot() {
  // No job ever runs here, so every node may be told what it would read in the job record.
  cluster_.on_start = [](Machine& machine) { machine.input().raise_era(JobRecord{}.era()); };
  for (Machine& machine : cluster_.machines()) machine.start();
  EXPECT_TRUE(becomes_whole(NodeId{0}));
}

Story::Story(const Settings& settings, Random random)
    : world_(0, std::getenv("FDSM_TRACE") != nullptr), cluster_(world_, with_lease(settings), 1) {
  world_.random = random;
  boot();
}

Story::~Story() {
  EXPECT_EQ(world_.violation(), std::nullopt);
  cluster_.describe();
}

std::vector<NodeId> Story::keepers() {
  std::vector<NodeId> nodes;
  for (const Seat& seat : view().seats) nodes.push_back(seat.node);
  return nodes;
}

std::vector<NodeId> Story::bystanders() {
  std::vector<NodeId> nodes;
  for (const Machine& machine : cluster_.machines()) {
    bool keeps = false;
    for (std::uint32_t shard = 0; shard < cluster_.layout().shards(); ++shard)
      keeps = keeps || seat_of(cluster_.witness().view(ShardId{shard}).seats, machine.id());
    if (!keeps) nodes.push_back(machine.id());
  }
  return nodes;
}

Process& Story::attach(NodeId node) { return host(node).spawn(); }

namespace {

Task launch(Process& launcher, JobRecord& record, bool strict) {
  co_await read_record(launcher, record);
  // Whatever the record says, the ranks find the block as a restart within one run would leave it.
  record.state = job::State::starting;
  record.begun = true;
  record.attempts = record.attempt;
  record.strict = strict;
  const Call rewind = call::Restore{record.rewind_due()};
  if (record.rewinding) co_await launcher.call(rewind);
  const job::Event begin =
      job::BeginAttempt{record.run, record.attempt, record.restore, launcher.machine().engine().era().ended};
  co_await submit(launcher, record, begin);
}

}  // namespace

std::vector<Process*> Story::start_job(const std::vector<NodeId>& nodes, bool strict) {
  const auto record = std::make_unique<JobRecord>();
  Process& launcher = attach(nodes.front());
  launcher.start_thread(launch(launcher, *record, strict));
  EXPECT_TRUE(wait_until([&] { return launcher.exited(); }, 10s));
  launcher.kill();
  record->cadence.max_lost = max_lost;
  std::vector<Process*> ranks;
  for (const NodeId node : nodes) {
    host(node).input().raise_era(record->era());
    ranks.push_back(&map(node));
    ranks.back()->join({record->attempt, static_cast<std::uint32_t>(ranks.size() - 1), nodes, false,
                        record->cadence, memory_policy});
  }
  return ranks;
}

std::optional<std::uint64_t> Story::all_call(const std::vector<Process*>& ranks, const Call& call,
                                             Duration limit) {
  std::vector<Pending<Answer>> calls;
  calls.reserve(ranks.size());
  for (Process* rank : ranks) calls.push_back(begin(rank->call(call)));
  for (const Pending<Answer>& made : calls) {
    if (outcome(made, limit) != Outcome::ok) return std::nullopt;
  }
  return calls.front()->value().value;
}

Process& Story::fork(Process& parent) {
  Machine& machine = parent.machine();
  Process& child = attach(machine.id());
  machine.input().relate(child.id(), {raw(child.id()), Kin::alone(parent.id()).family});
  child.map();
  return child;
}

Process& Story::map(NodeId node) {
  Process& process = attach(node);
  process.map();
  return process;
}

std::optional<Outcome> Story::outcome(const Pending<Answer>& pending, Duration limit) {
  const std::optional<Answer> answer = finish(pending, limit);
  return answer ? std::optional{answer->outcome} : std::nullopt;
}

bool Story::write(NodeId node, std::uint64_t value, Duration limit) {
  return outcome(attach(node).write(word, value), limit) == Outcome::ok;
}

std::optional<std::uint64_t> Story::read(NodeId node, Duration limit) {
  const std::optional<Answer> answer = finish(begin(attach(node).read(word.page)), limit);
  if (!answer || answer->outcome != Outcome::ok) return std::nullopt;
  return word_of(answer->bytes, word.word);
}

bool Story::store(Process& process, std::uint64_t value, Duration limit) {
  const auto stored = std::make_shared<bool>(false);
  process.touch(word.page, Access::write).then([&process, value, stored](const Mapped&) {
    process.store(word, value);
    *stored = true;
  });
  return world_.run_until([&stored] { return *stored; }, limit);
}

std::optional<std::uint64_t> Story::load(Process& process, Duration limit) {
  const std::optional<Mapped> mapped = finish(begin(process.touch(word.page, Access::read)), limit);
  return mapped ? std::optional{word_of(mapped->bytes, word.word)} : std::nullopt;
}

std::optional<NodeId> Story::owner_according_to(NodeId node) {
  const std::optional<Answer> answer = finish(begin(attach(node).call(call::Where{word.page})));
  if (!answer || answer->outcome != Outcome::ok) return std::nullopt;
  return std::get<Whereabouts>(answer->report).owner;
}

std::optional<Health> Story::survey(NodeId asking) {
  const std::optional<Answer> answer = finish(begin(attach(asking).call(call::Survey{})));
  if (!answer || answer->outcome != Outcome::ok) return std::nullopt;
  return std::get<Health>(answer->report);
}

void Story::lose(std::function<bool(NodeId, NodeId, const Batch&)> matches) {
  fabric().tap = [matches = std::move(matches)](NodeId, NodeId, const Batch& batch) {
    return !matches(batch.from.node, batch.to.node, batch);
  };
}

void Story::steady() {
  world_.random.steady = true;
  for (Machine& machine : cluster_.machines()) machine.stop_drift();
}

void Story::write_only_to(const std::set<NodeId>& holders, std::uint64_t value) {
  const NodeId writer = bystanders()[0];
  lose([&](NodeId, NodeId to, const Batch& batch) {
    return carries<msg::Save>(batch) && !holders.contains(to);
  });
  Process& process = map(writer);
  ASSERT_TRUE(store(process, value));
  ASSERT_EQ(outcome(process.call(call::Sync{})), Outcome::ok);
  destroy(writer);
  lose_nothing();
}

void Story::destroy(NodeId node) {
  host(node).crash();
  host(node).disk().wipe();
}

void Story::pause(NodeId node) {
  host(node).pause();
  host(node).pause_programs();
}

}  // namespace fdsm::sim
