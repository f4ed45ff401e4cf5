// A rank's barriers, reductions and broadcasts. Those that no node needs to hear of are held on a Board, or
// on its lanes.
#pragma once

#include <mutex>

#include "client/connection/caller.h"
#include "client/lanes/direct.h"
#include "client/lanes/segment.h"
#include "collective/board.h"

namespace fdsm {

class Huddle {
 public:
  Huddle(NodeLink& link, RankLanes& lanes);

  /// As NodeLink::call. Call it inside a Caller::Whole.
  [[nodiscard]] Answer meet(call::Barrier call, const Direct::Turn& direct, std::uint32_t rank,
                            std::uint32_t ranks);

 private:
  struct Header;

  [[nodiscard]] Header& header() const { return *reinterpret_cast<Header*>(segment_.data()); }
  [[nodiscard]] Board board() const;
  /// If so, the call's values are the result.
  [[nodiscard]] bool passes(Board::Number number, bool comes, call::Barrier& call,
                            const Direct::Turn& direct);
  [[nodiscard]] Board::Verdict look(Board::Number number, const Purpose& purpose);
  [[nodiscard]] Board::Verdict look_at_lanes();
  void nap(Board::Number number, const Purpose& purpose);
  [[nodiscard]] Board::Verdict wait(Board::Number number, const Purpose& purpose, const Direct::Turn& direct);
  void wake_sleepers();
  [[nodiscard]] Answer ask_node(call::Barrier call);
  void create();
  [[nodiscard]] bool attach(std::uint64_t name);

  NodeLink& link_;
  RankLanes& lanes_;
  LaneMeetings afar_;
  bool has_lanes_ = false;  ///< In this call. Another thread may be using them.
  bool on_lanes_ = false;   ///< Its pass is for those, and not for the board.
  std::mutex one_thread_;
  BoardPass pass_;
  std::uint32_t rank_ = 0;
  std::uint32_t ranks_ = 0;
  Segment segment_;
  std::uint64_t name_ = 0;  ///< Of the board that it last tried to attach.
  BoardTicket offer_;       ///< Only rank 0 makes any.
  bool tried_to_create_ = false;
  std::vector<std::byte> room_;
};

}  // namespace fdsm
