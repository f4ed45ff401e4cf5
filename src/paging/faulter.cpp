#include "paging/faulter.h"

#include <sched.h>

#include <algorithm>
#include <charconv>

#include "system/clock.h"
#include "system/load.h"
#include "system/scheduling.h"

namespace fdsm {
namespace {

using namespace std::chrono_literals;

// From getting a processor to repeating the instruction, with cold caches.
constexpr Duration return_to_program = 50us;
// A store shows in the page, so waiting longer costs only those that change nothing.
constexpr Duration return_to_store = 400us;
// More than a thread spends on its way to sleep, after the node can see its fault.
constexpr Duration falling_asleep = 50us;
// Enough for an idle processor to wake up.
constexpr Duration starting_up = 150us;

}  // namespace

bool Faulter::wait_for(const Fault& fault) {
  const bool repeated =
      phase_ == Phase::waiting && fault.page == fault_.page && fault.access == fault_.access;
  if (recent_[0] != fault.page) {
    circling_ = faulted_on(fault.page);
    std::shift_right(recent_.begin(), recent_.end(), 1);
    recent_[0] = fault.page;
  }
  fault_ = fault;
  phase_ = Phase::waiting;
  return !repeated;
}

void Faulter::about_to_wake() {
  const auto schedule = read_schedule();
  phase_ = schedule ? Phase::woken : Phase::done;
  when_woken_ = schedule.value_or(Schedule{});
  seen_running_ = never;
  woken_at_ = boot_time();
}

// A loop that faults on the same few pages each time round would otherwise pass for one instruction.
void Faulter::move_on() {
  if (phase_ == Phase::waiting) return;
  if (phase_ == Phase::woken && read_schedule().value_or(Schedule{}).turns == when_woken_.turns) return;
  phase_ = Phase::done;
  recent_ = {};
}

Awaited Faulter::awaits(PageId page) {
  if (phase_ == Phase::done) return Awaited::no;
  // Holding on only to lower pages cannot deadlock.
  const bool partner = circling_ && page < fault_.page && faulted_on(page);
  if (phase_ == Phase::waiting) return partner ? Awaited::later : Awaited::no;
  if (!partner && page != fault_.page) return Awaited::no;
  const Awaited awaited = progress();
  if (awaited == Awaited::no) phase_ = Phase::done;
  // An earlier instruction may have changed the page, so a change proves nothing about one that needs two.
  return circling_ && awaited == Awaited::running ? Awaited::imminent : awaited;
}

Awaited Faulter::progress() {
  const auto schedule = read_schedule();
  const Duration patience =
      fault_.access == Access::write && !circling_ ? return_to_store : return_to_program;
  if (!schedule || schedule->ran - when_woken_.ran > patience) return Awaited::no;
  const Time now = boot_time();
  if (schedule->turns == when_woken_.turns && schedule->ran - when_woken_.ran <= falling_asleep) {
    if (now - woken_at_ > starting_up || !a_core_can_be_had(now) || allowed_cores() < 2)
      return Awaited::later;
    // Once the thread ran on this processor, the node would not get it back for a millisecond or more.
    return runs_elsewhere() || leave_this_core() ? Awaited::imminent : Awaited::later;
  }
  // The kernel adds up a running thread's time only now and then, so time the start of its turn here.
  seen_running_ = std::min(seen_running_, now);
  return now - seen_running_ < patience ? Awaited::running : Awaited::no;
}

bool Faulter::runs_elsewhere() {
  std::array<char, 1024> buffer{};
  std::string_view text = files_->read(pid_, thread_, "stat", buffer);
  // The processor is the 37th field after the thread's name, which may itself contain anything.
  text.remove_prefix(text.rfind(')') + 1);
  for (int field = 0; field < 37; ++field) text.remove_prefix(text.find(' ') + 1);
  int processor = 0;
  return std::from_chars(text.begin(), text.end(), processor).ec == std::errc{} &&
         processor != ::sched_getcpu();
}

bool Faulter::faulted_on(PageId page) const { return std::ranges::find(recent_, page) != recent_.end(); }

std::optional<Faulter::Schedule> Faulter::read_schedule() {
  std::array<char, 80> buffer{};
  const std::string_view text = files_->read(pid_, thread_, "schedstat", buffer);
  if (text.empty()) return std::nullopt;
  // Nanoseconds run, nanoseconds kept waiting, and turns on a processor.
  std::array<std::uint64_t, 3> fields{};
  const char* at = text.data();
  const char* const end = at + text.size();
  for (auto& field : fields) at = std::min(std::from_chars(at, end, field).ptr + 1, end);
  if (fields[2] == 0) return std::nullopt;  // The kernel keeps no such statistics.
  return Schedule{.ran = Duration{fields[0]}, .turns = fields[2]};
}

}  // namespace fdsm
