// How ranks that another program has started form one job. Each stands for a host in the job record, and rank
// zero does what a leading launcher would.
#pragma once

#include "launch/order.h"
#include "launch/preparation.h"

namespace fdsm::launch {

class Enlistment {
 public:
  Enlistment(Connection& connection, const Site& site, const Order& order, std::uint32_t rank,
             Timeout call_timeout, Duration patience)
      : connection_(connection),
        site_(site),
        order_(order),
        self_(static_cast<NodeId>(rank)),
        call_timeout_(call_timeout),
        preparation_(site, call_timeout, patience) {}

  /// One round. It gives what is still awaited, or nothing once the job's attempt has begun. A refusal is
  /// `invalid`; after any other failure, call it again.
  [[nodiscard]] job::Tried<std::string> advance();
  [[nodiscard]] const job::JobRecord& record() const { return record_; }

  /// Reads the record again if the bell has rung, or does so within `patience`. True while our attempt runs.
  [[nodiscard]] job::Tried<bool> still_runs(Timeout patience = {});
  /// This rank has exited with zero, and its stores are saved. The last to say so finishes the job.
  [[nodiscard]] job::Tried<> report_done();
  /// Zero while the job runs.
  [[nodiscard]] int status() const;
  /// Ends the job, unless it has ended already.
  [[nodiscard]] job::Tried<> close(int status, const std::string& why, job::Blame blame = {});
  /// If the job was to stop, the loss of a rank stops it at its last checkpoint. With no node to ask, this
  /// says what the other ranks will make of it.
  [[nodiscard]] bool stop_after_loss(int status, const std::string& why);
  [[nodiscard]] job::Tried<> submit(const job::Event& event);

 private:
  job::Tried<std::string> lead();
  job::Tried<std::string> follow();
  job::Tried<> begin_next_run();
  job::Tried<> hold_lock(std::uint32_t run);
  job::Tried<> check_order() const;

  Connection& connection_;
  const Site& site_;
  const Order& order_;
  const NodeId self_;
  const Timeout call_timeout_;
  Preparation preparation_;
  job::JobRecord record_;
  std::uint32_t run_ = 0;  ///< The one whose lock we hold.
  std::uint32_t enlisted_in_ = 0;
  std::uint64_t rings_heard_ = 0;
};

}  // namespace fdsm::launch
