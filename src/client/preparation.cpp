#include "client/preparation.h"

#include "client/attachment.h"
#include "client/output/flushing.h"

namespace fdsm {
namespace {

constinit thread_local bool prepares = false;

Result<> call_and_flush(std::size_t processes) {
  std::vector<Preparations::Callback> callbacks;
  Listing::visit_all([&](Attachment& other) {
    const std::lock_guard lock{other.preparations.mutex};
    std::ranges::copy(other.preparations.callbacks, std::back_inserter(callbacks));
  });
  for (const auto& [function, argument] : callbacks) {
    if (const int status = function(argument); status != 0)
      return fail("a function that fdsm_before_checkpoint was given returned " + std::to_string(status));
  }
  return flushing::flush_output(processes);
}

}  // namespace

bool is_preparing() { return prepares; }

int prepare_checkpoint(std::size_t processes) {
  if (prepares) return fail(Outcome::invalid, "a function that runs before a checkpoint cannot take one");
  prepares = true;
  const AtExit prepared{[] { prepares = false; }};
  const Result<> done = call_and_flush(processes);
  return done ? int{FDSM_OK} : fail(Outcome::invalid, "no checkpoint was taken: " + done.error().message);
}

}  // namespace fdsm

int fdsm_before_checkpoint(fdsm_t* dsm, int (*function)(void*), void* argument) {
  return fdsm::with_attachment(dsm, [&](fdsm::Attachment& self) -> int {
    if (self.link->inherited()) return raw(fdsm::Caller{*self.link, {}}.standing());
    const std::lock_guard lock{self.preparations.mutex};
    auto& callbacks = self.preparations.callbacks;
    if (function != nullptr) {
      callbacks.push_back({function, argument});
    } else {
      std::erase_if(callbacks, [&](const auto& callback) { return callback.argument == argument; });
    }
    return FDSM_OK;
  });
}
