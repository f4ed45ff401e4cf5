// A rank's barriers, reductions and broadcasts. Those that no node needs to hear of are held on a Board.
#pragma once

#include <mutex>

#include "client/caller.h"
#include "client/direct.h"
#include "client/segment.h"
#include "collective/board.h"

namespace fdsm {

class Huddle {
 public:
  explicit Huddle(NodeLink& link) : link_(link) {}

  /// As NodeLink::call. Call it inside a Caller::Whole.
  [[nodiscard]] Answer meet(call::Barrier call, const Direct::Turn& direct, std::uint32_t rank,
                            std::uint32_t ranks);

 private:
  struct Header;

  [[nodiscard]] Header& header() const { return *reinterpret_cast<Header*>(segment_.data()); }
  [[nodiscard]] Board board() const;
  [[nodiscard]] bool passes(Board::Number number, const Purpose& purpose, const Direct::Turn& direct);
  [[nodiscard]] Board::Verdict wait(Board::Number number, const Purpose& purpose, const Direct::Turn& direct);
  void wake_sleepers();
  [[nodiscard]] Answer ask_node(call::Barrier call);
  void create();
  [[nodiscard]] bool attach(std::uint64_t name);

  NodeLink& link_;
  std::mutex one_thread_;
  BoardPass pass_;
  std::uint32_t ranks_ = 0;
  Segment segment_;
  std::uint64_t name_ = 0;  ///< Of the board that it last tried to attach.
  BoardTicket offer_;       ///< Only rank 0 makes any.
  bool tried_to_create_ = false;
  std::vector<std::byte> room_;
};

}  // namespace fdsm
