// Between a node that makes a call::Flush and all others. It asks again until it has its answers.
#pragma once

#include <boost/mp11/list.hpp>

#include "core/types.h"

namespace fdsm::msg {

struct Flush {
  std::uint64_t nonce = 0;
  std::uint32_t listed = 0;  ///< How many hosts the sender knows of. The receiver answers for any further.
};

/// The stores and writes that the sender had when it was asked are saved, or lost.
struct Flushed {
  std::uint64_t nonce = 0;
};

/// To a shard's keepers, about the nodes that have not answered.
struct AnyWriters {
  ShardId shard{};
  std::uint64_t nonce = 0;
  std::vector<NodeId> among;
};

/// From a keeper that is serving.
struct NoWriters {
  ShardId shard{};
  std::uint64_t nonce = 0;
  View view;
};

using Flushes = boost::mp11::mp_list<Flush, Flushed, AnyWriters, NoWriters>;

}  // namespace fdsm::msg
