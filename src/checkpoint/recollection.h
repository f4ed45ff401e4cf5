// Reads pages as the pinned checkpoint has them, straight from their keepers, while the job goes on.
#pragma once

#include <map>

#include "keeping/finder.h"
#include "keeping/keeper.h"

namespace fdsm {

class Recollection {
 public:
  Recollection(Context& context, Links& links, Directory& directory, Finder& finder, Keeper& keeper)
      : context_(context), links_(links), directory_(directory), finder_(finder), keeper_(keeper) {}

  void start(CallId call, const call::ReadPinned& read);
  void cancel(CallId call);
  void on(Peer from, const msg::Recollect& question);
  void on(Peer from, const msg::Recollected& answer);
  void take(Peer from, const msg::Fetched& fetched);
  void tick();
  [[nodiscard]] std::vector<std::pair<CallId, Answer>> take_finished() {
    return std::exchange(finished_, {});
  }

 private:
  struct Read {
    CallId call{};
    std::optional<Version> version;  ///< Once it has been asked for.
    std::size_t tries = 0;
    Time asked_at{};
  };
  /// Each of a shard's versions is on three keepers, so any three together know the newest before a
  /// checkpoint.
  struct Shard {
    std::uint64_t nonce = 0;
    Generation generation{};
    std::map<NodeId, std::vector<VersionRun>> lists;
    std::multimap<PageId, Read> reads;
    Time asked_at{};
  };
  using Reads = std::multimap<PageId, Read>;

  using Subject = std::pair<ShardId, Pin>;

  void ask_for_lists(Subject subject, Shard& shard);
  void take(Shard& shard, Peer from, const msg::Fetched& fetched);
  /// Returns the read after it.
  Reads::iterator fetch(Shard& shard, Reads::iterator read);
  [[nodiscard]] NodeId source(PageId page, const Read& read) const;
  void follow_pin();

  Context& context_;
  Links& links_;
  Directory& directory_;
  Finder& finder_;
  Keeper& keeper_;
  Pin pin_;
  std::map<Subject, Shard> shards_;
  std::vector<std::pair<CallId, Answer>> finished_;
};

}  // namespace fdsm
