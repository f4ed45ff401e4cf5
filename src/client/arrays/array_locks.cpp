#include "client/arrays/array_locks.h"

namespace fdsm {
namespace {

using arrays::Checked;

constexpr std::uint32_t opening_lock = Layout::control_lock_pages;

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

Checked<void> ArrayLocks::keep_out_openings() {
  return take(link_, opening_lock).map([&] { held_.push_back(opening_lock); });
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
