#include "programs/racer.h"

#include "programs/job_record.h"

namespace fdsm::sim {
namespace {

std::vector<PageId> choose_pages(Cluster& cluster) {
  Random& random = cluster.world().random;
  const std::uint64_t block_pages = cluster.layout().block_pages();
  const std::size_t count = random.one_of({1, 2, 2, 3, 5, 12});
  const std::uint64_t stride = random.percent(40) ? 1 : block_pages / count;
  const std::uint64_t first = random.below(block_pages);
  std::vector<PageId> pages;
  for (std::size_t index = 0; index < count; ++index)
    pages.push_back(PageId{(first + index * stride) % block_pages});
  return pages;
}

std::vector<Address> words_of(const std::vector<PageId>& pages) {
  std::vector<Address> words;
  for (const PageId page : pages) {
    for (std::size_t word = 0; word < Arena::words_a_page; ++word) words.push_back({page, word});
  }
  return words;
}

}  // namespace

Arena::Arena(Cluster& home)
    : cluster(home),
      pages(choose_pages(home)),
      ledger(home.world(), home.witness(), words_of(pages)),
      timeout_percent(home.world().random.one_of({0, 0, 0, 40})) {}

Racer::Racer(Arena& arena, Process& process, std::uint32_t attempt)
    : arena_(arena),
      ledger_(arena.ledger),
      world_(arena.cluster.world()),
      process_(process),
      actor_{process.machine().peer(), attempt} {}

void Racer::restored(bool lends) {
  actor_.restored = true;
  actor_.lends = lends;
  unacknowledged_.clear();
}

Task Racer::make(Call call, Answer& answer) {
  bool ended = false;
  while (!ended && std::holds_alternative<call::Checkpoint>(call) &&
         world_.random.percent(arena_.timeout_percent))
    co_await try_briefly(call, answer, ended);
  if (!ended) co_await make_once(call, {}, answer);
}

Task Racer::try_briefly(Call call, Answer& answer, bool& ended) {
  co_await make_once(call, 1us + world_.random.scaled(20ms), answer);
  ended = answer.outcome != Outcome::unknown && answer.outcome != Outcome::unavailable;
  if (!ended)
    world_.count(actor_.attempt != 0                  ? "ranks' checkpoints repeated"
                 : answer.outcome == Outcome::unknown ? "lone checkpoints repeated"
                                                      : "lone checkpoints called off");
}

Task Racer::make_once(Call call, Duration timeout, Answer& answer) {
  const bool open = std::holds_alternative<call::Checkpoint>(call) && !actor_.restored;
  arena_.open_checkpoints_begun += open ? 1 : 0;
  answer = co_await process_.call(call, timeout);
  arena_.open_checkpoints_ended += open ? 1 : 0;
  if (answer.outcome == Outcome::fenced || process_.fenced()) co_await exit_now(process_);
}

void Racer::saw(const Ledger::Glance& glance, Address address, std::uint64_t value, Ledger::By by) {
  actor_.ended = process_.machine().engine().era().ended;
  ledger_.saw(actor_, glance, address, value, by);
  if (by != Ledger::By::call && actor_.attempt != 0 && value != 0) unacknowledged_.push_back(value);
}

void Racer::saw(const Ledger::Glance& glance, const SharedBytes& bytes, Ledger::By by) {
  for (const auto& [address, least] : glance.least) saw(glance, address, word_of(bytes, address.word), by);
}

Task Racer::fetch(PageId page, Answer& answer) {
  const Ledger::Glance glance = ledger_.begin_read(actor_, page);
  answer = co_await process_.read(page);
  if (process_.fenced()) co_await exit_now(process_);
  if (world_.require(answer.outcome == Outcome::ok, "lending: page {} was refused", raw(page)))
    saw(glance, answer.bytes, Ledger::By::call);
}

// Only the wait of a rank counts as a load.
Task Racer::wait(PageId page) {
  const Address address{page, world_.random.below(Arena::words_a_page)};
  const Ledger::Glance glance = ledger_.begin_read(actor_, page);
  const Call call = call::Wait{page, address.offset(), ledger_.newest(address) + world_.random.below(2)};
  const Answer answer = co_await process_.call(call, 1us + world_.random.scaled(20ms));
  if (process_.fenced()) co_await exit_now(process_);
  if (answer.outcome == Outcome::ok)
    saw(glance, address, answer.value,
        actor_.attempt != 0 ? Ledger::By::load_of_dirty_page : Ledger::By::call);
}

Task Racer::read(PageId page) {
  Answer answer;
  co_await fetch(page, answer);
}

Task Racer::touch(PageId page, Access access) {
  const Mapped mapped = co_await process_.touch(page, access);
  saw(ledger_.begin_read(actor_, page), mapped.bytes,
      mapped.saved ? Ledger::By::load : Ledger::By::load_of_dirty_page);
}

Task Racer::load(PageId page) { return touch(page, Access::read); }

void Racer::store_now(PageId page) {
  const Address address{page, world_.random.below(Arena::words_a_page)};
  unacknowledged_.push_back(ledger_.store(actor_, address));
  process_.store(address, unacknowledged_.back());
}

Task Racer::store(PageId page) {
  co_await touch(page, Access::write);
  store_now(page);
}

void Racer::acknowledge() {
  for (const std::uint64_t value : std::exchange(unacknowledged_, {})) ledger_.acknowledged(value);
}

Task Racer::write(PageId page) {
  Answer answer;
  co_await fetch(page, answer);
  if (answer.outcome != Outcome::ok) co_return;
  const Address address{page, world_.random.below(Arena::words_a_page)};
  const std::uint64_t expected = word_of(answer.bytes, address.word);
  const Ledger::Glance glance = ledger_.begin_read(actor_, page);
  const std::uint64_t value = ledger_.propose(actor_, address);
  const Duration timeout =
      world_.random.percent(arena_.timeout_percent) ? 1us + world_.random.scaled(2ms) : 0ns;
  answer = co_await process_.compare_swap(address, expected, value, timeout);
  if (answer.outcome == Outcome::ok) {
    acknowledge();
    saw(glance, address, answer.value, Ledger::By::call);
  }
  if (answer.outcome == Outcome::ok && answer.value == expected) {
    ledger_.applied(actor_, value);
    ledger_.acknowledged(value);
  } else if (answer.outcome != Outcome::unknown) {
    ledger_.refused(value);
  }
  if (process_.fenced()) co_await exit_now(process_);
  if (answer.outcome != Outcome::invalid || !std::holds_alternative<Refusal>(answer.report)) co_return;
  world_.require(actor_.attempt == 0, "job: a rank's write was refused");
  was_refused_ = true;
  world_.count("writes refused to outsiders");
}

Task Racer::sync(PageId /*page*/) {
  Answer answer;
  co_await make(call::Sync{}, answer);
  acknowledge();
}

Task Racer::store_and_sync(PageId page) {
  co_await store(page);
  co_await sync(page);
}

Task Racer::sync_node(bool& whole) {
  Answer answer;
  co_await make(call::Sync{.whole_node = true}, answer);
  whole = answer.value < actor_.attempt;
  if (whole) acknowledge();
}

Task Racer::prefetch(PageId page) {
  const std::uint64_t pages =
      std::min(world_.random.between(1, 4), arena_.cluster.layout().block_pages() - raw(page));
  process_.machine().input().prefetch(process_.id(), page, pages,
                                      world_.random.one_of({Access::read, Access::write}));
  co_return;
}

// Only ranks have sections. An outsider just makes sure that it is told of one that was left half done.
Task Racer::use_lock(PageId page) {
  const LockName name{LockSpace::program, 7};
  const std::uint64_t earlier = arena_.sections;
  const std::uint64_t checkpoints = arena_.open_checkpoints_ended;
  const std::uint64_t restores = ledger_.restores() - (ledger_.rewinding() ? 1 : 0);
  Answer answer;
  co_await make(call::Lock{name}, answer);
  // A checkpoint may have cut an outsider's section. Each restore then reports that as one death.
  if (answer.outcome == Outcome::holder_died && arena_.restores_spent &&
      *arena_.restores_spent < ledger_.restores()) {
    // The grant may be from before a restore that is under way, which then reports it again.
    arena_.restores_spent = std::max(*arena_.restores_spent + 1, restores);
    ++arena_.cluster.sections_restored;
  }
  world_.require(answer.outcome != Outcome::invalid, "locks: one was refused");
  // A process that was paused since the grant may have lost the lock. Its first access tells.
  if (actor_.attempt != 0) co_await load(page);
  const auto in_force = [&] { return !ledger_.rewinding() && arena_.section_open == ledger_.upheavals(); };
  const bool entitled = actor_.attempt != 0 || arena_.sections == earlier;
  world_.require(!entitled || !in_force() || answer.outcome == Outcome::holder_died,
                 "locks: node {} and another held one with no word that a holder was lost",
                 raw(actor_.node.node));
  if (answer.outcome == Outcome::holder_died) arena_.section_open.reset();

  if (actor_.attempt != 0) {
    const std::uint64_t section = ++arena_.sections;
    arena_.section_open = ledger_.upheavals();
    co_await store(page);
    co_await process_.sleep(world_.random.scaled(world_.random.percent(10) ? 200ms : 1ms));
    co_await store(world_.random.pick(arena_.pages));
    world_.require(arena_.sections == section, "locks: a former holder ran on");
    arena_.section_open.reset();
  }
  co_await make(call::Unlock{name}, answer);
  if (actor_.attempt == 0 && arena_.open_checkpoints_begun > checkpoints && !arena_.restores_spent)
    arena_.restores_spent = restores;
  if (answer.outcome == Outcome::ok) acknowledge();
}

}  // namespace fdsm::sim
