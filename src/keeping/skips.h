// A restore needs no reset of a shard that nobody has written or can write. Its steward and two more keepers
// say so, once their disks have the restore. The shard's next reset runs it, and comes before any writer.
#pragma once

#include "keeping/keeper.h"
#include "keeping/tenancies.h"

namespace fdsm {

class Skips {
 public:
  enum class Verdict : std::uint8_t { reset, open, skipped };

  Skips(Context& context, Links& links, Directory& directory, Keeper& keeper, const Tenancies& tenancies)
      : context_(context), links_(links), directory_(directory), keeper_(keeper), tenancies_(tenancies) {}

  /// For a restore that the shard has not run. While that is open, the steward will tell the asker of a skip.
  [[nodiscard]] Verdict judge(ShardId shard, const Rewind& restore, NodeId asker);
  /// False if the shard needs a reset.
  [[nodiscard]] bool take(Peer from, const msg::Skip& skip);
  /// Gives the askers, if that settles it.
  [[nodiscard]] boost::container::flat_set<NodeId> take(Peer from, const msg::Skipped& answer);

 private:
  struct Question {
    Generation generation{};
    std::uint32_t restore = 0;
    Time since{};
    boost::container::flat_set<NodeId> agreed;
    boost::container::flat_set<NodeId> askers;
  };

  [[nodiscard]] bool unchanged(ShardId shard, const Rewind& restore) const;

  Context& context_;
  Links& links_;
  Directory& directory_;
  Keeper& keeper_;
  const Tenancies& tenancies_;
  std::map<ShardId, Question> questions_;
};

}  // namespace fdsm
