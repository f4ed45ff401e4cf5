#include "client/array_locks.h"

#include <unistd.h>

#include "client/caller.h"

namespace fdsm {
namespace {

using arrays::Checked;

// All lie in one page, so that one save grants them all.
constexpr std::uint32_t id_step = Layout::control_lock_pages;
constexpr std::uint32_t opening_lock = id_step;
constexpr std::uint32_t put_locks = 32;
constexpr std::uint32_t put_lock(std::uint32_t number) { return (2 + number % put_locks) * id_step; }

// Whoever dies with one of these leaves nothing that the next holder must mend.
bool granted(Outcome outcome) { return outcome == Outcome::ok || outcome == Outcome::holder_died; }

}  // namespace

ArrayLocks::~ArrayLocks() {
  for (const std::uint32_t id : held_) link_.let_go({LockSpace::control, id});
}

Checked<void> ArrayLocks::take(NodeLink& link, std::uint32_t id) {
  const Outcome outcome = Caller{link, Timeout{}}.make(call::Lock{{LockSpace::control, id}});
  if (granted(outcome)) return {};
  if (outcome != Outcome::unknown) return arrays::refuse(last_error(), raw(outcome));
  // The lock is not held, and nothing else has been asked for.
  const std::string_view cause = last_error();
  return arrays::refuse(std::string{cause.substr(0, cause.find(';'))}, FDSM_UNAVAILABLE);
}

Checked<void> ArrayLocks::hold(std::uint32_t id) {
  return take(link_, id).map([&] { held_.push_back(id); });
}

Checked<void> ArrayLocks::keep_cuts() {
  return hold(put_lock(static_cast<std::uint32_t>(::gettid()) + raw(link_.node())));
}

Checked<void> ArrayLocks::keep_out_openings() { return hold(opening_lock); }

Checked<void> ArrayLocks::keep_out_puts() {
  std::array<std::uint32_t, put_locks> all{};
  for (std::uint32_t number = 0; number < put_locks; ++number) all[number] = put_lock(number);
  if (try_each(all, {}).size() == all.size()) return {};
  return arrays::refuse(last_error(), FDSM_UNAVAILABLE);
}

std::vector<std::uint32_t> ArrayLocks::try_each(std::span<const std::uint32_t> ids, Timeout patience) {
  std::vector<Call> locks;
  for (const std::uint32_t id : ids) locks.emplace_back(call::Lock{{LockSpace::control, id}});
  const std::vector<Answer> answers = link_.call_all(locks, patience);
  std::vector<std::uint32_t> got;
  for (std::size_t index = 0; index < ids.size(); ++index) {
    if (granted(answers[index].outcome)) got.push_back(ids[index]);
  }
  held_.insert(held_.end(), got.begin(), got.end());
  return got;
}

}  // namespace fdsm
