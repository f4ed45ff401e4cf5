// Brings the portions of this node's ranks here, and checks them, before the restore commits to them.
#pragma once

#include <deque>

#include "in_memory/depot.h"
#include "in_memory/search.h"
#include "in_memory/transfer.h"

namespace fdsm {

class Retrieval {
 public:
  Retrieval(Context& context, Links& links, Depot& depot) : context_(context), links_(links), depot_(depot) {}

  void start(const Find& find, std::span<const std::uint32_t> ranks);
  void stop();
  /// False once it is over.
  [[nodiscard]] bool advance();
  /// Empty if some portion could not be had.
  [[nodiscard]] std::optional<std::vector<Piece>> take();

  void on(Peer from, msg::Withdrawn answer);

 private:
  struct Wanted {
    Portion portion;
    std::vector<NodeId> holders;  ///< That are left to try, from the last.
  };

  void try_next_holder();

  Context& context_;
  Links& links_;
  Depot& depot_;
  std::deque<Wanted> wanted_;
  std::optional<Transfer> transfer_;  ///< Of the first of those.
  std::vector<Piece> coming_;
  std::vector<Piece> pieces_;
  bool failed_ = false;
};

}  // namespace fdsm
