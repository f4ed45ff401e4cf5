#include "world/direct.h"

#include "world/cluster.h"

namespace fdsm::sim {

FakeDirect::FakeDirect(World& world, Process& process, std::vector<FakeDirect*>& all, bool unlucky)
    : world_(world),
      process_(process),
      all_(all),
      self_(static_cast<Lane>(all.size())),
      executor_(process.make_roster(), *this),
      unlucky_(unlucky),
      longest_stop_(world.random.one_of<Duration>({10us, 2ms, 20ms})),
      longest_delay_(unlucky && world.random.percent(30) ? 300us : 1us) {
  all.push_back(this);
}

void FakeDirect::connect() {
  if (!executor_.connected() && process_.roster()->invited) executor_.connect(*this);
}

Task FakeDirect::arrive(std::uint32_t site, bool& for_node) {
  connect();
  executor_.barrier(site);
  for (const auto& [lane, way] : ways_) {
    if (unlucky_ && world_.random.percent(30)) hold(lane);
  }
  co_await send_first();
  node_has_work_ = executor_.calls_node({.wait = {.site = site}});
  for_node = executor_.meets_at_node() || (node_has_work_ && !executor_.busy());
}

Task FakeDirect::send_first() {
  co_await executor_.give(RankExecutor::Receives::nothing);
  if (!unlucky_ || world_.random.percent(50)) co_await pump();
}

Task FakeDirect::pump() {
  co_await executor_.give();
  co_await executor_.take();
}

Task FakeDirect::log(Roster::Beat beat) {
  const Call call = call::Beats{};
  if (executor_.log(beat) || (node_has_work_ && !beat.is_round)) co_await process_.call(call);
}

bool FakeDirect::is_patient(Time since, std::uint64_t percent) {
  return unlucky_ ? world_.random.percent(percent) : world_.now() < since + 20ms;
}

Duration FakeDirect::nap(Duration longest) { return unlucky_ ? world_.random.scaled(longest) : 30us; }

Task FakeDirect::leave() {
  co_await pump();
  for (const Time began = world_.now(); executor_.pages_due() != 0 && is_patient(began, 95);) {
    co_await process_.sleep(nap(1ms));
    co_await pump();
  }
  executor_.go_on();
}

std::optional<std::uint64_t> FakeDirect::peek(const call::Wait& wait) {
  FakeMemory& memory = process_.machine().memory();
  const FakeMemory::Page* const page = memory.usable(wait.page, Access::read);
  if (page == nullptr || memory.usable(process_, wait.page, Access::read) == nullptr) return std::nullopt;
  return word_of(page->bytes, wait.offset / word_size);
}

Task FakeDirect::wait(call::Wait wait, bool& over) {
  connect();
  const bool first = executor_.begins_round(wait.value);
  executor_.wait(wait);
  over = false;
  if (!executor_.busy()) co_return;
  co_await pump();
  const auto is_near = [&] {
    const FakeMemory::Page* const page = process_.machine().memory().usable(wait.page, Access::read);
    return executor_.imports(wait.page) ||
           (page != nullptr && page->lent && (page->gated || page->access == Access::write));
  };
  const Roster::Beat beat{true, wait};
  const bool wanted = first && executor_.calls_node(beat);
  if ((executor_.log(beat) || wanted) && first) {
    if (!is_near()) co_return;
    const Call call = call::Beats{};
    co_await process_.call(call);
  }
  for (const Time began = world_.now();;) {
    over = executor_.imports(wait.page) ? executor_.reached(wait) : peek(wait) >= wait.value;
    if (over) break;
    if (!is_near() || !is_patient(began, 98)) co_return;
    co_await process_.sleep(nap(2ms));
    co_await pump();
  }
  if (executor_.imports(wait.page)) world_.count("waits ended by an import");
}

// The rank's page table.

bool FakeDirect::stops(std::coroutine_handle<> rest) {
  if (!unlucky_ || !world_.random.percent(30)) return false;
  const Duration stop = world_.random.scaled(longest_stop_);
  process_.machine().cluster().own_delays.emplace(world_.now() + stop, stop);
  process_.later(stop, rest);
  return true;
}

bool FakeDirect::gated(PageId page) {
  const FakeMemory::Page* const frame = process_.machine().memory().frame(page);
  return frame != nullptr && frame->gatekeeper != nullptr;
}

std::span<const std::byte> FakeDirect::held(PageRun run) {
  FakeMemory& memory = process_.machine().memory();
  loaded_.clear();
  for (const PageId page : run.pages()) {
    if (memory.usable(page, Access::read) == nullptr ||
        memory.usable(process_, page, Access::read) == nullptr)
      return {};
    memory.frame(page)->users.insert(&process_);
    loaded_.insert(loaded_.end(), memory.bytes(page).begin(), memory.bytes(page).end());
  }
  return loaded_;
}

// Its node may map those pages before they are unmapped.
bool FakeDirect::bridges(PageRun gap) {
  const auto is_absent = [&](PageId page) {
    return process_.machine().memory().usable(page, Access::read) == nullptr;
  };
  return gap.count < 512 && std::ranges::all_of(gap.pages(), is_absent) &&
         (world_.count("gaps that were unmapped with imports"), true);
}

bool FakeDirect::protect(PageRun run) {
  for (const PageId page : run.pages()) {
    if (FakeMemory::Page* const frame = process_.machine().memory().frame(page))
      frame->openers.erase(&process_);
  }
  return true;
}

void FakeDirect::unprotect(PageRun run) {
  for (const PageId page : run.pages()) process_.machine().memory().unprotect(process_, page);
}

bool FakeDirect::reach(PageRun run) {
  return std::ranges::all_of(run.pages(), [&](PageId page) {
    FakeMemory::Page* const frame = process_.machine().memory().frame(page);
    return frame != nullptr && (frame->reachers.insert(&process_), true);
  });
}

std::size_t FakeDirect::fill(std::span<const Filling> fillings) {
  for (const Filling& filling : fillings) {
    for (const PageId page : filling.run.pages()) {
      FakeMemory::Page* const frame = process_.machine().memory().frame(page);
      if (frame == nullptr || !frame->reachers.contains(&process_)) {
        world_.count("copies that ended at a revoked frame");
        return static_cast<std::size_t>(&filling - fillings.data());
      }
      auto bytes = std::make_shared<PageBytes>();
      std::memcpy(bytes->data(), &filling.bytes[(raw(page) - raw(filling.run.first)) * page_size], page_size);
      world_.require(frame->access == Access::none && (frame->users.empty() || *frame->bytes == *bytes),
                     "ownership: a rank has overwritten page {} while it was in use", raw(page));
      frame->bytes = std::move(bytes);
    }
  }
  return fillings.size();
}

void FakeDirect::map(PageRun run) {
  Machine& machine = process_.machine();
  for (const PageId page : run.pages()) {
    machine.trace("process {} maps p{} itself", raw(process_.id()), raw(page));
    if (FakeMemory::Page* const frame = machine.memory().frame(page)) frame->users.insert(&process_);
    // Any of its threads might load it now.
    if (machine.memory().usable(process_, page, Access::read) != nullptr)
      machine.cluster().require_exclusive(machine, page, Access::read);
  }
}

bool FakeDirect::unmap(std::span<const PageRun> runs) {
  for (const PageRun run : runs) {
    for (const PageId page : run.pages()) {
      if (FakeMemory::Page* const frame = process_.machine().memory().frame(page)) frame->unmap(process_);
    }
  }
  return true;
}

std::optional<std::uint64_t> FakeDirect::word(PageId page, std::size_t offset) {
  FakeMemory& memory = process_.machine().memory();
  if (memory.frame(page) == nullptr || memory.stopped(process_)) return std::nullopt;
  return word_of(memory.frame(page)->bytes, offset / word_size);
}

// Its lanes.

Lanes::Lane FakeDirect::open(const LaneAddress& other) {
  return ways_.try_emplace(static_cast<Lane>(other.name - 1)).first->first;
}

void FakeDirect::send(Lane lane, const LaneRecord& record, const Payload& payload) {
  Way& way = ways_.at(lane);
  if (way.failed && world_.random.percent(10)) {
    way.failed = false;
    world_.count("lanes made again");
  }
  way.failed = way.failed || (unlucky_ && world_.random.below(500) == 0);
  if (way.failed) return;
  process_.machine().trace("process {} sends record {} of import {}", raw(process_.id()), raw(record.kind),
                           record.serial);
  way.waiting.push_back({self_, record, {payload.bytes.begin(), payload.bytes.end()}});
  way.held ? world_.count("records held for a meeting's note") : post(lane, way);
}

void FakeDirect::post(Lane lane, Way& way) {
  for (Letter& letter : std::exchange(way.waiting, {})) {
    const Duration delay = latency / 2 + world_.random.scaled(std::max(longest_delay_, 4 * latency));
    way.busy_until = std::max(way.busy_until + 1ns, world_.now() + delay);
    world_.after(way.busy_until - world_.now(),
                 [to = all_[raw(lane)], letter = std::move(letter)] { to->inbox_.push_back(letter); });
  }
}

void FakeDirect::hold_none() {
  for (auto& [lane, way] : ways_) {
    way.held = false;
    post(lane, way);
  }
}

void FakeDirect::receive(std::vector<Arrival>& arrivals) {
  received_.clear();
  std::erase_if(inbox_, [&](Letter& letter) {
    return ways_.contains(letter.from) && (received_.push_back(std::move(letter)), true);
  });
  for (const Letter& letter : received_) arrivals.push_back({letter.from, letter.record, letter.bytes});
}

}  // namespace fdsm::sim
