// Tells the user of a run's restarts, and of long waits.
#pragma once

#include "config/config.h"
#include "job/record.h"

namespace fdsm::launch {

struct Obstacle {
  enum class Kind : std::uint8_t { given_up_in_time, hopeless, perhaps_meant };

  std::string what;  ///< To follow "waiting for". Empty if there is none.
  Kind kind = Kind::given_up_in_time;
  std::vector<NodeId> missing{};   ///< If the cluster does not serve: the keepers that it lacks.
  bool data_gone = false;          ///< Three keepers of a shard are known to have lost their disks.
  std::vector<NodeId> stranded{};  ///< As in Health.
};

class Narrator {
 public:
  Narrator(const ClusterConfig& config, bool start_is_known) : config_(config), start_told_(start_is_known) {}

  /// Says it once.
  void tell_start(const std::string& how);
  /// Restarts from before this host joined the run go untold.
  void join(const job::JobRecord& record);
  /// This host's ranks have stopped, so an outage begins now at the latest.
  void note_outage();
  /// Call it with each record. Only the host that `speaks` says anything. `started`: this host has already
  /// taken up the record's attempt.
  void follow(const job::JobRecord& record, bool speaks, bool started);
  /// Call it in each round. It fails once the job has been held up for `patience`, or for good.
  [[nodiscard]] Result<> note_wait(const Obstacle& obstacle, Duration patience);

 private:
  struct Wait {
    Time noted_at{};
    Duration quiet_for{};  ///< Before another cause is told.
    Duration length{};
    Duration excused{};
    Duration told_after{};
    std::string told;
  };

  [[nodiscard]] std::vector<std::string> moved_ranks(const job::JobRecord& record) const;

  const ClusterConfig& config_;
  bool start_told_;
  bool joined_ = false;
  bool stop_told_ = false;
  std::uint32_t ends_told_ = 0;
  std::uint32_t restore_told_ = 0;
  std::optional<Time> outage_since_;
  std::optional<Wait> wait_;
};

}  // namespace fdsm::launch
