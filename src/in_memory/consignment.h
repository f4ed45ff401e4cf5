// Takes this node's portion to two holders, while the ranks go on.
#pragma once

#include "in_memory/depot.h"
#include "in_memory/transfer.h"

namespace fdsm {

class Consignment {
 public:
  Consignment(Context& context, Links& links) : context_(context), links_(links) {}

  void start(const Portion& portion, MemoryId kept, std::vector<Piece> pieces);
  void stop();
  enum class State : std::uint8_t {
    none,  ///< Also once a later synced checkpoint is committed.
    under_way,
    copied,   ///< This node and two others have all of it, and none has said that it has dropped it.
    no_room,  ///< Fewer have, and some have refused or dropped it.
    unheard,
  };
  [[nodiscard]] State state() const { return state_; }
  [[nodiscard]] bool failed() const { return state_ == State::no_room || state_ == State::unheard; }
  /// The ranks will wait for it no longer, so the next looks for other holders than those that are late.
  void note_overdue();
  [[nodiscard]] bool overdue() const { return overdue_; }

  void on(Peer from, const msg::Deposited& answer);
  void advance();

 private:
  struct Holder {
    Transfer transfer;
    Time began{};
    Incarnation incarnation{};  ///< That has answered so far.
    Time ended = never;

    [[nodiscard]] NodeId node() const { return transfer.other(); }
  };
  using Holders = std::vector<Holder>;
  struct Shun {
    Time until{};
    int doublings = 0;
  };
  /// Lower is better.
  struct Fitness {
    bool suspect = false;
    std::size_t shared_machines = 0;
    std::size_t shared_domains = 0;
    auto operator<=>(const Fitness&) const = default;
  };

  /// As far as can be from the nodes that have it already.
  [[nodiscard]] std::optional<std::pair<NodeId, Fitness>> next_holder() const;
  [[nodiscard]] Holder holder_at(NodeId node) const;
  void add_holders();
  bool send(NodeId to, std::uint32_t index);
  [[nodiscard]] bool goes_with(NodeId node, NodeId other) const;
  void shun(NodeId node);
  Holders::iterator give_up(Holders::iterator holder);
  void replace_straggler();
  void end(State outcome);

  Context& context_;
  Links& links_;
  State state_ = State::none;
  msg::Deposit heading_;
  std::vector<Piece> pieces_;
  Holders holders_;
  std::vector<NodeId> given_up_;
  std::size_t refusals_ = 0;
  std::size_t stragglers_ = 0;
  bool overdue_ = false;
  std::map<NodeId, Shun> shunned_;
};

}  // namespace fdsm
