#include "client/open_call.h"

#include "client/attachment.h"
#include "collective/tally.h"

namespace fdsm {
namespace {

struct Calls {
  /// Held during a call. A function that runs before a checkpoint may make others.
  std::recursive_mutex one_thread;
  std::mutex mutex;
  std::optional<OpenCall> open;
};

// Never destroyed, since a call may be made while the process exits.
Calls* calls = new Calls;
[[maybe_unused]] const bool resets_in_child = run_in_children([] { new (calls) Calls; });

bool is_ranks(const Attachment& self) { return self.place->in_job && !self.link->inherited(); }

int go_on(OpenCall& call, const std::function<int(OpenCall&)>& body) {
  const int code = body(call);
  if (code != FDSM_UNAVAILABLE || !call.begun) return code;
  return fail(Outcome::unknown, std::string{last_error()} + "; call it again to finish it");
}

}  // namespace

std::optional<Purpose> OpenCall::unfinished(const Attachment& self) {
  if (!is_ranks(self)) return std::nullopt;
  const std::lock_guard lock{calls->mutex};
  const std::optional<OpenCall>& open = calls->open;
  return open ? std::optional{open->purpose} : std::nullopt;
}

int OpenCall::check_none(const Attachment& self) {
  const std::optional<Purpose> open = unfinished(self);
  return open ? fail(Outcome::invalid, call_again(*open)) : FDSM_OK;
}

int OpenCall::make(const Attachment& self, const Purpose& purpose,
                   const std::function<int(OpenCall&)>& body) {
  OpenCall call{purpose};
  if (!is_ranks(self)) return go_on(call, body);
  const std::unique_lock alone{calls->one_thread, std::try_to_lock};
  if (!alone) {
    return fail(Outcome::invalid, "another thread of rank " + std::to_string(self.place->rank) +
                                      " is already waiting in a collective call");
  }
  call = calls->open.value_or(call);
  if (call.purpose != purpose) return check_none(self);

  const int code = go_on(call, body);
  call.begun = code == FDSM_UNKNOWN;
  const std::lock_guard lock{calls->mutex};
  calls->open = call.begun ? std::optional{std::move(call)} : std::nullopt;
  return code;
}

}  // namespace fdsm
