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
    none,
    under_way,
    copied,
    no_room,  ///< No other node has it, and some have refused.
    unheard,
  };
  [[nodiscard]] State state() const { return state_; }

  void on(Peer from, const msg::Deposited& answer);
  void advance();

 private:
  /// As far as can be from the nodes that have it already.
  [[nodiscard]] std::optional<NodeId> next_holder() const;
  bool send(NodeId to, std::uint32_t index);
  void replace(std::vector<Transfer>::iterator failed);

  Context& context_;
  Links& links_;
  State state_ = State::none;
  msg::Deposit heading_;
  std::vector<Piece> pieces_;
  std::vector<Transfer> transfers_;
  std::size_t failures_ = 0;
  bool refused_ = false;
  std::map<NodeId, Time> shunned_until_;
};

}  // namespace fdsm
