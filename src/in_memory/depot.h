// The portions of memory checkpoints that this node holds, its own and others'. No promise rests on them, so
// it may drop any at any time.
#pragma once

#include <map>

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
  void add(const Portion& portion, std::uint32_t index, const Piece& piece);
  [[nodiscard]] const Piece* find(PieceId piece) const;

  void on(Peer from, msg::Deposit deposit);
  void on(Peer from, const msg::Census& census);
  void on(Peer from, const msg::Withdraw& withdraw);
  void tick();

 private:
  struct Held {
    Portion portion;
    std::map<std::uint32_t, Piece> pieces;
    std::size_t bytes = 0;
  };

  [[nodiscard]] std::size_t limit() const;
  void drop_if(const std::function<bool(const Portion&)>& unwanted);

  Context& context_;
  Links& links_;
  std::map<std::pair<MemoryId, std::uint32_t>, Held> held_;
  MemoryId newest_;
  std::size_t bytes_ = 0;
};

}  // namespace fdsm
