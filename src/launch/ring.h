// How the loss of a host is noticed. Each launcher holds its own lock and waits for that of the next host in
// the job record, so every lock has one waiter and nobody polls.
#pragma once

#include "launch/host_loss.h"
#include "launch/link.h"
#include "launch/order.h"

namespace fdsm::launch {

/// This launcher's place in the ring of one run.
class Ring {
 public:
  /// A host that has not arrived after `patience` is left out until it does.
  Ring(Supervisor& supervisor, const Order& order, std::uint32_t run, Duration patience);

  /// Call it with each new record or situation.
  void follow(const job::JobRecord& record, const Situation& situation);
  [[nodiscard]] bool holds_own_lock() const { return holds_own_lock_; }

 private:
  void take_own_lock_anew();
  job::Tried<> hold_own_lock(Connection& connection);
  job::Tried<> watch(Connection& connection, NodeId other);
  /// With its lock, which was free while its answer to the roll was still `before`.
  job::Tried<HostIs> look_into(Connection& connection, NodeId other, std::uint64_t before);
  [[nodiscard]] Site site_as_listed_now() const;
  job::Tried<> declare_gone(Connection& connection, NodeId other, std::string_view how);

  Supervisor& supervisor_;
  const Order& order_;
  std::uint32_t run_;
  NodeId self_;
  Time arrivals_due_;
  std::atomic<bool> holds_own_lock_ = false;
  bool listed_ = false;  ///< In the last record.
  std::optional<NodeId> watched_;
  std::optional<Errand> watcher_;
  std::optional<Errand> holder_;
};

}  // namespace fdsm::launch
