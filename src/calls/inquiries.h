// Calls that ask many shards how they are: restores, and surveys of the cluster's health. Also the one that
// waits for all nodes to hear of the era.
#pragma once

#include <map>
#include <set>

#include "calls/delegated_inquiries.h"
#include "keeping/finder.h"
#include "link/links.h"

namespace fdsm {

class Inquiries {
 public:
  Inquiries(Context& context, Links& links, Directory& directory, Finder& finder);

  void start(CallId call, const call::Restore& restore);
  void start(CallId call, const call::Survey& survey);
  void start(CallId call, const call::Spread& spread);
  /// A steward may have restarted, and so lost the question.
  void ask_again();
  void cancel(CallId call);
  void on(Peer from, const msg::Standing& standing);
  void on(Peer from, const msg::Awaiting& awaiting);
  void on(Peer from, const msg::InquireShare& share) { delegated_.begin(from.node, share); }
  void on(Peer from, const msg::Serving& serving);
  void tick();
  [[nodiscard]] std::vector<std::pair<CallId, Answer>> take_finished();

 private:
  struct Inquiry {
    enum class Kind : std::uint8_t { restore, survey, spread };

    Rewind rewind;
    Kind kind = Kind::restore;
    Time began{};
    Time asked_at{};
    Time limit = never;
    std::vector<ShardId> surveyed;
    std::set<ShardId> unanswered;
    std::map<ShardId, msg::Standing> standings;
    std::set<NodeId> unheard;  ///< Nodes that have not answered since it began.
    std::map<msg::Awaiting::Kind, std::set<NodeId>> awaited;  ///< By stewards.
    /// For a survey: the hosts that would put a shard's keepers further apart.
    std::map<ShardId, std::vector<Replacement>> spreadings;
    /// For a spread: the keepers of each view that have heard.
    std::map<std::pair<ShardId, Generation>, std::set<NodeId>> witnesses;
    std::vector<ShardId> concerned;  ///< As in call::Spread.
    std::uint32_t delegates = 0;
    bool canvasses = false;                             ///< As in call::Survey,
    std::set<NodeId> leaving;                           ///< like this.
    std::map<ShardId, std::vector<NodeId>> successors;  ///< The hosts that could take a seat of those.
  };

  /// The first so many nodes each ask a share of the shards, unless they are silent.
  void begin(CallId call, const call::Restore& restore, std::uint32_t delegates);
  [[nodiscard]] bool left_to_delegate(const Inquiry& inquiry, ShardId shard) const;
  void ask(const Inquiry& inquiry, ShardId shard, bool all_keepers);
  void take_survey_answer(Inquiry& inquiry, Peer from, const msg::Standing& standing);
  void take_witness(Inquiry& inquiry, Peer from, const msg::Standing& standing) const;
  void await_word(Inquiry& inquiry, NodeId node);
  [[nodiscard]] bool same_list(NodeId node) const;
  [[nodiscard]] bool finished(Inquiry& inquiry) const;
  [[nodiscard]] bool leaves(const Inquiry& inquiry, NodeId node) const;
  [[nodiscard]] Relief relief(const Inquiry& inquiry, ShardId shard) const;
  [[nodiscard]] Health health(const Inquiry& inquiry) const;

  Context& context_;
  Links& links_;
  Directory& directory_;
  Finder& finder_;
  std::map<CallId, Inquiry> inquiries_;
  DelegatedInquiries delegated_{context_, links_, directory_};
};

}  // namespace fdsm
