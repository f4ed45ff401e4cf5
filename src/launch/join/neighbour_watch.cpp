#include "launch/join/neighbour_watch.h"

#include <thread>

#include "job/presence.h"

namespace fdsm::launch {

using namespace std::chrono_literals;

NeighbourWatch::NeighbourWatch(std::unique_ptr<Connection> connection, const job::JobRecord& record,
                               std::uint32_t rank)
    : connection_(std::move(connection)),
      lost_(std::async(std::launch::async, [this, record, rank] { return watch(record, rank); })) {}

NeighbourWatch::~NeighbourWatch() {
  dismissed_ = true;
  while (lost_.wait_for(2ms) == std::future_status::timeout) connection_->interrupt();
}

std::optional<std::uint32_t> NeighbourWatch::lost() const {
  return lost_.wait_for(0s) == std::future_status::ready ? lost_.get() : std::nullopt;
}

std::optional<std::uint32_t> NeighbourWatch::watch(const job::JobRecord& record, std::uint32_t rank) {
  const auto await_end = [&](NodeId other) -> job::Tried<std::uint64_t> {
    const LockName lock = job::presence_lock(record.run, other);
    // An earlier try may have left it with us.
    (void)job::ask(*connection_, call::Unlock{lock});
    JOB_TRY(job::ask(*connection_, call::Lock{lock}));
    JOB_TRY(job::ask(*connection_, call::Unlock{lock}));
    return job::await_answer(*connection_, job::Roll::done, other, 0);
  };
  for (std::uint32_t next = (rank + 1) % record.ranks; next != rank && !dismissed_;) {
    const auto done = await_end(static_cast<NodeId>(next));
    if (!connection_->usable()) return rank;
    if (done && *done < record.attempt) return next;
    if (done) {
      news_ = true;
      next = (next + 1) % record.ranks;
    } else if (!dismissed_) {
      std::this_thread::sleep_for(50ms);
    }
  }
  return std::nullopt;
}

}  // namespace fdsm::launch
