// A story of a job that has restored, and so lends.
#pragma once

#include "record/events.h"
#include "story.h"

namespace fdsm::sim {

class JobStory : public Story {
 public:
  /// A second word, in another page of the same shard.
  static constexpr Address other_word{PageId{9}, 0};

  /// Nodes learn the era only from the job record.
  explicit JobStory(std::size_t hosts = 9, std::uint64_t resident_limit = Settings{}.resident_limit,
                    std::uint64_t shards = 1);
  explicit JobStory(const Settings& settings) : Story(settings) { cluster().on_start = nullptr; }
  JobStory(const Settings& settings, Random random) : Story(settings, random) {
    cluster().on_start = nullptr;
  }

  /// Starts the next attempt, and gives the step that it restores. By default its two ranks keep no shard.
  std::optional<std::uint64_t> resume(std::vector<NodeId> nodes = {});
  [[nodiscard]] NodeId node_of(std::size_t rank) const { return ranks.at(rank)->machine().id(); }
  /// A host that has neither a rank nor a seat.
  [[nodiscard]] NodeId outside() { return bystanders().back(); }

  /// The first rank stores the value and the second loads it, while it is on no disk.
  void lend(std::uint64_t value);
  bool store_at(Process& process, Address address, std::uint64_t value);
  /// Both go through a process on the `outside` host. The first can stage any record.
  void change_record(const std::function<void(job::JobRecord&)>& edit);
  void submit(const job::Event& event);
  void end_job(job::State state);
  std::optional<Answer> call_from_outside(const Call& call);
  /// How many disks have had a version in which `word` has that value.
  std::size_t disks_with(std::uint64_t value);
  /// Restarts a keeper that is not the steward, and waits for the reset that takes it back.
  void rejoin_a_keeper();
  void cut_power();

  std::vector<Process*> ranks;
};

}  // namespace fdsm::sim
