// What a node tells an observer about itself.
#pragma once

#include <string>

#include "config/disks.h"
#include "core/calls.h"
#include "core/contention.h"
#include "core/counters.h"
#include "core/profile.h"
#include "core/rank_wait.h"

namespace fdsm {

struct Question {
  /// Also report the most contended pages since they were last reported.
  bool contention = false;
  /// Also describe the work that is pending.
  bool pending = false;
  /// Also report where the ranks' time has gone.
  bool profile = false;
  /// Start that account afresh.
  bool forget_profile = false;
  /// Also report how each rank is doing.
  bool progress = false;
  /// Give up its seats from now on,
  bool drain = false;
  /// or cease to.
  bool end_drain = false;
};

struct Reading {
  std::string name;
  std::uint64_t value = 0;
};

struct NodeReport {
  Duration uptime{};
  std::vector<Reading> readings;  ///< Every counter.
  std::vector<std::uint32_t> ranks;
  std::vector<RankWait> waits;
  std::vector<Contention> contention;
  std::string pending;
  std::uint32_t edition = 0;  ///< Of the host list that it goes by. See ClusterConfig.
  std::uint64_t cluster = 0;
  std::string disk_trouble;  ///< Why it keeps no pages now, and what will mend that. Empty if its disk works.
  bool disk_in_doubt = false;
  Backing backing;
  Profile profile;
  std::string folder;           ///< The cluster's, on the node's host. Absolute.
  std::uint32_t host_list = 0;  ///< The digest of the one that it goes by.
  NodeProgress progress{};
  std::uint64_t visits = 0;   ///< How many starts it has heard of nodes that are not retired.
  bool has_launcher = false;  ///< One that has joined a run lives on the node's host.

  static constexpr std::string_view doubt =
      "its disk has shown damage, so all its copies are being read again; check the disk";

  /// Zero if the node has no such counter.
  [[nodiscard]] std::uint64_t operator[](std::string_view name) const {
    for (const Reading& reading : readings) {
      if (reading.name == name) return reading.value;
    }
    return 0;
  }
};

}  // namespace fdsm
