// How a launcher gets into a run: it joins the one in the job record, or begins the next.
#pragma once

#include <variant>

#include "cluster/site.h"
#include "launch/order.h"

namespace fdsm::launch {

class Admission {
 public:
  /// The record's run is this launcher's.
  struct Join {};
  struct AskAgain {
    Duration after{};
  };
  /// The record's run was this launcher's, and is over.
  struct Ended {};
  using Verdict = std::variant<Join, AskAgain, Ended, Error>;

  Admission(const Site& site, const Order& order, Timeout call_timeout)
      : site_(site), order_(order), call_timeout_(call_timeout) {}

  /// `record` must be freshly read, and is kept up to date.
  [[nodiscard]] job::Tried<Verdict> seek(Connection& connection, job::JobRecord& record);

 private:
  job::Tried<Verdict> join_active_run(Connection& connection, job::JobRecord& record);
  job::Tried<Verdict> join_job(Connection& connection, const job::JobRecord& record) const;
  job::Tried<Verdict> join_gathering(Connection& connection, job::JobRecord& record) const;
  job::Tried<Verdict> begin_next_run(Connection& connection, job::JobRecord& record) const;
  job::Tried<bool> may_mean_next_run(Connection& connection, const job::JobRecord& record) const;
  /// Whether an earlier launcher of this host has joined the record's run.
  job::Tried<bool> has_arrived(Connection& connection, const job::JobRecord& record) const;
  /// The record, closed as abandoned if no other launcher of its run lives.
  job::Tried<job::JobRecord> inquire(Connection& connection, const job::JobRecord& record) const;

  const Site& site_;
  const Order& order_;
  Timeout call_timeout_;
  std::optional<Time> inquiry_due_;
};

}  // namespace fdsm::launch
