// What the leading launcher sees to before it begins an attempt.
#pragma once

#include <future>

#include "cluster/site.h"
#include "job/record.h"
#include "launch/order.h"

namespace fdsm::launch {

class Preparation {
 public:
  /// No call takes more than a small part of `patience`, so that its maker can give up on time.
  Preparation(const Site& site, Timeout call_timeout, Duration patience);

  /// Names those without which a run's first attempt must not begin. Empty if there are none.
  [[nodiscard]] job::Tried<std::string> hosts_to_wait_for(Connection& connection,
                                                          const job::JobRecord& record) const;
  /// Waits for the shards, and rewinds the block, or erases it and its names, if the record asks for that.
  [[nodiscard]] job::Tried<> prepare_block(Connection& connection, const job::JobRecord& record);
  /// Adds to the order what only the cluster can tell about where its job should start. It may reserve the
  /// block.
  [[nodiscard]] job::Tried<> complete_findings(Connection& connection, job::JobRecord& record,
                                               Order& order) const;
  /// Begins to look for suspects, which takes a while if there are any. Call it as soon as a loss shows.
  void call_roll(const job::JobRecord& record);
  /// Other hosts' nodes that had better get no ranks, although the record still counts on them.
  [[nodiscard]] job::NodeSet suspects(const job::JobRecord& record);

 private:
  /// Returns once every earlier write is saved.
  [[nodiscard]] job::Tried<> reserve_block(Connection& connection, job::JobRecord& record) const;
  [[nodiscard]] job::Tried<> look_for_later_writes(Connection& connection, job::JobRecord& record,
                                                   Order& order) const;
  [[nodiscard]] job::NodeSet silent_nodes(const job::NodeSet& usable, Duration patience) const;

  const Site& site_;
  Timeout call_timeout_;
  Duration patience_;
  Time spread_by_ = never;
  Timeout longest_survey_;
  Timeout survey_timeout_ = call_timeout_;  ///< For hearing from every shard. It grows until that is enough.
  struct {
    std::uint32_t attempt = 0;  ///< The one that was lost.
    Time called{};
    job::NodeSet usable;
    std::shared_future<job::NodeSet> silent;
  } roll_;
};

}  // namespace fdsm::launch
