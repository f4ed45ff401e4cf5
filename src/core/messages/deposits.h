// Between a node with ranks and the holders of memory checkpoints. It asks again until it has its answers.
#pragma once

#include <boost/mp11/list.hpp>

#include "core/extent.h"
#include "core/memory_checkpoint.h"

namespace fdsm {

struct PieceId {
  MemoryId checkpoint;
  std::uint32_t rank = 0;
  std::uint32_t index = 0;
  bool operator==(const PieceId&) const = default;
};

namespace msg {

struct Deposit {
  std::uint32_t attempt = 0;
  MemoryId kept;  ///< Any other that is earlier may go.
  Portion portion;
  std::uint32_t index = 0;
  Extent extent;
  std::uint64_t checksum = 0;
};

struct Deposited {
  PieceId piece;
  bool refused = false;  ///< It has no piece of that portion. It also says so unasked, if it drops one.
};

struct Census {
  std::uint64_t nonce = 0;
};

/// The portions of which the sender has every piece.
struct Holding {
  std::uint64_t nonce = 0;
  std::vector<Portion> portions;
};

struct Withdraw {
  PieceId piece;
};

struct Withdrawn {
  PieceId piece;
  bool missing = false;
  Extent extent;
  std::uint64_t checksum = 0;
};

using Deposits = boost::mp11::mp_list<Deposit, Deposited, Census, Holding, Withdraw, Withdrawn>;

}  // namespace msg
}  // namespace fdsm
