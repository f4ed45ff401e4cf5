#include "world/cluster.h"

#include <algorithm>

namespace fdsm::sim {
namespace {

Task survey_until_whole(Process& process, std::shared_ptr<bool> whole) {
  while (!*whole) {
    const Answer answer = co_await process.call(call::Survey{});
    const auto* health = std::get_if<Health>(&answer.report);
    *whole = health != nullptr && health->whole == health->shards;
    co_await process.sleep(200ms);
  }
}

}  // namespace

Cluster::Cluster(World& world, const Settings& settings, std::size_t domain_size)
    : world_(world),
      settings_(settings),
      domain_size_(domain_size),
      layout_(settings.block_pages, settings.founders),
      witness_(world),
      fabric_(world, *this) {
  while (size() < settings.founders) add_machine();
}

Cluster::Cluster(World& world, const Settings& settings, const std::vector<Host>& founders)
    : Cluster(world, settings) {
  hosts_ = founders;
}

Machine& Cluster::add_machine(std::optional<Host> place) {
  const auto group = static_cast<std::uint32_t>(size() / domain_size_);
  hosts_.push_back(place.value_or(Host{.domain = group, .machine = group}));
  return machines_.emplace_back(world_, *this, NodeId{static_cast<std::uint16_t>(size())});
}

Machine* Cluster::any_up() {
  const std::size_t first = world_.random.below(size());
  for (std::size_t step = 0; step < size(); ++step) {
    if (Machine& machine = machines_[(first + step) % size()]; machine.up()) return &machine;
  }
  return nullptr;
}

Machine& Cluster::add_host(std::optional<Host> place) {
  Machine& machine = add_machine(place);
  machine.trace("IS ADDED");
  announce_hosts();
  machine.start();
  return machine;
}

void Cluster::retire(NodeId node) {
  machine(node).trace("IS RETIRED");
  hosts_[raw(node)].retired = true;
  announce_hosts();
}

void Cluster::declare_lost(NodeId node) {
  machine(node).trace("IS DECLARED LOST");
  hosts_[raw(node)].retired = hosts_[raw(node)].lost = true;
  announce_hosts();
}

// The list spreads by gossip, so nodes disagree about it for a while.
void Cluster::announce_hosts() {
  for (Machine& machine : machines_) {
    machine.later(world_.random.scaled(settings_.lease),
                  [this, &machine] { machine.input().set_hosts(hosts_); });
  }
}

void Cluster::started(Machine& machine) {
  if (on_start) on_start(machine);
}

bool Cluster::becomes_whole(NodeId node, Duration limit) {
  const auto whole = std::make_shared<bool>(false);
  Process& surveyor = machine(node).spawn();
  surveyor.start_thread(survey_until_whole(surveyor, whole));
  world_.run_until([&whole] { return *whole; }, limit);
  surveyor.kill();
  return *whole;
}

// Only its deadline keeps a rank from that page, and a deaf thread or a frozen clock would not heed it.
void Cluster::require_attempt_over(const Machine& user, Machine& other, PageId page, Access access) {
  const FakeMemory::Page* held = other.memory().frame(page);
  if (held == nullptr || held->access < access || other.memory().usable(page, access) != nullptr) return;
  for (const Process* process : other.processes()) {
    const std::uint32_t attempt = process->attempt_and_rank.first;
    // Before then no keeper need have heard of the rank, and its own node ends the attempt once it runs.
    const bool known = other.memory().deadline() >= process->joined_at + settings_.lease;
    if (attempt == 0 || !known || !held->users.contains(process)) continue;
    world_.count("uses of a page past a rank's copy");
    world_.require(attempt <= user.engine().era().ended,
                   "containment: node {} uses page {} past a rank of node {}, whose attempt goes on",
                   raw(user.id()), raw(page), raw(other.id()));
  }
}

void Cluster::require_exclusive(const Machine& user, PageId page, Access access) {
  const Access conflicting = access == Access::write ? Access::read : Access::write;
  for (const NodeId holder : holders_[page]) {
    Machine& other = machine(holder);
    if (&other == &user || !other.up()) continue;
    world_.require(!other.memory().entrusted(page, conflicting),
                   "ownership: node {} and a rank of node {} can both use page {}, and one can write it",
                   raw(user.id()), raw(other.id()), raw(page));
    require_attempt_over(user, other, page, conflicting);
    const FakeMemory::Page* held = other.memory().usable(page, conflicting);
    if (held == nullptr) continue;
    world_.require(!held->saved && std::ranges::none_of(other.processes(), &Process::maps),
                   "ownership: nodes {} and {} can both use page {}, and one can write it", raw(user.id()),
                   raw(other.id()), raw(page));
  }
}

std::uint64_t Cluster::total(std::uint64_t Counters::* counter) const {
  std::uint64_t sum = 0;
  for (const Machine& machine : machines_) sum += machine.up() ? machine.engine().counters().*counter : 0;
  return sum;
}

void Cluster::describe() {
  if (!world_.tracing()) return;
  for (Machine& machine : machines_) {
    if (machine.up()) machine.trace("is at:\n{}", machine.engine().describe());
  }
}

}  // namespace fdsm::sim
