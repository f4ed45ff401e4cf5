// The C API's locks.
#include "client/attachment.h"
#include "client/connection/held_locks.h"
#include "client/output/shut_sections.h"

namespace fdsm {
namespace {

int unlock(fdsm_t* dsm, const call::Unlock& call) {
  return as_one_call(dsm, [&](Attachment& self) -> int {
    // Another thread may have it by now.
    if (held_locks::is_repeat(call.name.id))
      return fail(Outcome::invalid, "this process does not hold that lock, since the unlock that timed out");
    const Outcome outcome = Caller{*self.link, {}}.make(call);
    if (outcome == Outcome::ok || outcome == Outcome::unknown) held_locks::given_up(call.name.id, outcome);
    return raw(outcome);
  });
}

}  // namespace
}  // namespace fdsm

using namespace fdsm;

int fdsm_lock(fdsm_t* dsm, uint32_t id) {
  return with_attachment(dsm, [&](Attachment& self) -> int {
    if (const auto tied = self.link->member().tie(); !tied)
      return fail(Outcome::invalid, tied.error().message);
    const pid_t thread = ::gettid();
    const flushing::LockWaiter waiter{thread};
    const Outcome outcome = Caller{*self.link, self.timeout()}.make(
        call::Lock{{LockSpace::program, id}, static_cast<std::uint32_t>(thread)});
    if (outcome == Outcome::ok || outcome == Outcome::holder_died) held_locks::taken(*self.link, id);
    return raw(outcome);
  });
}

int fdsm_unlock(fdsm_t* dsm, uint32_t id) { return unlock(dsm, {.name = {LockSpace::program, id}}); }

int fdsm_abandon(fdsm_t* dsm, uint32_t id) {
  return unlock(dsm, {.name = {LockSpace::program, id}, .broken = true});
}
