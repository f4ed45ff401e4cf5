#include "exchange/habits.h"

namespace fdsm {
namespace {

constexpr std::size_t most_habits = 65536;
/// Other nodes may be waiting for a page of this one's meanwhile.
constexpr std::size_t endings_per_turn = 96;
constexpr std::uint32_t test_step = 8;
constexpr std::uint32_t rarest_test = 4096;
constexpr std::uint16_t most_shyness = 256;
/// A page that is reread later than this after its invalidation is not being exchanged in step.
constexpr std::uint64_t promptly = 2;
/// A run that long is a strip, and will be read again once it has been rewritten.
constexpr std::uint64_t shortest_strip = 4;
/// A fault in the middle of a strip on trial passes for this many more.
constexpr std::uint64_t vouched_for = 3;

bool needed(const Page& page) {
  return page.activity &&
         (page.activity->demand.faulted_at != Time{} || !page.activity->demand.waiters.empty());
}

bool subscribed(const Page* page) {
  return page != nullptr && page->activity && page->activity->traffic.reading != 0;
}

/// True if `next` only makes `run` a page longer.
bool extends(const msg::Subscribe::Run& run, const msg::Subscribe::Run& next) {
  return raw(next.subject.page) == raw(run.subject.page) + run.count &&
         std::tie(run.subject.generation, run.tenancy, run.epoch, run.dropped, run.seen, run.renews) ==
             std::tie(next.subject.generation, next.tenancy, next.epoch, next.dropped, next.seen,
                      next.renews);
}

}  // namespace

void Habits::remove(ProcessId process) {
  if (users_.erase(process) == 0) return;
  erase_if(habits_, [&](const auto& entry) {
    return users_.empty() || std::ranges::count(entry.second.users, process) != 0;
  });
  if (users_.empty()) beats_ = 0;
  read_runs_ = {};
}

bool Habits::handles(PageId page) const {
  const auto found = habits_.find(page);
  return found != habits_.end() && !found->second.users.empty();
}

bool Habits::only_waited_on(PageId page) const {
  const auto found = habits_.find(page);
  return found != habits_.end() && !found->second.mapped;
}

Habits::Habit* Habits::find(Use use) {
  const auto found = habits_.find(use.page);
  return found != habits_.end() && found->second.copy == use.copy ? &found->second : nullptr;
}

void Habits::wanted(ProcessId process, PageId id, Access access) {
  const auto found = habits_.find(id);
  if (found == habits_.end()) {
    const auto user = access == Access::read ? users_.find(process) : users_.end();
    if (user != users_.end()) read_runs_.add(id, process, user->second.beats->name());
    return;
  }
  Habit& habit = found->second;
  habit.mapped = true;
  if (access == Access::write) return take_over(id, habit);
  const Page* page = coherence_.find(id);
  if (page == nullptr) return;
  const bool again = page->role == Role::none && beats_ - habit.lost_at <= promptly;
  // A copy that is mapped only now has missed its place in the list.
  if (habit.last_interval && page->role == Role::reader && std::ranges::count(habit.users, process) != 0)
    users_.at(process).to_unmap.push_back(id);
  if (!habit.users.empty() || again) adopt(process, *page, habit);
  if (habit.on_trial && page->role == Role::reader) pass_trial(id);
}

// A neighbour's stream may have run on into this process's array, and so made it look like a strip. Streams
// leave such pages alone, and each would take a fault of its own.
void Habits::take_over(PageId page, Habit& habit) {
  if (habit.users.empty()) return;
  give_up(habit);
  if (raw(std::exchange(taken_over_, page)) + 1 != raw(page)) return;
  for (std::uint64_t next = raw(page) + 1;; ++next) {
    const auto found = habits_.find(PageId{next});
    if (found == habits_.end() || found->second.users.empty() || found->second.test_every > 1) return;
    give_up(found->second);
  }
}

void Habits::pass_trial(PageId page) {
  const auto on_trial = [&](std::uint64_t id, bool mapped) {
    const auto habit = habits_.find(PageId{id});
    const Page* entry =
        habit != habits_.end() && habit->second.on_trial ? coherence_.find(PageId{id}) : nullptr;
    return entry != nullptr && entry->role == Role::reader && entry->resident() == mapped;
  };
  if (!on_trial(raw(page) - 1, true)) return;
  for (std::uint64_t id = raw(page) + 1; id <= raw(page) + vouched_for && on_trial(id, false); ++id) {
    coherence_.demand(PageId{id}).read = true;
    const Habit& habit = habits_.at(PageId{id});
    if (!habit.last_interval) continue;
    for (const ProcessId user : habit.users) users_.at(user).to_unmap.push_back(PageId{id});
  }
}

void Habits::waits_on(ProcessId process, PageId id) {
  const auto found = habits_.find(id);
  const Page* page = coherence_.find(id);
  if (found == habits_.end() || !found->second.mapped || page == nullptr || page->role == Role::owner) return;
  found->second.waited_on = true;
  adopt(process, *page, found->second);
}

void Habits::adopt(ProcessId process, const Page& page, Habit& habit) {
  const auto user = users_.find(process);
  if (user == users_.end() || std::ranges::count(habit.users, process) != 0) return;
  if (habit.users.empty() && habit.chances > 0) return static_cast<void>(--habit.chances);
  habit.users.push_back(process);
  if (page.role != Role::reader || habit.still_using == 0) return;
  ++habit.still_using;
  start_using(user->second, {page.id, habit.copy}, habit, true);
}

// Otherwise each page would be fetched on demand once more, which takes seconds between machines.
void Habits::adopt_at_first_sight(const Page& page, Habit& habit, std::uint64_t beat) {
  const ReadRuns::Run* run = read_runs_.find(page.id);
  if (run == nullptr || run->pages < shortest_strip || beat <= run->beat || !page.resident()) return;
  habit.users.push_back(run->process);
}

void Habits::give_up(Habit& habit) {
  if (habit.users.empty()) return;
  const std::uint16_t shyness = std::min<std::uint16_t>(2 * habit.shyness + 1, most_shyness);
  habit = {.lost_at = habit.lost_at, .shyness = shyness, .chances = habit.shyness, .mapped = true};
}

bool Habits::copy_arrived(const Page& page, Stamp stamp, bool unchanged) {
  const auto found = habits_.find(page.id);
  if (found == habits_.end() || found->second.users.empty()) return false;
  Habit& habit = found->second;
  // An owner whose programs never meet others would send nothing until it was hurried.
  if (stamp.beat == 0) return give_up(habit), false;
  habit.copy = ++copies_;
  habit.stamp = stamp;
  habit.unchanged = unchanged;
  habit.last_interval = false;
  habit.still_using = stamp.life != 0 ? static_cast<std::uint32_t>(habit.users.size()) : 0;
  const bool needed_now = needed(page);
  habit.owner.in_time();
  if (stamp.life != 0) {
    for (const ProcessId user : habit.users)
      start_using(users_.at(user), {page.id, habit.copy}, habit, needed_now && habit.users.size() == 1);
  }
  const bool asked_for = page.activity && page.activity->demand.read;
  habit.on_trial = habit.until_test == 0 && !needed_now && !asked_for;
  if (habit.until_test > 0) --habit.until_test;
  return !habit.on_trial;
}

void Habits::start_using(User& user, Use use, Habit& habit, bool needed_now) {
  const Beats& beats = *user.beats;
  const bool early = habit.stamp.beat > beats.name();
  if (early && !needed_now) return user.early.push_back(use);
  const auto born = early ? beats.count() : beats.count_at(habit.stamp.beat);
  if (!born) return;
  const std::uint64_t spent_at = std::max(*born + habit.stamp.life, beats.count() + 1);
  user.spent.add(spent_at, use);
  if (spent_at != beats.count() + 1) return;
  user.to_unmap.push_back(use.page);
  habit.last_interval = true;
}

bool Habits::renew(const Page& page, Habit& habit) {
  habit.copy = 0;
  habit.still_using = 0;
  if (!std::exchange(habit.on_trial, false)) return true;
  if (page.resident()) {
    habit.until_test = habit.test_every = std::min(test_step * habit.test_every, rarest_test);
    if (habit.test_every > test_step) habit.shyness = 0;
    return true;
  }
  // It may have come between one loop and the next. The following ones are on trial too.
  if (habit.unchanged) return true;
  habit.test_every /= test_step;
  if (habit.test_every > 0) return true;
  give_up(habit);
  return false;
}

void Habits::copy_invalidated(const Page& page, std::uint64_t beat) {
  if (users_.empty() || !context_.layout.in_block(page.id)) return;
  if (habits_.size() >= most_habits && !habits_.contains(page.id)) {
    erase_if(habits_, [](const auto& entry) { return entry.second.users.empty(); });
    if (habits_.size() >= most_habits / 2) habits_.clear();
  }
  const auto [entry, fresh] = habits_.try_emplace(page.id);
  Habit& habit = entry->second;
  if (fresh) adopt_at_first_sight(page, habit, beat);
  habit.lost_at = beats_;
  habit.mapped = habit.mapped || page.resident();
  if (habit.users.empty()) return;
  // Written in the very interval that it was read for: it is fought over, not exchanged.
  if (beat == 0 || (beat <= habit.stamp.beat && !habit.unchanged && !habit.waited_on)) return give_up(habit);
  if (!renew(page, habit)) return;
  habit.stamp.beat = habit.due_after = beat;
  sorted_ = false;
  endings_.push_back({.page = page.id, .renews = true, .invalidated = true});
}

void Habits::beat(ProcessId process) {
  User& user = users_.at(process);
  const Beats& beats = *user.beats;
  beats_ = std::max(beats_, beats.count());
  user.expected.clear();
  std::swap(user.expected, user.subscribed);
  for (const Use use : user.spent.take(beats.count())) {
    Habit* habit = find(use);
    const Page* page = coherence_.find(use.page);
    if (habit == nullptr || --habit->still_using > 0 || page == nullptr || page->role != Role::reader)
      continue;
    habit->due_after = beats.name();
    sorted_ = false;
    endings_.push_back({.page = use.page, .renews = renew(*page, *habit)});
  }
  for (const Use use : user.spent.at(beats.count() + 1)) {
    Habit* habit = find(use);
    if (habit == nullptr) continue;
    user.to_unmap.push_back(use.page);
    habit->last_interval = true;
  }
  for (const Use use : std::exchange(user.early, {})) {
    if (Habit* habit = find(use)) start_using(user, use, *habit, false);
  }
}

void Habits::send_subscriptions() {
  // They stay in runs, and the lowest go first.
  if (!std::exchange(sorted_, true)) std::ranges::sort(endings_, std::greater{}, &Ending::page);
  const std::uint64_t serial = coherence_.next_serial();
  const msg::Subscribe empty{.serial = serial, .borrows = context_.lending()};
  std::map<Peer, msg::Subscribe> messages;
  for (; !endings_.empty() && endings_left_ > 0; endings_.pop_back(), --endings_left_) {
    const Ending ending = endings_.back();
    Page* page = coherence_.find(ending.page);
    const auto found = habits_.find(ending.page);
    if (page == nullptr || found == habits_.end() || found->second.copy != 0 ||
        (ending.invalidated && page->role != Role::none))
      continue;
    auto run = coherence_.subscribe(*page, ending.renews ? serial : 0);
    if (!run) continue;
    const Habit& habit = found->second;
    run->seen = ending.renews ? habit.stamp.beat : 0;
    auto& runs = messages.try_emplace(page->hint, empty).first->second.runs;
    if (!runs.empty() && extends(runs.back(), *run)) {
      ++runs.back().count;
    } else {
      runs.push_back(*run);
    }
    for (const ProcessId process : habit.users) {
      User& user = users_.at(process);
      auto& list = user.beats->name() > habit.due_after ? user.expected : user.subscribed;
      if (list.size() < most_habits) list.push_back(ending.page);
    }
  }
  coherence_.frames().apply();
  // Without lending, this node's own copies leave a save later, and the owners cannot go on before that.
  const Haste haste = context_.lending() ? Haste::now : Haste::with_next;
  for (auto& [owner, message] : messages) links_.send(owner, std::move(message), haste);
}

bool Habits::being_unmapped() {
  const bool any = std::ranges::any_of(
      users_, [&](const auto& user) { return context_.ports.memory.letting_go(user.first); });
  unmapping_since_ = any ? std::min(unmapping_since_, context_.now) : never;
  return any && context_.now - unmapping_since_ < Memory::longest_unmapping;
}

bool Habits::advance() {
  if (endings_.empty() || endings_left_ == 0 || being_unmapped()) return false;
  send_subscriptions();
  return true;
}

void Habits::end_turn() {
  endings_left_ = endings_per_turn;
  if (endings_.empty()) {
    unmapping_since_ = never;
  } else {
    context_.wake_at(context_.now + (being_unmapped() ? Memory::unmapping_look : Duration{}));
  }
  for (auto& [process, user] : users_) {
    if (user.to_unmap.empty()) continue;
    std::ranges::sort(user.to_unmap);
    context_.ports.memory.expect_discard(process, user.to_unmap);
    user.to_unmap.clear();
  }
}

bool Habits::expecting(ProcessId process, bool waited_on) {
  User& user = users_.at(process);
  for (; !user.expected.empty(); user.expected.pop_back()) {
    const auto found = habits_.find(user.expected.back());
    if (found == habits_.end()) continue;
    const Habit& habit = found->second;
    if (habit.owner.worth_waiting() && (habit.waited_on || !waited_on) &&
        habit.due_after < user.beats->name() && subscribed(coherence_.find(found->first))) {
      return true;
    }
  }
  return false;
}

void Habits::stop_expecting(ProcessId process, bool waited_on) {
  std::vector<PageId>& pages = users_.at(process).expected;
  for (; expecting(process, waited_on); pages.pop_back()) habits_.at(pages.back()).owner.late();
}

std::optional<ProcessId> Habits::due_for(PageId page) const {
  const auto found = habits_.find(page);
  if (found == habits_.end()) return std::nullopt;
  for (const ProcessId process : found->second.users) {
    if (users_.at(process).beats->name() > found->second.due_after) return process;
  }
  return std::nullopt;
}

}  // namespace fdsm
