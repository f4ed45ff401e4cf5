// Finds out which pages of a shard may hold anything, so that a dump need not read the others. The steward
// knows: it is every page's first owner, and remembers each one that it has handed on.
#pragma once

#include <map>

#include "coherence/coherence.h"

namespace fdsm {

class Stocktaking {
 public:
  Stocktaking(Context& context, Links& links, Directory& directory, Finder& finder, Tenancies& tenancies,
              const Keeper& keeper, const Coherence& coherence);

  void start(CallId call, const call::Stocktake& stocktake);
  void cancel(CallId call) { questions_.erase(call); }
  void on(Peer from, const msg::Stock& stock);
  void tick();
  [[nodiscard]] std::vector<std::pair<CallId, Answer>> take_finished() {
    return std::exchange(finished_, {});
  }

  /// As the steward.
  void on(Peer from, const msg::Stocktake& question);

 private:
  struct Question {
    msg::Stocktake message;
    Time asked_at{};
  };

  /// Null if there are none.
  [[nodiscard]] SharedBytes pages_in_use(ShardId shard, Generation generation) const;

  Context& context_;
  Links& links_;
  Directory& directory_;
  Finder& finder_;
  Tenancies& tenancies_;
  const Keeper& keeper_;
  const Coherence& coherence_;
  std::map<CallId, Question> questions_;
  std::vector<std::pair<CallId, Answer>> finished_;
};

}  // namespace fdsm
