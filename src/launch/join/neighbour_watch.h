// Under `join`, how the loss of a rank is noticed: each waits for the lock of the next one that is left.
#pragma once

#include <atomic>
#include <future>

#include "job/record.h"

namespace fdsm::launch {

class NeighbourWatch {
 public:
  /// It keeps `connection` busy, on a thread of its own.
  NeighbourWatch(std::unique_ptr<Connection> connection, const job::JobRecord& record, std::uint32_t rank);
  ~NeighbourWatch();
  NeighbourWatch(const NeighbourWatch&) = delete;
  NeighbourWatch& operator=(const NeighbourWatch&) = delete;

  /// A rank whose `join` has gone before it was done, or our own if we have lost the node.
  [[nodiscard]] std::optional<std::uint32_t> lost() const;
  /// Whether another has gone since the last call. It may have been the one to finish the job.
  [[nodiscard]] bool take_news() { return news_.exchange(false); }

 private:
  std::optional<std::uint32_t> watch(const job::JobRecord& record, std::uint32_t rank);

  std::unique_ptr<Connection> connection_;
  std::atomic<bool> dismissed_ = false;
  std::atomic<bool> news_ = false;
  std::shared_future<std::optional<std::uint32_t>> lost_;
};

}  // namespace fdsm::launch
