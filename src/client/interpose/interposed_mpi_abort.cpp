// MPI_Abort kills every `fdsm join` of the job, and its launcher may exit as if a host had been lost. So the
// rank first says in the job record that this is the program's own doing.
#include "client/interpose/stand_ins.h"
#include "job/participant.h"

namespace fdsm {
namespace {

void note_abort(const job::Ticket& ticket) {
  constexpr Timeout patience = std::chrono::seconds{5};
  const auto connection = Connection::attach(nullptr, nullptr, patience);
  if (!connection) return;
  const auto record = job::read_record(*connection, patience);
  if (record && record->cluster == ticket.cluster && record->unlaunched)
    std::ignore = job::submit(*connection, *record, job::NoteAbort{ticket.attempt}, patience);
}

int abort_job(Foreign original, CallWords words) {
  if (const auto ticket = job::Ticket::from_environment()) note_abort(*ticket);
  return original(words);
}

constexpr std::array abort_calls{Served{"PMPI_Abort", abort_job}};

// A program may abort over its input, before it attaches.
[[maybe_unused]] const bool sees_linked_mpi = (step_in_front_of_mpi_abort(), true);

}  // namespace

void step_in_front_of_mpi_abort(std::optional<std::uintptr_t> address) {
  if (!job::Ticket::from_environment()) return;
  std::vector<Route> routes;
  any_loaded_object([&](const LoadedObject& object) {
    if (!address || object.contains(*address)) StandIns<abort_calls, 4>::add_routes(object, routes);
    return false;
  });
  // Without it, an abort may be launched again.
  if (!routes.empty()) std::ignore = divert(routes);
}

}  // namespace fdsm
