// A launcher that is suspended keeps its lock, since its node does, and the job would wait for it in silence.
// So each shows now and then that it runs, and whether its ranks are at work, until it is done with the
// attempt.
#pragma once

#include <map>

#include "cluster/site.h"
#include "core/rank_wait.h"
#include "job/record.h"

namespace fdsm::launch {

class Pulse {
 public:
  /// The ranks of `self` use those `nodes`.
  Pulse(const Site& site, NodeId self, std::vector<NodeId> nodes, Timeout call_timeout)
      : site_(site), self_(self), nodes_(std::move(nodes)), call_timeout_(call_timeout) {}

  /// Call it about once a second, with our `ranks` that run.
  void beat(Connection& connection, const job::JobRecord& record, const std::vector<std::uint32_t>& ranks);
  /// Those of the record's launchers that have stood still, unless the job goes on without them. It asks
  /// their nodes, so call it only while the cluster serves.
  [[nodiscard]] std::vector<NodeId> awaited(Connection& connection, const job::JobRecord& record);

 private:
  struct Heard {
    std::uint64_t beat = 0;
    unsigned misses = 0;
  };

  job::Tried<> exchange(Connection& connection, const job::JobRecord& record, bool at_work);
  [[nodiscard]] std::vector<NodeId> standing_still(const job::JobRecord& record) const;
  [[nodiscard]] bool any_at_work() const;
  /// False if all are in the same calls as at the last look.
  [[nodiscard]] bool own_ranks_work(const std::vector<std::uint32_t>& ranks);
  /// Whether those of the suspended launchers have passed a barrier or fetched a page since the last look.
  [[nodiscard]] bool orphans_work(Connection& connection, const job::JobRecord& record,
                                  const std::vector<NodeId>& still);

  const Site& site_;
  NodeId self_;
  std::vector<NodeId> nodes_;
  Timeout call_timeout_;
  Time next_beat_{};
  std::uint32_t attempt_ = 0;
  std::map<NodeId, Heard> heard_;
  std::vector<RankWait> own_waits_;
  std::uint64_t orphans_progress_ = 0;
  bool orphans_work_ = false;
  Time next_question_{};
};

}  // namespace fdsm::launch
