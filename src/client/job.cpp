// How a handle joins its job.
#include "client/attachment.h"
#include "client/farewell.h"
#include "client/guard/thread_timers.h"
#include "client/output/undo_file.h"
#include "client/own_build.h"
#include "job/participant.h"

namespace fdsm {
namespace {

struct JobPlace : Place {
  explicit JobPlace(Connection& connection) : participant(connection) {}

  job::Participant participant;
  std::optional<RankHandle> rank_handle;
};

template <class T>
int code_of(const job::Tried<T>& tried) {
  return tried ? int{FDSM_OK} : raw(tried.error());
}

/// With which this process, or one that it was forked from, last became a rank. Under exclusively().
constinit std::optional<job::Ticket> used_ticket;

int join_with(const std::optional<job::Ticket>& ticket, bool checks_environment, Attachment& self) {
  auto joined = std::make_unique<JobPlace>(*self.link);
  if (const auto entered = joined->participant.enter(ticket); !entered) return code_of(entered);
  if (const int code = checks_environment ? code_of(joined->participant.check_environment()) : FDSM_OK;
      code != FDSM_OK)
    return code;
  if (joined->participant.in_job()) thread_timers::exclusively([&] { used_ticket = ticket; });
  if (joined->participant.in_job()) joined->rank_handle.emplace(*self.link, *ticket);
  joined->rank = static_cast<int>(joined->participant.rank());
  joined->ranks = static_cast<int>(joined->participant.ranks());
  joined->in_job = joined->participant.in_job();
  if (const std::uint64_t lineage = joined->participant.lineage()) UndoFile::lineage = lineage;
  joined->loads_copy = joined->participant.loads_copy();
  if (joined->in_job && !joined->loads_copy)
    joined->build = std::make_shared<OwnBuild>(joined->participant.record());
  joined->came_during_load = !joined->in_job && is_partly_loaded(self.link->era().value_or(Era{}).block.now);
  self.place = std::move(joined);
  return FDSM_OK;
}

}  // namespace

int join_job(Attachment& self, bool default_socket) {
  const auto ticket = job::Ticket::from_environment();
  // A rank may well attach to another cluster by its socket. One that has no ticket at all has no such
  // excuse.
  return join_with(ticket, default_socket || !ticket, self);
}

int join_parents_job(Attachment& self) {
  std::optional<job::Ticket> ticket;
  thread_timers::exclusively([&] { ticket = used_ticket; });
  return join_with(ticket, false, self);
}

int check_loaded(Attachment& self) {
  // A visit to another process's node has no place.
  if (!self.place || !self.place->came_during_load) return FDSM_OK;
  const auto record = job::read_record(*self.link, self.timeout());
  if (!record) return code_of(record);
  if (is_partly_loaded(record->block.now))
    return fail(Outcome::invalid, why_not(BlockUse::copy, record->block.now));
  self.place->came_during_load = false;
  return FDSM_OK;
}

}  // namespace fdsm
