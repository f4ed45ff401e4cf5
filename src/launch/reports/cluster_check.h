// Whether the shards serve, as one of many who ask. While the ranks pass barriers, it asks no other host
// anything.
#pragma once

#include "client/connection/connection.h"
#include "launch/reports/deadlock_check.h"
#include "system/clock.h"

namespace fdsm::launch {

class ClusterCheck {
 public:
  /// Were each of hundreds to ask after every shard, that would slow the job. So the one that leads asks
  /// after a share at a time. The others wait, the longer the later their position, and ask only in case it
  /// is gone too.
  ClusterCheck(const Site& site, std::uint32_t ranks, std::size_t position, std::size_t askers,
               Timeout call_timeout);

  /// Call it about once a second. It may take a few thirds of a lease. The one asker that `leads` also looks
  /// whether all ranks wait for each other.
  [[nodiscard]] Obstacle look(Connection& connection, bool leads);

 private:
  [[nodiscard]] bool due(bool busy, bool leads) const;
  [[nodiscard]] Obstacle survey(Connection& connection, bool leads);
  [[nodiscard]] std::string describe(const Health& health, bool leads);
  /// What the first of some nodes says about its disk, or nothing.
  [[nodiscard]] std::string disk_trouble(const Health& health, bool leads) const;

  const Site& site_;
  Timeout call_timeout_;
  std::size_t askers_;
  int reticence_;  ///< How many times as long as the leader it waits.
  call::Survey share_;
  DeadlockCheck deadlock_;
  std::uint64_t barriers_ = 0;
  std::uint64_t faults_ = 0;
  Time surveyed_at_{};
  Time same_since_ = boot_time();  ///< No barrier has passed since, and all surveys have found alike.
  int troubled_surveys_ = 0;       ///< In a row.
  std::string disk_trouble_;
  Obstacle found_;
};

}  // namespace fdsm::launch
