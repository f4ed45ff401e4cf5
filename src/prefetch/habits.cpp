#include "prefetch/habits.h"

namespace fdsm {
namespace {

constexpr std::size_t most_habits = 65536;
constexpr std::uint8_t trust_step = 3;
constexpr std::uint8_t highest_trust = 2 * trust_step;
/// A page that is reread later than this after its invalidation is not being exchanged in step.
constexpr std::uint32_t promptly = 2;

}  // namespace

void Habits::wanted(PageId page, Access access) {
  if (access == Access::write) {
    habits_.erase(page);
    return;
  }
  const Page* entry = coherence_.find(page);
  if (entry == nullptr || entry->role != Role::none || entry->lost_at == 0) return;
  if (beats_ > entry->lost_at - 1 && beats_ - (entry->lost_at - 1) <= promptly) adopt(page);
}

void Habits::adopt(PageId page) {
  if (habits_.size() >= most_habits) forget();
  habits_.try_emplace(page);
}

bool Habits::copy_arrived(Page& page, Arrival arrival) {
  const auto entry = habits_.find(page.id);
  if (entry == habits_.end()) return false;
  // An owner whose programs never synchronise would send nothing until it was hurried.
  if (arrival.owner_beat == 0) return habits_.erase(entry), false;
  Habit& habit = entry->second;
  // It was given up too soon. Once may be a pause between two loops, so this copy just waits to be
  // invalidated.
  habit.resting = arrival.unchanged;
  if (arrival.unchanged && (!arrival.pushed || habit.rests++ > 0)) habit.steady = false;
  if (!arrival.unchanged && habit.drop_at != unknown) habit.rests = 0;
  const bool needed_now = page.demand().faulted_at != Time{};
  // An owner does not wait for its saves, so it may be a beat further on when it sends the copy.
  habit.owner_beat = needed_now ? 0 : std::min(arrival.owner_beat, habit.owner_beat);
  habit.born = habit.drop_at = unknown;
  habit.on_trial = habit.until_test == 0 && page.demand().waiters.empty();
  if (habit.until_test > 0) --habit.until_test;
  if (unseen_.size() < 2 * most_habits) unseen_.push_back(page.id);
  return !habit.on_trial;
}

bool Habits::renew(Page& page, Habit& habit) {
  if (!std::exchange(habit.on_trial, false)) return true;
  // A copy that brought nothing new may have come while the program was busy with something else.
  if (!page.resident() && habit.resting) return true;
  // So may any copy, between one loop and the next. The following ones are on trial too.
  if (!page.resident() && habit.trust > 0) return habit.trust -= trust_step, true;
  page.overshot = !page.resident();
  if (page.overshot) {
    habits_.erase(page.id);
    return false;
  }
  habit.trust = std::min<std::uint8_t>(habit.trust + trust_step, highest_trust);
  habit.until_test = static_cast<std::uint8_t>((1U << habit.trust) + context_.random() % (1U << habit.trust));
  return true;
}

void Habits::subscribe(Page& page, Habit& habit, std::uint64_t beat) {
  habit.owner_beat = beat + 1;
  coherence_.subscribe(page.id, page.version.serial, habit.owner_beat);
}

void Habits::copy_invalidated(Page& page, std::uint64_t owner_beat) {
  // Whether this node has finished the interval in which the owner wrote is a matter of luck.
  const std::uint32_t beats = beats_ - (owner_beat < context_.beat && beats_ > 0 ? 1 : 0);
  page.lost_at = beats + 1;
  const auto entry = habits_.find(page.id);
  // A program that is already waiting for the next version will not ask for it again.
  if (entry == habits_.end() && page.read_mapped && !page.demand().waiters.empty()) return adopt(page.id);
  if (entry == habits_.end()) return;
  Habit& habit = entry->second;
  const bool in_step = habit.born <= beats;
  if (in_step && !(habit.resting && habit.steady)) {
    const std::uint32_t life = beats - habit.born;
    habit.steady = std::exchange(habit.life, life) == life;
  } else if (habit.steady && (habit.resting || !std::exchange(habit.slipped, true))) {
    habit.on_trial = false;
  } else {
    // Written in the very interval that it was read for: it is fought over, not exchanged.
    return static_cast<void>(habits_.erase(entry));
  }
  habit.drop_at = unknown;
  if (!renew(page, habit)) return;
  subscribe(page, habit, owner_beat);
  if (subscribed_.size() < most_habits) (beats < beats_ ? expected_ : subscribed_).push_back(page.id);
}

void Habits::beat(std::uint64_t seen) {
  drop_copies(dropping_.size());
  if (++beats_ == unknown - 1) forget();

  // An owner that is ahead has already sent copies for the coming interval. Those stay unseen.
  std::erase_if(unseen_, [&](PageId page) {
    const auto found = habits_.find(page);
    const Page* entry = coherence_.find(page);
    if (found == habits_.end() || entry == nullptr || entry->role != Role::reader) return true;
    Habit& habit = found->second;
    if (habit.born != unknown) return true;
    if (habit.owner_beat > seen) return false;
    habit.born = beats_;
    if (habit.steady && !habit.resting) drops_[habit.drop_at = beats_ + habit.life].push_back(page);
    return true;
  });

  expected_ = std::exchange(subscribed_, {});
  drops_.erase(drops_.begin(), drops_.lower_bound(beats_));
  if (auto due = drops_.extract(beats_)) dropping_ = std::move(due.mapped());
  // Neighbouring pages go in one call to the kernel.
  std::ranges::sort(dropping_, std::greater{});
}

bool Habits::expecting() {
  for (; !expected_.empty(); expected_.pop_back()) {
    const Page* page = coherence_.find(expected_.back());
    if (page != nullptr && page->activity && page->activity->traffic.reading != 0) return true;
  }
  return false;
}

bool Habits::drop_copies(std::size_t most) {
  if (dropping_.empty()) return false;
  for (; most > 0 && !dropping_.empty(); --most) {
    const PageId page = dropping_.back();
    dropping_.pop_back();
    const auto found = habits_.find(page);
    Page* entry = coherence_.find(page);
    if (found == habits_.end() || found->second.drop_at != beats_ || entry == nullptr ||
        entry->role != Role::reader) {
      continue;
    }
    found->second.slipped = false;
    if (renew(*entry, found->second)) {
      subscribe(*entry, found->second, context_.beat);
      subscribed_.push_back(page);
    }
    coherence_.relinquish(page);
  }
  return true;
}

void Habits::forget() {
  beats_ = 0;
  habits_.clear();
  unseen_.clear();

  subscribed_.clear();
  expected_.clear();
  drops_.clear();
  dropping_.clear();
}

}  // namespace fdsm
