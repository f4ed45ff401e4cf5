// The launcher's stand-in for a rank that has exited with zero. It takes the rank's place at the next
// collective call, so that the others learn of the exit there instead of waiting for ever. It is a process of
// its own, because a node ends a rank's processes with the attempt.
#include "cli/command.h"
#include "job/participant.h"

namespace fdsm::cli {
namespace {

Result<int> stand_in() {
  const auto ticket = job::Ticket::from_environment();
  if (!ticket) return fail("this command is only for `fdsm run` and `fdsm join` to start");
  const auto connection = Connection::attach(nullptr, nullptr, Timeout{});
  if (!connection || !job::Participant{*connection}.enter(ticket)) return fail(last_error());
  const call::Barrier exited{.purpose = {.kind = Purpose::Kind::exit}};
  // The first may only finish a call in which the rank had timed out.
  for (int calls = 0; calls < 2; ++calls) (void)connection->call(exited);
  return 0;
}

}  // namespace

void add_stand_in(CLI::App& app) { on_run(*app.add_subcommand("stand-in")->group(""), stand_in); }

}  // namespace fdsm::cli
