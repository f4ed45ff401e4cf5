// Whether the shards serve, as one of many who ask. While the ranks pass barriers, it asks no other host
// anything.
#pragma once

#include "client/connection.h"
#include "launch/narrator.h"
#include "launch/site.h"

namespace fdsm::launch {

class ClusterCheck {
 public:
  /// Were each of hundreds to ask after every shard, that would slow the job. So each has a share.
  ClusterCheck(const Site& site, std::size_t position, std::size_t askers, Timeout call_timeout)
      : site_(site),
        call_timeout_(call_timeout),
        share_{.part = static_cast<std::uint32_t>(position), .parts = static_cast<std::uint32_t>(askers)} {}

  /// It may take a few thirds of a lease.
  [[nodiscard]] Obstacle look(Connection& connection);

 private:
  [[nodiscard]] std::string describe(const Health& health) const;

  const Site& site_;
  Timeout call_timeout_;
  call::Survey share_;
  std::uint64_t barriers_ = 0;
};

}  // namespace fdsm::launch
