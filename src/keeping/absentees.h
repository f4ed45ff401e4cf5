// A rank can load from its copies after its lease has ended, if a thread is deaf to its timer or the clock
// has stood still. So a reset passes over its node only once that has left the shard, or its attempt has
// ended.
#pragma once

#include <map>

#include "link/repeat.h"

namespace fdsm {

class Absentees {
 public:
  /// The reset ends that generation.
  Absentees(Context& context, Links& links, ShardId shard, Generation generation)
      : context_(context), links_(links), leave_{shard, generation} {}

  /// A keeper cannot tell one that is away from one whose farewell was lost, so each is asked.
  void add(Peer peer, std::uint32_t attempt);
  void on(Peer from, const msg::Left& left);
  /// Ends the attempts of those that have had time to answer. False while any is still awaited.
  [[nodiscard]] bool settle();

 private:
  struct Absentee {
    std::uint32_t attempt = 0;
    bool left = false;
    Time first_asked = never;
    Time asked{};
  };

  Context& context_;
  Links& links_;
  const msg::Leave leave_;
  std::map<Peer, Absentee> absentees_;
  Reminders reminders_;
};

}  // namespace fdsm
