// Has every node save the stores and finish the writes that it has now, for a checkpoint or a restore that
// it takes no other part in. A node that does not answer is passed over once no shard has it as a writer.
#pragma once

#include <map>
#include <set>

#include "checkpoint/backlog.h"
#include "coherence/coherence.h"

namespace fdsm {

class Flushes {
 public:
  /// The parts are only remembered here, so they may be built later.
  Flushes(Context& context, Links& links, Directory& directory, Finder& finder, Keeper& keeper,
          Coherence& coherence)
      : context_(context),
        links_(links),
        directory_(directory),
        finder_(finder),
        keeper_(keeper),
        coherence_(coherence) {}

  void start(CallId call, const call::Flush& flush);
  void cancel(CallId call);
  void on(Peer from, const msg::Flushed& flushed);
  void on(Peer from, const msg::NoWriters& answer);
  void tick();
  [[nodiscard]] std::vector<CallId> take_finished();

  /// As any node.
  void on(Peer from, const msg::Flush& flush);
  void answer_those_done();
  /// As a keeper.
  void on(Peer from, const msg::AnyWriters& question);

 private:
  struct Round {
    std::optional<CallId> call;  ///< None if it is for a duty.
    Time asked_at{};
    std::optional<Time> gives_up_at;  ///< Unless one of those below is heard by then.
    std::set<NodeId> unanswered;
    std::set<ShardId> clear;  ///< Three keepers of one generation have none of those as a writer.
    std::map<std::pair<ShardId, Generation>, std::set<NodeId>> witnesses;
  };
  struct Duty {
    std::uint64_t stores = 0;  ///< A mark for Frames::saved().
    std::uint64_t next_bundle = 0;
    std::optional<std::uint64_t> round;  ///< For the hosts that the asker does not list.
    std::optional<Backlog> backlog;      ///< That a restore has left.
  };

  /// Returns its nonce.
  std::uint64_t begin_round(std::optional<CallId> call, std::size_t first_host);
  void ask_nodes(std::uint64_t nonce, Round& round);
  void ask_keepers(std::uint64_t nonce, Round& round);

  Context& context_;
  Links& links_;
  Directory& directory_;
  Finder& finder_;
  Keeper& keeper_;
  Coherence& coherence_;
  std::uint64_t started_ = 0;
  std::map<std::uint64_t, Round> rounds_;  ///< By nonce.
  std::map<std::pair<NodeId, std::uint64_t>, Duty> duties_;
};

}  // namespace fdsm
