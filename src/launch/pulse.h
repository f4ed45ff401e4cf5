// A launcher that is suspended keeps its lock, since its node does, and the job would wait for it in silence.
// So each shows now and then that it runs, until it is done with the attempt.
#pragma once

#include <map>

#include "job/record.h"

namespace fdsm::launch {

class Pulse {
 public:
  Pulse(NodeId self, Timeout call_timeout) : self_(self), call_timeout_(call_timeout) {}

  /// Call it about once a second. It returns those of the record's launchers that have stood still.
  [[nodiscard]] std::vector<NodeId> beat(Connection& connection, const job::JobRecord& record);

 private:
  struct Heard {
    std::uint64_t beat = 0;
    unsigned misses = 0;
  };

  job::Tried<> exchange(Connection& connection, const job::JobRecord& record);

  NodeId self_;
  Timeout call_timeout_;
  Time next_beat_{};
  std::uint32_t attempt_ = 0;
  std::map<NodeId, Heard> heard_;
};

}  // namespace fdsm::launch
