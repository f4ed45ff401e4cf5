// What a recorder does: a random load, a pass over every object, or the commands on its input.
#pragma once

#include "client.h"

namespace fdsm::faults {

/// The pages in use are spread evenly over the block. Every eighth is written and read whole. The others hold
/// four words, a counter, and a word that a lock guards. All recorders of one run must agree on `pages`.
struct Workload {
  std::uint64_t pages = 64;
  std::uint64_t seed = 1;
  unsigned threads = 2;
  unsigned rest_us = 0;  ///< The mean rest between operations.
};

enum class Ending : std::uint8_t { finished, cut_off };

/// Until `stop` is true, or the process is fenced or loses its node.
Ending run_load(Client& client, const Workload& workload, const History& history,
                const std::atomic<bool>& stop);
/// Likewise, but unrecorded, for far more migrations than a history could hold. It counts up its own word in
/// runs of the pages that lie between those in use, and throws if a page has lost a store. Needs the mapping.
Ending drift(fdsm_t* dsm, void* block, const Workload& workload, std::uint32_t client,
             const std::atomic<bool>& stop);
/// Reads every object, and takes every lock.
Ending sweep(Client& client, const Workload& workload);
/// Writes zeros over the pages in use, unrecorded.
Ending clear(Client& client, const Workload& workload);
/// Each line of input is a verb and an offset, lock id or counter name. Each answer is a code and a value.
Ending obey(Client& client);

}  // namespace fdsm::faults
