#include "programs/clients.h"

#include <algorithm>

#include "programs/job_record.h"

namespace fdsm::sim {
namespace {
bool did_nothing(Outcome outcome) { return outcome != Outcome::ok && outcome != Outcome::unknown; }
}  // namespace

Clients::Clients(Cluster& cluster, Duration beat)
    : cluster_(cluster),
      world_(cluster.world()),
      random_(world_.random),
      beat_(beat),
      mapping_percent_(random_.one_of({0, 50, 50, 100})),
      timeout_percent_(random_.one_of({0, 0, 5, 30})) {
  const std::uint64_t block_pages = cluster.layout().block_pages();
  const bool crowd = cluster.size() > 16;
  const std::size_t page_count = crowd ? random_.one_of({1, 4, 4}) : random_.one_of({1, 1, 2, 3, 5, 12});
  const std::uint64_t stride = random_.percent(50) ? 1 : block_pages / page_count;
  const std::uint64_t first = random_.below(block_pages);
  for (std::size_t index = 0; index < page_count; ++index) {
    pages_.emplace_back().id = PageId{(first + index * stride) % block_pages};
    pages_.back().counters.emplace_back(world_);
  }

  // Each run leaves some activities out, because a mix of everything hides the states that few of them reach.
  const auto mix_in = [this](std::vector<Activity>& mix, std::initializer_list<Activity> activities) {
    for (const Activity activity : activities) mix.insert(mix.end(), random_.one_of({0, 1, 1, 3}), activity);
  };
  explicit_mix_.assign(crowd ? cluster.size() : 1, &Clients::read);
  mix_in(explicit_mix_, {&Clients::read, &Clients::write, &Clients::compare_swap, &Clients::add,
                         &Clients::wait, &Clients::prefetch, &Clients::update_under_lock});
  explicit_mix_.push_back(random_.one_of({&Clients::write, &Clients::add}));
  mapped_mix_ = explicit_mix_;
  mix_in(mapped_mix_, {&Clients::load, &Clients::load, &Clients::store, &Clients::store, &Clients::sync});

  const std::size_t place_count = crowd ? cluster.size() : random_.between(2, 7);
  for (std::size_t place = 0; place < place_count; ++place) {
    places_.emplace_back(crowd ? NodeId(place) : random_.pick(cluster.machines()).id(), nullptr);
  }
  cluster.before_protect = [this](Machine& machine, PageId page) { race_with_protection(machine, page); };
  keep_running();
}

void Clients::keep_running() {
  if (winding_down_) return;
  for (auto& [node, client] : places_) {
    Machine& machine = cluster_.machine(node);
    // A program attaches and maps only once its node has answered.
    if (machine.up() && !machine.paused() && (client == nullptr || !client->process.alive()))
      client = &start_client(machine);
  }
  world_.after(beat_ / 2 + random_.up_to(beat_), [this] { keep_running(); });
}

Clients::Client& Clients::start_client(Machine& machine) {
  Client& client = clients_.emplace_back(Client{machine.spawn()});
  if (random_.percent(mapping_percent_)) client.process.map();
  client.process.on_wait = [this, node = machine.id()](Duration waited, bool for_lock) {
    if (on_wait) on_wait(node, waited, for_lock);
  };
  for (int threads = random_.one_of({1, 1, 2, 3}); threads > 0; --threads) {
    client.process.start_thread(run_thread(client));
  }
  return client;
}

bool Clients::finished() const {
  return std::ranges::none_of(
      places_, [](const auto& place) { return place.second && place.second->process.alive(); });
}

Task Clients::run_thread(Client& client) {
  Process& process = client.process;
  co_await learn_era(process);
  while (!winding_down_ && !process.fenced()) {
    for (std::uint64_t burst = random_.between(0, 5); burst > 0; --burst) {
      const Activity activity = random_.pick(process.maps() ? mapped_mix_ : explicit_mix_);
      co_await (this->*activity)(client, random_.pick(pages_));
      if (random_.percent(30)) co_await process.sleep(random_.scaled(2ms));
    }
    co_await process.sleep(random_.percent(80) ? until_next_beat(world_, beat_) : random_.up_to(2 * beat_));
  }
  co_await sync(client, pages_.front());
}

Duration Clients::timeout() {
  return random_.percent(timeout_percent_) ? 1us + random_.scaled(random_.one_of<Duration>({2ms, 2s})) : 0ns;
}

void Clients::observe(Client& client, Page& page, Moment start, const SharedBytes& bytes, bool saved) {
  for (std::size_t word = 0; word < first_counter; ++word) {
    Step& step = page.words[word].add({.node = client.process.machine().id(),
                                       .start = start,
                                       .finish = world_.moment(),
                                       .read = word_of(bytes, word),
                                       .effect = saved ? Step::Effect::certain : Step::Effect::possible});
    if (!saved) client.unsaved.push_back(&step);
  }
  for (std::size_t index = 0; saved && index < page.counters.size(); ++index) {
    page.counters[index].saw(start, word_of(bytes, first_counter + index));
  }
}

void Clients::settle(Step& step, Outcome outcome) {
  if (did_nothing(outcome)) step.effect = Step::Effect::refused;
  if (outcome != Outcome::ok) return;
  step.effect = Step::Effect::certain;
  step.finish = world_.moment();
}

void Clients::require_three_disks(Address address, const std::function<bool(std::uint64_t)>& shows_write) {
  const std::size_t disks = cluster_.witness().disks_with(address, shows_write);
  world_.require(disks >= 3, "durability: a write to page {} was acknowledged on {} disks", raw(address.page),
                 disks);
}

Task Clients::acknowledging(Client& client, Eventual<Answer> call, Answer& answer) {
  const std::size_t earlier = client.unsaved.size();
  answer = co_await call;
  world_.require(answer.outcome != Outcome::invalid, "contract: a valid call was refused as invalid");
  for (; answer.outcome == Outcome::ok && client.acknowledged < earlier; ++client.acknowledged) {
    client.unsaved[client.acknowledged]->effect = Step::Effect::certain;
  }
}

Task Clients::read(Client& client, Page& page) {
  const Moment start = world_.moment();
  const Answer answer = co_await client.process.read(page.id, timeout());
  if (answer.outcome == Outcome::ok) observe(client, page, start, answer.bytes, true);
}

Task Clients::write(Client& client, Page& page) {
  return replace(client, page, random_.below(registers), std::nullopt);
}

Task Clients::replace(Client& client, Page& page, std::size_t word, std::optional<std::uint64_t> old,
                      bool ousted) {
  Step& step = page.words[word].add(
      {.node = client.process.machine().id(), .start = world_.moment(), .read = old, .wrote = ++last_value_});
  const Address address{page.id, word};
  Answer answer;
  co_await acknowledging(client, client.process.write(address, *step.wrote, timeout()), answer);
  world_.require(!ousted || answer.outcome != Outcome::ok, "locks: a former holder's write was accepted");
  settle(step, answer.outcome);
}

Task Clients::compare_swap(Client& client, Page& page) {
  const Address address{page.id, random_.below(registers)};
  Answer answer = co_await client.process.read(page.id, timeout());
  const std::uint64_t expected = word_of(answer.bytes, address.word);
  Step& step = page.words[address.word].add({.node = client.process.machine().id(),
                                             .start = world_.moment(),
                                             .read = expected,
                                             .wrote = ++last_value_});
  co_await acknowledging(client, client.process.compare_swap(address, expected, *step.wrote, timeout()),
                         answer);
  settle(step, answer.outcome);
  if (answer.outcome == Outcome::ok && answer.value != expected) {
    step.read = answer.value;
    step.wrote.reset();
  }
}

Task Clients::add(Client& client, Page& page) {
  if (page.counters.back().full()) page.counters.emplace_back(world_);
  CounterHistory& counter = page.counters.back();
  const Address address{page.id, first_counter + page.counters.size() - 1};
  const std::uint64_t delta = counter.issue();
  const Moment start = world_.moment();
  Answer answer;
  co_await acknowledging(client, client.process.fetch_add(address, delta, timeout()), answer);
  if (did_nothing(answer.outcome)) counter.refused(delta);
  if (answer.outcome != Outcome::ok) co_return;
  counter.added(start, delta, answer.value);
  require_three_disks(address, [delta](std::uint64_t word) { return (word & delta) != 0; });
}

Task Clients::wait(Client& client, Page& page) {
  CounterHistory& counter = page.counters.back();
  const Address address{page.id, first_counter + page.counters.size() - 1};
  const bool reached = random_.percent(30);
  const std::uint64_t target = counter.highest_seen() + (reached ? 0 : 1);
  const Call call = call::Wait{page.id, address.offset(), target};
  const Moment start = world_.moment();
  const Answer answer = co_await client.process.call(call, reached ? 0ns : 1us + random_.up_to(2 * beat_));
  if (answer.outcome != Outcome::ok) co_return;
  world_.require(answer.value >= target, "waiting: woken at {:x}, short of {:x}", answer.value, target);
  counter.saw(start, answer.value);
}

Task Clients::load(Client& client, Page& page) {
  const Mapped mapped = co_await client.process.touch(page.id, Access::read);
  observe(client, page, world_.moment(), mapped.bytes, mapped.saved);
}

Task Clients::store(Client& client, Page& page) {
  const Mapped mapped = co_await client.process.touch(page.id, Access::write);
  const std::size_t word = random_.below(registers);
  const bool exchange = random_.percent(50);
  store_now(client, page, word, exchange ? std::optional{word_of(mapped.bytes, word)} : std::nullopt);
}

void Clients::store_now(Client& client, Page& page, std::size_t word, std::optional<std::uint64_t> old) {
  const Moment now = world_.moment();
  client.process.store({page.id, word}, ++last_value_);
  client.unsaved.push_back(&page.words[word].add({.node = client.process.machine().id(),
                                                  .start = now,
                                                  .finish = now,
                                                  .read = old,
                                                  .wrote = last_value_}));
}

void Clients::race_with_protection(Machine& machine, PageId id) {
  const auto page = std::ranges::find(pages_, id, &Page::id);
  if (page == pages_.end()) return;
  for (const auto& [node, client] : places_) {
    if (node != machine.id() || client == nullptr ||
        machine.memory().usable(client->process, id, Access::write) == nullptr)
      continue;
    if (client->process.running() && client->process.maps() && random_.percent(20)) {
      store_now(*client, *page, 0, std::nullopt);
    }
  }
}

Task Clients::sync(Client& client, Page& /*page*/) {
  Answer answer;
  co_await acknowledging(client, client.process.call(call::Sync{}, timeout()), answer);
}

Task Clients::prefetch(Client& client, Page& page) {
  const std::uint64_t pages = std::min(random_.between(1, 4), cluster_.layout().block_pages() - raw(page.id));
  client.process.machine().input().prefetch(client.process.id(), page.id, pages,
                                            random_.one_of({Access::read, Access::write}));
  co_return;
}

// The read and the write are recorded as one step, so an update that slips between them is a contradiction.
Task Clients::update_under_lock(Client& client, Page& page) {
  Process& process = client.process;
  const auto id = static_cast<std::uint32_t>(random_.below(lock_count));
  const LockName name{LockSpace::program, id};
  Lock& lock = locks_[id];
  Answer answer = co_await process.call(call::Lock{name}, timeout());
  if (answer.outcome != Outcome::ok && answer.outcome != Outcome::holder_died) co_return;
  // A process that was paused between the grant and here may have lost the lock. Its first access tells.
  const Outcome acquired = answer.outcome;
  const bool mapped = process.maps() && random_.percent(70);
  const std::size_t word = registers + id;
  if (mapped) {
    answer.bytes = (co_await process.touch(page.id, Access::read)).bytes;
  } else {
    answer = co_await process.call(call::Read{page.id});
    if (answer.outcome != Outcome::ok) co_return;
  }
  // A pause between the read's answer and here lets later holders overtake this one. They must have been
  // told of a death, and this one's unlock must fail.
  // Threads wake in any order, so a section dates from its first access, not from when its thread ran again.
  const Time began = mapped ? world_.now() : process.answered_at();
  const bool overtaken = lock.section_began > began;
  const auto next = lock.held_since.upper_bound(began);
  const bool was_held = next != lock.held_since.begin() && std::prev(next)->second;
  world_.require((!was_held || acquired == Outcome::holder_died) && (!overtaken || lock.death_told > began),
                 "locks: node {} and another held lock {} with no word that a holder was lost",
                 raw(process.machine().id()), id);
  if (acquired == Outcome::holder_died) world_.count("locks taken after a death");
  if (acquired == Outcome::holder_died && !overtaken) lock.death_told = began;
  if (!overtaken) {
    lock.held_since.erase(next, lock.held_since.end());  // A lost holder's unlock frees nothing.
    lock.held_since[began] = true;
    lock.section_began = began;
  }
  const std::uint64_t section = overtaken ? 0 : ++lock.sections;
  const std::uint64_t old = word_of(answer.bytes, word);

  co_await process.sleep(random_.percent(5) ? random_.up_to(beat_ / 8) : random_.scaled(1ms));
  if (!mapped && random_.percent(30)) {
    answer = co_await process.call(call::Read{page.id});
    if (answer.outcome != Outcome::ok) co_return;
    world_.require(word_of(answer.bytes, word) == old,
                   "locks: another's write landed inside a section of lock {}", id);
  }
  if (mapped) {
    const Mapped now = co_await process.touch(page.id, Access::write);
    world_.require(word_of(now.bytes, word) == old,
                   "locks: another's write landed inside a section of lock {}", id);
    world_.require(lock.sections == section, "locks: a former holder of lock {} ran on", id);
    store_now(client, page, word, old);
  } else {
    co_await replace(client, page, word, old, lock.sections != section);
  }

  const bool ousted = lock.sections != section;
  if (!ousted) lock.held_since[world_.now()] = false;
  co_await acknowledging(client, process.call(call::Unlock{name}), answer);
  world_.require(!ousted || answer.outcome != Outcome::ok, "locks: lock {} had two holders", id);
}

Task Clients::audit(Process& auditor) {
  timeout_percent_ = 0;
  Client& client = clients_.emplace_back(Client{auditor});
  co_await learn_era(auditor);
  for (Page& page : pages_) {
    co_await add(client, page);
    co_await read(client, page);
    for (std::size_t word = 0; word < first_counter; ++word) {
      const auto contradiction = page.words[word].contradiction();
      world_.require(!contradiction, "linearizability: page {} word {}: {}", raw(page.id), word,
                     contradiction.value_or(""));
    }
  }
}

}  // namespace fdsm::sim
