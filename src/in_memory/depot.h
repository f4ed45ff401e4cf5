// The portions of memory checkpoints that this node holds, its own and others'. It may drop any at any time,
// and then tells the node whose portion that was.
#pragma once

#include <map>
#include <set>

#include "link/links.h"

namespace fdsm {

struct Piece {
  Extent extent;
  std::uint64_t checksum = 0;

  [[nodiscard]] static Piece of(Extent extent);
  [[nodiscard]] bool sound() const;
  [[nodiscard]] std::size_t memory() const;
};

class Depot {
 public:
  Depot(Context& context, Links& links) : context_(context), links_(links) {}

  /// Drops all that are earlier than `next`, but for `kept`. False if a later one has been begun.
  bool make_way(MemoryId next, MemoryId kept);
  /// The bytes that it can still take.
  [[nodiscard]] std::size_t room() const { return limit() - std::min(limit(), bytes_); }
  void add(const Portion& portion, NodeId maker, std::uint32_t index, const Piece& piece);
  [[nodiscard]] const Piece* find(PieceId piece) const;

  void on(Peer from, msg::Deposit deposit);
  void on(Peer from, const msg::Census& census);
  void on(Peer from, const msg::Withdraw& withdraw);
  void tick();

 private:
  struct Held {
    Portion portion;
    NodeId maker{};
    std::map<std::uint32_t, Piece> pieces;
    std::size_t bytes = 0;
  };

  [[nodiscard]] std::size_t limit() const;
  void drop_if(const std::function<bool(const Portion&)>& unwanted);
  void drop_for_room();

  Context& context_;
  Links& links_;
  std::map<std::pair<MemoryId, std::uint32_t>, Held> held_;
  MemoryId newest_;
  /// Of the `newest_`, by rank. It takes no more of these, or they could pass for whole.
  std::set<std::uint32_t> given_up_;
  std::size_t bytes_ = 0;
  std::optional<std::uint32_t> warned_after_;  ///< The attempt that had ended then.
};

}  // namespace fdsm
